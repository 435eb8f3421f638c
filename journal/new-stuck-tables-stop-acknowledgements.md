# A few stuck tables hold up all of a node's acknowledgements

Rank 3. Open.

In an embedded application whose tables are on disk, four tables that are stuck under writes make their node acknowledge nothing for any partition. In memory it takes 32. Other partitions then
commit without that node, unless a second of their nodes has the same trouble.

**Found by** its author, [by reading](embedding.md), and confirmed in the code by an auditor of [the admitted risks](admitted-risks.md), a model. It has not been reproduced, so there is no test.

**Cause.** Each table may be 4 MiB behind its stream. Once they are 16 MiB behind in all (128 MiB in memory), `Node` passes no sync on to the replicator, which bounds the memory but stops every stream.

**What would end it.** Lower each table's 4 MiB as the total nears its bound, so that only the tables that are behind wait. Not tried.
