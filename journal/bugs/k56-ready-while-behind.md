# `/ready` is 200 on a node that is far behind, or cut off with one other

Rank 2. Fixed.

A node that had been paused was ready with 56 of 64 copies behind. So were two nodes of eight that could reach only each other.

**Found by** independent testers of the control plane and of the promises (models).

**Cause.** A copy counted as caught up if it had ever been, since the process started. A node counted as cut off only if it had no useful link at all.

**Fix.** A node is not ready while a replica of its is catching up or is excluded from its partition's majorities, or while it lacks links to most members.

One broken link between two live nodes leaves both ready, though each then has copies that get nothing. Taking both out of a load balancer would be worse. `status`
is unhealthy then, and is what a rolling restart should wait for.

**Cost.** A node whose answer to an election came late is unready until it is readmitted, some tens of milliseconds later.

**Test.** `a_node_that_was_paused_is_not_ready_while_its_copies_are_behind` and `two_nodes_that_are_cut_off_together_are_not_ready` in `tests/surroundings/members.rs`.
