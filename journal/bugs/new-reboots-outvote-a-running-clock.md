# Rebooted machines outvoted one that had kept running

Rank 1. Fixed if they hear that machine. Otherwise it [cannot be fixed](../early-holds.md#what-can-still-mistime-a-hold) without waiting for dead machines.

**Found by** a model that read the manual, which admitted it.

**How it showed.** All wall clocks stepped forward while two machines of three were off. When those booted, holds ended early by the step.

**Cause.** A clock that was just set from the wall clock counted as much as one that had run through the step. And the unit did not wait for NTP.

**Fix.** Such guesses [go back to the running clock](../early-holds.md#rebooted-clocks-beside-a-running-one). The unit waits while `timedatectl` calls the clock unsynchronized, unless there is a boot record.

**Cost.** If all machines that stayed up were frozen meanwhile, holds are late by the freeze. With no time server in reach, a booted machine starts no node.

**Test.** `two_machines_that_boot_after_a_step_do_not_outvote_the_one_that_kept_running`. The unit has not run under systemd.

**Still open with five nodes.** A tester, a model, rebooted four of five after a step of 300 s. Holds ended at once in 8 of 19 rounds, though the fifth was reachable; with three nodes, in none of 15. By our reading, three rebooted nodes end holds before the survivor's first answer. It has no test yet.
