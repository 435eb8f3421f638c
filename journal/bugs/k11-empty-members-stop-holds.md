# Added nodes that hold no copy stop every hold when they are switched off

Rank 2. Fixed.

Three nodes were added to three, their links never came up, and the moves were cancelled. With the new nodes off, every hold was refused, and `status` said healthy.

**Found by** an independent tester of cluster time (a model).

**Cause.** A member counted as a clock and could vote as soon as it had registered. The rule was written four times, in three ways.

**Fix.** `Map::counts` is the one rule, and an added node counts from its first copy. `status` is unhealthy while any member that counts is down. See [the design](../who-counts.md).

**Cost.** A node that an earlier release added and never filled still counts once it has run. `rebalance` fills it, and `rebalance --remove` drops it.

**Test.** `added_nodes_that_never_got_a_copy_stop_no_hold_and_no_failover` in `tests/surroundings/members.rs`.
