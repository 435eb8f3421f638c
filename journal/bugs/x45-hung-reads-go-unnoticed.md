# X45: a disk whose reads hung was never noticed

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** With data over memory, and one node's reads hung, 30% of requests got `TRYAGAIN` for 30 s. `status` said healthy throughout.

**Cause.** A disk's delay was only that of the log's syncs.

**Fix.** It is also the age of the oldest unfinished read or open, whichever thread makes it. The folder itself measures that, so no reader is missed. The node is then slow, and hands over its actives.

**What is left.** Reads that each end in about 100 ms or less stay under the limit. A node whose reads are only slow looks well once nobody reads from it, so its actives return and leave again, ever later.

**Cost.** Two short locks for each read of the disk.

**Test.** `a_node_whose_reads_hang_is_slow_and_another_answers`. Expected to fail: `a_node_whose_reads_take_90_ms_gives_up_its_actives`.
