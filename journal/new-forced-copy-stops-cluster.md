# A forced copy of one node's disk stopped the healthy cluster

Rank 1. Fixed.

A copy of node 2's disk was forced on a spare machine. When that was connected, nodes 0 and 1 stopped for good as given up. No release had this bug.

**Found by** the tester (a model) who tried to break [telling given-up nodes](new-given-up-never-told.md), which caused it.

**Cause.** A node believed any side that had given it up, if a survivor's id was still a member. It did not ask whether that survivor was the member.

**Fix.** Before it stops, the node calls each survivor at the address in its own map. If one answers there and does not have that takeover, the caller is not believed.
Asking the map whether the survivor is alive was the other option, but with no Raft leader the map does not know.

**What no node can know.** While the original is down too, a forced copy is the same as a real takeover, and the cluster stops. The manual has the way back, which loses nothing.

**Test.** `a_forced_copy_of_a_node_does_not_stop_the_cluster_of_the_original` in `tests/identity/copies.rs`. In the tester's case the cluster now takes writes in 64 of 64 partitions.
