# Fields that expire together are deleted slowly

Rank 3. Open. A tester, a model, gave 200,000 fields of one hash the same deadline. The last `hexpired` came 7 to 18 s later, where the manual said about a second.

No command sees an expired field meanwhile. But one that reads the whole hash, such as `HLEN`, must first delete them, and gets `TRYAGAIN` if that takes too long.

**Cause.** Each field is three rows, which are looked up and deleted one by one, 256 fields to a step. We guessed that each step passed the earlier ones' tombstones.
A profile on crowded cores says otherwise: over half of the time went to `delete_overdue` and a seventh to applying, mostly in searches of the rows' trees. The walks took about a tenth.

**Not tried.** Larger steps would do the same searches, and hold the partition for longer. A record that deletes a range of rows would need a new format.

**Test.** `fields_that_expire_together_are_deleted_in_a_few_steps` is expected to fail.
