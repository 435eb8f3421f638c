# A node with another `partitions` is added, and panics or hides

Rank 2. Fixed.

With fewer partitions than the cluster it panicked. With more it could open no link, and `status` said healthy.

**Found by** an independent tester of the control plane (a model).

**Cause.** Nothing compared the config's count with the map's, and `status` did not look at links.

**Fix.** `rebalance --add` refuses such a node. A node that gets a map with another count stops and says so. `status` names any node that lacks links to most members.

**Cost.** None.

**Test.** `a_node_with_another_partition_count_is_not_added_and_does_not_run` in `tests/surroundings/members.rs`.

A reviewer found that the tester's original script now crashes on an empty log, so it gives no verdict on the fix.
