# A clock that was a little behind stayed a guess

Rank 1. Fixed. It was not shown on real processes.

**Found by** the data simulator, as seed 4836 on work in progress. A model traced it.

**How it showed.** The lag rose by 187 ms, after one machine of three froze and one rebooted.

**Cause.** All three had booted 100 ms before. The third's clock was right, but 15 ms behind the others, and no clock that was over 5 ms behind was confirmed. So guesses were a majority, and [went back to the frozen clock](new-reboots-outvote-a-running-clock.md).

That had no time limit either. A clock that could not catch up stayed a guess for good, so reboots of the others after a step would have ended holds early.

**Fix.** A clock may be 30 ms behind, as a right one can be at a boot. One that most members agree with is confirmed after 3.5 s in any case.

**Cost.** If the others then reboot, holds last longer by what that clock trails.

**Tests.** `a_right_clock_that_booted_a_little_behind_follows_no_frozen_one`, `a_clock_that_stays_a_little_behind_carries_holds_through_a_step`.
