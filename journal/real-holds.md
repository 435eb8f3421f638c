# The sale with real holds

The customer's holds last 5 to 10 minutes, and their buyers decide after 12 to 120 s. [The whole sale](whole-sale.md) had held 350,000 writes/s only with holds of 30 to 60 s. This page has where the time went before and after the speed work of 0.9.0, and what each change gained.

## Before

```sh
scripts/sale BINARY --hold-seconds 300..600 --faults none --duration 120 --sold-seats 10000000 --rest 2 --rate RATE --json sale.json
scripts/by-phase sale.json --start 30 60 90
```

A quiet 32-core AMD EPYC ran both rates at once, each on its own 16 cores, with the files in memory. 0.8.0 and `e6355f45`, which has the fixes since, took turns, three times. No answer was wrong, and the host stole nothing.

| Offered | Version | Thousand writes/s | p99, ms | Lost seconds of 120 |
|---|---|---|---|---|
| 350,000 | 0.8.0 | 269, 283, 261 | Timeouts | 68, 68, 64 |
| | `e6355f45` | 294, 288, 287 | Timeouts | 55, 78, 65 |
| 220,000 | 0.8.0 | 220, 220, 220 | 533, 73, 97 | 7.3, 1.0, 1.2 |
| | `e6355f45` | 220, 220, 220 | 198, 127, 95 | 2.1, 1.5, 1.2 |

