# A returning node read every deleted row, and kept them all

Rank 1. Fixed. Found by a tester, a model.

**How it showed.** While a node was stopped, 1,600 jobs of 500 KB were popped. It returned, got a partial snapshot of 0.5 MiB, and took 970 MiB against a bound of 678. It stayed there, so every partition answered `OOM`. With a cap on its memory it aborted, and again at every start.

**Causes.**

1. A snapshot's rows do not say whether they replace a live one, so the table looked each up, which read its value. A job that has no room to pin its blocks, and any start, kept them all until the chunk's end.
2. The block cache cannot evict a block that is in use, and tried again only at a further read. A full node makes none.

**Fix.** The index shows that a large row exists, so that is not read. Any other block is let go at once, unless the job has pinned it. The scrubber's thread trims the cache five times a second.

**Cost.** None.

**Tests.** `a_snapshot_keeps_no_block_of_the_rows_that_it_deletes` and `blocks_that_were_pinned_leave_a_full_cache_with_no_further_read`.
