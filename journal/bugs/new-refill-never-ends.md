# On a slow uplink, a refill or a move never ends

Rank 2. Fixed.

On a slow uplink with a deep queue, the node that sent a large snapshot was called slow, and the next active started it again, for ever.

**Found by** an independent tester (a model). At 50 Mbit/s, a partition of 100 MB was not copied after 90 s, 530 MB and 12 changes of active.

**Cause.** The 512 KiB of snapshot in flight waited in the sender's uplink, and its pings behind them. The node that is being filled had an allowance, and
the one that fills it had none. A snapshot cannot go on from another active.

**Fix.** Both of [K64's](k64-hot-tag-moves-actives.md). The allowance mended 50 Mbit/s, and snapshots now share the [paced bursts](../paced-links.md). Going by the map, and
excusing every active that has a learner, would have excused all nodes throughout a rebalance.

With the kernel's own queues, the tester's refill ended with no change of active at 20 Mbit/s (30 MB in 13 s) and at 5 Mbit/s (8 MB in 14 s). So did 0.3.0 in one run of each,
against our reckoning that it fails under 30 Mbit/s. We did not find out why. The remainder of this bug was therefore only ever shown in a model of the line.

**Test.** `a_snapshot_that_fills_a_line_keeps_round_trips_short`, in `crates/replication/tests/scenarios/slow_lines.rs`.
