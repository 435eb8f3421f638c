# `import` notices `CLUSTER MIGRATESLOTS` only after writing

Rank 3. Fixed.

While a Valkey 9 cluster moved slots with `CLUSTER MIGRATESLOTS`, `import` began to write, although it promises to refuse a source that is resharding.

**Found by** an independent tester (a model), as a part of K32.

**Cause.** It looked for the brackets of the older kind of move in `CLUSTER NODES`. The new kind shows none.

**Fix.** It also refuses while `INFO` shows memory in `mem_cluster_slot_export` or `mem_cluster_slot_import`. `CLUSTER GETSLOTMIGRATIONS` would be more direct,
but the manual's ACL user may not run it. Valkey updates those figures within a second. A move that is newer is caught by the checks after each scan.

**Test.** `a_valkey_cluster_that_migrates_slots_or_announces_one_address_is_refused` in `tests/import/doubts.rs`.
