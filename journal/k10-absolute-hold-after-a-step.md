# An absolute hold taken after a forward step ends late by the whole step

Rank 2. Partly fixed.

A `PXAT` hold that is taken between a forward step of most wall clocks and the map's record of it ends late by the step. That window is half a second, or lasts until there is a Raft leader.

**Found by** a review of the design (a model). A hold taken 1 s after a step of 6 s ended 6 s late, in a healthy cluster.

**Cause.** An absolute deadline is converted once, by the lag of that moment, and the lag was up to ten minutes late.

**Fix.** The lag follows within half a second, as for [K1](k1-restart-after-a-step.md).

**Cost.** As for K1.

**Test.** `an_absolute_hold_after_a_step_of_all_clocks_ends_at_its_time` in `tests/surroundings/members.rs`.
