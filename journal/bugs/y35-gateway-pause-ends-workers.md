# Y35: a gateway's pause ends Celery's and RQ's workers

Rank 1. Fixed.

After a pause of 4 s, a gateway refused named users with `TRYAGAIN`. Workers exited, and their jobs were lost.

**Found by** an independent tester who used stock job queues (a model).

**Cause.** A gateway refused named users once no node had answered it for 3 s, also if it was the one that had slept.

**Fix.** The timer is gone. The gateway sends the request as any other, and the table checks its rules. A login waits for a node's answer. See [the design](../one-order-of-rules.md).

**Cost.** None beyond rule U2's.

**Test.** `a_gateway_that_was_paused_serves_its_named_users_by_the_new_rules` in `tests/gateway/edits.rs`.
