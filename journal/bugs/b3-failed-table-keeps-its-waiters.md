# Blocked clients stayed on a table that had failed

Rank 2. Fixed.

After a panic had failed an active, `BLPOP key 0` slept there until the copy was rebuilt, whatever the new active had.

**Found by** a reviewer, a model, by reading. The test then showed it on real nodes.

**Cause.** Waiters are woken by the task that ends a tenure, and a failed table skipped it.

**Fix.** A failed table gets that task too. A second panic in it costs nothing more.

**Test.** `a_blocked_client_leaves_a_failed_active_that_cannot_be_rebuilt`.
