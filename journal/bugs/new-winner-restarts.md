# A cluster stopped for a forced node that it had removed, if they met while it restarted

Rank 1. Fixed.

The cluster's nodes stopped as given up within 50 ms of their start, and the forced node granted 64 of 64 held seats again.

**Found by** an independent tester of takeovers, a model.

**Cause.** A node that the cluster had added since was admitted by the forced node, took its map, and then told its own peers that they were given up.

**Fix.** [A side refuses the nodes that the other has added](new-added-nodes-outlive-their-side.md). And a node that is told that it was given up stays if its side [outranks](../which-side-stops.md) the teller's.

**Test.** `a_cluster_that_removed_a_forced_node_may_restart_beside_it` in `tests/identity/lost_site.rs`.
