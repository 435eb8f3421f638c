# Y6: a replica hoards the changes that wait behind a `PERSIST`

Rank 2. Fixed.

**Found by** a tester (a model). A replica lagged on renewals of large values. A thousand other partitions each got a `PERSIST` and then ordinary writes. It took 994 MiB with a bound of 678, and writes got `OOM`.

**Cause.** Each stream may have a window of 4 MiB waiting behind a change that expands. The link's credit came back all the same, and no backlog counted those bytes.

**Fix.** [Small expansions no longer wait](y82-one-gate-for-expanding-changes.md), which removes the script's trigger. For large ones, a node returns no credit while over 32 MiB waits behind them.

We first held back the news of syncs, as a node does when its tables are behind. The test then failed in two runs of three, and we blamed a crowded machine. But what waits is not journaled, so its credit came back with no sync at all, unless other writes happened to come.
The report proposed closing streams past a bound. Each would open again within a second, and be sent the same window.

**Cost.** Such a replica falls behind in all its partitions until the line moves. Only one that commits have passed by can hoard that much, since an active bounds what is uncommitted.

**Test.** `a_replica_keeps_little_of_what_follows_the_changes_that_wait`, in `tests/memory/loaded_values.rs`.
