# X37: a returning replica stops its partitions' writes

Rank 2, fixed. A tester, a model, found it.

**How it showed.** A node came back after all keys of 128 partitions had been overwritten. With a limit of 256 MiB it took up to 1,101 MiB, where the bound is 844, and writes stopped for 4 to 10 s.

**Cause.** Dozens of snapshots arrived side by side, and no checkpoint can free half a snapshot. The node then said that it had no room, and every active waited for it.

**Fix.** A node postpones an offer that no commit waits for, while its awaited snapshots come to a quarter of its limit, or 64 MiB if that is more. One snapshot counts as at most half of that. The stream is closed, since an open one would keep 4 MiB of chunks. In one run of the same case, the peak was 524 MiB and the longest gap 0.09 s.

A node that only waits for a checkpoint now says so, and actives hold writes for it only where the other copies in step are no majority. At 32 MiB past its limit it returns no credit, and after a second it is called slow.

| Option | Verdict |
|---|---|
| Withhold only the streams' credit | Not built. Each stream may still bring 4 MiB, and there are thousands. |
| Withhold all credit at the limit, and announce nothing | Not built. When all nodes are short, the writes in flight would wait for a checkpoint and get `AMBIGUOUS`. |
| Announce at the limit, and withhold past it | Kept. |

**Cost.** A replica whose checkpoints lag now falls behind, and may need snapshots, where it slowed the writers. Beside a node of 0.6.0, all actives still wait. A postponed stream reopens every 256 ms. The effect on catch-up time was not measured.

**Test.** `snapshots_that_arrive_at_once_take_a_quarter_of_the_limit` checks the arithmetic. `writes_go_on_without_a_replica_that_is_short_of_memory` runs on real nodes.

**Still open.** Snapshots that commits wait for are not bounded, and two large ones may arrive at once. Two large ones that never end would keep the others out.
