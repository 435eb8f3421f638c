# `rebalance --copies` was refused while a rebuild waited for room

Rank 3. Fixed. A model found it.

**How it showed.** Going back from five copies to three would have ended the wait, but the command waited for the rebuild.

**Cause.** Beside stuck moves, the planner took only a change of the preferred racks.

**Fix.** It takes any change of the policy, and the command follows the moves to their end. It costs nothing.

**Test.** `fewer_copies_end_a_rebuild_that_waits_for_room`, in `crates/cluster/tests/cluster/memory.rs`.
