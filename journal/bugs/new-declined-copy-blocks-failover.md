# After a power loss, a copy that lacks memory keeps its partition from failing over

Rank 2. Fixed.

A node declined a copy for want of memory, and then all nodes lost power. If the partition's active died at any later time, the partition had no active until that node was back.

**Found by** a tester (a model), who broke [the fix that lets a copy decline](k67-returning-node-and-slow-observer.md). No release had it.

**Cause.** After a power loss no majority is proven, so every copy that answers the election counts, and is a witness (rule F7). The declined copy never caught up, so it stayed unproven.
When the active died, one of three witnesses was proven, which decides nothing (rule F4). Only an active can offer a snapshot, so waiting until the copy was needed was waiting too long.

**Fix.** A copy that counts and is unproven takes its snapshot whatever the room. The window is again as long as a catch-up. Having the controller drop such a copy would spare the memory,
but needs a new rule for shrinking the witnesses, on which safety rests.

**Cost.** After a power loss, or another election without a proven majority, the node can pass its limit and its bound, as in 0.3.0.

**Test.** `the_active_fails_over_after_a_power_loss` in `tests/memory/declined.rs`.
