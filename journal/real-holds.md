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
