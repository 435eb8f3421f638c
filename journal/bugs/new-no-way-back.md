# The way back failed if the side that was stopped had added a node

Rank 2. Fixed.

The operator turned the winner off, deleted the `given-up` files, and started the other side. It stopped again, or waited for the winner for good.

**Found by** an independent tester of takeovers, a model.

**Cause.** The winner admitted the added nodes, as it had not given them up. They followed its feed, stored its map, and exited as removed. After the restart they refused their own side.

**Fix.** [Such nodes are refused](new-added-nodes-outlive-their-side.md) before they get a feed, and stop as given up.

**Test.** `added_nodes_that_call_a_survivor_stop_and_can_be_brought_back` in `tests/identity/lost_site.rs`.
