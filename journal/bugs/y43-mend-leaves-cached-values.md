# Y43: after a restart, keys that `mend` removed stayed in clients' caches

Rank 1, with a rare trigger. Fixed. Found by a tester, a model.

**How it showed.** A node restarted, a client cached keys, and `mend --accept-data-loss` removed 66 of them. None was invalidated.

**Cause.** A table was made in four ways, and each kept a few fields and took defaults for the rest. `reopen` did not keep the partition's number, so the mended table invalidated partition 0.

**The same mistake elsewhere.** A review, by a model, saw that `fork` kept the cursors of a search for overdue keys, but not the pass that they belong to. The next pass then noted as swept what it had never seen. After a restart those holds were never deleted, and stayed in counts and stale reads until they were touched. The test shows that for holds on disk. Its first two versions passed without the fix, since a block that was still waiting, or an old deadline in memory, kept the note early.

**Fix.** `table/construction.rs` makes every table from an identity and contents, neither of which has a default. A new field does not compile until each way has dealt with it. The pass and its cursors are one value.

**Cost.** None.

**Tests.** `every_table_that_follows_another_has_its_partition_and_version` and `a_fork_in_the_middle_of_a_pass_leaves_no_hold_behind`.
