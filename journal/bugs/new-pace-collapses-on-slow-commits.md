# Large writes are refused when most disks are very late

Rank 2. Partly fixed.

When commits take about 600 ms or more, as with 300 ms added to every write of most disks, heavy writers get `TRYAGAIN` for part of a load that the disks could carry, and that 0.3.0 took.
At 1 s a commit they get half of its rate or less. Light loads of small writes go on.

**Found by** a tester (a model). Three nodes took 16 connections' values of 500 kB for 12 s. The runs with the fix are of a debug build on a busy machine.

| Added to each disk write | Before | With the fix | 0.3.0 |
|---|---|---|---|
| 150 ms | 159 to 403 stored, 20 to 97 `TRYAGAIN` | 577 and 585 stored | 640 |
| 300 ms | 43 stored, 353 `TRYAGAIN`, 3 `AMBIGUOUS` | 263 and 264 stored, 78 and 76 `TRYAGAIN` | 321 |
| 500 ms | 28 stored, 443 `TRYAGAIN`, 1 `AMBIGUOUS` | 92 stored, 287 `TRYAGAIN`, 2 `AMBIGUOUS` | 194 |

**Cause.** The [pace](../write-pace.md) allowed what was committed in 250 ms. If one commit takes longer, no period commits more than the limit, so the limit only fell.

**Fix.** The node knows where its changes wait. A link's unreturned credit has crossed the line, and waits only for the peer's disk. Such bytes may add to the pace, up to what was
committed in 750 ms, and 8 MiB in all. That second limit started at 4 MiB for these runs, and [now starts at 2.5 MiB](new-loader-fails-small-writes.md). The disk with the most unsynced is left out, so that one hung peer opens nothing.
A narrow line still gets 250 ms, since little of its load has crossed it. So do disks that commit 8 MiB for each active in 250 ms.

**Cost.** Slower disks that a loader fills have a longer queue, which buyers share. Beside a loader on every node, three buyers that write one after another got this in 15 s, one run each.
None had an error, and the loader's rate was the same.

| Disks | Buyers' writes before | With the fix |
|---|---|---|
| 125 MB/s | 209 | 210, 207 |
| 40 MB/s | 160 | 98 |
| 20 MB/s | 171 | 79 |
| 10 MB/s | 147 | 69 |

**Options** that we worked through on paper:

| Option | The trouble with it |
|---|---|
| A longer period for all | Every queue under overload grows with it, toward the 1.75 s at which writes are aborted. |
| A period that follows the shortest recent commit, or those made with little in flight, as in Vegas | A disk's queue is shared. One node takes another's queue for delay, lengthens it, and is followed in turn. |
| Growing while that raises what is committed, as in BBR | In a shared queue a larger share always commits more. Each probe doubles the wait on a full disk. |
| A floor of 8 MiB while no link has a backlog | One hiccup of a disk would let 8 MiB onto a narrow line. |
| A period that follows the node's own syncs of small batches | It misses late disks on the replicas alone, and under a heavy load there are no small batches. |

**What is left.** The pace still cannot tell a late disk from a full one. It only gives both longer. A write may wait for two periods on a full disk, so more than 750 ms
would let [a loader stop buyers](k63-loader-stops-buyers.md) again. Each node would have to measure its disk's delay apart from its bandwidth, and tell its peers.

**Tests.** `late_disks_take_several_large_writes_at_once` in `tests/sick_nodes/slow_lines.rs`, on real nodes, fails without the fix. In `crates/node/src/admission/write_budget`,
`the_pace_grows_when_commits_are_late_but_not_short_of_bandwidth` now passes, and `disks_that_are_very_late_get_all_that_they_could_take` is expected to fail.
From the lower start the pace does not grow. `disks_that_are_very_late_keep_the_pace_that_they_start_with` holds it to its 145 writes, and
`disks_that_are_very_late_get_most_of_what_they_could_take` is expected to fail at the 400 that the higher start passed.

[Grants from the disk's own node](../write-credit.md) were tried as a fix, and not kept.
