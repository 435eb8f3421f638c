# A gateway drops confirmed sharded messages, and their subscriber stays connected

Rank 1, fixed. A tester, a model, found it.

**How it showed.** A gateway could not reach one live node for 6 s. All 12 messages that it confirmed for a channel of that node were lost, and the subscriber there stayed connected.

**Cause.** The gateway sent the slot's node a copy of each sharded message, and dropped it if it had no link. Copies in a link that died were forgotten too.

**Fix.** There are no copies. A gateway's sharded messages [take the way of its plain ones](../one-way-for-messages.md), which is numbered and goes round a cut.

**Tests.** `a_sharded_message_reaches_a_node_that_its_gateway_cannot`, and the others in `tests/events/gateways.rs`.

**Cost.** Through gateways, `SPUBLISH` shares the 35 MB/s of `PUBLISH`. In a cluster with gateways, a node's crash closes the sharded subscribers of the others. Gateways of 0.8.0 keep the bug.
