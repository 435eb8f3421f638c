# A script could tear its reply

Rank 2. Fixed.

A script that returned a weak table got fewer items than its reply's header said, and the next replies were read as the missing ones.

**Found by** an independent tester (a model).

**Cause.** The table was counted, and then written. Lua's collector could run in between. Maps and sets were written in the same way.

**Fix.** One pass for all three: the entries are written and counted, and the header is put in front. Stopping the collector was the other option,
but it leaves two passes that must agree. The fix moves a nested reply's bytes once for each level.

**Test.** `a_table_that_is_collected_while_it_is_returned_gives_one_whole_reply` in `seats/tests/commands/scripts.rs` failed before. The tester's case has 0 torn replies of 10.
