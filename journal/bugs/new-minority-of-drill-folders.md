# A minority of drill folders could take a restarted cluster over

Rank 1. Fixed.

Two drill folders of five, or one of three with a node that the drill had added, elected a leader beside real nodes that started with them. Sold seats were answered with the drill's values.

**Found by** a tester, a model, in 11 runs of 11 and 5 of 5, who broke [a fix for old disks](new-old-disk-holds-back-move-back.md). No release had it.

**Cause.** That fix ignored the refusals of nodes that had yet to register, which real nodes cannot do while they wait for the very voters that they refuse. It also counted a voter as replaced on the stranger's word.

**Fix.** Both rules are undone.

**Test.** `two_drill_folders_of_five_are_not_taken_for_a_cluster_that_moved_back` in `tests/identity/old_disks.rs` fails with them. The case with an added node has only the tester's script.
