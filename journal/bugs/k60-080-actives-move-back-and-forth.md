# K60: actives move back and forth, and scans upset the balancer

Rank 3. Partly fixed.

**Found by** the authors (models), in the controller's model.

**Cause.** A weight fell by a fixed part, and rose whenever requests were quick, so a fall that went too far was undone. A scanner that filled its node's network counted as a narrow node, and the move ended its scan.

**Fix.** [A node sheds only what its peers have room for](../balance-by-room.md), and gets actives back only while it is as idle as they. During a scan, only a node that carries less than the mean, or most of whose partitions are in use, sheds. Load is no longer evened out while there is room to spare, so a scan has nothing of that to delay.

**Tests.** `a_weak_node_is_relieved_once_and_for_all` and `a_scan_that_fills_its_nodes_network_moves_nothing`, which were expected to fail.

**Open.** A node whose network cannot carry one partition is tried again about every 45 s. Idle time does not show a network's room, so only a try can tell that it has recovered. Expected to fail: `a_node_that_cannot_carry_one_partition_is_in_the_end_left_without`.

**Cost.** A busy node that answers within 8 ms keeps its load, however uneven.
