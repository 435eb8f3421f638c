# An import copies one primary of a cluster, and reports success

Rank 1. Fixed.

If the source's primaries were listed under one address, as with `cluster-preferred-endpoint-type unknown-endpoint` and one port, `import` copied 999 of 3,000 keys and said "imported".

**Found by** an independent tester of the operator's tools (a model), from a lead of an earlier one.

**Cause.** Primaries were told apart by their addresses, and `SCAN` never answers `MOVED`.

**Fix.** Each server's own line in `CLUSTER NODES` must have exactly the slots that `CLUSTER SLOTS` lists under its address. Otherwise nothing is imported.

**Cost.** Such a source must announce its addresses for the import. The addresses in `CLUSTER NODES` are not used instead, since that setting says that clients cannot reach them.

**Test.** `a_valkey_cluster_that_migrates_slots_or_announces_one_address_is_refused` in `tests/import/doubts.rs`. The program of `9a762b6` imports 50 of its 100 keys.
