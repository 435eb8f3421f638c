# One old disk emptied a cluster that a sole survivor had once taken over

Rank 1. Fixed.

One node took a cluster over, and it grew to three again. That node's disk then went back to when it was alone. It started first, led by
itself, and granted all 64 held seats again.

**Found by** an independent tester of the control plane, a model.

**Cause.** A sole voter has nobody to ask in its recovery. It waited 500 ms for callers, and then led. Only a sole *founder* is kept from
growing. There was a second hole: even after a peer had answered with a newer log, the rule for votes was satisfied by the node's own old
log, since "every other voter has answered" holds of no voters.

**Fix.** A sole voter leads only on the operator's word, given to that very process, and only while no peer knows of other voters
(`Voter::may_build_on`). It says so in `status`, `/ready` and its log. The word is [a takeover](../operators-word.md). A cluster with one
founder needs none, since it cannot grow.

**Cost.** A cluster that is down to one survivor needs `force-election --accept-data-loss` after each restart, until it has grown.

**Tests.** `a_sole_survivor_whose_disk_went_back_waits_for_the_nodes_that_joined_it` in `tests/identity/lost_site.rs`. The control simulator
no longer spares the disks after a takeover.
