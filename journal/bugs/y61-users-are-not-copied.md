# Y61: users are no longer copied once the source has gone back

Rank 1. Fixed.

The source was put back to old folders. Its later changes never reached the standby, and a switchover brought a deleted user back.

**Found by** an independent tester of the standby (a model).

**Cause.** The follower copied only users with a revision as high as its last, to guard against an old view of the source.

**Fix.** At a lower revision it commits an empty change at the source, and copies a view that has that change. A switchover copies whatever the stopped source has.

**Cost.** One more entry at the source, in that case.

**Test.** `users_change_only_at_the_source_and_are_copied_also_once_that_has_gone_back` in `tests/standby/following.rs`.
