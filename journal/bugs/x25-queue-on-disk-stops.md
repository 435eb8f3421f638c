# A queue of large jobs on disk stopped for good

Rank 2. Fixed.

After about 120 pops of jobs of 1 MB, every `LPOP`, `LPUSH` and `LINDEX 0` got `TRYAGAIN`, even after a restart.

**Found by** a tester of commands, a model.

**Cause.** Walks were bounded in rows. One passed up to 256 deleted rows before it searched by rank, and loaded the old value of each. `LINDEX`, `LRANGE` and samples passed up to 128 live rows in the same way.
A cursor also read ahead three blocks for each that it had passed, whatever their size.

**Fix.** A walk over rows that it only passes gives way to a search after 1 MiB. Reading ahead stops at 8 MiB.
The search reads no large value on its way: such a value starts its block, so the index has its rank.

**What is left.** A deleted large value is still read if it lies right after a row that is wanted. So a listing of small elements that alternate with large deleted ones can meet
[the limit on blocks](x26-too-many-blocks.md) until a merge. The index cannot tell that a block has only that one row.

**Tests.** `a_pop_needs_no_room_for_the_jobs_that_were_popped_before` and `large_elements_that_a_request_only_passes_take_no_room`.
`small_elements_between_large_deleted_ones_can_be_listed` is expected to fail.
