# Y22 and K16: other nodes run the old function after its load

Rank 1. Fixed.

With no fault, 11% of calls at another node ran the old version just after a load was confirmed. A node or gateway that was cut off did so for as long as the cut lasted.

**Found by** two independent testers (models), of new commands and of clients' records.

**Cause.** A load was confirmed once its own node had it.

**Fix.** Rule U2: the table gives a call the code that most members have. See [the design](../one-order-of-rules.md). A backup still has only the newest functions, since a history of them would be a feature.

**Cost.** A load waits for two more rounds. A stale call waits for one, and is refused without a majority.

**Test.** `a_confirmed_edit_holds_at_once_at_every_node_and_gateway` in `tests/gateway/edits.rs`, and `tests/gateway/one_order.rs`.
