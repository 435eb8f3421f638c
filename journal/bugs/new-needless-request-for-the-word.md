# A node could ask for `force-election` with no need

Rank 3. Fixed.

If a voter had moved, and then restarted while a peer was halfway through its log, the cluster could wait for `force-election`. Running it lost nothing.

**Found by** the control simulator, in one seed of 42,000. It has not been shown on real nodes.

**Cause.** It came with [the fix for twins](k46-twin-votes.md). A peer had applied its log up to entry 15 when the leader died, and that map gave the moved node its old
address. Its Raft file had entry 23, with the new one. The moved node named entry 23, which was no news to that file, so the peer went by the map and took it for a twin.

**Fix.** While a peer's map is older than the entry that names its voters, that entry's address counts.

**Test.** `a_voter_is_not_taken_for_a_twin_by_a_peer_whose_map_is_behind_its_log` in `crates/control/src/tests/forgetting.rs`. The seed passed with only this change.
