# A clean restart of one node loses sharded messages at the others

Rank 1, fixed. A tester, a model, found it.

**How it showed.** A client pipelined `SPUBLISH` through a gateway while nodes were restarted. Subscribers at the other nodes had 36 silent gaps in 44 restarts.

**Cause.** A replica's stop raises the epoch, and the partition has no active until the same node is elected again. The gateway then had nowhere to send the copy for the slot's node, and dropped it.

**Fix, tests and cost** are those of [the same loss in a cut](new-sharded-message-lost-at-a-gateway.md). The gateway no longer looks up a message's node at all.
