# A forced election that was only partly done said that all or nothing was

Rank 3. Fixed.

If a node died or returned just as the order was logged, `force-election` failed with "try again" although it had forced elections, or counted partitions that it had skipped.

**Found by** a tester (a model), as a lead that might be a rank 1.

**Cause.** The order is several commands, logged together. Each is refused or skipped alone if it has become stale, and the leader reported only the first refusal. Nothing unlisted can be lost
that way, since each step names its epoch.

**Fix.** The leader waits for them all, checks each listed partition, and says so if a part is missing.

**Test.** `a_force_that_a_change_overtakes_says_that_a_part_may_be_done` in `crates/control/src/tests/membership.rs`. The check of skipped partitions has no test.
