# Targets that earlier releases missed

These stood at 0.5.0, and were not measured again. [figures-0.6.0](figures-0.6.0.md) has the later ones.

## Speed

The figures are in [scale](earlier-scale.md), [earlier-figures](earlier-figures.md) and [speed](speed.md).

| Target | Result | Cause | What to try next |
|---|---|---|---|
| On separate machines, 3 times `3d89793`'s rate at its p99, and two thirds of its p99 at 700,000; then 4 million writes/s at 20 ms | [The same rate at 0.7 to 1.06 of its p99](speed.md#the-release), and 1.4 million is held where it was not | [The machines' tunnels, scheduler and page faults](speed.md#where-the-tail-comes-from) | Machines with a real network; [compress only while the disk is behind](speed.md#switching-within-a-run) |
| Half of `3d89793`'s CPU a write at 1.4 million | About 6% less | The profile is flat, and its top is cache misses. [Twelve measured attacks](speed.md#what-was-tried) are listed. | Replicas that never store a hold which is soon released |
| Three nodes take 3 times as much on 8 cores as on 2 | [Under twice](speed.md#the-release), in one try | Not profiled; the tunnels are suspected | Real 2-core servers, and a real network |
| 48 small servers: p99 two thirds of `d611409`'s | Five times as high on 32 of them. [The cause is fixed](scheduler.md#a-connections-order-and-starved-threads), and three local 2-core nodes are now level or better. | Not measured again | Repeat it. Each round about the time now goes to all members. |
| At 1.4 million, a rebalance or a power loss costs at most two slow seconds | Met once for a rebalance on a faster set. [Missed](earlier-scale.md#through-faults) for a kill and a rebalance on a slow one, where calm seconds are slow too. | The servers are near their limit | A faster set, and a real power loss |
| 80% of the best rate in each overload | [81% or more in single runs](scheduler.md#figures), and 52 to 74% on a busier machine, before the last change of the scheduler | Not separated from the machine's noise | Run the full-size overload and stream tests on an idle machine |
| On one machine, twice `3d89793`'s rate at 20 ms, and 6 times Valkey's | [A little better than `3d89793`](one-machine.md#the-release); 700,000 against Valkey's 170,000 where the disk allows | The shared disk | A disk for each node |
| No workload slower than on `d611409` | [`counter` is far slower, and two others by about 1 ms](one-machine.md#the-workloads-again) | Each request is a job of its own | One job for a run of requests to one table |
| No client error while growing to 12 nodes and back | Met on 32 cores. With all 12 on 8 overloaded cores, 4 runs of 36 had a few `AMBIGUOUS` replies. | [The lower limit on moves](slow-requests.md#a-rebalance) was suspected, and is gone | Measure again |
| Beside a sick node, no gap of 1.5 s, and p99 back within 3 s in the worst trial | [Missed](sick-nodes.md#the-later-trials): one stutter trial had a gap of 1.6 s, and some trials have a slow second | Not found. Slow seconds come without a fault too. | Find those first, on a machine with no neighbours |

## Memory, disk and operations

| Target | Result | Cause | What to try next |
|---|---|---|---|
| Loading at 2.5 GB/s on 32 cores | [1.4 to 1.7](earlier-performance.md#loading) | The disk reads no faster | A faster disk |
| Catching up within 15 s, with at most 1.5 times the missed log | Met on the standard loads; missed in bytes for one very hot partition, for small edits of large items, and on a saturated machine | Snapshots send whole items, and a hot partition needs several | Field-level deltas |
| 64 bytes of overhead an item | 66 and 91 bytes at two of six sizes | The allocator's size classes | Slabs with finer classes |
| A restore at 500 MB/s | [Met on one machine, and just missed on another](earlier-performance.md#backup-and-restore) | The nodes write at the disk's rate | Hand nodes images, with no log |
| A follower raises p99 by at most a quarter | On one machine, 19% for a backup and 34% for `tail`. [46% for both together](tail.md#five-minutes-on-separate-machines) on separate ones. | Each takes half as much again through the servers' tunnels and link threads | Compress observers' links; measure each alone |
| A follower within 2 s when a node falls silent | 2.8 s | A failover, and a request for the status that must time out | Skip nodes whose link is quiet |
| Every client library gets through a failover | Ten do. Those for Go and Java could not be installed, so their fixes are untested. phpredis 5.3 [crashes](../docs/clients.md) when it is sent to a node that its map lacks. | `CLUSTER SLOTS` lists no replicas | Test phpredis 6, and the others |

## Checks that were owed before the last work on 0.6.0

- Neither simulator has run 100,000 seeds since data moved to disk and restarts kept their proofs. Shorter searches found a few failing seeds: [freezes](freezes-add-up.md), a bad block on the only current copy, and seed 1,000,000,445, whose bad block is not traced.
- The simulator does not notice a removed [lease](witnesses.md). Only unit tests guard that rule.
- An independent tester checked data on disk through 401 faults, but with no clock faults, no loss of unsynced pages, and at most 1.5 GB a node.
- Another checked restarts on the same boot, five copies and witnesses, but not `force-election` or `recover` during a lease. It lost writes only with two old folders among five copies, and has not tested [that fix](restarts-on-the-same-boot.md#a-folder-that-is-known-to-have-gone-back).
- `power_losses_during_checkpoints_lose_no_seat` waited in vain for a checkpoint in two CI runs of three, beside the tests that write gigabytes. Its fake disk makes a call for each 4 KiB, and those took up to 7 ms on a busy disk. That is the likely cause, but it is not proven. CI now runs the unchanged test alone.
- Of the 26 full-size tests, 23 passed on `69380f6`, mostly beside other load. One of those, the replica that takes a tenth, failed beside the whole test suite, and passed alone. [Two of isolation's](bugs/k74-crowds.md) failed.
  `a_node_loading_4_gb_refuses_every_stream` failed 5 runs of 5, once on a quiet machine. In the four that were read, its fill got `MOVED`, which it does not follow. In three, the logs show a node called slow for a sync of 276 to 1,055 ms. So it has shown nothing about loading on this release.
- The whole of `scripts/mutations` has not been run on this release, nor the kinds of fault of seed 71 in that order.
- At a load average of 130 on 32 cores, the tests of a loader that outruns the links failed half of their runs, before [one cause](bugs/new-late-write-on-a-quiet-shard.md) was fixed. Near 190, a chaos test had answers of 2.5 s, and a `force-election` timed out.
- Each follower's cost in p99, alone, on separate machines.
- The test of a resumed snapshot against `3d89793`, which has no such feature.
- The short `deep_pipelines` test fails on 2 busy cores with a bystander of 8 connections. It has 32, each 8 deep, and only the full size has 8.
