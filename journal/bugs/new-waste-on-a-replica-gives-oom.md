# A replica whose disk fills with waste gives OOM to all writers

Rank 2, fixed. A tester, a model, found it. 0.6.0 has it too.

**How it showed.** 76 MiB of data were overwritten at 40 MB/s on three disks of 700 MiB. One node's reads took 5 ms longer, so its merges fell behind. All writes got `OOM` for 70% of the run.

**Cause.** A disk with no room made its node announce that it was full, even while it only waited for merges. Every active obeys that.

**Fix.** Such a node announces that it waits for its checkpoints, so its peers go on if they have a majority without it. Once its files have grown by one more round, it withholds credit, so that its merges keep their space.
The same load then got no error in 70 s, and that node's files stayed at 370 MiB or less.

**Cost.** The replica falls behind meanwhile, by up to 26 s in that run. `status` calls it slow.
At first, [reads stopped too if another copy died then](new-death-beside-waste-stops-reads.md).

**Tests.** `a_node_that_only_waits_for_merges_is_not_full`, which was an expected failure, `a_node_at_its_data_limit_is_full_whatever_its_merges_do` and `a_replica_that_is_full_of_waste_takes_only_one_more_round`.
