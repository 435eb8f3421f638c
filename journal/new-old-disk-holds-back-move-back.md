# One old disk keeps a cluster from electing after a move back

Rank 2. Partly fixed.

If a cluster moves away, shrinks there and moves back, a node that starts with the disk that it left behind can refuse the others as copies, and no leader is elected.
Nothing is lost: start that node with its data folder set aside.

**Found by** an independent tester, a model, with founders that had been replaced: one of three, or two of five. Version 0.3.0 has no such check, and served the first case in 1.5 s.

**Cause.** There were two.
- The stale node [gives way](new-move-back-refused.md) only to most of the voters on its old disk. Removed ones never call, and their replacements did not count.
- Since the [fix for two drill folders](new-two-drill-folders.md), any founder's refusal kept a moved node from helping others to a vote, even where that founder's own answer was not needed.

**Fix.** Only a registered process's refusal holds others back; it has a denial of its own. And each added node that shows a folder from elsewhere stands in for one voter that was removed.
Both changes only admit more, so no real cluster is newly refused.

| How to count a removed voter | Verdict |
|---|---|
| Always as one that has moved | It would fix the rest too. But one folder from a drill that had removed a node would outvote two real nodes of three as they restart. Not built. |
| Only with a stand-in | Chosen. It takes as many folders from elsewhere as before. |

**Cost.** A drill's folder for a node that the drill added now counts towards "most of the voters". A real node that has restarted no longer holds drill folders back.

**What remains.** Voters that were removed and not replaced, as when five nodes become three. `status` may then call running added nodes down, and `force-election` offers to give the stale node up. The refusal and the manual give the way out.

**Tests.** In `tests/identity/old_disks.rs`, `an_old_disk_does_not_hold_back_a_cluster_that_replaced_one_founder_of_three`, `..._two_founders_of_five`, and
`an_old_disk_does_not_hold_back_a_cluster_that_shrank`, which is expected to fail, and first takes the way out.
