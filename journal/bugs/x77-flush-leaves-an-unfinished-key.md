# X77: `FLUSHALL` left a half-restored collection

Rank 2. Fixed.

After an interrupted restore and `FLUSHALL`, `KEYS *` was empty and `DBSIZE` was 1. For a day, `restore` refused the cluster for holding a key that no command could delete.

**Found by** two testers, models, on real processes.

**Cause.** A flush deleted what a scan gave it, and a scan skips unfinished collections.

**Fix.** The flush's scan includes them. It costs nothing.

**Test.** `a_flush_deletes_a_collection_that_a_restore_left_unfinished` in `seats/tests/port/data.rs`.
