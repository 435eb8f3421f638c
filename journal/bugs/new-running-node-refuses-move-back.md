# A node that ran on through a move and back refuses the others, and nothing says to restart it

Rank 2. Fixed.

One node was cut off, and kept running, while the cluster moved away and back. It refused the real folders for good, and the manual's steps ended in giving it up.

**Found by** an independent tester, a model. The [fix for two drill folders](new-two-drill-folders.md) caused it, and no release has it.

**Cause.** A process that has been registered never gives way, since to it these folders look just like a drill's. A restart ends that, but no page or message said so.

**Fix.** Such a process has its own refusal, which says to restart it, and so does the manual. Both say to do so only if the cluster did move, since after a restart it would give way to a drill's folders too.

**Cost.** The refusal itself stays: the cluster serves nothing until the operator has restarted that node and given the word.

**Test.** `a_node_that_ran_on_through_a_move_and_back_is_restarted_as_its_refusal_says`, in `tests/identity/old_disks.rs`.
