# A node that is cut off from its peers keeps its clients

Rank 2. Open.

If clients still reach a node that its peers do not, it answers `TRYAGAIN` and gives out its old map. redis-py and node-redis stay with it for as long as the cut lasts. Stop that node to free them.

**Found by** an independent tester (a model), on three nodes.

**Cause.** The port knows only the node's last map, in which the node is still the active. `TRYAGAIN` makes no library fetch another.

**To try.** The port must learn that its node hears too few members. `CLUSTERDOWN` would free redis-py, but node-redis leaves only for a `MOVED`
or a connection that cannot be made. A `MOVED` to a peer is wrong when the peers are dead and not cut off, and the node cannot tell which.

**Test.** `a_node_that_is_cut_off_sends_its_clients_away` in `tests/routing/maps.rs`, expected to fail.
