# A node without links did not call itself cut off while the map kept changing

Rank 3. Fixed.

One node of four lost its replication links, but not its control connections, beside two `ACL SETUSER`s a second. For all of 12 s it kept its subscriber and answered `CLUSTER SLOTS`. With a quiet map it closed the subscriber after 2.3 s. Each case was run once, and no wrong data was seen.

**Found by** a tester of the core, a model.

**Cause.** `Isolation::review` restarted its wait at each new map, whatever the reason for its doubt.

**Fix.** Missing links have a wait of their own, which no map ends.

**Test.** `a_node_without_links_is_cut_off_although_the_map_keeps_changing`, in `crates/node/src/isolation.rs`.
