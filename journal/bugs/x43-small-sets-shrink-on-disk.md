# X43: the same data counted differently after a restart

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** 340,000 sets of four members counted as 82 MiB, and as 36 after a restart. The node then took more, and its backup did not fit an equal cluster.

**Cause.** A collection in memory also counted its tree's nodes and its own header. On disk its size was capped by what the runs hold.

**Fix.** The data's size is its records and live rows, plus 42 bytes a key, wherever they are. `memory_limit` still counts the trees. No size has risen, so what fitted before still fits.

**What is left.** When one collection on disk is deleted, its share of the blocks is still [estimated from the indexes](new-deleted-collections-shrink-the-size.md).

**Test.** `small_sets_count_the_same_in_memory_and_on_disk`.
