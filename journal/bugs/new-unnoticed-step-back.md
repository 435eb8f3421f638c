# A backup could miss a step back of all the clocks

Rank 2. Fixed.

If most wall clocks were set back by less than half a second, or by less than the follower was away, `restore --until` a time that came twice gave a mix of both turns.

**Found by** the tester (a model) who tried to break the fixes to `--until`: a step of 4 s during a restart of the follower gave a later sale without an earlier one.

**Cause.** The backup saw a step only when a goal's time was before the last goal's. Each partition then stopped at its own first later change, in one turn or the other.

**Fix.** Changes' times go back only once most members' steady clocks have. So each node counts its *turns*, which end when its clock is set back or the lag changes, and
gives the ends of the last 17 in its status. The backup keeps each node's incarnation and count with its last goal. A span grows only if most members still have both.
Otherwise it ends, and the stretches that most members have been through are kept as *gaps*. A time that is in two spans or gaps is refused.

That alone failed the test of a rolling restart: of three nodes, one was missing at one goal and another at the next. So a single node will also do, if it has
heard most members all along, and no other has turned. Nodes go back one by one, so one that has turned counts as such for 10 s.

| Option | Why not |
|---|---|
| Look at the changes' times | Partitions are not ordered with each other. |
| The backup's own monotonic clock | It can be frozen, and does not outlast a run. |
| Nodes give only the sum of their steps, and that much is refused around both goals | A step of 30 ms at noon would take away last night's single run. |
| Nodes list the times that came twice | A new backup could not start for as long as the step was. |
| Take the stretch between two goals for a gap even if the nodes have restarted | After one start with the clocks a year ahead, a year would be refused. |

**Cost.** Any step, and a restart of most nodes at once, ends a span, and about a second cannot be restored. Such a run, and the first, takes one more goal.
`head` has two more fields, which earlier versions skip, and which start empty in their backups.

**Limits.** A step that [no majority has saved](new-restarts-hide-a-step-back.md) leaves no gap. No span crosses it, so a restore is never a mix, but it gives the only turn that the backup has. And a write
that follows a step within the few milliseconds in which a run takes its last changes is in that run's last moment, until the next run learns of the step.

**Tests.** In `tests/backup/clocks.rs`: `a_time_that_came_twice_while_the_follower_was_away_is_refused` and `a_step_back_that_fits_between_two_goals…`.
