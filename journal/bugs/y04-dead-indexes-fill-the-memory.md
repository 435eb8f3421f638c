# Y4 and K63: dead indexes and small runs filled the memory

Rank 2. Partly fixed. Found by three testers, all models. K63 was a known issue.

**How it showed.** After holds had expired, or keys had been flushed, a node with no keys answered `OOM`, also after a restart. Its indexes took up to 141% of `memory_limit`. With 4,096 partitions and 128 MiB, 80,000 small runs took 105 MiB, and the rate fell to 0.4.

**Cause.** No merge was ever planned for memory. And merges learnt which tombstones may go only from a table's next run, which an idle table never writes (K63).

**Fix.** [Merges are planned for memory too](../merges-for-memory.md), and that counts in their debt. A table tells them its purge point directly. A quiet node writes its last deletions.

**What is left.** Small runs are only fewer. At the tester's own rate, with 4,096 partitions and 128 MiB, indexes took 81 and 89 MiB in two runs, where half of the limit is promised. The sale ran at 0.3 to 0.4 of its rate with 256 partitions. It passes at 8,000 writes/s. Its expected-failure test is `the_same_keys_in_many_partitions_take_neither_much_more_memory_nor_upkeep`.

The cause is that each round writes a run for each partition that has changed, however little: about 40 entries there. Merges then hold the memory down only by writing six times as much. The cure would be rounds that, when only memory asks for them, leave out the partitions with little to write. It was not built: a node takes a whole round that frees nothing for proof that it is full, and such a round would prove nothing.

So is K63's other half: a lone node whose log is full serves no reads until its round ends. See [the full log](k70-log-outruns-rounds.md).

**Cost.** More merges where memory is small beside the number of partitions, and one round and some merges after each load.

**Tests.** `dead_keys_leave_the_memory_with_no_further_write`, `small_runs_are_merged_sooner_where_they_take_much_of_the_memory`, `a_quiet_node_writes_what_it_has_deleted` and `the_purged_tombstones_of_an_idle_partition_are_freed`.
