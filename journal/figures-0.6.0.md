# The figures of 0.6.0

[earlier-performance](earlier-performance.md) lists every run. This entry holds them against the targets. A model made the measurements.

## Method

Each set had a fresh 32-core virtual machine, on which 0.5.0 (`7b301d6`) and the new build took three turns. The new build sent all the load.
The harness is `trial/run` of `caf7f865`, and `trial/clients.rs` there sends the single reads and transactions.

| Set | Build | What | Seconds that the cores waited for their host: 0.5.0 | 0.6.0 |
|---|---|---|---|---|
| 1 | `ff51c59e` | The on-sale flat out, at 400,000, on 24 cores, and through faults on 32 | 6, 21, 9 | 12, 22, 26 |
| 2 | `caf7f865` | All that the manual marks † | 635, 208, 99 | 829, 17, 26 |
| 3 | `39fbe91a` | 350,000, Valkey for 60 s, `counter` on 32 cores, `mass-expiry`, `import`, a weak node, the first version | 49, 2, 39 | 5, 11, 8 |

A turn used 1,900 to 3,200 s of CPU. So set 2's first pair says little, and its other two favour 0.6.0. So does set 3, where Valkey's runs at 200,000, `import` and the first version ran in 0.5.0's turns.
Sets 1 and 3 ran the commands that stand beside their figures. Set 2 was:

```sh
TMPDIR=/dev/shm trial/run PROGRAM 262 'costs:--rate 700000 --duration 25 --idle 3' \
  flat:{plain,hot-partitions,counter,large-values,mostly-reads,lua} 'flat:crowd:--connections 2400' flat:many-connections clients \
  'compare:--server-cores 8 --workload idle --rates 20 --duration 6 --warmup 1' \
  'compare:--server-cores 8 --timeline --rates 400000 --duration 24' 'costs:--tls --duration 6' nodes:{8,48,96} \
  'compare:--workload jump --rates 700000 --duration 5' 'disk:--workload long-holds --rate 300000 --duration 15'
```

## The targets for speed

Ratios are of medians. The first four rows are for 8 nodes on 8 cores.

