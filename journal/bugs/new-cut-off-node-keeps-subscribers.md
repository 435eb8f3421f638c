# A node that is cut off keeps its sharded subscribers

Rank 3. Fixed by [one rule for every cut](../cut-off-nodes.md), which also replaced the two tests. What follows is the state before that.

A node that has lost its peers sends other clients away, but tells its sharded subscribers nothing until the cut ends, and accepts new ones. They miss the messages of that time.

**Found by** a tester (a model). valkey-glide's subscriber heard nothing for the whole cut.

**Cause.** Subscriptions go by the node's map, which is stale then.

**A fix, built and undone.** Once the node sent its clients away, its sharded subscribers got `sunsubscribe`, and `SSUBSCRIBE` got `CLUSTERDOWN`. Beside a majority that worked, 3.3 s into the cut.
But a node cannot tell that case from one in which nobody has a majority. A second tester (a model) cut all links for 4 s. node-redis and redis-py each tried once to subscribe again, failed, and then heard 0 of 16 channels
for good, in 3 runs of 3. With two nodes paused, ioredis lost 6 channels and raised nothing. Deafness that ends with its fault is the lesser harm, so we undid it.

To answer `SSUBSCRIBE` with `MOVED`, as other requests are, was not built: with no majority every node would redirect, so the one try would fail as before.

Closing the connection and accepting `SSUBSCRIBE` was not built: a library comes back to the same node, which is still in its map.

**Tests**, in `tests/routing/maps.rs`. `a_sharded_subscriber_of_a_node_that_is_cut_off_hears_that_its_slot_has_left` is expected to fail.
`a_sharded_subscription_outlasts_a_time_with_no_majority` fails with the fix that was undone.
