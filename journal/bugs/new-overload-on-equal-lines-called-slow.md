# When all lines are equal and full, the loader's node is called slow

Rank 2. Fixed by [weights](../weights.md), which replaced these rules and their tests. The rest describes 0.5.0.

If clients fill every node's line, a healthy node that also takes a bulk load may be called slow, and lose its actives for a while. Its writes in flight may get `AMBIGUOUS`.

**Found by** a tester (a model), on a very busy machine. Five nodes had equal lines of 50 Mbit/s. 16 connections wrote 500 kB values to one, a pool wrote everywhere, and readers filled the other uplinks.
The node was called slow in 6 of 6 runs, with 18 to 27 changes of active in 20 s. It was in one more run after [peers' replies stopped counting](new-peers-readers-get-node-called-slow.md).

**Cause.** Not traced. The rules for narrow lines ask whether peers carry more, with no margin, so chance may decide among full lines. Late pings may also name the node. No fix was tried.

**Test.** `equal_lines_that_are_all_full_move_nothing` in `crates/cluster/tests/cluster/slow_nodes.rs` is expected to fail. It shows the missing margin in the controller's model, and not that this is the cause on real nodes.
