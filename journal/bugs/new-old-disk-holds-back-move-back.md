# One old disk keeps a cluster from electing after a move back

Rank 2. Fixed in 0.6.0, by [stated identity](../recover-command.md).

Each whole move replaces the lineage. The disk that was left behind has no say in the new one, and is fenced.
Shown by the three `an_old_disk_does_not_hold_back_*` in `tests/identity/old_disks.rs`.

## Until 0.5.0

If a cluster moves away, replaces or removes founders there and moves back, a node that starts with the disk that it left behind can refuse the others as copies, and no leader is elected.
Nothing is lost: start that node with its data folder set aside.

**Found by** an independent tester, a model, with founders that had been replaced: one of three, or two of five. Version 0.3.0 has no such check, and served the first case in 1.5 s.

**Cause.** There are two.
- The stale node [gives way](new-move-back-refused.md) only to most of the voters on its old disk. Removed ones never call, and their replacements do not count.
- Since the [fix for two drill folders](new-two-drill-folders.md), any founder's refusal keeps a moved node from helping others to a vote, even where that founder's own answer is not needed.

**A fix, built and undone.** Only a registered process's refusal held others back, and each added node stood in for one removed voter. Both cases then elected.
We argued that it refused no real cluster, and forgot to ask what it admitted: [a minority of drill folders](new-minority-of-drill-folders.md), which is far worse.
So telling a registered refuser from one that has just started does not end this bug: real nodes that restart beside a drill's folders have just started too.

**Not built.** Heed the refusals of two nodes or more, registered or not. That would cure the case of five.

Meanwhile `status` may call running added nodes down, and `force-election` offers to give the stale node up. The refusal and the manual give the way out.

**Tests.** The three `an_old_disk_does_not_hold_back_*` in `tests/identity/old_disks.rs` are expected to fail. Each first takes the way out.
