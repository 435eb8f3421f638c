# Drill folders for most of the voters serve the drill's data

Rank 1. Fixed in 0.6.0, by [stated identity](../recover-command.md).

A drill's folders record the drill's addresses and its own lineage. At the real addresses they wait, even with no real node running.
Shown by `two_drill_folders_do_not_serve_while_the_real_node_is_down` in `tests/identity/drill_folders.rs`.

## Until 0.5.0

If most voters are started with data folders from a restore drill, they can pass for a cluster that has moved, and serve the drill's data, in which sold seats are free. A real node that has kept running
holds them back if they can reach it. One that is down or cut off does not, and one that starts or restarts may join them. Never bring a folder back from a drill.

**Found by** an independent tester of the operator's tools, a model. Two drill folders of three served beside the real node even while it ran, and it could give way to them.

**Cause.** There were two.
- Folders whose recorded addresses are all gone vote with no operator's word, as after the move of a whole cluster. If the drill had ended with two voters, they needed no third, and did not mind its refusal.
- The [fix for a move back](new-move-back-refused.md) let any node with no leader give way to most of its voters. The real node has no leader once the other two have stopped.

**Fix.** A process that has been registered never gives way. And a node that has moved with its cluster [asks the others](new-drill-folders-pass-a-running-node.md) before it helps a peer to a vote. If a founder or a registered process refuses its folder, it does not help.
So [one old disk can stop a real cluster](new-old-disk-holds-back-move-back.md).

**Cost.** After the move of a whole cluster, an address that drops packets delays each such answer by 1 s until there is a leader. A node that ran on, paused or cut off, through a move and the move back [must be restarted](new-running-node-refuses-move-back.md).

**What remains.** With no real node to ask, the folders are all that there is, and they are those of a moved cluster. A real node that has restarted is what a node that missed a move and the move back is.
Its folder's [date](new-drill-at-former-addresses.md) could often tell the two apart, but not if the cluster had no restart since the copy was made; that was not built.
Nor can the folders ask a running node that is cut off from their start, or one that is at an address which neither their configs nor their map has, unless it calls them before they elect.
An added node that took no part in the drill, and is paused, looks like the original beside an honest drill, and is not waited for. A node of version 0.4.0 asks only the founders, and remembers nothing.
Once the real node has joined them, emptying the other two may leave every partition electing, and `force-election` refusing. That was not traced.

**Tests.** In `tests/identity/drill_folders.rs`, `a_running_node_does_not_give_way_to_two_drill_folders`, `two_drill_folders_elect_no_leader_beside_a_node_that_refuses_them`, and
`two_drill_folders_do_not_serve_while_the_real_node_is_down`, which is expected to fail.
