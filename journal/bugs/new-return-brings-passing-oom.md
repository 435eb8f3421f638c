# A node that returns without room for a copy can bring a passing `OOM`

Rank 3. Open.

A node restarts with a `data_limit` that its partitions have outgrown, and declines a copy. If syncs stall meanwhile, writes can get `OOM` for some seconds, though no node is full. Nothing is lost.

**Found by** a developer (a model), who stalled all syncs for 2.9 s in every 3.3 s under a shortened `a_node_that_returns_takes_no_more_than_it_has_room_for`.
In 14 runs of 60, small writes got `OOM` at least 3 s after the restart, while the node held 80% of its limit. Stalls of up to 1.8 s did that in 0 runs of 65.

**Cause,** by reading. `reported_capacity` in `crates/cluster/src/controller/sizes.rs` leaves a node's limit out of the map only while the node declines a copy. One that has just loaded has had no offer yet.
So its limit is recorded, `Map::outgrown` names it, and its partitions refuse growth until a second Raft entry takes the limit out again. After each of the 14 failures the limit was out.

**A fix to try.** Record no new limit for a node that is behind and whose copies already pass it. We had no time to test that.

**Test.** `a_node_that_has_yet_to_decline_a_copy_stops_no_growth` in `crates/cluster/tests/cluster/memory.rs` shows that cause in a model of the nodes, and is expected to fail.
