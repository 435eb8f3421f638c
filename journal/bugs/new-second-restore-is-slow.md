# An interrupted restore is slow to run again

Rank 3. Open.

With 2 million small keys and nodes of 128 MiB, a first run took 4 s. After one was killed at three quarters, the next took 95 s on a crowded machine.

**Found by** a tester, a model, on real processes.

**Cause.** A second run writes every key again, and a node reads a key that is on disk before it replaces it. That these reads make up the time is a guess.

**Not tried.** Skipping the partitions that were finished. A second run must also overwrite what a client has written since, so each would need proof that it is unchanged.

**Test.** `a_second_run_does_not_read_back_what_the_first_wrote` in `tests/backup/reruns.rs` counts the reads, and is expected to fail.
