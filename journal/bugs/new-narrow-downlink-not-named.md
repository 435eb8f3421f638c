# A node with a narrow downlink is often not named

Rank 2. Fixed.

When one node's downlink narrowed under large writes, it often kept its actives, and a pool of waiting clients ran at a fifth of its speed. No release had this bug.

**Found by** a tester (a model). With 24 workers writing 20 kB each, one downlink fell to 20 Mbit/s. In 5 of 14 clusters the node was not called slow in 30 s. 0.3.0 never stayed slow in 16.

**Cause.** Pings [pass bulk](../paced-links.md), so a full line must show in some other figure. We had added one only for what a node sends. We did not trace why the round trip still named the node in most runs.

**Fix.** A heartbeat says what the node received, and to which peers its changes queue. A node is slow if most peers' changes queue for it and not for most others, while two peers receive more.
On equal lines nobody receives more than the node whose line is full, so neither a refill nor a [hot tag](k64-hot-tag-moves-actives.md) counts. The tester's script then named the node in 8 of 8 clusters, after 1.5 to 2.1 s.

**Cost.** It first [blamed nodes for their clients' uploads](new-hot-uploads-called-slow.md). Two fields in the heartbeat. A narrow downlink that still receives more than all but one of its peers is judged only by its round trip.

**Tests.** `a_downlink_that_is_full_with_less_than_its_peers_receive_is_slow` in `crates/cluster/tests/cluster/slow_nodes.rs`, and on real nodes
`a_node_whose_links_bring_less_than_its_peers_do_gives_up_its_actives` in `tests/sick_nodes/slow_lines.rs`.
