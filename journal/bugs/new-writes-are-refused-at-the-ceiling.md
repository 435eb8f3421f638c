# A node at its memory ceiling refuses writes with half of it in use

Rank 2. Open.

**Found by** a model that ran [the sale on eight servers](../where-the-time-goes.md), twice, with `ca2fc497` and 2 GiB a node. One run with 4 GiB had none of it. A tester of 0.8.0 had seen survivors of a kill do the same.

**How it showed.** After a dark zone's return, a server of the small rack refused about 3,000 writes a second for 44 s, for lack of memory, with 30% of its cores idle. Its process had 2,950 MiB, which is its ceiling. The node counted 1,200 to 1,650 MiB, of which 500 to 600 were indexes.

**Cause.** Not traced. That build kept free memory up to 128 MiB below the ceiling, which is [now reverted](../table-cpu.md). The sale has not run there since, and there is no test.
