# K25, in Y90: a healthy node loses all its actives

Rank 2. Fixed.

**Found by** a tester (a model), once. Three equal nodes with 128 MiB each were filled flat out. One was called slow for its late checkpoints, and had no active for 9 s. With 4 GiB, none was. The same verdict caused the `TRYAGAIN` and the lost connections of on-sales that ran flat out.

**Cause.** In an overload, the waits for checkpoints go round the nodes, and one of 750 ms that lasts half a second is a verdict. Any verdict took all of a node's actives for at least 7 s, whatever room the others had. Each of two peers then got half as much again.

**Fix.** Nodes report their idle time. If a node's peers have no room for its load, it is called slow only once it is stuck. Until then [the balancer](../balance-by-room.md) moves what they can carry.

**Tests.** `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry`, and `a_node_that_is_stuck_loses_its_actives_in_time_though_its_peers_have_no_room`.

**Cost.** Beside peers with no room, checkpoints that hang stop a node's writes for 3 s before it loses its actives, and not for 1.25 s. A hung disk is named as soon as before. A load report has one more optional field, which 0.8.0 passes over.
