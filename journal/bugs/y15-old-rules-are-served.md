# Y15 and K22: a withdrawn password or user is still served

Rank 1. Fixed.

A node that woke took a password that had been withdrawn 10 s before. Four of seven nodes served a user that the three voters had deleted. A deleted user's write left a gateway's queue 6 s later.

**Found by** an independent tester of users' rights (a model).

**Cause.** A process trusted its users until a timer ran out, and a request was never checked again.

**Fix.** Rule U2, which replaces those timers. In the split the deletion is now refused. See [the design](../one-order-of-rules.md).

**Cost.** A named user's login, stale read or denial waits for one more round, and is refused without a majority. Its other requests carry a stamp, and wait no longer.

**Test.** `a_node_that_gets_no_maps_goes_by_no_old_rules_though_its_links_work` in `tests/gateway/edits.rs`, `tests/gateway/one_order.rs`, `crates/node/src/time/keeper/tests/users.rs` and `seats/src/commands/program/stamp/tests.rs`.
