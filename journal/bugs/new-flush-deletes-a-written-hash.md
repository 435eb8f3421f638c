# `flush` deleted a hash that was written after it began

Rank 1. Fixed.

A client added a field to an old hash while a flush was held up. The flush deleted both, and said that it had left every key that was written meanwhile.

**Found by** an independent tester, a model.

**Cause.** A step took any hash whose first field was old for one that only an expiry had changed.

**Fix.** A step deletes no key that has changed since the start. It counts the hashes that only an expiry may have changed, and the command then fails with their number. [The options](../flush-fence.md)

**Test.** `a_flush_leaves_an_old_hash_that_is_written_meanwhile`.

**Cost.** A flush fails if a field expires between its start and its step for that hash, and must be run again. So it may after a client's `HDEL`, `HPERSIST` or `EXPIRE`, or a write that has already left memory. `BULKFLUSH` has one word fewer.
