# Snapshots at left addresses sold while the real nodes had no leader

Rank 1, fixed. Found by a tester (a model): after a power loss, snapshots sold 16 of 16 seats again although the real nodes called them.

**Cause.** [The count of departures](x11-snapshots-at-left-addresses.md) decided only in a committed roster, and a roster from disk never is one.

**Fix.** A voter stores the committed map after each move or removal, as a non-voter does anyway. A roster says how many of its departures are committed.
To trust the log's count was not an option: a move that is later overwritten would hold the real nodes back.

A member that stayed at its address may have served with the snapshots, from an old disk. Its Raft log and its copies could then win elections, so it is fenced, and must be emptied.
It shows that by lacking a committed departure, while its map is later than the cluster's or its registration is not in the cluster's map.

**Wrong guess.** The first try believed only a registration with an incarnation as high as the real one. The test's snapshots had a lower one, and the very same Raft ballot as the real cluster.

**Cost.** One more rewrite of the Raft file for each departure, and about 10 bytes for each member in a handshake. A process that was replaced while it was cut off, and has missed a departure, is fenced where it used to exit.
[What is left](../old-machines.md#what-is-left).

**Tests.** `snapshots_do_not_serve_at_the_addresses_that_their_nodes_left_one_by_one` and `a_member_whose_old_disk_has_served_with_snapshots_is_fenced`.
