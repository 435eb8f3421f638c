# Nodes that the losing side had added went on serving

Rank 1. Fixed.

When two sides met, only the nodes that had been given up stopped. If their side had added enough nodes since, those went on as a second cluster.

**Found by** a tester (a model), as a lead. Another showed it, with 64 of 64 seats granted twice.

**Cause.** The winner looked only at the addresses that it had given up, and a node heeded only a side that named its id. The added nodes stopped only if they found a survivor at its old address.

**Fix.** The winner also looks at the members that a given-up node names. A node is of the other side if its map has it as a member, lacks the takeover, and it was no survivor.
That does not go by its id, which both sides may have given out. Such a node is also refused when it calls.

**Tests.** `the_nodes_that_the_other_side_has_added_stop_with_it` and `added_nodes_that_call_a_survivor_stop_and_can_be_brought_back` in `tests/identity/lost_site.rs`.
