# A disk whose reads take 50 to 99 ms is not called slow

Rank 3. Fixed. It was in no release.

**Found by** a tester (a model). Each of one node's reads took 80 ms, under 30 light clients and data of four times the memory. It kept its actives for 20 s, and `status` blamed its tables. 0.8.0 called its disk slow after 1.1 s.

**Cause.** That verdict goes by the quickest of the last four reads. Only the read threads timed theirs, and [lookups](../lookups.md) had taken most reads from them.

**Fix.** Lookups time their reads too. A shard learns that a read has ended only when it looks, so at most 12 ms since its last look count. A busy shard therefore does not pass for a slow disk.

**Tests.** `lookups_show_how_quickly_the_disk_reads` and `a_late_look_at_ended_reads_is_not_held_against_the_disk`.

**Cost.** A reading of the clock and a lock for each group of reads that ends, or for each read of a file in memory.
