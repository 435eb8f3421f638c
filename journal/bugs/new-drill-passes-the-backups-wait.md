# A drill's `backup` was accepted once the nodes that gave it away stopped answering

Rank 2. Fixed in 0.6.0, by [stated identity](../recover-command.md).

A backup records its cluster's lineage, and a drill has another, whichever nodes it has.
Shown by `a_drill_that_has_replaced_its_nodes_cannot_add_to_the_backup_of_its_original` in `tests/backup/histories.rs`.

## Until 0.5.0

If a drill has replaced every node that it started with, and its `backup` is aimed at the original's place, it is accepted, and the place then restores the drill's keys. Give a drill its own place.

At first it was enough that those nodes were down. If a drill's `backup` was aimed at the original's place while only nodes that the drill had added answered, it was accepted, and the place then restored the drill's keys.

**Found by** a tester (a model), in 4 runs of 4, who broke [the wait for silent nodes](new-real-cluster-called-a-copy.md).

**Cause.** Only a known node that answered from another address raised a doubt. With none answering, the cluster looked like one whose nodes had all been replaced.

**Fix.** A silent member raises the doubt too, if the map has it at another address than `head` does. A drill's map has that for every node that it has started. While no node has a map, the run waits for one.
Only a known node that answers at its recorded address ends the doubt.

| Option | Verdict |
|---|---|
| Wait whenever a known member is silent | Refuses a real cluster that has moved no node, if the last node that the backup knows dies while they are being replaced. That is when a backup is most wanted. |
| Wait if a silent one has moved, by the map | Chosen. |

**Cost.** A real cluster in which a known node has moved, and none answers at its recorded address, is now refused also while the moved node is down.

**Why the rest is open.** A drill that has removed every node that it started with looks just like a real cluster whose nodes were replaced, and [is accepted as before](new-drill-backs-up-to-the-original.md).
That holds too if a node that it never started is still a member, which the first option would have refused.

**Tests.** In `tests/backup/histories.rs`, `a_run_that_starts_while_no_known_node_answers_waits_too`, which fails on 0.4.0, and `a_run_goes_on_waiting_when_the_moved_nodes_stop_answering`.
`a_backup_goes_on_when_the_nodes_that_it_knows_are_dead_or_replaced` shows that the real cluster is not refused. `a_drill_that_has_replaced_its_nodes_cannot_add_to_the_backup_of_its_original` shows the open case, and is expected to fail.
