# A drop on a machine with a fast clock destroyed recent moments

Rank 1. Fixed.

`--drop-older-than 7d`, on a machine whose clock was 8 days ahead, dropped moments that were seconds old.

An independent tester of the backup commands, a model, found it.

**Cause.** The age was counted back from that machine's wall clock.

**Fix.** It is counted back from the backup's newest moment. So that moment always stays, and a daily drop beside a follower that has
died no longer eats the last week of history, day by day.

**Cost.** A backup that has stopped keeps its last AGE for good. The nodes' own clocks needed [another fix](new-drop-after-a-step-forward.md).

**Test.** `upkeep::a_drop_goes_by_the_backups_newest_moment_and_by_no_clock` in `tests/backup`, with the clock 8 days ahead and 8 days behind.
