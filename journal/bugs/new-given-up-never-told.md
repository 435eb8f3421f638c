# Given-up nodes served for ever once the survivors had been replaced or moved

Rank 1. Fixed.

The old site came back, elected a leader, and granted held seats again, while the real cluster shook hands with it every second. Removing the dead survivor on the old
side then stopped the real cluster.

**Found by** a tester of [the first fix](k47-two-clusters.md), a model.

**Cause.** We assumed that a side which still has a survivor as a member calls it, and is told to stop. It calls an address where nobody runs any more. Only the node that looked
drew a conclusion from the meeting.

**Fix.** The node that is looked at makes the same judgement, and stops unless the looker must (`rivals::heed`). It does not believe a node that it has removed.

**What remains.** If both sides have left all their old addresses, they never meet. Nodes that the old side added [had a fix of their own](new-added-nodes-outlive-their-side.md).

**Test.** `given_up_nodes_stop_although_the_survivors_have_all_been_replaced` in `tests/identity/lost_site.rs`.
