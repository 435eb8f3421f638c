# A restart of the only witness let a reverted machine sell again

Rank 1. Fixed, unless the Raft leader changes too.

On seven nodes, only an unlinked active had heard from a reverted machine since its snapshot. The election waited until that active was restarted. Then both seats were sold twice, in 3 runs of 6.

**Found by** a tester, a model, on real processes, in [the fix before](new-revert-beside-an-unlinked-active.md).

**Cause.** When a process registers, the controller forgets what its predecessor reported. That included its marks, and the election ended before the first heartbeat brought them back.

**Fix.** The marks stay. They are in the leader's memory, so a new leader has only those of nodes that report to it.

**Test.** `a_mark_outlasts_a_restart_of_the_node_that_heard_it` in `crates/cluster/tests/cluster/elections.rs`.
