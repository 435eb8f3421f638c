# A backup can miss a step back of all the clocks

Rank 2. Open.

If most wall clocks are set back by less than half a second, or by less than the follower is away, `restore --until` a time that came twice gives a mix of both turns. Restores to other times are right.

**Found by** the tester (a model) who tried to break the fixes to `--until`: a step of 4 s during a restart of the follower gave a later sale without an earlier one.

**Cause.** The backup sees a step only when a goal's time is before the last goal's. Each partition then stops at its own first later change, in one turn or the other.

**To try.** Changes' times alone cannot show it, since partitions are not ordered with each other. Each goal could record how far cluster time is from each
node's time since its start, and end the span when most of those have gone back. That needs a field in the timeline, and in the nodes' answers.

**Test.** `a_time_that_came_twice_while_the_follower_was_away_is_refused` in `tests/backup/clocks.rs`, expected to fail.
