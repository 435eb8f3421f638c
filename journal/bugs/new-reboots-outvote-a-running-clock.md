# Rebooted machines outvoted one that had kept running

Rank 1. Fixed. If all machines reboot, it [cannot be](../early-holds.md#what-can-still-mistime-a-hold).

**Found by** a model that read the manual, which admitted it.

**How it showed.** All wall clocks stepped forward while two machines of three were off. When those booted, holds ended early by the step.

**Cause.** A clock that was just set from the wall clock counted as much as one that had run through the step. And the unit did not wait for NTP.

**Fix.** Such guesses [go back to the running clock](../early-holds.md#rebooted-clocks-beside-a-running-one). The unit [waits for NTP](../clock-limits.md#the-wait-for-ntp), unless there is a boot record.

**Cost.** If all machines that stayed up were frozen meanwhile, holds are late by the freeze. With no time server in reach, a booted machine starts no node.
Guesses also follow a steady clock that is behind while all wall clocks are right: `reboots_with_right_wall_clocks_beside_a_slow_steady_clock_lengthen_no_hold` is expected to fail.

**Test.** `two_machines_that_boot_after_a_step_do_not_outvote_the_one_that_kept_running`. The unit has not run under systemd.

## The first fix was not whole

**Found by** a tester, a model, who rebooted four of five after a step of 300 s. Holds ended at once in 8 of 19 rounds, though the fifth was reachable.

**Cause.** Guesses yielded only to a clock that they had heard, and took 3.5 s of silence for proof that there was none. They were also saved as soon as they agreed, so a restart made them pass for running clocks.

**Fix.** While a node hears only guesses, and some member is silent, it starts and ends no hold and saves no clock.

**Cost.** If all boot but one, holds are refused until that one answers or is `lost`, which takes 10 minutes by default. A forced election or `reset-clock` ends the wait.
A survivor that stays cut off until it is `lost` no longer protects the holds.

**Tests.** `four_machines_that_boot_after_a_step_wait_for_the_one_that_kept_running`, `machines_that_boot_without_one_start_holds_on_the_operators_word`, `guesses_end_no_hold_however_long_a_member_is_silent`.
