# A node that was cut off kept its sharded subscribers

Rank 3. Fixed.

A node that had lost its peers sent other clients away, but told its sharded subscribers nothing until the cut ended, and accepted new ones.

**Found by** a tester (a model). valkey-glide's subscriber heard nothing for the whole cut.

**Cause.** Subscriptions went by the node's map, which is stale then.

**Fix.** Once the node sends its clients away, its sharded subscribers get `sunsubscribe`, and `SSUBSCRIBE` gets `CLUSTERDOWN`. In the tester's script that came 3.3 s into the cut.

**Cost.** While a whole cluster has no majority, its sharded subscriptions end too, and must be made again. Other subscriptions are kept, since nothing but a closed connection could tell
their owners, and libraries then come back to the same node.

**Test.** `a_node_that_is_cut_off_sends_its_clients_away` in `tests/routing/maps.rs`, which fails without the fix.
