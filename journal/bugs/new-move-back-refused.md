# A cluster that moves back, beside a node that missed the move, never starts

Rank 2. Fixed.

One node was dead while the cluster moved away and back. It then refused all the others as copies, no leader was elected, and `status` advised
moving the good folders aside. An operator who did so lost every write since the move.

**Found by** a tester, a model. The [check for a drill's folder](new-drill-folder-returns.md) caused it, and no release has it.

**Cause.** To the stale node, a real folder that has been elsewhere looks just like a drill's. One folder cannot tell them apart, yet one node's
verdict was final. The others needed that node, or the operator's word, and a takeover cannot be planned while a running node refuses it.

**Fix.** What differs is the count: a cluster that served elsewhere had most of its voters there. A node that has not registered now admits such folders once most of the voters
that it knows have shown one. The message gives both readings, and says to keep both folders.

**Limits.** If most of the voters that the stale node knew are gone and [not replaced](new-old-disk-holds-back-move-back.md), it goes on refusing. The manual says to set its folder aside. [Drill folders for most of the voters](new-two-drill-folders.md)
are taken for a cluster that has moved back.

**Test.** `a_cluster_moves_back_beside_a_node_that_missed_the_move`, in `tests/identity/copies.rs`.
