# Y4 and K63: dead indexes and small runs filled the memory

Rank 2. Partly fixed. Found by three testers, all models. K63 was a known issue.

**How it showed.** After holds had expired, or keys had been flushed, a node with no keys answered `OOM`, also after a restart. Its indexes took up to 141% of `memory_limit`. With 4,096 partitions and 128 MiB, 80,000 small runs took 105 MiB, and the rate fell to 0.4.

**Cause.** No merge was ever planned for memory. And merges learnt which tombstones may go only from a table's next run, which an idle table never writes (K63).

**Fix.** [Merges are planned for memory too](../merges-for-memory.md), and that counts in their debt. A table tells them its purge point directly. A quiet node writes its last deletions.

**Small runs.** At the tester's rate, with 4,096 partitions and 128 MiB, indexes still took 81 and 89 MiB, where half of the limit is promised. Each round wrote a run for each partition that had changed, with about 40 entries.

- A round that only memory asks for now leaves out the partitions that have logged least: under 64 KiB each, and up to half of it all. It frees no log that they need, and a restart resumes it whole. It leaves nothing out unless a sixteenth of the limit is unwritten, so a whole round still proves that a node is full.
- Where runs are many, merges are urgent once indexes take 7/16 of the limit, but only those that write at most 48 bytes for each that they free.

| One run each, on a crowded machine | Indexes, MiB | Of the rate with 256 partitions |
|---|---|---|
| Before | 80 | 0.35 |
| Partial rounds | 91 | 0.59 |
| Those, and urgent merges of up to 256 bytes for one | 69 | 0.92 |
| The same, once [urgent upkeep had the priority of requests](../overload.md) | 58 | 0.37 |
| Those merges from 8/16 on | 64 | 0.35 |
| None of those merges, and three quarters left out | 79 | 0.44 |
| **As built**, while CI ran | 63 | 0.31 |

The dearer merges are in the commits "Merge sooner where runs are many" and "Merge no sooner where runs are many".

**What is left. The indexes keep their bound, and the rate is no better.** The tester's script passes by the first alone. Its nodes use 0.9 of their one core even with 256 partitions. Once one falls behind, holds end before their buyers decide, and it stays behind.
We did not find why one run kept its rate. In a profile, manifests took 4.5% of a node and planning merges 3%, since each goes through all the runs. `the_same_keys_in_many_partitions_take_neither_much_more_memory_nor_upkeep` is still expected to fail.

K63's other half is left too: a lone node whose log is full serves no reads until its round ends. See [the full log](k70-log-outruns-rounds.md).

**Cost.** More merges where memory is small beside the number of partitions, and one round and some merges after each load. The log of such a node is longer, within its bound.

**Tests.** `rounds_for_memory_write_quiet_partitions_less_often`, `rounds_that_leave_partitions_for_later_keep_their_log_through_power_losses`, `cheap_merges_of_many_runs_are_urgent_before_indexes_take_half_of_the_memory`, `dead_keys_leave_the_memory_with_no_further_write`, `small_runs_are_merged_sooner_where_they_take_much_of_the_memory`, `a_quiet_node_writes_what_it_has_deleted` and `the_purged_tombstones_of_an_idle_partition_are_freed`.
