# Deleting a hash's fields frees no memory

Rank 2. Fixed.

In a full cluster, `HDEL` of a quarter of each hash took the data from 102% of the limit to 108%, and writers went on getting `OOM`.

**Found by** an independent tester under stress (a model).

**Cause.** A hash over 2 KB is a log of edits with an index. A deletion was one more edit, which could grow the buffer by a quarter. The log was made anew only when its
waste passed half of its fields.

**Fix.** In a stored hash a deletion only leaves the index, so it takes no memory. The hash is made anew whenever it has shrunk by a sixteenth.
Lowering the one threshold for all waste was rejected: every hash whose values change in length would be copied eight times as often.

**Cost.** Emptying a hash field by field copies about 15 times its size in all, where it was about twice. Up to a sixteenth of a hash stays counted after its deletion.

**Test.** `deleting_fields_makes_room_and_never_takes_any` in `seats/tests/table/large_hashes.rs`.
