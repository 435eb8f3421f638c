# A death beside a replica that was full of waste stopped reads

Rank 2. Fixed, unless the catch-up does not fit. A tester, a model, found it. It came with [another fix](new-waste-on-a-replica-gives-oom.md): on 0.6.0 reads went on, and writes got `OOM`.

**How it showed.** One of three nodes lagged for its merges, on a disk of 700 MiB, and another was killed. All reads got `TRYAGAIN` for 9 to 28 s. None was stale.

**Cause.** The replica withheld credit until its merges ended, even once no majority was left without it. Its disk had over 100 MiB that the merges did not need.

**Fix.** While a death makes it part of every majority of some partition, it takes changes for as long as its disk has space beyond the running merges and its largest stack. Those partitions' writes wait, so only the catch-up arrives.
Reads were then refused for about 1 s, in one run of the same load. Writes still wait for the merges.

**What is left.** If the catch-up needs more than that space, reads wait for the merges as before. Taking more could leave no merge the space to free any.
Beyond three nodes, the replica's other partitions go on writing, and by our reading use that space up. Credit is given to a link, so it cannot go only to the partitions that need it.

**Cost.** The merges have that much more to do.

**Tests.** `reads_go_on_if_a_node_dies_beside_a_replica_whose_merges_hang` and `a_replica_that_is_needed_takes_only_what_its_merges_can_spare`. Expected to fail: `reads_go_on_though_that_replica_has_no_space_to_catch_up`.
