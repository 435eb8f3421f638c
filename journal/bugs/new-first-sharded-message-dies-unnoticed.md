# A gateway's first sharded message is lost, and its subscriber stays open

Rank 2. Open.

A gateway reached only one node, and confirmed an `SPUBLISH`. Both died before the message had left that node. Another node closed its plain subscribers, but its sharded one stayed open without the message.

**Found by** the engineer who gave messages [one way](../one-way-for-messages.md), a model, from reading.

**Cause.** A peer's crash closes sharded subscribers only at a node that a gateway has linked to, or that has heard a gateway's message.

**Not tried.** Closing them at every crash is one line, but clusters without gateways would pay for it. A node could instead tell its peers of a gateway before it welcomes the first.

**Test.** `a_node_that_no_gateway_has_reached_closes_those_who_missed_its_first_message` is expected to fail.
