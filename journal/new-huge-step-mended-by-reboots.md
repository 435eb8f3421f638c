# A step of decades that is taken back in a restart makes holds last 57 years

Rank 3. Partly fixed.

If most wall clocks step forward by more years than have passed since 1970, and half of the nodes or more are then restarted together with the right time, holds that exist last that many years longer. A rolling restart of three nodes or more is safe, and no hold ends early.

**Found by** a tester, a model, in 4 runs of 4, with a step of 73 years and a rolling restart. It came with [the fix for times before 1970](new-time-before-zero.md); version 0.3.0 does not have it.

**Cause.** A process whose wall clock is before the lag starts in 1970. It caught up only to what most members had reached by both clocks, and by a right wall clock that was before 1970. So the second
such process stayed where it was, and the leader lowered the lag to its lead.

**Fix.** Nobody follows a wall clock that is before the lag, so it no longer holds back a node that catches up. And a node asks for a lower lag only once most steady clocks agree, or all members have answered it.

**Cost.** While the node that could settle it is away, the lag stays, and ends, `TIME` and absolute expiries are refused.

**Left.** If half of the nodes or more start in 1970 together, no majority knows the time, and one that is ahead must go back. Starting at the wall clock's time instead would be right here,
but would end every hold of a cluster that once started in 1970. Telling the two apart needs a saved cluster time.

**Tried, and undone.** The command that recorded so large a step also saved a time that most members had reached, the *floor*, which took 1970's place in every rule. It passed the test below.
But a tester, a model, then [ended a hold early](new-step-back-to-1970.md) in 7 runs of 7, with a step back to just before the floor. That race was not wholly closed at the time, and the floor brought it within seconds of any step of decades. A late hold is the lesser harm.

| Other options | Why not |
|---|---|
| Start at the wall clock less the lag from before the step | Exact if the step is taken back exactly. A clock that comes back a year ahead ends every hold. |
| Save the time, and let cluster time go back past it | A step that is taken back in two parts would move it back, and the restart then forward. |
| Save the time every few seconds, or at every step | Every step back would then lower the lag, and absolute holds would end before the wall clocks show their time. |

**Tests.** `cargo test --test surroundings a_step_of_decades`, and `a_process_that_starts_before_the_lag` in the node crate. Where all are down, a step that is taken back in one part or two must end no hold, and new holds must be granted. The checks that it lengthens none are expected to fail.
