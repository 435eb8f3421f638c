# A restarted `tail` said that data was lost when it was not

Rank 2. Fixed.

A `tail` or follower that started while it reached only a cut-off node exited, and said that the cluster lacked what it had printed.

It was a lead from reading the code. An independent tester of the clients, a model, then showed it with a paused node.

**Cause.** The cut-off node still took itself for the active. It lacked the position's branch, and its refusal was taken as final.

**Fix.** No stream is opened to an active whose epoch is below the position's. That is an error only
[if most copies follow it](k28-observer-waits-for-ever.md).

**Test.** `histories::a_tail_that_reaches_only_a_replaced_active_waits_for_the_others` in `tests/backup`.