| Figure | Target | Measured | Result |
|---|---|---|---|
| On-sale at a p99 of 20 ms, for 60 s | 2.5 times 0.5.0, on the way to 700,000 | Both held 400,000 in two runs of three, which is 57% of the goal. No higher rate was tried for 60 s. | **Missed** |
| Flat out | 2 times 0.5.0, and 2.5 times Valkey | 1.30 and 2.47 | **Missed** |
| Flat out, unpipelined | 1.6 and 2 times | 1.17 and 1.86 | **Missed** |
| `GET`s from 64 clients | 3 times 0.5.0 | 1.75 | **Missed** |
| 700,000 through moves, a kill and a return, on 32 cores | At most 2 seconds with a p99 over 20 ms | 3 in each run. 0.5.0 had 1. | **Missed, and worse** |
| One client's `GET` on 48 nodes | Within 1.5 times that on 8 | 1.15. For 0.5.0 it is 3.1. | Met |
| p99 at 20,000 a second on 48 nodes | The same | 1.6. For 0.5.0 it is 8.4. | **Missed** |
| Outage on 96 nodes | Under 1 s | 0.23 to 0.55 s | Met, as by 0.5.0 |
| p99 at 1,400,000 on 8 servers | Half of 0.5.0's | [Worse than 0.5.0's](separate-servers.md#the-figures-of-060) | **Missed** |
| p99 at 700,000 through a kill, on 32 small servers | Half of 0.5.0's | [Neither version keeps up](separate-servers.md#the-figures-of-060) | **Missed** |
| An idle write | No slower | 1.05 against 0.99 ms | **Missed** |
| Other workloads, Lua, transactions, TLS on links | None loses over 10% | `counter` loses 40%, and 23% on 32 cores. The others lose nothing. | **Missed** |
| Clients' TLS, and publish/subscribe | The same | | Not measured |

## The targets for storage

Only the first three rows were measured here. The others are single runs of earlier builds.

| Figure | Target | Measured | Result |
|---|---|---|---|
| Disk bytes a write | At most 650 | 842, 908 and 896 of log and checkpoints. 0.5.0 had 965, 1,048 and 1,228. | **Missed** |
| The same with holds of 10 minutes | Report it | 1,230 to 1,521, but only in the first 15 s | Not measured in full |
| Writes resume after a kill | Within 0.5 s | 0.20 to 0.27 s on 32 cores. 1.10, 0.59 and 0.45 s on 8 full cores. | Met on 32, **missed** on 8 |
| 30 GB in a limit of 4 GiB, after a kill | Serves within 10 s | [1.2 s](reads-from-disk.md#how-much-memory-the-data-needs) | Met |
| Small keys on one node | As many as the disk takes, aiming at a billion | 724 million | Short of the aim |
| On-sale beside 5 GB a node | 90% of the empty rate, for 5 minutes | [91% for 20 s](reads-from-disk.md) | Not measured in full |
| Cold reads beside it | p99 rises by at most half | [No clean pair](reads-from-disk.md) | Not measured |
| Refilling a node | 4 times as fast as 0.5.0, with at most twice the p99 | [2.2 times](copies-as-files.md), with 1.1 times the p99 | **Missed** |
| `chaos` with five times the memory | Passes | [Testing](../docs/testing.md#chaos) has the flags | Not run here |

## Past the bound

These three turns of `scripts/yardstick` came earlier, on another machine, and were not repeated.

| Load | Build | Writes/s | p50 (ms) | p99 (ms) | Answered with `TRYAGAIN` |
|---|---|---|---|---|---|
| Flat out, 10 s | 0.5.0 | 439,000, 662,000, 637,000 | 29, 26, 28 | 709, 340, 387 | 55,000, 146, 31,000 |
| | `1ba37130` | 686,000, 722,000, 708,000 | 29, 28, 29 | 202, 196, 216 | None |
| 450,000 offered, 20 s | 0.5.0 | 442,000, 450,000, 450,000 | 11.7, 8.0, 8.5 | 1,286, 18.1, 19.6 | 98,000, none, none |
| | `1ba37130` | 450,000 in each | 5.9, 7.2, 5.5 | 21.0, 21.8, 18.1 | None |
| 600,000 offered, 20 s | 0.5.0 | 514,000, 574,000, 581,000 | 32, 18, 17 | 10,000, 4,456, 2,802 | 819,000, 465,000, 310,000 |
| | `1ba37130` | 600,000, 600,000, 598,000 | 9.1, 8.8, 9.3 | 92, 47, 135 | None |

## The first version

`5e6a1c9` took 775,000, 772,000 and 597,000 writes/s in `scripts/yardstick --flat-out`, at 10.1, 10.3 and 13.1 µs of CPU a write. 0.6.0 took 772,000 to 857,000, on another machine.
So the work on speed has about won back what was spent between the first version and 0.5.0, and little more.

## A weak node

`scripts/balance weak 425000 --seconds 15` takes one of node 0's two cores away in second 5. The target is 85% of the equal nodes' rate at a p99 of 20 ms, within 15 s.
That rate was not measured again: [it was 500,000](weights.md#a-weak-node-and-a-venue). No client got an error.

| Run | Median second's p99 before, and from second 20 (ms) | Worst second from then | Seconds over 20 ms | Actives moved in seconds |
|---|---|---|---|---|
| 1 | 5.2, 7.7 | 9.5 | 0 of 15 | 4, 16, 28 |
| 2 | 4.1, 11.7 | 219 | 1 of 15 | 6, 9, 12, 16, 26 |
| 3 | 5.2, 8.5 | 230 | 1 of 15 | 4, 10, 13, 28, 29 |

The rate is held, but for one second in two of the runs. Actives moved again over 20 s after the fault in each, and before it in two. No run lasted the 10 minutes that would show whether this ends.

## Where the time goes

No new profile was taken. Flat out, a write costs 9.2 to 10.2 µs over its three copies, and [the roofline](one-pace.md#the-roofline) is 6.

- At 500,000 writes/s, [a node's loop](one-loop.md#what-makes-the-slowest-1) spends 32% of its core on jobs, 31% on links and 16% on clients. Checkpoints take 12% flat out.
- The busiest node sets the p99. Its jobs queue once holds expire and a checkpoint runs, while the others spend their cores on small batches.
- On the links, the cost is [visits to a partition's state](link-cpu.md), and not messages.
- Without pipelining, the port takes half of the core, [mostly in the kernel](unpipelined-clients.md).

## Wrong guesses

- **That more writes flat out would raise the rate at a p99 of 20 ms.** The first rose by 30%, and the second did not move. The gain shows [past the bound](#past-the-bound), where 0.5.0 refuses requests and 0.6.0 keeps up.
- **That runs of 20 s would do.** They put the bound at 450,000. Over 60 s, 400,000 already misses it in one run of three.
- **That the p99 on 24 cores had risen by half,** as [one pair](one-loop.md#against-050) said. It rose by 0.5 to 1.1 ms in each of three pairs, or a sixth. The cause was not traced.
- **That one loop explains all of `counter`'s loss.** On 32 cores there is no one loop, and a write still takes 5.1 to 5.7 µs against 4.0 to 4.5.

## What to try next

1. Time a failover without [folding](folding.md) at 700,000. Folding gains 5 to 13% flat out, and is the likely reason that the outage tripled. A node with idle cores has no need to defer.
2. Profile `counter` beside 0.5.0. It measures little but the cost of one job, which also limits the on-sale's busiest node.
3. Spread actives by load before a node is overloaded, and run upkeep after a turn's sends.
4. Find out what small commits spend in the log. It takes three quarters of the disk's bytes, so longer rounds cannot reach 650.

[speed.md](speed.md#what-was-tried), [link-cpu.md](link-cpu.md) and [one-loop.md](one-loop.md#what-did-not-help) list what has already failed.
