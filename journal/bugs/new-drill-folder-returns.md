# A data folder from a restore drill is taken for the node's own

Rank 2. Fixed.

A node of the live cluster was given its data folder from a copy of the cluster that had run. It never caught up, and
after the next restarts it could lead with the copy's map and stop the whole cluster.

**Found by** an independent tester of the operator's tools, a model. No acknowledged write was lost in its runs.

**Cause.** Only the configs told a copy from its original. The folders have the same cluster and founding ids, and their logs go on with the
same terms, indexes and epochs, but other contents.

**Fix.** The map keeps each member's last 16 control addresses. A node whose folder has it, and another member, at addresses that the cluster never had is refused, and told why. A disk from before a
real move names addresses that the cluster did have. Only a node that is where its own map has it judges, so that an old disk cannot hold up a move.

We had weighed a line of founding ids, one for each move. It needs an id to be committed before any folder is safe, and the addresses are there already.

**Limits.** A copy that ran on the original's own addresses, in a network of its own, leaves no such trace. One on its [former addresses](new-drill-at-former-addresses.md) went unnoticed at first.
A node that has not registered [gives way to most of its voters](new-move-back-refused.md). Copied folders for most of the voters [can pass for a moved cluster](new-two-drill-folders.md).
A folder from before a move that 0.3.0 or earlier made [was refused](new-folder-from-before-an-upgrade.md) at first.

**Tests.** In `tests/identity/copies.rs`, `a_data_folder_from_a_drill_is_refused_by_the_live_cluster`, and `a_stopped_cluster_restarts_on_all_new_addresses` for the old disk.
