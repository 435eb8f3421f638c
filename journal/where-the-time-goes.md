# Where the time goes, at full size

The question, written before borrowing machines: when eight 8-core servers take the customer's 700,000 writes/s through a whole sale, with TLS and real disks, what do they spend their time on, and who is last?
One 32-core machine holds only half of that cluster, on three cores a node, with no network and its files in memory.

## Method

This is [the whole sale](whole-sale.md) twice over: 4,096 partitions, 60 million sold seats, and then 180 s at 700,000 writes/s, with holds of 30 to 60 s.
300 partitions move at 70 s. Server 1 is killed at 100 s and starts 10 s later, and server 2 is drained at 150 s. Eight 4-core machines send the load, as in [scale.md](../docs/scale.md#the-on-sale).

**The data is not at full size.** The servers had 24 GB of free disk, where the customer has 200 GB of data a node. So `memory_limit` is 2 GiB, and each ends with 8 to 13 GB.
They are AMD EPYC virtual machines on shared hosts, and their network is tunnels that run on their own cores.

`scripts/time-spent` samples each server's kernel counters, threads and metrics every second, and makes the tables.

- A server has **settled** after the fill when its merges have ended. Later it has when its copies have stopped moving and are in step. Of eight, "half" is the fourth and "90%" the seventh. A time equal to the phase's length means that it never did.
- The machines' figures are means over all eight, up to that 90%. "Stolen" is time that the host withheld. The clients' figures are of the whole phase.
- The percentiles leave out requests that got no answer in 10 s. Lost seconds count them.

## The limit

| | Least that this hardware needs | How it was counted |
|---|---|---|
| The sale | 180 s, with none lost | The buyers arrive at a fixed rate. |
| CPU | 6 to 8 µs a write, or 8% of the 64 cores | [The floor of a write](whole-sale.md#what-a-write-must-cost) |
| Disk | 64 MB/s a server, and no reads | 555 bytes of log and 173 of runs, for 87,500 writes/s |
| Links | 32 MB/s a server | 370 bytes |
| A request | About 7 ms | Three idle round trips of 2 ms (the client's, the time's and the commit's), and a sync of 1 ms |
| The fill | About 20 s | 3.9 GB a server, written to the log and to runs, at the 400 MB/s that we assume for these disks |

## Before the speed work: `090d671d`

One run. It took **299,000 of the 700,000 writes/s, and lost 150 of 180 seconds.** No answer was wrong, with 1% of the keys read back.

| | fill, 170 s | first, 30 s | expiry, 40 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|---|---|
| Settled after, s: half / 90% / last | 113 / 131 / 143 | 0 / 29 / 29 | 39 / 39 / 39 | 29 / 29 / 29 | 33 / 40 / 40 | 2 / 2 / 3 |
| The last server | 5 | 3 | 6 | 3 | 2 | 6 |
| Cores, %: computing / kernel / network and others / stolen / idle | 11 / 4 / 6 / 16 / 62 | 24 / 8 / 11 / 31 / 27 | 25 / 14 / 8 / 30 / 22 | 27 / 14 / 9 / 24 / 26 | 24 / 12 / 10 / 22 / 32 | 25 / 13 / 10 / 25 / 28 |
| Threads waiting for a core, cores | 0.6 | 2.4 | 9.0 | 7.1 | 5.0 | 6.2 |
| The node's CPU for a write, µs | 341 | 33 | 92 | 119 | 105 | 125 |
| Disk busy, % | 25 | 42 | 68 | 64 | 58 | 62 |
| Disk written, MB/s | 70 | 78 | 54 | 57 | 55 | 61 |
| Links sent, MB/s | 18 | 26 | 13 | 14 | 13 | 10 |
| Mean sync, ms | 1.3 | 1.7 | 1.6 | 1.0 | 0.9 | 1.0 |
| A link's worst round trip in 15 s, median, ms | 32 | 124 | 115 | 98 | 70 | 75 |
| Mean wait in the node, ms | 232 | 171 | 101 | 69 | 63 | 29 |
| Thousand writes/s |  | 611 | 260 | 221 | 213 | 260 |
| Answers: p50 / p99, ms |  | 127 / 2605 | 166 / 6291 | 222 / 11534 | 120 / 11993 | 165 / 11534 |
| Lost seconds |  | 19.50 | 35.23 | 27.06 | 43.02 | 25.64 |

Each server, over the whole sale:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes/s | 36 | 45 | 5 | 22 | 56 | 33 | 32 | 70 |
| Busiest thread, % of a core | link 38 | link 18 | link 33 | link 31 | link 38 | link 38 | link 29 | link 40 |
| Cores, %: computing / kernel / network and others / stolen / idle | 24 / 12 / 12 / 10 / 41 | 19 / 11 / 11 / 30 / 29 | 23 / 12 / 6 / 43 / 17 | 21 / 9 / 3 / 52 / 14 | 30 / 13 / 14 / 13 / 30 | 33 / 16 / 12 / 10 / 28 | 21 / 11 / 3 / 50 / 15 | 29 / 12 / 14 / 5 / 40 |
| Threads waiting for a core, cores | 3.6 | 4.3 | 7.8 | 4.9 | 5.3 | 9.4 | 8.0 | 4.0 |
| The node's CPU for a write, µs | 79 | 53 | 534 | 112 | 60 | 119 | 80 | 47 |
| Disk busy, % | 57 | 55 | 59 | 58 | 55 | 70 | 71 | 52 |
| Disk written, MB/s | 70 | 50 | 50 | 49 | 62 | 88 | 49 | 59 |
| Links sent, MB/s | 16 | 18 | 3 | 9 | 22 | 14 | 13 | 26 |
| Mean sync, ms | 0.7 | 1.2 | 3.4 | 4.8 | 0.9 | 1.1 | 3.9 | 0.6 |
| A link's worst round trip in 15 s, median, ms | 55 | 57 | 148 | 114 | 66 | 63 | 147 | 50 |
| Mean wait in the node, ms | 31 | 100 | 38 | 134 | 95 | 53 | 178 | 118 |

### Why the last were last

1. **Slower machines.** The hosts withheld 43 to 52% of servers 2, 3 and 6, whose syncs took 3 to 5 ms against 1. They fell behind in the first seconds. Hardly any active left them before the kill, though server 7 had 40% of its cores idle.
2. **A refusal that feeds itself.** From 30 s to over 65 s, server 3 took 140 to 330 writes/s and refused about 40,000, each within 6 ms. Its table threads were 5% busy, and it read under 1,400 blocks a second. Servers 2, 5 and 6 also fell under 1,000 writes/s.
   So they mostly waited for nothing: once a server's clients had a backlog, it stayed shut. One machine had not shown this.
3. **Expiry.** Once holds came due, a server read up to 50,000 blocks a second, most disks were 70 to 94% busy, and a write's CPU went from 33 to 92 µs.
4. **Merges** made the fill's tail: its servers settled after 113 to 143 s.

No request thread was over half busy on any server. So the order of work is: admission, expiry without reads, fewer wake-ups for a write, and then moving work off slow servers.

## After the first speed work: `d61ff3ba`

The question, written before borrowing: with expiry from lists, admission, workers and catch-up by records, is the self-feeding refusal gone, and what is the limit now? That refusal has never been reproduced on one machine.
