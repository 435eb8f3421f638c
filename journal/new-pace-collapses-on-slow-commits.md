# Large writes are refused when most disks are very late

Rank 2. Open.

When commits take about 250 ms or more, as with 120 ms added to every write of most disks, a node keeps only about 1 MiB of writes in flight. Heavy writers
get `TRYAGAIN` for loads that the disks could carry, and that 0.3.0 took. Light loads of small writes go on.

**Found by** a tester (a model). Three nodes took 16 connections' values of 500 kB for 12 s:

| Added to each disk write | With the pace | 0.3.0 |
|---|---|---|
| 60 ms | 640 stored | 640 |
| 120 ms | 347 stored, 34 `TRYAGAIN` | 640 |
| 150 ms | 159 to 403 stored, 20 to 97 `TRYAGAIN` | 640 |
| 300 ms | 43 stored, 353 `TRYAGAIN`, 3 `AMBIGUOUS` | 321 |

**Cause.** The [pace](write-pace.md) allows what was committed in 250 ms. If one commit takes longer, no period commits more than the limit, so the limit only falls.
The pace cannot tell a late disk from a full one.

**Options.** We worked these through on paper, and built none: each changes admission under overload, and no time was left for a tester to try it.

| Option | The trouble with it |
|---|---|
| A longer period for all | Every queue under overload grows with it, toward the 1.75 s at which writes are aborted. |
| A period that follows the shortest recent commit | On a full disk every commit waits in the queue that the period sets, so each lengthens the other. |
| A floor of 8 MiB while no link has a backlog | One hiccup of a disk would let 8 MiB onto a narrow line. |
| A period that follows the node's own syncs of small batches | The likeliest. It misses late disks on the replicas alone, and lengthens the queue of a full line whenever the disk is late too. |

**Why the pace stays.** Without it [a loader stops buyers](k63-loader-stops-buyers.md) on sound hardware: 185 of buyers' 235 writes failed. With paced links alone, half of
a job's own large writes were `AMBIGUOUS`. This bug needs most disks to be sick at once, falls on the heavy writers, and nearly always refuses them unrun. Neither loses data. The old bug is the worse.

**Test.** `the_pace_grows_when_commits_are_late_but_not_short_of_bandwidth` in `crates/node/src/write_budget` is expected to fail.
