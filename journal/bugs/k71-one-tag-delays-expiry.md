# Many keys that lapse in one tag delay other partitions' expiry

Rank 3. Fixed.

While a million keys of one hash tag were being deleted, holds in other partitions of the same table thread were announced as expired up to 69 s late. No request saw an overdue key.

**Found by** an independent tester under stress (a model).

**Cause.** A search that ran out of budget always went before the round that visits every table. So the round stood still until the crowded table was done.

**Fix.** The round goes first, for up to 256 visits in a row, and then an unfinished search has a turn.

Strict turns would not do. The pace allows a full search about every 20 ms on one of four threads, and a round needs a visit every millisecond. Nor would always putting the round first: while memory is
short it is ten times as quick, and a busy thread may never catch up with it.

**Cost.** The crowded table shares the pace with the others.

**Tests.** `a_table_with_many_overdue_keys_does_not_delay_the_others` and `rounds_that_are_always_behind_leave_turns_to_an_unfinished_search` in `crates/node/src/shard/expiry.rs`.
