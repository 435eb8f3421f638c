# A backup of large hashes cannot be restored on busy cores

Rank 2. Fixed.

A sound backup of 40 hashes of 7 MiB never finished restoring on three cores. An interrupted restore or import could also leave part of a hash, with no expiry.

**Found by** an independent tester of backups (a model). The missing expiry was a lead, which the test below shows.

**Cause.** A hash was some 200 `HSET`s and a `PEXPIREAT`. If the node turned any of them away as overloaded, all were sent again, which kept it overloaded.

**Fix.** A hash is one packed argument of [one command](../bulk-write-fence.md), so it is one change. If the answer is lost or `AMBIGUOUS`, the resend finds the
hash there and writes nothing. The tester's case now restores in one run, in 39 s with the test build on three shared cores.

**Cost.** The largest hash is one job for a table thread, and one record of 8 MiB, as the largest string is.

**Tests.** `a_hash_arrives_whole_with_its_expiry_and_a_restore_outlasts_a_restart` in `tests/backup/late_writes.rs`, which fails with the program of `9a762b6`,
and `keys_are_replaced_whole_and_a_resend_writes_nothing` in `seats/tests/commands/bulk.rs`. No test in CI overloads the nodes as the tester did.
