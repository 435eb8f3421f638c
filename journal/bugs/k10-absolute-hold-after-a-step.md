# An absolute hold taken after a forward step ends late by the whole step

Rank 2. Fixed.

A `PXAT` hold that was taken between a forward step of most wall clocks and the map's record of it ended late by the step.

**Found by** a review of the design (a model). A hold taken 1 s after a step of 6 s ended 6 s late, in a healthy cluster.

**Cause.** An absolute deadline is converted once, by the lag of that moment, and the lag was up to ten minutes late.

**Fix.** The lag follows within half a second, as for [K1](k01-restart-after-a-step.md). Until it has, the members' answers show that it is out of date, and a request
that names a Unix time waits.

**Cost.** As for K1. With no Raft leader to record the step, such requests get `TRYAGAIN`.

**Test.** `an_absolute_hold_after_a_step_of_all_clocks_ends_at_its_time` in `tests/surroundings/members.rs`.
