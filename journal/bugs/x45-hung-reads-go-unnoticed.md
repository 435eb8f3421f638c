# X45: a disk whose reads hung was never noticed

Rank 2. Fixed. Found by a tester, a model.

**How it showed.** With data over memory, and one node's reads hung, 30% of requests got `TRYAGAIN` for 30 s. `status` said healthy throughout.

**Cause.** A disk's delay was only that of the log's syncs.

**Fix.** It is also the age of the oldest unfinished read or open, whichever thread makes it. The folder itself measures that, so no reader is missed. The node is then slow, and hands over its actives.

**Slow reads.** That missed reads of 100 ms, and such a node looked well once no client read from it. So a node also reports the quickest of its last four reads, which the scrubber keeps fresh.
It is slow if that is 50 ms, and ten times its peers' reads. With reads of 100 ms, the clients' p99 was then 7 ms from the third second on.

**Cost.** Three short locks for each read of the disk.

**Tests.** `a_node_whose_reads_hang_is_slow_and_another_answers`, `a_node_whose_reads_take_90_ms_gives_up_its_actives` and `reads_are_slow_from_the_fourth_in_a_row_until_a_quick_one_or_a_long_lull`.
