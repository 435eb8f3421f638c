# A drill's `backup` was accepted once the nodes that gave it away stopped answering

Rank 2. Partly fixed.

If a drill's `backup` is aimed at the original's place, and starts while only nodes that the drill has added answer, it is accepted, and the place then restores the drill's keys. Give a drill its own place.

At first a run that was waiting for a silent node also went ahead if the drill's other known nodes restarted.

**Found by** a tester (a model), in 4 runs of 4, who broke [the wait for silent nodes](new-real-cluster-called-a-copy.md). No release had that wait.

**Cause.** It waited while every known node that answered was elsewhere, which is also over when none answers.

**Fix.** Once it has seen a node elsewhere, only a known node at its recorded address ends the wait. A run that reaches no known node from its start is still not checked: it looks like one after all nodes have been replaced. Waiting whenever a known member is silent would end that, and was not tried.

**Test.** `a_run_goes_on_waiting_when_the_moved_nodes_stop_answering` in `tests/backup/histories.rs`, which fails without the fix. `a_run_that_starts_while_no_known_node_answers_waits_too` is expected to fail.
