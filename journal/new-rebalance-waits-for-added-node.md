# `rebalance --add` waits for good if the new node fills

Rank 3. Partly fixed.

If an added node has no room for its whole share, the remaining moves stay queued, and `rebalance` says so and exits with 1. Every partition keeps its copies. Make room, or run `rebalance --cancel` and then `rebalance`.

**Found by** a tester (a model). A node had declined one of two copies of 24 MiB, and a node with a limit of 32 MiB was added. The plan gave it both. When the other went first, the declined copy's move waited beside an empty node, and its partition stayed on two copies.

**Cause.** A plan is made before the new node has reported its room. Later, only the moves off lost or leaving nodes were redirected.

**Fix.** A move that takes a declined copy off its node is a repair too, and goes to a node that has room. At first the command then exited with 1, since the copy was not where it had planned; it now accepts any other node (`a_declined_copy_may_end_on_any_other_node` in `src/rebalance.rs`).

The command also used to wait for good. It now ends once no move runs, none has finished for 10 s, and the Raft leader says that a target lacks memory.

**Cost.** That holds for removals and rebuilds too. A script that waited while keys expired now gets exit code 1, and must run `rebalance` again to follow the moves.

**Still open.** A move that only evens out is neither redirected nor withdrawn. In the tester's case, that is the other copy's move when the declined one goes first. To withdraw it was considered and not tried: room may be short only for a while, and the command would need a way to say which moves it gave up.

**Tests.** `a_rebalance_ends_and_says_why_when_the_added_node_has_filled` in `tests/memory/moves.rs`, on real nodes. `a_declined_copy_goes_elsewhere_once_its_target_has_filled`, and for the open part `a_rebalance_ends_when_the_added_node_has_filled`, in `crates/cluster/tests/cluster/memory.rs`.
