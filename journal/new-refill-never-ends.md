# On a slow uplink, a refill or a move never ends

Rank 2. Partly fixed.

On an uplink of under about 30 Mbit/s with a deep queue, the node that sends a large snapshot is called slow, and the next active starts it again, for ever.
At 50 Mbit/s it now ends.

**Found by** an independent tester (a model). At 50 Mbit/s, a partition of 100 MB was not copied after 90 s, 530 MB and 12 changes of active.

**Cause.** The 512 KiB of snapshot in flight wait in the sender's uplink, and its pings behind them. The node that is being filled had an allowance, and
the one that fills it had none. A snapshot cannot go on from another active.

**Fix.** [That of K64](k64-hot-tag-moves-actives.md): a node that sends far more than its peers may have round trips of 140 ms. The tester's refill and move each
ended in 17 s, with 100 MB sent and no change of active. 512 KiB take 140 ms at 30 Mbit/s; that edge was not measured.

Going by the map, and excusing every active that has a learner, would have excused all nodes throughout a rebalance.

**What would end it.** Shrink a snapshot's window while the link's round trip is well over its shortest.

**Tests.** In `crates/cluster/tests/cluster/slow_nodes.rs`: `a_node_whose_pings_wait_behind_its_own_bulk_is_not_slow_unless_it_is_stuck` fails without the fix, and
`a_snapshot_that_fills_a_line_of_20_mbit_moves_nothing` is expected to fail.
