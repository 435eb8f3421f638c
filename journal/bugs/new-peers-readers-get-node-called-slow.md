# Reads at its peers got a healthy node with a loader called slow

Rank 2. Fixed.

A node whose line a loader filled lost its actives, if applications on its peers' machines read from those.

**Found by** a tester (a model), in 4 of 4 runs on three equal lines of 100 Mbit/s. No release had it.

**Cause.** [An earlier fix](new-hot-reads-called-slow.md) added clients' bytes to the links', also those that never cross the line. The peers then seemed to send more with no backlog.

**Fix.** The heartbeat has clients' bytes in fields of their own. A rule for narrow lines must hold on the links' bytes alone, and again with the clients'.
The second time, what peers send to their clients still does not count. The allowance for a node that sends bulk is given if either count earns it.

What peers *receive* from clients does count the second time. Evenly spread writes are a third of what each node receives, so counting only the node's own would
excuse narrow lines under an ordinary load. That is arithmetic, and was not measured.

The first try also applied the uplink rule's excuse for a node that receives far more to the links' bytes alone. A narrow uplink starves its peers' links, so it was
then never named, and `a_node_whose_links_carry_less_than_its_peers_do_gives_up_its_actives` failed. That excuse counts all bytes, as before.

**Cost.** A narrow uplink that mostly carries replies is named only if the peers' links alone show more, or by its round trip.
Uploads that reach the peers by another network can cancel the excuse of a node whose own uploads fill its downlink. It is then judged by its links' bytes.

**Tests.** `replies_excuse_a_full_uplink_and_never_show_that_a_peers_is_wider` and `requests_never_get_a_downlink_called_narrow_that_the_links_bytes_would_not`,
in `crates/cluster/tests/cluster/slow_nodes.rs`.
