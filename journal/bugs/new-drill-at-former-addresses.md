# A data folder from a drill at the cluster's former addresses is taken for the node's own

Rank 2. Fixed.

A restore drill ran at addresses that the cluster once had, and one of its data folders was then put into the live cluster. Nothing refused it.
After a restart that node could lead, and all the nodes then waited.

**Found by** a tester, a model. It is what remained of [an earlier bug](new-drill-folder-returns.md), and takes the same mistake by the operator.

**Cause.** `check_folder` accepted every address that a member had had, so that a disk from before a move is not refused.

**Fix.** The map also keeps when each address was left, as the cluster's last incarnation then. A folder shows the newest incarnation that its map has seen elected. A real folder at a former address
cannot have seen one from after the move, and a drill's has. The rest of the rule is as it was: it takes two such members, and a node that has not registered gives way to most of its voters.

| How to date a folder | Verdict |
|---|---|
| Its own list of former addresses | Misses a cluster that has been to and fro, and the folders that a move left behind and that were started again. |
| A count of moves | Nodes replay an earlier release's log from different snapshots, and would count differently. |
| Its map's version, or its last incarnation | A log's last entries may never have been committed, so a real folder can be ahead of the move. It would be refused. |
| The newest incarnation that was elected | Chosen. A leader elects only processes whose registration is committed, so even an uncommitted election gives a true date. |

**Cost.** Two numbers in the map, one with each former address, and one in the handshake. A node whose disk missed a move to a former address and the move back now waits
[until it has met most of its voters](new-move-back-refused.md), as it did already if the address was new.

**Limits.** A copy that ran at the cluster's present addresses still leaves no trace. Nor does one made from a backup from before the move and run at that backup's own addresses, until it has had more
restarts than the cluster had between that backup and the move.

**Tests.** In `tests/identity/copies.rs`, `a_data_folder_from_a_drill_at_the_clusters_former_addresses_is_refused` and `a_data_folder_that_a_move_left_behind_is_refused_once_it_has_run_again`.
In `crates/cluster/tests/cluster/map.rs`, `every_earlier_folder_is_known_and_none_that_ran_where_the_node_had_left` and `registrations_that_were_never_committed_do_not_make_a_folder_a_copys`.
