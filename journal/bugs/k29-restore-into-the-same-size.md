# A backup of large hashes does not fit a cluster like its own

Rank 3. Fixed.

A cluster that was 95% full of large hashes could not be restored into one with the same limit.

**Found by** an independent tester of backups (a model).

**Cause.** A hash's buffer grows by a quarter at a time. Restored in pieces, it kept spare room that the original, written in one command, never had.

**Fix.** A hash [arrives whole](k27-restore-of-large-hashes.md), and gets a buffer of its exact size. The tester's cluster is 94% full before and after.

**Test.** `restored_hashes_take_no_more_memory_than_they_did` in `tests/backup/large_values.rs`. With the program of `9a762b6`, 28.6 MB became 31.5.
