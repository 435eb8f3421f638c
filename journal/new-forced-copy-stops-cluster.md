# A forced copy of one node's disk stops the healthy cluster

Rank 1. Open.

If you run `force-election` on a copy of a node's disk, and that machine later reaches the real cluster, the real nodes stop as given up. Nothing is lost, and [the manual](../docs/operations.md#losing-a-site) has the way back. Keep such a machine off the network.

**Found by** the tester (a model) who tried to break [telling given-up nodes](new-given-up-never-told.md), which caused it. That fix stays, since without it seats were sold twice.

**Cause.** A node believes any side that has given it up, if a survivor's id is still a member. It does not ask whether that survivor is the member.

**A fix that was undone** (`5d9eb6f`). Before it stopped, the node called each survivor at the address in its own map, and did not believe the caller if one answered without that takeover.
Another tester (a model) broke it in two ways. The cluster still stopped as soon as the original was restarted. And a real survivor that came back with an empty
disk passed for an original, so the old site went on and sold 64 of 64 seats twice, which is worse than a stop.

**To try.** The takeover could name the incarnation and run of each survivor's disk. A cluster that has registered a later run of that node *with its data* knows that a copy took over, and could record that once.

**Test.** `a_forced_copy_of_a_node_does_not_stop_the_cluster_of_the_original` in `tests/identity/copies.rs`, expected to fail.
