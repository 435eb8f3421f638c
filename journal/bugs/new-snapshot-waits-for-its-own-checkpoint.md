# A replica withheld the credit for the snapshot that would have freed its memory

Rank 2, fixed. A tester, a model, found it on real nodes.

**How it showed.** A replica was paused for 6 s while values of 2 MB on disk each got an `EXPIRE`. It was still "full, lagging" a minute later, with room on its disk.

**Cause.** Those changes [loaded more than its limit](new-small-changes-load-large-values.md), so it withheld credit until a checkpoint had written them. But the same copy had begun to receive a snapshot, and no checkpoint writes such a copy. Each waited for the other until the stream ended as stalled.

**Fix.** Shards tell the node which tables have many unwritten bytes. Those of a copy that receives a snapshot neither withhold credit nor make the node full. Its own writes still wait, and the ceiling on the process still counts them.

**Cost.** The other tables can take the whole limit meanwhile.

**Tests.** `a_snapshot_ends_though_the_copy_beneath_it_fills_the_memory` and `what_only_a_snapshot_can_free_neither_stops_that_nor_makes_the_node_full`.
