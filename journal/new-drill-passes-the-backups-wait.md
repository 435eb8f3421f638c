# A drill's `backup` was accepted once the nodes that gave it away stopped answering

Rank 2. Fixed.

A drill's `backup`, aimed at the original's place, waited for a silent node. If the drill's other known nodes then restarted, it went ahead, and the place restored the drill's keys.

**Found by** a tester (a model), in 4 runs of 4, who broke [the wait for silent nodes](new-real-cluster-called-a-copy.md). No release had that wait.

**Cause.** It waited while every known node that answered was elsewhere, which is also over when none answers.

**Fix.** Once it has seen a node elsewhere, only a known node at its recorded address ends the wait. A run that reaches no known node from its start is still not checked, as after all nodes have been replaced.

**Test.** `a_run_goes_on_waiting_when_the_moved_nodes_stop_answering` in `tests/backup/histories.rs`, which fails without the fix.
