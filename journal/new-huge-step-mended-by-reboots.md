# A step of decades that was taken back in a rolling restart made holds last 57 years

Rank 3. Fixed.

All wall clocks stepped 73 years forward, and each node in turn was restarted with the right time. Cluster time went back to 1970, and every hold lasted longer by as much.

**Found by** a tester, a model, in 4 runs of 4. It came with [the fix for times before 1970](new-time-before-zero.md); version 0.3.0 does not have it.

**Cause.** A process whose wall clock is before the lag starts in 1970. It caught up only to what most members had reached by both clocks, and by a right wall clock that was before 1970. So the second
such process stayed where it was, and the leader lowered the lag to its lead.

**Fix.** Nobody follows a wall clock that is before the lag, so it no longer holds back a node that catches up. And a node asks for a lower lag only once most steady clocks agree, or all members have answered it.

**Cost.** While the node that could settle it is away, the lag stays, and ends, `TIME` and absolute expiries are refused.

**Left.** If half of the nodes or more start in 1970 together, no majority knows the time, and one that is ahead must go back. That is the rule for any step that is taken back, and is among
[the limits](../docs/time.md#limits). No hold ends early.

**Tests.** `cargo test --test surroundings a_step_of_decades`, and `a_process_that_starts_before_the_lag` in the node crate.
