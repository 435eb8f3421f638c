# `rebalance --copies` was refused while a rebuild waited for room

Rank 3. Fixed. A model found it.

**How it showed.** Going back from five copies to three would have ended the wait, but the command waited for the rebuild.

**Cause.** Beside stuck moves, the planner took only a change of the preferred racks.

**Fix.** It also takes fewer copies, and the command follows the moves to their end. At first it took more too, and a tester showed that those used up the rebuild's room.

**Test.** `fewer_copies_end_a_rebuild_that_waits_for_room` and `more_copies_cannot_take_the_room_that_a_rebuild_waits_for`, in `crates/cluster/tests/cluster/memory.rs`.
