# `status` took the wait for the members' time for an overload

Rank 2. Fixed.

Under a heavy load with round trips of 5 ms, or any load with round trips of 50 ms, `status` called every node overloaded. No release had this bug.

**Found by** `noisy_clients_cost_other_partitions_no_error_and_no_failover`, which failed once on a busy machine with "its tables kept requests waiting for 5 ms".
The busy machine looked like the cause, and a second run would have passed.

**Cause.** A request's time in the queue was counted from its arrival. Since [asking first](../ask-first.md), that includes a round trip to most members.

**Fix.** The latest round's duration is taken off each sample. That includes stale reads, which do not wait for it, so a short queue of those can be missed.

**Test.** `waiting_for_the_members_time_is_no_queue` in `tests/sick_nodes/distance.rs`. Before, all three nodes were overloaded by 75 ms.
