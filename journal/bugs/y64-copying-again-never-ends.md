# With data on disk, copying a partition again never ended

Rank 2. Fixed.

The way back had not ended after 90 s, and `promote` hung. The first copy took 3 s.

**Found by** an independent tester, a model.

**Cause.** Emptying a partition took 16 steps of a scan in one request. A request is repeated for each block that it lacks, and by then the scan had forgotten its first step, so it started over.

**Fix.** With runs, a request takes one step.

**Test.** `a_partition_on_disk_is_copied_again`.

**Cost.** More and smaller changes while such a partition is emptied.
