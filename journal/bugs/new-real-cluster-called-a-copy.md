# `backup` can take the real cluster for a copy after a node has moved

Rank 3. Fixed in 0.6.0, by [stated identity](../recover-command.md).

A backup goes by the lineage, which `move` does not change. It no longer records addresses.
Shown by `a_backup_goes_on_after_every_node_has_moved_between_two_runs` in `tests/backup/histories.rs`.

## Until 0.5.0

If between two runs one node moves, and all the others move, are replaced or are lost, `backup` refuses the cluster as a possible copy. It needs a new place, and the old one still restores.

**Found by** an independent tester of the operator's tools (a model). The [check for a copy](new-drill-backs-up-to-the-original.md) caused it. A follower that runs throughout is not affected.

**Cause.** The check wants one answering node at the address that `head` has for it.

**Fixed part.** A run was also refused, and told to use a new place, when the unmoved nodes were only down for a moment. It now waits up to 60 s for members that `head` knows and that do not answer, and then names them.
The error and the manual say what the check sees and what to do.

**Cost.** A copy that runs without some of its nodes is refused after that wait, not at once.

**Why the rest is open.** Each case has a drill that looks the same: one that started all its nodes elsewhere, or one node that was forced and then given new ones. Counting a silent member at its address in the map would admit every drill
that leaves a node off, since a copy's map has the original's addresses. Both were reasoned, not tried. Admitting a drill makes the place restore wrong keys, while a refusal is loud and loses nothing.

**Tests.** `a_run_that_finds_only_a_moved_node_waits_for_the_others`, and the expected failure `a_backup_goes_on_after_every_node_has_moved_between_two_runs`, in `tests/backup/histories.rs`.
