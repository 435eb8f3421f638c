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
