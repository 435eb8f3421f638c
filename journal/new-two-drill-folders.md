# Drill folders for most of the voters serve the drill's data

Rank 1. Partly fixed.

If most voters are started with data folders from a restore drill, they can pass for a cluster that has moved, and serve the drill's data, in which sold seats are free. A real founder that has kept running
holds them back only until it once takes over 1 s to answer, a node that was added later does not, and a real node that starts then joins them. Never bring a folder back from a drill.

**Found by** an independent tester of the operator's tools, a model. Two drill folders of three served beside the real node even while it ran, and it could give way to them.

**Cause.** There were two.
- Folders whose recorded addresses are all gone vote with no operator's word, as after the move of a whole cluster. If the drill had ended with two voters, they needed no third, and did not mind its refusal.
- The [fix for a move back](new-move-back-refused.md) let any node with no leader give way to most of its voters. The real node has no leader once the other two have stopped.

**Fix.** A process that has been registered never gives way. And a node that has moved with its cluster dials the founders before it helps a peer to a vote. If one refuses its folder, it does not help.
So [one old disk can stop a real cluster](new-old-disk-holds-back-move-back.md).

**Cost.** After the move of a whole cluster, a silent founder delays each such answer by 1 s until there is a leader. A node that ran on, paused or cut off, through a move and the move back [must be restarted](new-running-node-refuses-move-back.md).

**What remains.** With no real node to ask, the folders are all that there is, and they are those of a moved cluster. A real node that has restarted is what a node that missed a move and the move back is.
Its folder's [date](new-drill-at-former-addresses.md) could often tell the two apart, but not if the cluster had no restart since the copy was made; that was not built. A real node that is no founder, or takes over 1 s to answer, [is not heard](new-drill-folders-pass-a-running-node.md).
Once the real node has joined them, emptying the other two may leave every partition electing, and `force-election` refusing. That was not traced.

**Tests.** In `tests/identity/copies.rs`, `a_running_node_does_not_give_way_to_two_drill_folders`, `two_drill_folders_elect_no_leader_beside_a_node_that_refuses_them`, and
`two_drill_folders_do_not_serve_while_the_real_node_is_down`, which is expected to fail.
