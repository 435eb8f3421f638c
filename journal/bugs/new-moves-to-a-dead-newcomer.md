# Moves to a new node that has died wait for good

Rank 2. Fixed.

A cluster of two was given a third node, which never started. The moves outlasted `rebuild_delay`, and the node could not be removed.

**Found by** a developer (a model), from a tester's lead. It was shown only in the controller's model.

**Cause.** A lost target was replaced only if another node could take its place. And the empty node counted toward the three that a removal must leave.

**Fix.** A lost node is dropped from the moves that would only add a copy on it, and gets its share if it starts later. A node that never had a copy can be removed, unless it is to replace one.

The first try left every empty node out of that count. Two of the simulator's seeds then removed two of three full nodes, and never finished.

**Cost.** None.

**Test.** `moves_to_a_new_node_end_when_it_is_lost_and_begin_again_when_it_starts` and `a_new_node_that_has_died_can_be_removed_while_moves_wait_for_it` in
`crates/cluster/tests/cluster/moves.rs`.
