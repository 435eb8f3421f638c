# Scans and listings load values that have been replaced

Rank 2. Partly fixed: for keys that were deleted.

**Found by** a tester, a model. It deleted 50 values of 4 MB that were on disk in one partition. `CLUSTERSCAN`, `KEYS` and `FLUSHALL` then met the limit on blocks for minutes.

**Cause.** For each changed key in memory, a step read the old value, to learn whether the runs would give that key too. And a step in the runs counted only each key's newest version.

**Fix.** A tombstone needs no such read, and a step counts every version that it passes.

**Cost.** None that we know of.

**Left.** Overwritten keys still need the read, until the next checkpoint. Without it a scan of an idle table would give them twice. The index has only compressed sizes, so it cannot bound the step.
A walk of a collection likewise passes through the old value of each overwritten element.

**Tests.** `a_scan_needs_no_room_for_all_the_values_that_were_deleted`, and the two expected failures after it, in `seats/tests/commands/on_disk.rs`.
