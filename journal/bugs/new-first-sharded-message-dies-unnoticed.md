# A gateway's first sharded message is lost, and its subscriber stays open

Rank 2. Fixed, but for a cut at the very moment of the first link.

A gateway reached only one node, and confirmed an `SPUBLISH`. Both died before the message had left that node. Another node closed its plain subscribers, but its sharded one stayed open without the message.

**Found by** the engineer who gave messages [one way](../one-way-for-messages.md), a model, from reading.

**Cause.** A peer's crash closes sharded subscribers only at a node that a gateway has linked to, or that has heard a gateway's message.

**Fix.** A node tells its peers of a gateway before it welcomes one, and again whenever a member has started. That goes ahead of any message, in the same numbered broadcasts.

Closing sharded subscribers at every crash would be certain, but a test rightly demands that they outlast a crash in a cluster without gateways. To wait until every peer has the word would keep gateways out for as long as one is slow.

**Test.** `a_node_that_no_gateway_has_reached_closes_those_who_missed_its_first_message`.

**Cost.** A broadcast of one byte for each link and each start.

**What is left.** The word itself can die with the node, if that is cut off from the start of the first link until it dies. It takes gateways for only the first second of a cut.