**So the rate at a p99 of 20 ms was under 220,000.** The sale should take 120 s with none lost, and 6 to 8 µs a write, which is a fifth of the cores at 350,000 ([the floor](whole-sale.md#what-a-write-must-cost)). A request needs about 1 ms here.

| The third run of `e6355f45`, at 350,000 | 0 to 30 s | To 60 s | To 90 s | To 120 s |
|---|---|---|---|---|
| Thousand writes/s | 350 | 337 | 282 | 180 |
| The median second's p50 / p99, ms | 4 / 10 | 8 / 99 | 2,695 / 5,620 | Timeouts |
| Lost seconds | 0 | 7.0 | 27.9 | 29.6 |
| Cores in use, of 12 | 8.9 | 10.8 | 11.7 | 11.4 |
| The busiest node's, of 3 | 2.3 | 2.8 | 3.0 | 2.9 |
| CPU a write, µs | 26 | 32 | 41 | 63 |
| Of that: workers | 20 | 22 | 26 | 37 |
| Read threads | 0.1 | 3.7 | 8.5 | 19 |
| Checkpoints, merges and the log | 4.8 | 5.8 | 6.4 | 6.6 |
| Blocks read a write | 0.00 | 0.10 | 0.26 | 0.59 |

- **The machines compute.** None waits for a disk or a peer, and all four fill up together, so there is no tail of slow machines.
- **Blocks make the whole rise.** Each adds 32 µs in the read threads, and about 29 in the workers.
- **It feeds itself.** Once fewer new holds are taken, a larger share of the writes are decisions about old ones, which are on disk.
- At 220,000 the nodes use 10 cores before they read any block, which is 46 µs a write. A turn of the links then carries 4 writes, against 15. So small batches take up whatever is idle, and CPU a write means something only near the best rate.

## Each step

The same machine type ran two sales at once, at 350,000 writes/s for 130 s. In those with faults, 150 partitions move at 60 s. A node is killed at 80 s and starts at 90 s, and another is drained at 115 s.
Each group of rows took turns on one machine, so compare only within a group. No answer was wrong.

| Step | Lost seconds, no fault | With faults | What else changed |
|---|---|---|---|
| `93a5a637` | 92, 68, 65 | 93, 67, 67 | |
| [Fingerprints](fingerprints.md), `02a40eca` | **0.01, 0.00, 0.23** | 38, 43, 42 | With no fault: 0.01 blocks a write for 0.6, and a p99 of 13, 11 and 16 ms |
| `3e2d7e7d` | | 40, 30, 31 | |
| [Lookups](lookups.md), `1e359179` | | **19, 4.4, 23** | The kill cost 0.4, 0.05 and 0.9 s, for 9.9, 7.2 and 5.9 |
| [Eviction](upkeep-cpu.md), [returns](returns.md), [cycles](patient-clients.md) and [admission](overload.md), `747fa554` | | 18, 5.1, 0.6 | 27, 27 and 23 µs a write from 30 to 60 s |
| A new active takes fingerprints from its runs, `d5eb85ab` | | 2.4, 1.6, 2.5 | 0.11 blocks a write in the drain, for 0.28. 25, 24 and 24 µs. |
| [The tables' CPU](table-cpu.md), with huge pages kept, `d3e62edb` | | 11, 5.1, 1.1 | 25, 24 and 23 µs |
| [The balancer](balance-by-room.md), `ca2fc497` | | 6.4, 2.6, 3.4 | 24, 23 and 23 µs |

Fingerprints and lookups are clear gains. **The last three steps differ by less than their runs do**, but for the blocks, so no gain is shown for the tables or the balancer. The four changes of `747fa554` were not timed apart at full size.

## Other loads

`b2f8874f` took turns with 0.8.0, three times. It lacks the last three steps, and the cures for the first two rows (`7896a115`, `c0001241`). **Those cures have not been timed at this size.**

| | 0.8.0 | `b2f8874f` |
|---|---|---|
| `--shape minute --cores 16`: p99, ms | 24, 24, 25 | 27, 27, 35 |
| From the return until healthy, s | 5.0, 4.5, 6.4 | 14, and twice over 20 |
| Lost seconds | 0.00, 0.01, 0.00 | 0.04, 0.02, 0.17 |
| Mostly reads, flat out on 8 cores for 12 s, thousand writes/s | 181, 198, 170 | 161, 167, 183 |
| Three empty nodes on 6 cores, flat out for 10 s | 478 to 497 | 454 to 477 |
| Those, `--overload triple`: % of the best rate | 48, 46, 49 | 57, 53, 54 |
| A slot's longest gap, s | 6.3, 4.4, 2.5 | 5.8, 5.5, 4.8 |
| `--overload resent`: % of the best rate | 45, 48, 47 | 57, 52, 60 |
| A slot's longest gap, s | 5.9, 4.2, 4.2 | 2.5, 3.3, 2.8 |

Both were under 20 ms again 1 to 2 s after an overload. **The aims of 80% and 2 s are missed**, though [nodes of one core](overload.md) met the first.
The best rate is the mean of a run before and one after, when memory is fuller and the rate a third lower. Against the later one, the share is 66 to 76%.

## After

`0fdd7836` took turns with 0.8.0 in the sale of 180 s, with the faults at their usual times. [The manual](../docs/performance.md#the-whole-sale) has the totals. Later commits make slow verdicts quick again and fix small bugs, and were not timed.

| The second run | 0 to 30 s | To 70 s | Moves | Kill | Return | Drain |
|---|---|---|---|---|---|---|
| **At 270,000:** the median second's p50 / p99, ms | 7 / 10 | 7 / 10 | 7 / 13 | 8 / 18 | 7 / 13 | 7 / 14 |
| Lost seconds | 0 | 0 | 0 | 0.16 | 0 | 0 |
| Cores in use, and the busiest node's, of 3 | 6.5, 1.7 | 7.2, 1.9 | 8.7, 2.2 | 7.4, 2.6 | 8.9, 2.3 | 8.9, 2.5 |
| CPU a write, µs | 24 | 27 | 32 | 28 | 33 | 33 |
| Blocks a write | 0.00 | 0.00 | 0.01 | 0.09 | 0.06 | 0.06 |
| **At 350,000:** p50 / p99 | 7 / 11 | 7 / 14 | 8 / 18 | 347 / 905 | 498 / 5,226 | 1,356 / 4,522 |
| Lost seconds | 0 | 0 | 0 | 6.6 | 27 | 25 |
| Cores in use, and the busiest node's | 7.3, 1.9 | 9.1, 2.3 | 10.6, 2.7 | 8.7, 2.9 | 10.7, 2.8 | 10.3, 2.9 |
| CPU a write, µs | 21 | 26 | 30 | 26 | 34 | 31 |
| Of that: workers, checkpoints, merges | 16, 3.3, 0 | 20, 4.6, 0.5 | 22, 4.4, 0.9 | 20, 2.9, 0.3 | 24, 4.9, 1.2 | 23, 4.6, 1.2 |
| Blocks a write | 0.00 | 0.00 | 0.01 | 0.10 | 0.09 | 0.12 |

**At 350,000 it lost 38, 59 and 16 s, where the shorter sales above lost 3 to 6.** The kill comes 20 s later, with more holds and runs, and the drain lasts twice as long. It is also another machine, and [huge pages are no longer kept](table-cpu.md). We did not tell those apart, so that revert may have cost more than we thought.

Flat out on 8 cores for 14 s, the versions ran in the order old, new, new, old, three times:

| Thousand writes/s | 0.8.0 | `0fdd7836` |
|---|---|---|
| Mostly reads | 179, 178; 243, 230; 205, 196 | 166, 165; 188, 209; 185, 187 |
| Plain writes | 1,175, 1,255; 1,298, 1,527; 1,336, 1,259 | 1,172, 1,118; 1,447, 1,393; 1,364, 1,259 |

**Mostly reads are 7 to 16% slower.** About half of that may have come with [the earlier fixes](cost-of-the-fixes-after-0.8.0.md). It is not traced. With cores to spare, [longer cycles](patient-clients.md) also raise the median wait, from 2 to 4 ms to 7.

## What stands in the way

1. **CPU, at four times its floor.** Nine cores must carry the sale while a node is away or drained, which allows 26 µs a write at 350,000. It takes 24 to 26 in the kill, and the busiest survivor has 2.7 to 2.9 of its 3 cores in use. The workers have three quarters of it, and their profile is flat: see [the tables](table-cpu.md) and [the links](patient-clients.md).
2. **A return adds catch-up to full survivors**, who [keep their actives until it ends](returns.md). So a backlog from the kill lasts into the drain.
3. **Checkpoints take 4 to 5 µs**, and [nothing that we tried](upkeep-cpu.md) made them much cheaper.
4. **On servers, memory:** the small rack [reaches its ceiling](bugs/new-writes-are-refused-at-the-ceiling.md) after a zone's return.

Not measured at full size: a sale until its holds have ended, the rate beside Valkey, 48 machines, the loss of a rack on one machine, a restart with four times the memory, and no balancer at all. The highest rate that holds lies between 270,000 and 350,000, or just below, since one run of three missed at 270,000.
