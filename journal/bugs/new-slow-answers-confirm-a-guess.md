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

**Cost.** Where most members are over 30 ms away, a rebooted node's clock stays a guess for 3.5 s.

**Tests.** `answers_that_waited_out_a_pause_confirm_no_guess`, `a_restart_confirms_no_guess`, `the_wait_of_a_guess_runs_on_while_its_process_is_down`, `a_guess_that_was_set_by_slow_answers_from_other_guesses_is_not_confirmed_at_once`,
`a_guess_that_most_agreed_with_just_before_they_went_off_carries_holds_through_a_step`. `slow_answers_confirm_no_guess_that_is_far_behind_however_long_they_come` is expected to fail.

## A step within the wait

Rank 1. Fixed for a step that the answers show.

**Found by** a tester, a model, on real nodes with links of 40 ms. One machine booted, and within its wait the other two rebooted through a step. A held seat was sold 292 s early.

**Cause.** A guess that most members had agreed with, and so was at most a delay from their time, counted for no more than one that was just read from a wall clock.

**Fix.** Such a guess keeps the range that the answers allow, saves it, and sends it in `time_guess`. When guesses are a majority, they go back into the latest such range unless a confirmed clock answers.
A confirmed clock that is behind the range has lost time, and is not followed. Data seed 5000002006 at `82cbdcbd` had shown that.

The simulator had counted a saved guess among the rebooted machines, which excused their following a frozen one. It counts it as a running clock again, also when it is the one that was frozen.

**Rejected.** Ending the wait when the others return far ahead, on paper: they are confirmed in their first round, before it can tell them.
Keeping a range that only other guesses had backed, while a member was silent: `guesses_that_hear_each_other_first_still_yield` failed.

**Cost.** A field in the boot record and a body for `time_guess`, neither of which a release has. If the machine is frozen in its wait while all others reboot, holds are late by the freeze, as they are after the wait.
That looks exactly like the step.

**What is left.** A step that the margin and the links' delay hide can end holds early by those, by [the same proof](new-far-survivor.md#what-is-left).

**Tests.** `a_far_machine_that_booted_just_before_the_others_carries_holds_through_a_step`, and `keeper/tests/agreed_guesses.rs`. `a_step_within_the_margin_of_a_guess_ends_no_hold` is expected to fail.

**A regression.** At first, a confirmed clock that was behind an agreed guess was ignored, and the others could then stay anywhere within the margins. A tester froze the survivor, delayed the guess's links by 400 ms, and bought a held seat 340 ms early.
Now such a clock is made up for by what the guess shows for sure, and at most 60 ms more. `a_frozen_survivor_is_made_up_for_only_as_far_as_an_agreed_guess_is_sure` shows that.

## Answers that come in turn

Rank 1. Fixed where most members show the guess to be behind within its wait. It was not shown on real processes.

**Found by** the data simulator, as seed 132 at `50607d5c`, where the wait is 290 ms.

In a storm of reboots, one guess of five was 80 ms behind. That is near enough to count as agreed. No round had three answers from right clocks, so nothing corrected it before its wait ended.
The other guesses then went back to it, and cluster time lost 68 ms.

**Fix.** A guess that most agree with goes forward to what most members' latest answers had reached, from whichever rounds. That is at most 100 ms.
With this change alone that seed passes, but its run differs long before the storm, so that shows nothing.

**Rejected on paper.** Prolonging the wait while the answers show it to be behind. Over links of unequal delay that can last for ever.

**What is left.** If only two of the other four answer during its whole wait, it is confirmed as it is. It cannot tell that from two clocks that are 80 ms ahead.
If it followed those, it would make them a majority, and holds would end 80 ms early, beside the 60 ms by which right clocks differ.

**Tests.** `members_that_answer_in_turn_confirm_no_guess_that_is_80_ms_behind`. `a_minority_of_answers_confirms_no_guess_that_is_80_ms_behind` is expected to fail.
