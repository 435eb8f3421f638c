# A hold until a given time was sold twice after most wall clocks were set back

Rank 1. Fixed.

Most wall clocks went back, and one of those nodes died or was 300 ms late. `SET … PXAT` by the new time answered `OK` and kept nothing.

**Found by** an independent tester, a model. All of 20 holds of 30 s went to a second buyer within seconds.

**Cause.** A deadline that a request names counted as past if most members had answered since the request, and most had passed the deadline.
Those could be two different majorities, and the second included a dead node's answer from before the step, kept for 4 s.

**Fix.** One set of answers, all to questions from after the request, decides. Here they say neither "over" nor "alive", so the request waits for
the late node, or gets `TRYAGAIN`. The search for overdue keys had the same fault across a failover: a new active could delete a hold by answers that
were older than those its predecessor had taken it by. It now uses none from before its tenure, and nor does a request that
waited for the election. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings an_absolute_hold_is_not_judged` and `a_new_active_deletes_no_hold`. The simulator no longer allows 4 s for a step to be known.
