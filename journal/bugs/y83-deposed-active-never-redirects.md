# Y83: in a partial cut, a deposed active never redirects

Rank 2. Fixed.

**Found by** a tester (a model). One node of five lost two of its links, and the partitions that it shared with those two failed over. It answered `TRYAGAIN` for them for as long as the cut lasted, so redis-py kept its old map and could not write.

**Cause.** A request is redirected only to a node that has answered since it came (rule W9), which a node beyond a cut link never does. One cut link had the same effect on every partition whose active lay beyond it.

**Fix.** A node is *beyond a cut* once its link has been down for 2 s, and a map from after that still calls it alive. The leader's word then stands in for its answer. A node that is cut off itself believes no such map.

| Option | Judgement (on paper) |
|---|---|
| Answer `CLUSTERDOWN` | It sends nobody to a dead node. But node-redis and valkey-glide learn only from a `MOVED`, and a pipeline gets `UNAVAILABLE` in its place. |
| Redirect after a second, whatever the map's age | With no Raft majority, the map calls a dead node alive for good. |
| Ask the active through a third node | That is exact, but a new message for a rare case. |

**Cost.** If a node beyond a cut then dies, clients can be sent to it until the map says so, for about a second. That is the [limit](../pipeline-order.md#a-node-that-dies-after-the-redirection) that ioredis's pipelines already have.

**Test.** `a_node_sends_its_clients_to_an_active_that_it_has_no_link_to`, in `tests/routing/redirections.rs`.
