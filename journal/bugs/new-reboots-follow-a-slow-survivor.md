# Rebooted machines follow one whose steady clock is behind

Rank 1. Open. The data simulator found it, and it has not been shown on real processes.

**How it showed.** The lag rose by 74 to 242 ms, so holds would end that late, although only a minority of the clocks was wrong. Seed 711009 shows it at `f7790548`.
Two of the fixed seeds, 118 and 1558, showed it on work in progress. They pass now only because later changes redrew them.

**Cause.** By the traces, most machines rebooted, and [yielded to the one that had kept running](new-reboots-outvote-a-running-clock.md). That one was behind. Why it counted as sure is not traced; [slow answers](new-slow-answers-confirm-a-guess.md) are one way.

Seed 701250 fails at the same commit: no committed state explains a hold's reply, while one steady clock is 1 ms ahead. We have not decided whether the system or the checker is wrong.

**Test.** `reboots_with_right_wall_clocks_beside_a_slow_steady_clock_lengthen_no_hold` is expected to fail.
