# Deleting collections took off the size of their large neighbours

Rank 2. Fixed, except among equal values. Found by a tester, a model. 0.6.0 has it too.

**How it showed.** 73 MiB of sorted sets were deleted among 400 MiB of values of 100 KB. The rest then counted as 106 MiB, and a node with a `data_limit` of 600 MiB took 892.

**Cause.** A collection on disk was taken to be its number of blocks times the run's mean block, which large values raise.

**Fix.** It is also at most its blocks' share of the run's stored bytes, and at least what they take on disk.

**What is left.** Neighbours that all have the same value are stored in far less than their size, and so raise both estimates. The index would need each block's loaded size. The error lasts until [the next count](new-sizes-drift.md).

**Cost.** Beside large values, some of a deleted collection may count until a merge.

**Tests.** `deleted_collections_take_off_nothing_of_their_large_neighbours`. Expected to fail: `deleted_collections_take_off_nothing_of_neighbours_with_equal_values`.
