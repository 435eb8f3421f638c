# Answers that had waited out a pause confirmed a slow clock

Rank 1. Fixed, unless the node gets only such answers for 3.5 s. [No rule ends that](new-reboots-follow-a-slow-survivor.md#what-is-left).

**Found by** the data simulator, as seed 701051. A model traced it. It was not shown on real processes.

**How it showed.** Cluster time lost 750 ms, so holds were late, though only one wall clock of three was wrong and no machine froze.

**Cause.** Node 0 booted with a clock that was 1.8 s slow, and was paused while two answers were under way. It went forward to what those showed, which was 750 ms old, and no longer called its clock a guess. The other two had rebooted meanwhile, and [yielded to it](new-reboots-outvote-a-running-clock.md).

**Fix.** Beside a running clock, a guess is confirmed at once only if the answers prove that it is at most 100 ms behind most clocks.
A restart still confirmed it, since every saved clock passed for a running one. The boot record now says whether its clock is a guess.

**Cost.** Where answers take over 100 ms, a rebooted node's clock stays a guess for 3.5 s.

**Tests.** `answers_that_waited_out_a_pause_confirm_no_guess`, `a_restart_confirms_no_guess`. `slow_answers_confirm_no_guess_that_is_far_behind_however_long_they_come` is expected to fail.
