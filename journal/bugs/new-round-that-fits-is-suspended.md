# A round that fitted was suspended for good

Rank 2. Fixed. Found by a tester, a model. It came with [the fix for X40](x40-unwritten-changes-wedge-disks.md), and was never released.

**How it showed.** With 60 MiB free on one node, a round of 10 MiB never ran. All growth got `OOM`, also after a restart.

**Cause.** The round was suspended on an estimate, which counts equal values in full, and also deferred changes and the next round's. Nothing ever tested it.

**Fix.** If the estimate has hardly fallen for about 10 s, the round is written all the same. Once it is in the log's room it publishes only at its end, so if the disk does run out it gives that room back.
Writes do not wait for such a try. At first they did, and deletions got `TRYAGAIN` for 5 s after each.

**Cost.** Such a round is 10 s late. One that really does not fit is written again every 10 s, and deletions can get `OOM` at the end of each try.

**What is left.** Deleting keys that are already on disk makes no round smaller. If the unwritten changes really do not fit, only deleting those or more space helps.

**Tests.** `a_round_that_only_seems_too_large_is_written` and `writes_wait_only_once_for_a_round_that_does_not_fit`. Expected to fail: `deleting_old_data_frees_its_files_when_the_unwritten_changes_do_not_fit`.
