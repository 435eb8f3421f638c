# A step of decades that was taken back in a restart made holds last 57 years

Rank 3. Fixed.

Most wall clocks stepped forward by more years than have passed since 1970, and nodes were then restarted with the right time. Holds that existed lasted that many years longer.

**Found by** a tester, a model, in 4 runs of 4, with a step of 73 years and a rolling restart. It came with [the fix for times before 1970](new-time-before-zero.md); version 0.3.0 does not have it.

**Cause.** A process whose wall clock was before the lag started in 1970. It caught up only to what most members had reached by both clocks, and by a right wall clock that was before 1970. So the second
such process stayed where it was, and the leader lowered the lag to its lead. And if half of the nodes or more started together, no majority knew the time at all.

**Fix.** For a rolling restart: nobody follows a wall clock that is before the lag, so it no longer holds back a node that catches up. And a node asks for a lower lag only once most steady clocks agree, or all members have answered it.

For a restart of many: the command that records so large a step also saves a time that most members had reached, the *floor*. It takes 1970's place in every rule. A process starts no earlier, and
a step back to before it lowers the lag. So cluster time never falls below the floor, and starting there ends no hold early. The floor is dropped once the lag is smaller than it, or cannot be lowered.
A cluster whose lag never exceeds its time has none, and runs as before.

| Option | Why not |
|---|---|
| Start at the wall clock's time | It ends every hold of a cluster that once started in 1970. |
| Start at the wall clock less the lag from before the step | Exact if the step is taken back exactly. A clock that comes back a year ahead ends every hold. |
| Save the time, and let cluster time go back past it | A step that is taken back in two parts would move it back, and the restart then forward. |
| Save the time every few seconds, or at every step | Holds would be less late. But every step back would then lower the lag, and absolute holds would end before the wall clocks show their time. |

**Cost.** A new command, `RaiseClockLagFar`, a field in the map and one in heartbeats. While the node that could settle the time is away, the lag stays, and ends, `TIME` and absolute expiries are refused.

**Limit.** After a restart of half of the nodes or more, holds last longer by the time from the step to that restart. That is within the rule for any step that is taken back. No clock has measured the outage, so no
design could count that part. The time before it could be saved, at the price of the last option.

**Tests.** `cargo test --test surroundings a_step_of_decades`, and `a_process_starts_neither_before_the_floor` and `a_process_that_starts_before_the_lag` in the node crate. The simulator makes no step of that size.
