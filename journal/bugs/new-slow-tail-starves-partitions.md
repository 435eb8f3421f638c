# With a slow reader, `tail` may never get to the larger partitions

Rank 2. Fixed.

If a reader took less than the cluster writes, and under about 800 kB/s from each node, `tail` printed live changes while partitions of over 512 KiB started
again and again. It warned of nothing.

**Found by** an independent tester (a model). At 400 kB/s, three partitions of 2 MB had not all appeared after 150 s, in 5 runs of 6.

**Cause.** A reader returns credit when it has read all that it had, so a snapshot advances once in each such round. If a round took over 10 s, both sides took
the snapshot for stalled, and an observer cannot resume one. Nothing told a slow reader from a stuck one.

**Fix.** While the application visits events, or the output takes bytes, the observer sends `reading` once a second. Neither side then counts a snapshot as stalled.
A stuck reader still loses its snapshot after 10 s. In one run of the tester's load, the three partitions appeared after 38, 65 and 71 s.

| Rejected | Why |
|---|---|
| Hold live changes to the snapshot's window | It only lowers the rate at which this happens, and a round grows with the number of nodes. |
| Return credit while a batch is printed | The batch stays in memory, so `tail` would hold twice as much. |
| Never give up an observer's snapshot | A stuck reader would pin it for good. |

**Cost.** A slow reader keeps a snapshot frozen for as long as it takes. Live changes still get most of each round, so large partitions come late.

**Tests.** `a_slow_reader_keeps_the_snapshot_that_waits_for_it`, in `tests/tail/slow_reader.rs`, fails on 0.3.0. In `crates/replication/tests/scenarios/observers.rs`,
the reader of `a_slow_reader_gets_a_snapshot_beside_live_changes` now says that it is reading, and the test after it has one that does not.
