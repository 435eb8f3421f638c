# A drill's backup takes over the place of its original

Rank 2. Fixed.

A copy of the cluster could add to the original's backup, if that had not grown since the copy was made. `restore` then gave the drill's keys, and the original's next backup there was refused.

**Found by** an independent tester of the operator's tools (a model). A developer (a model) then restored the place: all 64 seats had the drill's value. Earlier moments were right, but the next drop would have removed them.

**Cause.** A backup knew its cluster only by its id and history, and a copy continues both as well as the original does.

**Fix.** `head` records where each node last answered. A run is refused if it knows some of the answering nodes, and each has another address. Nodes that it does not know do not count,
so a cluster whose nodes were all replaced by rebalancing keeps its place.

**Cost.** A move of the whole cluster looks just like a copy, and needs a new place. So does the move of a cluster's only node, or of every node between two runs. The old place still restores.
[Other cases](new-real-cluster-called-a-copy.md) were found later.

**Limit.** Nothing tells a copy that keeps an address of its original, and a `head` of an earlier version has no addresses until its next run. The manual says so.

**Tests.** `a_copy_of_the_cluster_cannot_add_to_the_backup_of_its_original` and `a_backup_goes_on_after_its_nodes_have_moved_one_at_a_time`, in `tests/backup/histories.rs`.
