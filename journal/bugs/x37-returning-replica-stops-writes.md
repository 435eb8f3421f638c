# X37: a returning replica stops its partitions' writes

Rank 2. The case that showed it is fixed, and the wider fault is open. A tester, a model, found it.

**How it showed.** A node came back after all keys of 128 partitions had been overwritten. With a limit of 256 MiB it took up to 1,101 MiB, where the bound is 844, and writes stopped for 4 to 10 s.

**Cause.** Dozens of snapshots arrived side by side, and no checkpoint can free half a snapshot. The node then said that it had no room, and every active waited for it.

**Fix.** A node postpones an offer that no commit waits for, while its awaited snapshots come to a quarter of its limit, or 64 MiB if that is more. One snapshot counts as at most half of that. The stream is closed, since an open one would keep 4 MiB of chunks. In one run of the same case, the peak was 524 MiB and the longest gap 0.09 s.

**Cost.** A postponed stream reopens every 256 ms. The effect on catch-up time was not measured.

**Test.** `snapshots_that_arrive_at_once_take_a_quarter_of_the_limit` checks the arithmetic only. No test runs the whole case.

**Still open.** Actives still wait for a replica that is short of memory for another reason. Snapshots that commits wait for are not bounded, and two large ones may arrive at once. Two large ones that never end would keep the others out.
