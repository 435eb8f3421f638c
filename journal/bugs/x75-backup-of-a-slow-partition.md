# X75: a backup never succeeded if one partition took over 60 s to arrive

Rank 2. Fixed.

With 70 MB in one partition and a link of 1 MB/s, each run gave up after 60 s, and threw away what it had received.

**Found by** a tester, a model, on real processes.

**Cause.** The run took a snapshot's chunks for progress, but the observer hands those over only once the snapshot has ended.

**Fix.** Progress is the catch-up bytes that arrive, which `Consumer::catch_up_bytes` now gives. Counting all bytes would not do: heartbeats and other partitions' changes
would keep a run alive for ever beside a partition that has no active.

**Cost.** None.

**Test.** `a_run_goes_on_for_as_long_as_a_snapshot_keeps_arriving` in `tests/backup/pace.rs`.
