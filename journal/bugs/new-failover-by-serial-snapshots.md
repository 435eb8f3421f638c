# A failover took 3.4 s if one survivor was a little behind everywhere

Rank 2. Fixed.

If a failing node's packets to one peer stopped 0.4 s before the rest, half of its partitions took no write for over 2 s.

**Found by** an independent tester (a model), with 4,096 partitions, 30,000 writes/s and syncs of 10 ms.

**Cause.** [As in K62](k62-failover-behind-a-move.md), the other survivor needed a snapshot, here of 1,100 partitions. Each was frozen only when the one
before had left, and a link then waits for its next send period, up to 2 ms.

**Fix.** While a link waits for one snapshot, it freezes up to 16 that commits wait for. A table reads eight chunks of each ahead, so this is done only
for copies that lack at most 256 records. That was not enough: a turn may take eight steps of snapshots, and a start and an end each counted as one, though they read
nothing. Now only reading a chunk counts.

| Build | The last partition took writes after, s |
|---|---|
| Before | 3.73 |
| Frozen ahead | 2.12, 2.25 |
| And only chunks count | 1.42, 1.46 |

These are single runs of a debug build on a busy machine. The election alone takes 1.05 s.

**Cost.** Up to 16 snapshots' first chunks are in memory for each link: 8 MiB, or more with values over 64 KiB.

**Test.** `a_failover_does_not_wait_for_each_partition_to_freeze_in_turn`, in `crates/replication/tests/scenarios/sharing.rs`. It took 2,004 ms without
the fix, and may take 400.
