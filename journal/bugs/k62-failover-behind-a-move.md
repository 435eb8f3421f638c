# After a failover, small partitions waited for a rebalance

Rank 2. Fixed.

If a node failed or stopped while large partitions were being moved, small ones that were not moving took no write for up to 17 s.

**Found by** independent testers (models).

**Cause.** A replica drops the records that it has applied. Once it is elected, the other survivor needs a snapshot even if it is one record
behind, and nothing commits until it has that. A link sends snapshots in order of arrival, so this one waited for the learners'.

**Fix.** Every 100 ms a link puts first the snapshots without which a partition has no majority. They overtake one that is under way, which
goes on afterwards. Sorting in the sweep, and not on arrival, also covers a snapshot that becomes needed while it waits.

The other option was for replicas to keep their newest records. That costs memory on every node, and only moves the edge: a copy can always be
further behind.

**Cost.** A snapshot that is kept waiting for 10 s starts again. Those that commits wait for keep their order among themselves, so a small one can still
wait for a large one when both partitions have lost their majority.

**Tests.** `a_failover_does_not_wait_behind_a_move` and `a_waiting_snapshot_goes_first_once_commits_need_it`, in
`crates/replication/tests/scenarios/sharing.rs`. Both fail without the fix. On real nodes, in one run each, the longest gap after a clean stop fell from 10.7 s
to 1.1 s, and after a power loss it was 1.2 s.
