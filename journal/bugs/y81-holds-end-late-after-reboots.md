# Y81, K4 and K6: holds end seconds late after two machines boot

Rank 1. Fixed for a clock that has lost more than the outage. Open for one that has lost less.

**Found by** the data simulator, as 0.1 to 0.3 s. A tester (a model) showed 20 s on real nodes after a freeze, and 2 s after a clock had been set by slow answers.

**Cause.** Machines that have booted follow any clock that kept running, however far behind it is. They had forgotten that they had themselves sold seats at a later time.

**Fix.** While a member is silent or behind, each node keeps cluster time in `absent.json`. After a boot, it treats that member's clock as a guess if it is behind that time. [The options, the cost and what is left](../boots-beside-a-lost-clock.md#late-ends).

**Tests.** `two_machines_that_boot_beside_one_that_was_frozen_as_they_sold_end_no_hold_late` on real nodes, and `crates/node/src/time/keeper/tests/absences.rs`. The expected failures are in `late_holds.rs` beside it.
