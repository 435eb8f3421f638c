# ioredis can still reorder a pipeline when its node is killed

Rank 1. Partly fixed.

Twelve workers sent pipelines of 20 `INCR`s while their keys' actives were killed in turn. On 0.7.0, 33 pipelines took effect out of order in 72 kills, with no error.
With [rule W9](../pipeline-order.md), 8 did in 101 kills. They fell in 2 of those kills, on cores that other work shared. Three of the five runs had none.

**Likely cause, not traced.** A client can see a node's connections close before a survivor has seen its link close. The survivor then still answers `MOVED` to the dead node. ioredis fails to connect, and sends each command to a random node.

**Options.** None was built. A node could give a pipeline `MOVED` only once the active has answered a question that was asked after the request came. That costs a round trip, and leaves only a death while the reply is on its way, which no node can rule out.

**Tests.** `tests/clients/pipeline_order.py` has six kills, and fails if it meets this. There is no expected-failure test, since the race cannot yet be made to happen at will.
