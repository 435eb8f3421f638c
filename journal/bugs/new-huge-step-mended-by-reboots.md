# A step of decades that is taken back in a restart made holds last 57 years

Rank 3. Fixed, by [the floor](#the-floor). The first attempts come first.

If most wall clocks step forward by more years than have passed since 1970, and half of the nodes or more are then restarted together with the right time, holds that exist last that many years longer. A rolling restart of three nodes or more is safe, and no hold ends early.

**Found by** a tester, a model, in 4 runs of 4, with a step of 73 years and a rolling restart. It came with [the fix for times before 1970](new-time-before-zero.md); version 0.3.0 does not have it.

**Cause.** A process whose wall clock is before the lag starts in 1970. It caught up only to what most members had reached by both clocks, and by a right wall clock that was before 1970. So the second
such process stayed where it was, and the leader lowered the lag to its lead.

**First fix.** Nobody follows a wall clock that is before the lag, so it no longer holds back a node that catches up. And a node asks for a lower lag only once most steady clocks agree, or all members have answered it.

**Cost.** While the node that could settle it is away, the lag stays, and ends, `TIME` and absolute expiries are refused.

**What that left.** If half of the nodes or more start in 1970 together, no majority knows the time, and one that is ahead must go back. Starting at the wall clock's time instead would be right here,
but would end every hold of a cluster that once started in 1970. Telling the two apart needs a saved cluster time.

**Tried, and undone.** The command that recorded so large a step also saved a time that most members had reached, the *floor*, which took 1970's place in every rule. It passed the test below.
But a tester, a model, then [ended a hold early](new-step-back-to-1970.md) in 7 runs of 7, with a step back to just before the floor. That race was not wholly closed at the time, and the floor brought it within seconds of any step of decades. A late hold is the lesser harm.

| Other options | Why not |
|---|---|
| Start at the wall clock less the lag from before the step | Exact if the step is taken back exactly. A clock that comes back a year ahead ends every hold. |
| Save the time, and let cluster time go back past it | A step that is taken back in two parts would move it back, and the restart then forward. |
| Save the time every few seconds, or at every step | Every step back would then lower the lag, and absolute holds would end before the wall clocks show their time. |

## The floor

The fault was wider than this entry said. Cluster time followed any step back that stayed after 1970. So a step of ten years that was taken back lengthened holds by ten years,
with no restart at all, and so did machines that all booted in 1970. Once the simulator made such steps, 70 of its 2,500 seeds lost days or decades.

The floor is back, with three changes:

- **The leader lowers it for an ordinary step back**, and only then do the nodes follow. So it can be saved often, every 10 minutes and with each new lag, and absolute holds still do not end early.
  No wall clock takes cluster time to before it, so a step that is taken back in two parts moves nothing forward. That answers the last two rows of the table above.
- **The lag is lowered only for a step to over 26 hours before the floor.** The race that undid the first floor needed the wall clocks to pass the floor while a lower lag was on its way. They are now 26 hours from it.
- **The lag can be negative.** Otherwise a cluster with no lag could not record a step back.

26 hours covers any clock that was set in the wrong time zone. A smaller limit would free seats sooner after such a step, but would end more absolute holds before the wall clocks show their deadline.

A wrong guess: that cluster time could stay wherever a huge step had left it. In simulator seed 3,129, reboots took it to the year 2144, and the step back then lowered the lag.
Tables search for overdue keys only until 2109, so no hold was deleted any more unless it was read. A process whose wall clock would start it after 2100 now starts at the floor.

Another: that most steady clocks could never be before the floor. In a later search, machines that had rebooted three days ahead were most while two others were `lost`, and set the floor.
When those returned, the floor stayed three days ahead for good. The step is now measured from most steady clocks, if they are before the floor.

**Cost.** One Raft entry every 10 minutes. A step back past the floor needs a leader, and half a second. Machines that all boot with absurd clocks lose the outage and up to 10 minutes, since no clock has counted that time.

At first we accepted that a huge step back, if taken back while most machines are off, would pass for an outage of years. An independent tester, a model, showed that every key with an expiry was then lost,
where 0.5.0 kept them. So while the lag is below -26 hours, a process whose wall clock has made up over half of it starts at the floor. After a real outage that long, holds last longer by it.

### Absolute expiries that are set meanwhile

A client with a right clock asks for a hold until ten minutes from now, while most nodes' clocks show 1970. That is 57 years away, and the hold kept that length when they were set right.
This program did not exist before 2026, so clocks that show less are surely wrong. A deadline from 2026 on is now refused while they do. That covers the dates at which clocks start when their battery is flat.

With clocks that are slow but show a possible date, no fix is possible. Take two runs, in which the nodes read the same clocks and get the same request, for a deadline a year and ten minutes ahead. All clocks then go forward by a year.

- In the first, the clocks were a year slow, and have been set right. The hold should end ten minutes later.
- In the second, they were right, the client meant a year, and the step is a fault. Ending the hold would sell its seat twice.

Whatever ends the first ends the second, even a mark on each key that its deadline is absolute. A late end is the lesser harm.

To refuse the request would also be safe, but the second run has right clocks, so it would refuse every such deadline. We went through all else that a node knows:

| Evidence that most clocks are slow | A run with the same evidence, in which they are right | So |
|---|---|---|
| They show a year before 2026 | None | Refused |
| They have gone back, and the map has yet to record it | They were fast. The doubt ends within half a second. | Waits, or refused |
| They went back earlier, or are before the floor | They were fast, and NTP set them right. Nothing ever ends that doubt, so one such mistake would stop far deadlines for the cluster's life. | Served |
| A minority is ahead | That minority is wrong, which must stop no absolute expiry | Served, and `status` names the clocks that differ |
| They are before the day on which this program was built | The builder's clock was fast | Served |
| The kernel calls them unsynchronized | NTP is out of reach, or was never set up | Served. The shipped unit waits for that flag before it starts a node. |
| The deadline is far away | The client means it | Served |

Only the client knows what it meant. It can say so with `PX`, or by adding the hold's length to `TIME`.

**Tests.** In `tests/surroundings/clocks/mending.rs`: those that begin `a_step_of_decades`, all of which reboot their machines, the three that call `step_and_return`, and `a_real_date_is_refused_while_the_clocks_show_1970`.
