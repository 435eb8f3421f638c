# A restart of the only witness let a reverted machine sell again

Rank 1. Fixed.

On seven nodes, only an unlinked active had heard from a reverted machine since its snapshot. The election waited until that active was restarted. Then both seats were sold twice, in 3 runs of 6.
With that active dead, a change of the Raft leader did the same.

**Found by** a tester, a model, on real processes, in [the fix before](new-revert-beside-an-unlinked-active.md).

**Cause.** The marks from heartbeats were only in the leader's memory. It dropped them when their reporter registered again, and a new leader never had them.

**Fix.**

- The leader keeps a node's marks through its restart.
- The reply to each heartbeat has the marks of that node, which then voids its own proofs. Its boot record keeps that, so neither the witness nor the leader is needed again. A process that was reverted as it ran stops.
- A starting node's first heartbeat has its saved marks.

Marks in the map would have cost Raft entries in every failover, and a new command. They were not built.

**Cost.** About 30 bytes in each reply to a node that has ever lost a link or restarted under that leader. 0.6.0 skips the field.

**Left.** The node must run for about 0.2 s under a leader that has its mark. If every witness and every such leader is gone before that, it is [the limit of F10](../heard-marks.md#what-is-left).
The data simulator relays no marks.

**Tests.** `a_reverted_node_stays_unproven_when_the_leader_and_all_who_heard_from_it_are_gone` on real nodes, which sold the seat twice before.
Also `the_first_heartbeat_has_the_saved_marks`, and those that begin with `a_mark_outlasts` or `a_relayed_mark`.

**Since 0.7.0.** A restarted copy [has no proof to void](../trusting-the-boot-record.md), so nothing is left of this. The data simulator relays marks.
