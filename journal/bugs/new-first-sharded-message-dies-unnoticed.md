# A gateway's first sharded message is lost, and its subscriber stays open

Rank 2. Fixed.

A gateway reached only one node, and confirmed an `SPUBLISH`. Both died before the message had left that node. Another node closed its plain subscribers, but its sharded one stayed open without the message.

**Found by** the engineer who gave messages [one way](../one-way-for-messages.md), a model, from reading.

**Cause.** A peer's crash closed sharded subscribers only at a node that a gateway had linked to, or that had heard a gateway's message.

**Fix.** The map records that the cluster has gateways, and no node welcomes one before its own map says so. A node learns of a crash from a later map, which says so too. A gap in a peer's broadcasts comes with that peer's word.

| Option | Verdict |
|---|---|
| Close sharded subscribers at every crash | Certain, but they should outlast a crash in a cluster without gateways. |
| A node broadcasts a word before it welcomes a gateway | Built first. The word dies with a node that is cut off from the start of the link. |
| The same, and wait until every peer has it | One slow node keeps all gateways out, and a peer that restarts forgets it. |
| **Chosen:** one entry in Raft | It deletes that broadcast, its repeats, and each node's own flag. |

**Tests.** `a_node_that_no_gateway_has_reached_closes_those_who_missed_its_first_message`, and `a_gateway_that_links_during_a_cut_loses_no_sharded_message_in_silence`, which failed with the broadcast.

**Cost.** A cluster's first gateway needs a Raft leader. From then on every crash closes sharded subscribers, even if all gateways have gone. So does one before cluster version 4. The map and a batch of broadcasts each have an optional field.

**What is left.** Gateways that are linked as the cluster's version rises to 4 stay linked, and are recorded within 200 ms. A crash in that moment is not covered.
