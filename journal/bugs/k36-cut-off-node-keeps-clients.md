# A node that was cut off from its peers kept its clients

Rank 2. Fixed.

If clients still reached a node that its peers did not, it answered `TRYAGAIN` and gave out its old map. redis-py and node-redis stayed with it for as long as the cut lasted.

**Found by** an independent tester (a model), on three nodes.

**Cause.** The port knew only the node's last map, in which the node was still the active. `TRYAGAIN` makes no library fetch another.

| Option | Judgement |
|---|---|
| Close the client port, as a dead node's is | Every library copes with that, but `status` and `force-election` use the same port |
| `CLUSTERDOWN` for all | It is true, and frees redis-py, ioredis and phpredis. node-redis and redis-rs leave only for a `MOVED`. |
| `MOVED` for all | The node cannot tell dead peers from a cut, so a client that handles errors itself would be sent to a dead address in place of a clear refusal |
| `MOVED` for connections that name a library, and `CLUSTERDOWN` for the rest | Built |

**Fix.** A second after the node finds that it lacks most members, it refuses the slot map, and turns its `TRYAGAIN`s into those replies. `MOVED` names a member that it cannot reach, so
that two nodes which are cut off together do not pass a client back and forth. It names another at each try. `DBSIZE` and `SCAN` never get it, since they skip a partition that has moved, and would count 0.
A node that is cut off from the Raft leader alone needs none of this: its peers relay the map. One with no control connection at all [did need it](new-control-cut-keeps-clients.md).

**Cost.** While a whole cluster has no majority, libraries get connection errors where they got `TRYAGAIN`, and a new client gets no map. `CLUSTER COPIES` still answers, for stale reads.

**Tests.** `a_node_that_is_cut_off_sends_its_clients_away` in `tests/routing/maps.rs`, which failed before. `tests/clients` now has a cut: six libraries sold again within 1.0 to 2.8 s.
