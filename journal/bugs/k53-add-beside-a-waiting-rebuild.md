# `rebalance --add` and `--cancel` hang while a rebuild waits for memory

Rank 2. Fixed.

A rebuild waited for memory, and `status` said to add a node. The command to add it waited for the rebuild, for ever.

**Found by** an independent tester of the control plane (a model).

**Cause.** The leader accepted such a plan, but the command first waited for all earlier moves. The test went round the command. `--cancel` waited for no move to be left,
and the controller queued the rebuild again at once.

**Fix.** Once earlier moves have stood still for 5 s, the command goes ahead with a request that can help them: nodes to add while another is being emptied, or a dead node
to remove. `--cancel` returns, and says how many moves cannot be cancelled.

**Cost.** Those 5 s.

**Test.** `a_rebuild_waits_for_room` in `tests/memory/cases.rs` now runs both commands. `a_new_node_that_has_died_can_be_removed_while_moves_wait_for_it` is in
`crates/cluster/tests/cluster/moves.rs`.
