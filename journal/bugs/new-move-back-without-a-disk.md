# The manual's last step after a move back waits for a leader that never comes

Rank 3. Fixed.

When a node had missed a move and the move back, and another had lost its disk, the manual said to stop the first and wait for a leader. None came.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** The nodes that moved [need the operator's word](new-move-back-refused.md). `force-election` is refused while the stale node runs, and gives it up once it is stopped. The manual did not say to accept that.

**Fix.** The refusal and the manual say to start that node empty, and then to give the word. If it cannot run again, the operator goes on as after losing a site.

**Cost.** That node's copies are rebuilt.

**Test.** `a_cluster_that_moves_back_without_one_disk_gives_up_the_node_that_missed_the_move` and `..._keeps_the_node_that_missed_the_move_once_emptied`, in `tests/identity/copies.rs`, take the two ways.
