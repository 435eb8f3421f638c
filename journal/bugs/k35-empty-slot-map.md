# A restarted node gave out an empty slot map

Rank 2. Fixed.

Until it heard from a Raft leader, a restarted node answered `CLUSTER SLOTS` with no slots. node-redis forgot every node, and failed for good.

**Found by** an independent tester (a model), who started one node 8 s before the others.

**Cause.** The port starts with an empty view, and listed it like any other.

**Fix.** With no map, the four listings answer `CLUSTERDOWN`, and libraries ask another node. `SCAN` and `DBSIZE` had the same mistake: they said
that the node had no keys. Giving the stored map, as Valkey does, was the other option, but it may be of any age, and an error costs only a retry.

**Tests.** `a_node_that_starts_before_the_others_gives_out_no_empty_map` in `tests/routing/maps.rs` failed before. The port's
`a_node_without_a_map_says_so` had pinned the empty listing, and now asks for the error. In the tester's case, 8 of 8 node-redis clients go on.
