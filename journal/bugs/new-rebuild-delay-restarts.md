# `rebuild_delay` starts again with each Raft leader

Rank 3. Fixed.

With a delay of 20 s and a new leader every 14 s, a dead node's copies were never rebuilt.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The time of the death was only in the controller's memory.

**Fix.** The leader saves each tenth of the delay in the map, and its successor counts on from there. A date would not do, since the leaders' clocks may differ. Nor would
each node's own memory, since a rolling restart clears that.

**Cost.** Ten Raft entries for each long absence. A change of leader still adds up to a tenth of the delay, or 1 s.

**Test.** `the_rebuild_delay_goes_on_across_leaders_and_starts_again_after_a_return` in `crates/cluster/tests/cluster/moves.rs`.
