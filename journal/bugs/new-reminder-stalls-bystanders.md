# Reminders stalled redis-rs in partitions that a failure did not touch

Rank 2. Fixed.

While one node was frozen, redis-rs clients that wrote only to other nodes stalled for 1 to 2 s, and often got errors.

**Found by** an independent tester (a model).

**Cause.** A reminder made the library fetch the map and reconnect, which waited for the frozen node. **Fix.** The reminders [are gone](k34-reminder-reorders-writes.md).

**Test.** `a_failover_elsewhere_refuses_nothing_whatever_the_library` in `tests/routing/order.rs`.
