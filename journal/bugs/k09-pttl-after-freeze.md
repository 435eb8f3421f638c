# After a freeze, `PTTL` was too high and overdue seats refused buyers

Rank 2. Fixed.

A machine stood still for 0.6 s. Requests that it woke to were answered as if that time had not passed.

**Found by** an independent tester, a model.

**Cause.** Reads went by answers from before the request, carried forward by the node's own clock, which had stood still.

**Fix.** Reads wait for fresh answers too. `PTTL` counts from the time at which a hold would start. [Asking first](../ask-first.md) has the design and its costs.

**Test.** `cargo test --test surroundings a_node_that_wakes_to_reads`.
