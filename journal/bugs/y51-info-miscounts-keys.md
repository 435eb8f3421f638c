# Y51 and K17: `INFO` miscounts keys and expiries

Rank 3. A tester, a model, found the gateway's part. The node's was listed in 0.8.0. Its count of keys is fixed, and that of expiries is **open**.

**How it showed.** A gateway said `db0:keys=0,expires=-1` whatever the cluster held. A node said `expires=-1`, and counted all databases as `db0`.

**Cause.** A gateway has no tables. No table counts its keys that have an expiry.

**Fix.** A gateway's `Keyspace` section is empty. `DBSIZE` has the count. A node's `db0:keys` is of database 0 alone.

**What is left.** A copy applies most changes without reading the key from disk, so it cannot tell whether that had an expiry. The count must ride in each change's note, the table's state and each run's footer, as the size does, and old folders need a recount. Each database would need its own, which a run's writer cannot tell apart. That changes three formats and every confirmed hold for one figure, and was not built. We also tried leaving the field out. But Prometheus's usual exporter (1.45) then dropped the line, and reported no keys at all. So it is -1 again, which that exporter passes on.

**Tests.** `a_nodes_info_counts_only_the_keys_of_database_0`, `info_gives_no_count_of_keys_rather_than_a_wrong_one`, and `info_counts_the_keys_that_have_an_expiry`, which is expected to fail.

Streams that were restored with counters of 2^63 or more still read otherwise than on Valkey. Only damaged payloads have shown that, and it was not looked into.
