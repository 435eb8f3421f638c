# A restarted replica never caught up with a large, busy partition

Rank 2. Fixed.

A partition of 200 MB was sent whole again and again, and had two copies for as long as the writes went on.

**Found by** an independent tester (a model), in two ways: with the active at 95% of its memory limit, and with small edits of large hashes.

**Cause.** The throttle slowed writes to a third of the copy's rate, so that each snapshot would be a third of the last. But a node that is short of
memory gives up its tombstones, and then every snapshot is whole. And a partial one has each edited hash whole. A third of 200 MB is more than the 32 MiB of records that a node keeps, so
the log could not end the catch-up either.

**Fix.** The throttle compares its snapshots' sizes. If one is over half of the last, it slows the writes until those of one snapshot fit in half of the records'
memory, and on further failures in an eighth. Its longest wait grows in step, or bursts would be forgiven and undo that. It does not judge by the first
snapshot, which began unthrottled, so a catch-up that already shrank is slowed no more than before.

Not raising the purge point where there are no tombstones would have mended only the first way.

**Cost.** Such a catch-up takes four snapshots. During the last, the partition takes 16 MiB of writes however long that lasts, so one of gigabytes is nearly
closed to writes, and refuses those that wait too long. We chose that over two copies for good. In the tester's two cases the cluster was healthy after 33 s and 800 MB, and none of
about 11,900 writes failed. Nothing larger was run.

**Test.** `a_copy_gets_in_step_although_its_snapshots_do_not_shrink`, in `crates/replication/tests/scenarios/throttling.rs`. It fails without the fix.
