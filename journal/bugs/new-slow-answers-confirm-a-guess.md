# Answers that had waited out a pause confirmed a slow clock

Rank 1. Fixed, unless the node gets no better answers for 3.5 s. [No rule ends that](new-reboots-follow-a-slow-survivor.md#what-is-left).

**Found by** the data simulator, as seed 701051. A model traced it. It was not shown on real processes.

**How it showed.** Cluster time lost 750 ms, so holds were late, though only one wall clock of three was wrong and no machine froze.

**Cause.** Node 0 booted with a clock that was 1.8 s slow, and was paused while two answers were under way. It went forward to what those showed, which was 750 ms old, and no longer called its clock a guess. The other two had rebooted meanwhile, and [yielded to it](new-reboots-outvote-a-running-clock.md).

**Fix.** A guess is confirmed at once only if the answers prove that it is at most 30 ms behind most clocks.
At first that was 100 ms, and only beside a running clock. After reboots of all, in 2 of 4,000 seeds about clocks, one then took back the very guesses that it had been set by.
A restart still confirmed it, since every saved clock passed for a running one. The boot record now says when its guess's wait ends.
At first it said only that it was a guess, which then stayed one however long its process was down. A tester, a model, showed that on real nodes: the others rebooted after a step, and a hold ended 280 s early.

**The first fix could end holds early.** The wait ended only while most members answered. If they went off during it, and booted after a step, all clocks were guesses and theirs won.
A model found that by reading, and a unit test showed it. The wait now ends in their absence too.

**Cost.** Where most members are over 30 ms away, a rebooted node's clock stays a guess for 3.5 s. It cannot outvote machines that go off, step and are back within that time.
A tester, a model, showed that on real nodes over links of 40 ms: a hold ended 292 s early, which it did not before this fix. `a_machine_that_booted_a_second_before_the_others_carries_holds_through_a_step` is expected to fail.
Ending the wait when the others return far ahead was rejected on paper: they hear only guesses in their first round, and are confirmed before it can tell them.

**Tests.** `answers_that_waited_out_a_pause_confirm_no_guess`, `a_restart_confirms_no_guess`, `the_wait_of_a_guess_runs_on_while_its_process_is_down`, `a_guess_that_was_set_by_slow_answers_from_other_guesses_is_not_confirmed_at_once`,
`a_guess_that_most_agreed_with_just_before_they_went_off_carries_holds_through_a_step`. `slow_answers_confirm_no_guess_that_is_far_behind_however_long_they_come` is expected to fail.

## Answers that come in turn

Open, and the proof does not cover it. The data simulator found it as seed 132 at `50607d5c`, where the wait is 290 ms. It was not shown on real processes.

In a storm of reboots, one of five booted 80 ms behind. That is near enough to count as agreed. No round had three answers from right clocks, so nothing corrected it before its wait ended.
The other guesses then went back to it, and cluster time lost 68 ms.

Prolonging the wait while most members' latest answers show it to be behind was rejected on paper. Over links of unequal delay that can last for ever, and such a clock would carry no hold through a step.
`members_that_answer_in_turn_confirm_no_guess_that_is_80_ms_behind` is expected to fail.
