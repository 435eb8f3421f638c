# ioredis reordered a pipeline when its node was killed

Rank 1. Fixed, but for [a limit](../../docs/guarantees.md#limits).

Twelve workers sent pipelines of 20 `INCR`s while their keys' actives were killed in turn. On 0.7.0, 33 pipelines took effect out of order in 72 kills, with no error.
With the first form of [rule W9](../pipeline-order.md), 8 still did in 101 kills.

**Cause.** The client saw the node's connections close before a survivor had seen its link close. The survivor answered `MOVED` to the dead node. ioredis failed to connect, and sent each command to a random node.

**Fix.** `MOVED` [names a node only once that has answered](../pipeline-order.md#a-link-is-no-proof) a question from after the request came.

**What is left.** The node can still [die after the `MOVED` has left](../pipeline-order.md#a-node-that-dies-after-the-redirection). With `retryDelayOnFailover: 0`, ioredis then raises an error.

**Tests.** `nobody_is_sent_to_an_active_that_fell_silent_before_they_came` freezes a real active, and then asks a survivor. `tests/clients/pipeline_order.py` checks ioredis's defaults through kills, and that setting with a kill at the first `MOVED`.
