# A folder from a drill that ran before the upgrade to 0.4.0 is not refused

Rank 3. Fixed in 0.6.0, by [stated identity](../recover-command.md).

The upgrade to 0.6.0 gives the cluster a new lineage, which no earlier drill's folder has.
Shown by `a_folder_from_a_drill_that_ran_before_the_upgrade_is_refused` in `tests/identity/upgrade.rs`, with folders that 0.3.0 wrote.

## Until 0.5.0

A node that is started with a data folder from a drill that ran on 0.3.0 or earlier may join as a voter, as it did in those releases, and its copies never catch up. No wrong answer was seen. Never bring a folder back from a drill.

**Found by** an independent tester, a model, in 3 of 3 runs, once the cluster had compacted its Raft log. After two restarts that node led the Raft group.

**Cause.** Earlier releases kept no former addresses, so such a folder looks like [the node's own from before a move](new-folder-from-before-an-upgrade.md), which must be taken. `may_have_had` accepts both.

**Why it is open.** The map has nothing to tell them apart by, and refusing both was the worse bug. The manual now states the limit.

**Test.** `a_folder_from_a_drill_before_the_upgrade_is_a_copys`, in `crates/cluster/tests/cluster/map.rs`, is expected to fail.
