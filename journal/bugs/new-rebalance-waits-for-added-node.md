# `rebalance --add` waits for good if the new node fills

Rank 3. Fixed.

If an added node had no room for its whole share, the remaining moves stayed queued for good.

**Found by** a tester (a model). A node had declined one of two copies of 24 MiB, and a node with a limit of 32 MiB was added. The plan gave it both. When the other went first, the declined copy's move waited beside an empty node, and its partition stayed on two copies.

**Cause.** A plan is made before the new node has reported its room. Later, only the moves off lost or leaving nodes were redirected.

**Fix.** A move that takes a declined copy off its node is a repair too, and goes to a node that has room. At first the command then exited with 1, since the copy was not where it had planned; it now accepts any other node (`a_declined_copy_may_end_on_any_other_node` in `src/rebalance.rs`).

The command also used to wait for good. It now ends once no move runs, none has finished for 10 s, and the Raft leader says that a target lacks memory.

**Cost.** That holds for removals and rebuilds too. A script that waited while keys expired now gets exit code 1, and must run `rebalance` again to follow the moves.

**Second fix.** With [sizes in the map](../sizes-in-the-map.md), a move that only evens out is dropped if it has no room once no move has run for 5 s. The command says how many were, and names the node.

**Tests.** `a_rebalance_ends_and_says_why_when_the_added_node_has_filled` in `tests/memory/moves.rs`, on real nodes. `a_declined_copy_goes_elsewhere_once_its_target_has_filled`, and `a_rebalance_ends_when_the_added_node_has_filled`, in `crates/cluster/tests/cluster/memory.rs`.
