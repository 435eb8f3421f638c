# A few stuck tables hold up all of a node's acknowledgements

Rank 3. Fixed.

In an embedded application whose tables are on disk, four tables that were stuck under writes made their node acknowledge nothing for any partition. In memory it took 32.

**Found by** its author, [by reading](../embedding.md), and confirmed in the code by an auditor of [the admitted risks](../admitted-risks.md), a model.

**Cause.** Each table may be 4 MiB behind its stream. Once they are 16 MiB behind in all (128 MiB in memory), `Node` passes no sync on to the replicator. That lets slow tables catch up,
and does nothing for stuck ones. Writing the test showed a second fault: what a stuck active had staged counted against the [write pace](../write-pace.md), so one such table stopped all large writes on its node.

**Fix.** A shard's answer to a ping names the tables that have been in one job for 750 ms. The node leaves them out of the total, and the pace treats what they have staged as [given up](new-stuck-write-holds-budget.md).

Lowering each table's 4 MiB as the total fills would only have moved the edge, and one change of 16 MiB passes any such limit.

**Cost.** Each stuck table may hold its 4 MiB and one change beyond the total. There are no more of them than table threads. Acknowledgements can still wait for about 850 ms, until the tables count as stuck,
and for as long as tables that are slow without being stuck need. Stuck actives with 32 MiB staged in all still leave only the reserve for small writes.

**Test.** `stuck_tables_hold_up_no_other_partition` in `crates/runtime/tests/faulty_table.rs`, on a real node.
