# With a slow reader, `tail` may never get to the larger partitions

Rank 2. Open.

If a reader takes less than the cluster writes, and under about 800 kB/s from each node, `tail` prints live changes while partitions of over 512 KiB start
again and again. It warns of nothing.

**Found by** an independent tester (a model). At 400 kB/s, three partitions of 2 MB had not all appeared after 150 s, in 5 runs of 6.

**Cause.** Live changes may fill 7 MiB of a link's window, and a snapshot 512 KiB. A reader returns credit when it has read all that it had, so the snapshot
advances once in each such round. If a round takes over 10 s, both sides take the snapshot for stalled, and an observer cannot resume one. It gets through only
when the live partitions lose their place, and queue behind it.

**What we would do.** Nothing was tried yet. Excusing the stall on the consumer's side is not enough, since the producer gives up too, so that a stuck reader cannot pin its
memory. `tail` should return credit as it prints, and not once a batch. Or a link should hold live changes to the snapshot's own window while credit
comes back slowly.

**Test.** `a_slow_reader_gets_a_snapshot_beside_live_changes`, in `crates/replication/tests/scenarios/observers.rs`, is expected to fail. It shows the snapshot
starting again under a reader that never pauses. The test before it is the control, with no writes.
