# After the clocks were set back, a restore could give the wrong turn of a time

Rank 1. Fixed.

If most wall clocks were set back, `--until` silently meant the later of the two moments with that time. A restore to before a deletion could then lack the deleted keys.

The developer of the backup's other fixes, a model, found it by reading. A unit test pinned it as the intended behaviour.

**Cause.** Stretches may overlap after a step back, and the last one won. That is right if the step corrected the clocks, and wrong if the step
was the mistake. The backup cannot know which.

**Fix.** Such a time is refused, is in no stretch of `--list`, and is never called complete. Letting the first turn win would keep every
printed time restorable, but would silently lack writes in the opposite case.

**Cost.** After a step back, single runs fail and a follower adds no moment until time has passed what was recorded before. Those earlier moments are
lost to `--until` as well, even one that a run had called complete. The newest state can be restored throughout. Short steps
needed [another fix](new-unnoticed-step-back.md).

**Test.** `clocks::a_time_that_came_twice_is_refused_and_the_others_are_not` in `tests/backup`.
