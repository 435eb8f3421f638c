# A node in a crash loop undoes its own rebuild at every start

Rank 2. Fixed.

A node was started every 3 s, and died 1 s later. Its copies were never rebuilt elsewhere, and the same data was sent again and again.

**Found by** an independent tester of the control plane (a model).

**Cause.** When a lost node registered, the controller withdrew every move that would take a copy off it.

**Fix.** A move is withdrawn only once that node has caught up.

**Cost.** A lost node that returns for good loses the copies that are rebuilt while it catches up, and gets its share back afterwards.

**Test.** `a_node_that_keeps_dying_before_it_has_caught_up_does_not_undo_its_rebuild` in `crates/cluster/tests/cluster/moves.rs`.
