# X47: tombstones took the folder past its bound

Rank 3. Fixed. Found by a tester, a model.

**How it showed.** 13 million new keys were set and deleted beside 160 MiB of data. The folder reached 2,473 MiB.

**Cause.** Tombstones were purged by weight only while they were in memory, and eviction took them out. Merges never counted one as waste.

**Fix.** A run's footer says what its tombstones take. A table purges those in its runs once they take half as much as its data, and merges count purged ones as garbage.

**Cost.** A replica that was away during such churn needs a whole copy sooner. Older runs do not say, and count as having none until they are merged.

**What is left.** A purge reaches the disk only with the partition's next change.

**Tests.** `evicted_tombstones_are_purged_once_they_outweigh_the_data` and `purged_tombstones_that_hide_nothing_are_waste`. The first drafts of both passed without the fix: one's keys shared their prefixes, and the other's tombstones were purged from the start.
