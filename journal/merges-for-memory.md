# Merging for memory

**The problem.** Indexes and filters are never evicted. Merges were planned for depth and for the disk, so dead entries and small runs could fill the memory, and a full node takes no write that would make a merge due ([Y4](bugs/y04-dead-indexes-fill-the-memory.md)).

**Now.** `merges/memory.rs` looks for merges that free an eighth of their runs' memory. In each stack it takes the cheapest that frees three quarters as much as the best.

| The node | Merges | If a merge writes, for each byte freed |
|---|---|---|
| Busy | Once a sixteenth of the limit can be freed | Up to 256 |
| Quiet for 30 s | Whatever can be freed | Up to 256 |
| With indexes over 5/8 of the limit | Whatever may be freed, even if no sample shows it | Anything |

What can be freed is also a debt, which is 100% at an eighth of the limit. Writers are slowed only if indexes crowd the memory too.

| Option, weighed on paper | Verdict |
|---|---|
| Merge whole stacks only | With large values, it would rewrite 50 MB for 14 KB. So a merge may leave the oldest runs out. |
| Go by samples alone | They are by bytes, so dead holds among large values hardly show. Crowded memory presumes that each newer entry hides one. |
| Always presume that | A sale that only adds keys would write each nine times. |
| Have an idle table write a run with its purge point | It takes a round, a run and then the merge, for one number. |
| **Let the table tell the merges its purge point** | Kept. A merged run can then have a later one than the run above it, so a table takes the latest in its stack. |

Our first version sampled every changed stack at each plan. With collections that takes reads, and in one run of a tester's script stacks reached 31 runs, against 15 on 0.8.0. Now no sample is taken while stacks are deep, unless memory is crowded.

It also took each stack's longest merge. With 4,096 partitions and 128 MiB, that left up to 52,000 runs and 81 MiB of indexes, in one run of a debug build on starved cores. A tester saw 80,000 and 105 MiB on 0.8.0, at a higher rate. With the cheapest merge we saw 21,000 and 54 MiB, but at only 8,000 writes/s, so the two runs do not compare. The tester's 45,000 were not tried on free cores.

Deletions that no round has written hide nothing yet. So a node that is quiet for 30 s has a round, if 1 MiB is unwritten, and so has one whose data has halved.
