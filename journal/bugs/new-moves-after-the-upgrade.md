# Moves after the upgrade from 0.6.0 fenced no snapshots

Rank 1, fixed. Found by a tester (a model), in two ways. Each sold 16 of 16 seats twice.

**The snapshots ran 0.6.0**, which counts no departures. A caller that finds that version now calls again, as lineage `ffffffffffffffff`, which claims to have replaced the snapshot's own.
That writes a fence, which spreads to the snapshot's peers. This version ignores that lineage, so it cannot come back and fence the cluster.
A made-up roster that gives the node up would not spread. But 0.6.0 believes one only from a member that it knows, and all those may have been removed.

**A dead member kept the map at version 1**, which records no departures. A move or removal now first raises the version, and is refused unless every member knows it.
Members that are down, and depart by that very command, need not know it. To record departures at version 1 would give each node another count, since 0.6.0 drops them.
To pass over all dead members would let one that was only cut off come back among messages that it cannot read.

**Cost.** No move or removal in the middle of an upgrade. Version 0.6.0 does not listen before it serves, so its snapshots can sell until the first call, for about 500 ms.

**Tests.** `version_0_6_at_an_address_that_was_left_is_told_that_its_lineage_was_replaced`, `a_notice_that_comes_back_does_not_fence_the_cluster` and `no_node_departs_while_the_map_would_not_record_it`.
