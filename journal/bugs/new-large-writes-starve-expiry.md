# Steady large writes keep a partition's expired holds from being deleted

Rank 3. Fixed.

**Found by** a tester (a model). Four clients kept values of 3 MB in flight to one section. Of its 5,000 expired holds, most were still there after 20 s. Requests did not see them, but stale reads and events would.

**Cause.** A search for overdue keys waited until the table had less than half of its backlog staged. Writes may fill all of it, and refilled it after each commit.

**Fix.** Such a table still has one search staged at a time.

**Test.** `a_table_that_writes_keep_full_has_one_search_staged_at_a_time`, in `crates/node/src/shard/expiry.rs`.
