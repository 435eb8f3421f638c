# `--overwrite` deletes a hash that it leaves out

Rank 1. Fixed.

With `--overwrite --skip-unsupported`, `import` deleted the cluster's copy of a hash that was too large or had fields that expire.

**Found by** an independent tester of the tools' surroundings (a model).

**Cause.** A hash was built with `HSET`, so its old fields had to go first. A page's hashes were deleted before they had been read and judged.

**Fix.** [One command](../bulk-write-fence.md) replaces a whole key, and `import` deletes nothing.

**Test.** `a_valkey_hash_that_is_left_out_stays_as_it_is_in_the_cluster` in `tests/import/refusals.rs`, which fails with the program of `9a762b6`.
