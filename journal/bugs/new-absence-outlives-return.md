# A node that was back for a moment was rebuilt early

Rank 3. Fixed.

If a node died again just after `status` had said healthy, and the Raft leader changed too, its earlier absence counted toward `rebuild_delay`. Nothing was lost.

**Found by** the tester (a model) who tried to break the fix that counts the delay across leaders, which caused it: 3 s in place of 12, in 5 runs of 5.

**Cause.** The map's record of the absence is cleared by a later command, and a new leader counts on from it.

**Fix.** A node has not returned until that command is committed: `status` and the leader's own health wait for it. It is now proposed at once, not at the next quarter of a second.
A node that dies before that one commit has not been back.

The first try read the record from the map that `status` fetches. The controller's test passed, and the tester's script still failed: that map is JSON, which leaves the record
out. Each node now reports its own, as `absence_ms`.

**Tests.** `the_rebuild_delay_starts_again_however_briefly_a_node_was_back` and `an_absence_is_cleared_as_soon_as_its_node_has_caught_up` in `crates/cluster/tests/cluster/moves.rs`, and
`any_doubt_about_one_node_makes_the_cluster_unhealthy` in `crates/runtime/tests/cluster.rs`.
