# A kept tag let a diverged copy or follower go on

Rank 1. Fixed before any release had it.

After 70 elections, a copy that had mended alone rejoined as healthy and lost later sales. After a wrong `vouch`, a standby went on with another history.

**Found by** an independent tester, a model, in the fix of K48.

**Cause and fix.** [That fix was undone](k48-080-sixty-four-elections.md). Every election draws a new tag again.

**Test.** `after_more_elections_than_a_copy_remembers_a_standby_asks_and_the_rest_go_on` in `tests/standby/following.rs` demands that a standby stops after 66 elections, as it did before.
