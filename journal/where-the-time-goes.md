# Where the time goes, at full size

The question, written before borrowing machines: when eight 8-core servers take the customer's 700,000 writes/s through a whole sale, with TLS and real disks, what do they spend their time on, and who is last?
One 32-core machine holds only half of that cluster, on three cores a node, with no network and its files in memory.

## Method

This is [the whole sale](whole-sale.md) twice over: 4,096 partitions, 60 million sold seats, and then 180 s at 700,000 writes/s, with holds of 30 to 60 s.
300 partitions move at 70 s. Server 1 is killed at 100 s and starts 10 s later, and server 2 is drained at 150 s. Eight 4-core machines send the load, as in [separate-servers](separate-servers.md#the-on-sale).

**The data is not at full size.** The servers had 24 GB of free disk, where the customer has 200 GB of data a node. So `memory_limit` is 2 GiB, and each ends with 8 to 13 GB.
They are in racks of 3, 3 and 2, so servers 2 and 5 have half again as many copies as the others. They are AMD EPYC virtual machines on shared hosts, and their network is tunnels that run on their own cores.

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

One run, on other machines, whose hosts stole far less: 9% on average, against 27%. So it is no fair pair with the first.
It took **698,500 of the 700,000 writes/s, and lost 38 seconds.** No answer was wrong, with 1% of the keys read back. The median request took 46 ms, against a limit of about 7, and a write 33 to 42 µs of CPU, against 6 to 8.

| | fill, 170 s | first, 30 s | expiry, 40 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|---|---|
| Settled after, s: half / 90% / last | 26 / 42 / 42 | 26 / 29 / 29 | 31 / 38 / 38 | 26 / 29 / 29 | 49 / 49 / 49 | 29 / 29 / 29 |
| The last server | 5 | 7 | 7 | 1 | 1 | 0 |
| Cores, %: computing / kernel / network and others / stolen / idle | 21 / 7 / 9 / 3 / 60 | 28 / 8 / 14 / 15 / 36 | 33 / 9 / 15 / 13 / 30 | 36 / 10 / 17 / 7 / 30 | 34 / 10 / 14 / 6 / 37 | 34 / 10 / 15 / 4 / 37 |
| Threads waiting for a core, cores | 1.2 | 2.0 | 2.9 | 3.7 | 3.3 | 3.4 |
| The node's CPU for a write, µs | 202 | 33 | 38 | 42 | 40 | 39 |
| Disk busy, % | 19 | 36 | 40 | 40 | 40 | 40 |
| Disk written, MB/s | 158 | 66 | 89 | 97 | 104 | 101 |
| Links sent, MB/s | 57 | 32 | 33 | 37 | 28 | 27 |
| Mean sync, ms | 1.3 | 0.8 | 0.9 | 0.9 | 0.9 | 0.8 |
| A link's worst round trip in 15 s, median, ms | 67 | 32 | 64 | 41 | 33 | 30 |
| Mean wait in the node, ms | 168 | 42 | 42 | 69 | 118 | 52 |
| Thousand writes/s |  | 698 | 699 | 699 | 698 | 699 |
| Answers: p50 / p99, ms |  | 41 / 440 | 38 / 270 | 44 / 717 | 73 / 8454 | 44 / 354 |
| Lost seconds |  | 4.13 | 3.38 | 5.87 | 21.10 | 4.01 |

Each server, over the whole sale:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes/s | 67 | 113 | 60 | 140 | 137 | 28 | 140 | 11 |
| Busiest thread, % of a core | checkpoint 29 | worker 27 | worker 31 | worker 37 | worker 47 | worker 43 | worker 49 | checkpoint 28 |
| Cores, %: computing / kernel / network and others / stolen / idle | 33 / 10 / 16 / 12 / 30 | 36 / 11 / 17 / 2 / 33 | 33 / 7 / 12 / 2 / 46 | 35 / 10 / 15 / 1 / 39 | 38 / 10 / 18 / 2 / 31 | 33 / 8 / 14 / 11 / 35 | 38 / 10 / 17 / 2 / 33 | 20 / 8 / 10 / 39 / 24 |
| Threads waiting for a core, cores | 3.5 | 4.1 | 2.3 | 2.7 | 3.8 | 2.6 | 3.5 | 2.1 |
| The node's CPU for a write, µs | 50 | 33 | 53 | 25 | 28 | 116 | 27 | 195 |
| Disk busy, % | 43 | 39 | 30 | 39 | 42 | 35 | 41 | 45 |
| Disk written, MB/s | 78 | 83 | 112 | 95 | 88 | 121 | 91 | 74 |
| Links sent, MB/s | 24 | 40 | 24 | 48 | 48 | 12 | 49 | 6 |
| Mean sync, ms | 1.1 | 0.8 | 1.5 | 0.5 | 0.7 | 1.7 | 0.6 | 2.1 |
| A link's worst round trip in 15 s, median, ms | 35 | 29 | 42 | 30 | 27 | 49 | 32 | 70 |
| Mean wait in the node, ms | 106 | 77 | 77 | 63 | 46 | 64 | 68 | 113 |

### Why the last were last

No server shut itself, expiry no longer shows at the disks, and the fill's merges ended after 42 s.

1. **The kill is over half of the loss.** The failover was agreed within 0.1 s. But for six seconds the cluster took half of the load, and servers 0, 3 and 6 fell to as few as 9,000 to 31,000 writes/s. Some slots had no write for 21 s.
   Partitions that had lost server 1 could commit only through server 2 or 5, and server 2's brake was at 40 to 70%. That is the suspect, and no experiment has shown it.
2. **Slower machines are now relieved, but too much and too often.** Server 7, with 39% stolen, had no actives after 10 s. Servers 0, 2 and 5 went up and down by hundreds, so three others carried 1.6 times their share. No phase under load settled, the calm ones included.
3. **The cluster was not in step at the end.** The returned server was by 121 s. But servers 2 and 5 then fell 40 to 80 s behind, so about a third of the partitions ran on two copies.
   Those two are the small rack, with 2,048 copies each against 1,365. Their one checkpoint thread wrote 40 to 50 MB/s, while it waited for a core a third of the time, and their brakes came on.
   **Then upkeep itself stalled.** From 168 s, server 2 had its brake fully on and a log of 2.9 GB, yet its checkpoint thread was 6% busy and its disk 1%. So a round waits for something that the brake or the memory limit holds back. It was [the log itself](even-rounds.md#a-stall-that-fed-itself).
4. **In calm seconds, requests mostly wait.** A third of the cores is idle and no worker is over half busy, yet a request spends 42 ms in its node, and two or three threads are waiting for a core. A link's worst round trips are 30 to 60 ms.
   The tunnels take a seventh of the cores. The bare path was not timed beside it, so we cannot say how much of that wait is the network's.

## After the second speed work

The question, written before borrowing: with even rounds, the stall of a braked log fixed, and paced moves, do actives settle and do all servers stay in step? And how much of a calm request's 40 ms is the network's, which only the bare path beside it can say?

One run, of `4f36a163`, which lacks the tables' slabs and paced eviction. It took **639,000 of the 700,000 writes/s, and lost 114 seconds**, three times as many as before. No answer was wrong, with 1% of the keys read back.
The hosts stole 21% of the time, against 9%, and up to 65% of single servers. So this is no fair pair either.

**The bare path, on the same machines a minute later, had a median of 40 ms and a p99 of 210 ms** at 700,000 plain writes/s, and lost 1.5 of its 20 seconds. It only parses, replicates, syncs and answers.
So no code can show a p99 of 20 ms on these machines, and most of a calm request's wait is theirs.

| | fill, 100 s | first, 30 s | expiry, 40 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|---|---|
| Settled after, s: half / 90% / last | 50 / 54 / 60 | 0 / 0 / 0 | 36 / 39 / 39 | 29 / 29 / 29 | 49 / 49 / 49 | 29 / 29 / 29 |
| The last server | 2 |  | 7 | 0 | 1 | 0 |
| Cores, %: computing / kernel / network and others / stolen / idle | 20 / 7 / 8 / 25 / 39 | 28 / 8 / 13 / 23 / 27 | 34 / 9 / 12 / 25 / 20 | 36 / 10 / 9 / 26 / 20 | 41 / 12 / 10 / 18 / 20 | 44 / 12 / 12 / 11 / 21 |
| Threads waiting for a core, cores | 1.4 | 2.1 | 3.0 | 3.7 | 4.6 | 4.4 |
| The node's CPU for a write, µs | 254 | 34 | 39 | 48 | 58 | 55 |
| Disk busy, % | 30 | 33 | 36 | 39 | 42 | 40 |
| Disk written, MB/s | 120 | 50 | 71 | 70 | 75 | 92 |
| Links sent, MB/s | 44 | 32 | 32 | 29 | 30 | 34 |
| Mean sync, ms | 2.1 | 1.8 | 2.4 | 2.1 | 1.8 | 1.6 |
| A link's worst round trip in 15 s, median, ms | 105 | 62 | 78 | 110 | 85 | 81 |
| Mean wait in the node, ms | 333 | 63 | 118 | 278 | 283 | 225 |
| Thousand writes/s |  | 698 | 690 | 596 | 583 | 647 |
| Answers: p50 / p99, ms |  | 63 / 249 | 92 / 2441 | 1114 / 10551 | 4489 / 16908 | 1073 / 11862 |
| Lost seconds |  | 5.90 | 17.95 | 24.76 | 42.35 | 23.28 |

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes/s | 75 | 83 | 56 | 104 | 74 | 34 | 103 | 108 |
| Busiest thread, % of a core | checkpoint 26 | worker 22 | checkpoint 42 | worker 35 | checkpoint 27 | checkpoint 47 | worker 31 | worker 41 |
| Cores, %: computing / kernel / network and others / stolen / idle | 33 / 11 / 7 / 32 / 18 | 33 / 9 / 12 / 15 / 31 | 38 / 10 / 11 / 18 / 23 | 39 / 10 / 11 / 21 / 19 | 33 / 11 / 8 / 32 / 16 | 42 / 10 / 11 / 16 / 21 | 38 / 12 / 12 / 20 / 18 | 39 / 10 / 17 / 10 / 24 |
| Threads waiting for a core, cores | 4.7 | 2.7 | 3.0 | 3.9 | 4.8 | 3.0 | 4.1 | 3.1 |
| The node's CPU for a write, µs | 46 | 40 | 67 | 38 | 48 | 123 | 39 | 36 |
| Disk busy, % | 43 | 39 | 35 | 38 | 42 | 34 | 41 | 35 |
| Disk written, MB/s | 61 | 66 | 108 | 62 | 57 | 97 | 61 | 65 |
| Links sent, MB/s | 30 | 32 | 23 | 40 | 29 | 15 | 40 | 41 |
| Mean sync, ms | 2.0 | 1.5 | 2.0 | 2.0 | 2.7 | 3.4 | 2.1 | 1.3 |
| A link's worst round trip in 15 s, median, ms | 119 | 64 | 91 | 79 | 87 | 82 | 77 | 66 |
| Mean wait in the node, ms | 232 | 181 | 159 | 182 | 326 | 261 | 210 | 88 |

### Why the last were last

1. **The brake came on beside idle cores.** From 70 s it was at 20 to 65% on servers 2 and 5, the small rack, and later on server 4. Their one checkpoint thread was their busiest, and a fifth of their cores was idle. The stall of the run before did not come back.
2. **Relief overloaded the rest.** One sync of 300 ms took all of a server's actives away for 10 to 30 s, again and again. At the end four servers carried nearly everything, at twice the load that they started with, and some slots had no write for 50 s.
3. The 300 moves took 125 s, since they now wait for room.

### Again, with its causes addressed: `109deb49`

The question, written before borrowing: do threads that encode under the brake, a quicker return of actives, unconfined workers and the cheaper tables end those outages?

**No.** One run took **669,000 writes/s, and lost 99 seconds**, with no wrong answer. The hosts stole 17% of the time, and half of server 0 from start to end. The bare path then had a median of 26 ms and a p99 of 172 ms, and lost 0.8 of 20 seconds.

| | fill, 100 s | first, 30 s | expiry, 40 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|---|---|
| Settled after, s: half / 90% / last | 39 / 42 / 43 | 0 / 0 / 0 | 0 / 0 / 39 | 29 / 29 / 29 | 49 / 49 / 49 | 27 / 29 / 29 |
| The last server | 2 |  | 7 | 0 | 0 | 5 |
| Cores, %: computing / kernel / network and others / stolen / idle | 23 / 8 / 11 / 17 / 42 | 26 / 8 / 17 / 19 / 30 | 31 / 9 / 17 / 18 / 25 | 34 / 10 / 16 / 16 / 25 | 36 / 11 / 13 / 15 / 25 | 38 / 12 / 12 / 17 / 21 |
| Threads waiting for a core, cores | 1.6 | 2.6 | 3.5 | 4.1 | 5.1 | 5.9 |
| The node's CPU for a write, µs | 222 | 32 | 36 | 40 | 48 | 48 |
| Disk busy, % | 32 | 33 | 35 | 38 | 45 | 49 |
| Disk written, MB/s | 157 | 50 | 75 | 82 | 81 | 86 |
| Links sent, MB/s | 56 | 32 | 32 | 33 | 31 | 33 |
| Mean sync, ms | 1.6 | 1.5 | 1.7 | 1.6 | 1.8 | 1.8 |
| A link's worst round trip in 15 s, median, ms | 86 | 62 | 79 | 105 | 103 | 108 |
| Mean wait in the node, ms | 277 | 71 | 106 | 146 | 226 | 231 |
| Thousand writes/s |  | 698 | 696 | 681 | 634 | 647 |
| Answers: p50 / p99, ms |  | 60 / 463 | 77 / 1028 | 110 / 4129 | 561 / 11338 | 416 / 11338 |
| Lost seconds |  | 5.70 | 13.99 | 16.42 | 38.41 | 24.11 |

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes/s | 56 | 82 | 56 | 90 | 91 | 92 | 92 | 107 |
| Busiest thread, % of a core | checkpoint 21 | worker 29 | checkpoint 45 | worker 42 | worker 42 | checkpoint 42 | worker 37 | worker 43 |
| Cores, %: computing / kernel / network and others / stolen / idle | 20 / 9 / 6 / 50 / 16 | 33 / 10 / 16 / 10 / 31 | 42 / 11 / 15 / 14 / 18 | 29 / 9 / 18 / 7 / 37 | 36 / 10 / 13 / 23 / 17 | 41 / 13 / 15 / 4 / 27 | 34 / 9 / 19 / 12 / 26 | 31 / 9 / 16 / 14 / 29 |
| Threads waiting for a core, cores | 4.4 | 3.7 | 5.0 | 2.4 | 5.4 | 6.2 | 3.9 | 3.4 |
| The node's CPU for a write, µs | 41 | 41 | 76 | 33 | 41 | 46 | 37 | 30 |
| Disk busy, % | 46 | 37 | 32 | 39 | 43 | 47 | 38 | 43 |
| Disk written, MB/s | 60 | 63 | 103 | 76 | 62 | 110 | 64 | 66 |
| Links sent, MB/s | 21 | 31 | 22 | 35 | 35 | 37 | 35 | 40 |
| Mean sync, ms | 4.8 | 1.6 | 5.4 | 0.8 | 3.6 | 1.1 | 1.7 | 1.3 |
| A link's worst round trip in 15 s, median, ms | 170 | 59 | 147 | 51 | 92 | 70 | 74 | 52 |
| Mean wait in the node, ms | 208 | 164 | 253 | 65 | 216 | 199 | 110 | 115 |

1. **The brake stayed nearly off**, but for server 2 at up to 33%. So the encoding threads seem to do their job.
2. **A server with half its cores kept all 512 actives for 90 s.** At `d61ff3ba` such a server had none after 10 s, and that run lost 38 seconds. The [steadier weights](room-for-faults.md) are the suspect, so this may be a regression. Three runs on three sets of machines cannot show that.
3. **After the kill the survivors were overloaded, with a quarter of their cores idle** and five or six threads waiting for one. Server 2, in the small rack, ended 34 s behind.

The next step is to withhold half of one node's cores on one machine, where the versions can take turns. [That cleared the steadier weights](uneven-servers.md), and found the causes.

## A zone goes dark, with real holds

The question, written before borrowing: do eight 8-core servers in three zones 2 ms apart, with TLS and real disks, hold 700,000 writes/s with holds of 5 to 10 minutes, while a zone of three goes dark and returns? And does 0.7.0, on the same machines?
One machine has neither the cores nor the room for that many live holds.

### With 2 GiB a node: `121f299e`

**It fell behind within a minute, with no fault**, and took about 560,000 writes/s. We ended the run after 300 s, before the zone went dark, since the disks had 12 to 19 GB of their 24. The hosts stole 60% of servers 2 and 4, which rightly lost their actives.

| Server 7, in cores | At 5 s | At 50 s | At 200 s |
|---|---|---|---|
| Thousand writes/s | 96 | 145 | 94 |
| Thousand blocks read a second | 0 | 29 | 40 |
| The workers: running, and waiting for a core | 1.5, 0.5 | 2.7, 3.9 | 2.7, 3.9 |
| The read threads: running, and waiting for a core | 0, 0 | 1.6, 10.8 | 2.1, 12.9 |
| Idle | 3.9 | 1.4 | 1.0 |

**Wrong guess:** that the whole sale's holds of 30 to 60 s stand for longer ones. Its buyers decide within 12 s, while their holds are in memory. With real holds they take 12 to 120 s, and 2 GiB kept about 25 s of writes.
So each decision read a block, which came to 0.43 a write, at [53 µs each](reads-from-disk.md#what-a-block-costs). That is as much again as all the rest of a write.

### With 12 GiB a node, in turns with 0.7.0

`9c6b4262` has [the relief of uneven servers](uneven-servers.md) and [the links' own core](backlogs.md). Each version ran once, on the same machines, whose round trip is 2 ms at the least. At 130 s a zone of three servers was cut off for 30 s.
The disks allow only 220 s, so buyers decided, but **no hold reached its end**. No answer was wrong, with 2% of the keys read back.

| | First 60 s | Calm, 70 s | Dark, 31 s | Back, 59 s | All |
|---|---|---|---|---|---|
| 0.7.0: thousand writes/s | 695 | 700 | 418 | 630 | 640 |
| p50 and p99, ms | 80, 3,064 | 102, 5,997 | 2,933, 10,879 | 255, 11,469 | |
| Lost seconds | 24.6 | 35.6 | 30.3 | 45.2 | 135.7 |
| Stolen, % | 19 | 17 | 12 | 11 | |
| `9c6b4262`: thousand writes/s | 699 | 700 | 636 | 713 | 694 |
| p50 and p99, ms | 46, 1,556 | 39, 344 | 261, 10,617 | 105, 10,551 | |
| Lost seconds | 10.6 | 7.0 | 22.3 | 29.5 | 69.4 |
| Stolen, % | 22 | 16 | 8 | 12 | |

**The zone cost about 43 lost seconds beyond the calm rate, where the aim was 2.** Writes went on within 2 s of the cut. But five servers then had to take everything, and one of them, which had been losing half its time, had under 80 actives.
The other four carried 120,000 to 230,000 writes/s each, and the backlog cleared 25 s after the zone returned. So at this rate eight such servers have no room to lose three.

### The whole sale again: `9c6b4262`

On the same machines, with 2 GiB a node and the faults of the earlier runs. One run took **698,000 writes/s and lost 29 seconds**, against 99 before, with no wrong answer. No slot went over 3.7 s without a write.
The hosts stole 11% of the time, against 17%, so not all of that gain is the code's. The bare path did not start on these machines, and we did not find out why.

| | first, 30 s | expiry, 40 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|---|
| Cores, %: computing / kernel / network and others / stolen / idle | 28 / 8 / 17 / 16 / 32 | 32 / 9 / 18 / 12 / 29 | 34 / 10 / 18 / 11 / 27 | 36 / 11 / 18 / 10 / 26 | 36 / 11 / 17 / 8 / 28 |
| Threads waiting for a core, cores | 2.4 | 3.2 | 3.9 | 4.9 | 4.6 |
| The node's CPU for a write, µs | 34 | 37 | 40 | 42 | 43 |
| Disk busy, % | 34 | 37 | 39 | 40 | 43 |
| A link's worst round trip in 15 s, median, ms | 30 | 37 | 40 | 43 | 46 |
| Mean wait in the node, ms | 48 | 40 | 46 | 80 | 96 |
| Thousand writes/s | 698 | 701 | 700 | 700 | 690 |
| Answers: p50 / p99, ms | 46 / 659 | 43 / 151 | 46 / 279 | 57 / 1065 | 66 / 1655 |
| Lost seconds | 2.45 | 1.99 | 2.64 | 11.48 | 10.71 |

Three quarters of the loss came after the kill. The busiest survivors then led 120,000 writes/s, while the returned server and one with 30% stolen led about 40,000.

## Real holds in 2 GiB, and a dark zone

The question, written before borrowing: with fingerprints of holds and cheaper reads, do eight 8-core servers with 2 GiB each now hold 700,000 writes/s with holds of 5 to 10 minutes, and what does a dark zone of three cost them? How far are they from the bare path, and from 0.8.0, on the same machines?
One 32-core machine holds half of that sale on three cores a node, with no network and its files in memory. The smallest cluster that answers it is the customer's: eight 8-core servers, with eight 4-core load machines.

A second question, written before its run: after the zone's return the small rack refused writes for want of memory, in both runs. Does that loss go away with 4 GiB a node?

**With no fault, they now hold the rate.** Moves, a kill and a drain cost 2.3 seconds in all. **A dark zone still costs 68 to 85 seconds with 2 GiB, and 2.3 with 4 GiB.** No second of any sale had a p99 within 20 ms, and the bare path's p99 was 35 to 44 ms.

### How it was run

The program is `ca2fc497`, built without link-time optimisation. 0.8.0 is the release, which has it, so the comparison of CPU favours 0.8.0.
As before, there are 4,096 partitions in racks of 3, 3 and 2, with TLS for clients and between the nodes, and real disks. An idle round trip takes 2 ms, through tunnels on the servers' own cores. Such machines' speeds differ by up to a factor of 2.

Each run has a fresh cluster and 2 million sold seats. Each load machine runs this, with the new program:

```sh
braidstream bench --node HOST:7000 --rate 87500 --pace-us 1000 --threads 2 --connections 2 --pipeline 4096 --no-lag-probes \
  --hold-seconds 300..600 --shift-every 20 --sold-seats 250000 --read-back 2 --duration 220 --start-at UNIX_TIME --json part.json
```

From 109 s to 139 s, the rack of servers 1, 4 and 7 is cut off from everything, the clients included. Every answer was checked, and 2% of the keys were read back. **No answer was wrong, and no node died.** The machines took 38 core-hours.

### All the runs, in order

| | Thousand writes/s | Lost seconds: before the cut / dark / back | p50 / p99 from 60 to 109 s, ms | CPU for a write then, µs | Longest that a slot had no write, s | Stolen, % |
|---|---|---|---|---|---|---|
| New, 2 GiB | 679 | 5.8 / 25.1 / 60.4 | 31 / 118 | 40 | 36 | 8 |
| The bare path, for 20 s | 699 | 0.00 | 13 / 35 | 7.9 | 0.1 | 6 |
| 0.8.0, 2 GiB | 595 | 55.0 / 29.6 / 73.7 | 918 / 9,634 | 57 | 48 | 4 |
| New, 2 GiB | 687 | 0.2 / 15.9 / 51.7 | 25 / 56 | 38 | 36 | 4 |
| New, 2 GiB, with moves, a kill and a drain in place of the cut | 699 | 2.3 in all | See below | | 1.1 | 4 |
| New, 4 GiB | 699 | 1.5 / 1.4 / 0.9 | 29 / 127 | 38 | 1.7 | 6 |
| The bare path, for 20 s | 699 | 0.01 | 13 / 44 | 7.6 | 0.1 | 8 |

The bare path's figures are of its whole run. It takes plain SETs without TLS, and only parses, replicates, syncs and answers. The tunnels took a fifth of the cores under it too.

It is the measured [limit](#the-limit) of these machines. **A calm request takes about twice its median, and a write five times its CPU.** The sale itself could lose no seconds. A server's disk writes 100 MB/s against a least of 64, and its links send 34 against 32.

From 60 to 100 s, 0.8.0 read 0.27 blocks a write, and the new program 0.01. So 0.8.0 fell behind within a minute, as it had before. Of the new program's 38 µs, the workers have 29, the checkpoints 5 and the log 3.
In the first 30 s, before blocks matter, it was no quicker than 0.8.0: the median of each 10 s was 24 to 27 ms in the second run, against 20 to 28.

### The dark zone, with 2 GiB

This is the second run, the better of the two. The means of the dark phase include the three servers that were cut off, and were idle.

| | first, 60 s | calm, 49 s | dark, 31 s | back, 80 s |
|---|---|---|---|---|
| Settled after, s: half / 90% / last | 0 / 33 / 33 | 0 / 30 / 30 | 30 / 30 / 30 | 79 / 79 / 79 |
| The last server | 3 | 3 | 3 | 2 |
| Cores, %: computing / kernel / network and others / stolen / idle | 29 / 9 / 18 / 5 / 40 | 35 / 8 / 19 / 4 / 35 | 32 / 8 / 12 / 2 / 46 | 45 / 12 / 14 / 5 / 24 |
| Threads waiting for a core, cores | 1.5 | 2.1 | 2.5 | 3.3 |
| The node's CPU for a write, µs | 35 | 38 | 37 | 53 |
| Disk busy, % | 31 | 32 | 45 | 47 |
| Disk written, MB/s | 98 | 105 | 103 | 105 |
| Links sent, MB/s | 35 | 34 | 16 | 37 |
| Mean sync, ms | 0.8 | 0.7 | 1.2 | 1.2 |
| A link's worst round trip in 15 s, median, ms | 14 | 15 | 43 | 44 |
| Mean wait in the node, ms | 20 | 20 | 110 | 198 |
| Thousand writes/s | 700 | 700 | 684 | 670 |
| Answers: p50 / p99, ms | 25 / 73 | 25 / 56 | 100 / 803 | 528 / 11272 |
| Lost seconds | 0.18 | 0.01 | 15.86 | 51.74 |

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Thousand writes/s | 92 | 64 | 100 | 94 | 68 | 85 | 95 | 86 |
| Busiest thread, % of a core | worker 44 | checkpoint 32 | checkpoint 45 | worker 48 | checkpoint 36 | checkpoint 43 | worker 42 | checkpoint 40 |
| Cores, %: computing / kernel / network and others / stolen / idle | 41 / 11 / 16 / 7 / 26 | 27 / 8 / 13 / 9 / 43 | 43 / 11 / 16 / 2 / 29 | 42 / 10 / 20 / 2 / 26 | 33 / 9 / 17 / 2 / 39 | 40 / 10 / 15 / 1 / 34 | 36 / 10 / 16 / 10 / 28 | 35 / 8 / 17 / 1 / 39 |
| Threads waiting for a core, cores | 2.9 | 1.9 | 2.6 | 3.4 | 2.5 | 2.0 | 2.8 | 2.3 |
| The node's CPU for a write, µs | 44 | 43 | 42 | 44 | 49 | 46 | 38 | 40 |
| Disk busy, % | 43 | 32 | 47 | 37 | 32 | 47 | 41 | 34 |
| Disk written, MB/s | 85 | 98 | 134 | 85 | 98 | 138 | 88 | 101 |
| Links sent, MB/s | 34 | 25 | 38 | 35 | 26 | 33 | 37 | 33 |
| Mean sync, ms | 1.2 | 0.7 | 0.9 | 1.0 | 0.9 | 0.8 | 1.0 | 0.7 |
| A link's worst round trip in 15 s, median, ms | 29 | 19 | 24 | 21 | 22 | 23 | 25 | 20 |
| Mean wait in the node, ms | 148 | 55 | 133 | 100 | 48 | 121 | 88 | 55 |

### The dark zone, with 4 GiB

| | first, 60 s | calm, 49 s | dark, 31 s | back, 80 s |
|---|---|---|---|---|
| Settled after, s: half / 90% / last | 0 / 53 / 53 | 43 / 48 / 48 | 30 / 30 / 30 | 74 / 78 / 78 |
| The last server | 1 | 3 | 6 | 5 |
| Cores, %: computing / kernel / network and others / stolen / idle | 28 / 9 / 19 / 6 / 38 | 34 / 8 / 18 / 7 / 32 | 28 / 7 / 12 / 2 / 51 | 37 / 9 / 19 / 5 / 29 |
| Threads waiting for a core, cores | 1.5 | 2.5 | 2.0 | 3.1 |
| The node's CPU for a write, µs | 34 | 38 | 32 | 42 |
| Disk busy, % | 33 | 35 | 35 | 38 |
| Disk written, MB/s | 89 | 97 | 73 | 108 |
| Links sent, MB/s | 35 | 33 | 17 | 39 |
| Mean sync, ms | 0.8 | 0.9 | 0.8 | 0.9 |
| A link's worst round trip in 15 s, median, ms | 13 | 21 | 24 | 23 |
| Mean wait in the node, ms | 21 | 27 | 35 | 28 |
| Thousand writes/s | 700 | 700 | 694 | 701 |
| Answers: p50 / p99, ms | 24 / 95 | 29 / 127 | 34 / 342 | 30 / 106 |
| Lost seconds | 0.49 | 1.03 | 1.38 | 0.91 |

### Moves, a kill and a drain, with 2 GiB

The faults have the times of [the first runs](#method), in a sale of 180 s. The 300 moves took 58 s, so they overlapped the kill, and the drain took 15 s. After the kill, `status` never called the cluster healthy. At the end it named one overloaded server.

| | first, 70 s | moves, 30 s | kill, 50 s | drain, 30 s |
|---|---|---|---|---|
| Settled after, s: half / 90% / last | 10 / 41 / 41 | 25 / 29 / 29 | 33 / 45 / 45 | 11 / 14 / 15 |
| The last server | 3 | 5 | 0 | 1 |
| Cores, %: computing / kernel / network and others / stolen / idle | 29 / 8 / 19 / 5 / 39 | 36 / 8 / 19 / 4 / 33 | 37 / 9 / 18 / 3 / 32 | 40 / 10 / 19 / 4 / 27 |
| Threads waiting for a core, cores | 1.5 | 2.7 | 2.9 | 3.4 |
| The node's CPU for a write, µs | 35 | 40 | 42 | 45 |
| Disk busy, % | 31 | 33 | 40 | 49 |
| Disk written, MB/s | 98 | 107 | 103 | 109 |
| Links sent, MB/s | 35 | 35 | 33 | 33 |
| Mean sync, ms | 0.8 | 0.7 | 0.8 | 0.9 |
| A link's worst round trip in 15 s, median, ms | 13 | 21 | 16 | 22 |
| Mean wait in the node, ms | 20 | 24 | 27 | 36 |
| Thousand writes/s | 700 | 700 | 700 | 697 |
| Answers: p50 / p99, ms | 25 / 58 | 27 / 84 | 29 / 101 | 33 / 258 |
| Lost seconds | 0.04 | 0.17 | 0.52 | 1.57 |

### Why the last were last

1. **In the dark, five servers do the work of eight, and their new actives are cold.** With 2 GiB the cluster read 0.18 and 0.25 blocks a write, and with 4 GiB 0.09. The busiest led 160,000 to 200,000 writes/s. With 2 GiB, p50 rose to 100 and 406 ms.
2. **The return cost more than the dark, because the small rack waited for memory.** Servers 2 and 5 hold 2,048 copies each, against 1,365. They were the slowest to answer: their slots had waits of 28 and 29 s.
   From about 150 s, server 2 stayed at 2.9 GiB resident, near its bound of 3.1, though it counted only 1.2 to 1.6 GiB of data. Its indexes took 0.5 to 0.7 GiB of that. It refused up to 3,500 writes a second that had waited for room, and read about 0.6 blocks for each that it took.
   So it fell from 160,000 writes/s to as few as 37,000, while a quarter of its cores was idle. These two servers had 79% and 74% of all such refusals in the two runs. 0.8.0 had none, but it had long fallen behind by then.
   Neither run was healthy at its end, 80 s after the return. We did not find out what the rest of the resident memory holds.
3. **With 4 GiB, that was gone.** No write waited for memory until it was refused, and the cluster read 0.03 blocks a write after the return. Nearly all actives were in step within 20 s. But `status` never called this cluster healthy again either, and at the end it named server 2 as overloaded.
   More memory removes both the waits and the reads, so this run does not tell them apart. It is one run, and its hosts stole about as much as in the other two.
4. **Slower machines explain the first run's calm loss.** Its hosts withheld 25 to 53% of servers 0 and 5 for the first 90 s, and the others took most of their actives.
5. **In calm seconds, requests mostly wait.** A third of the cores is idle, and on average no thread is much over half busy. The bare path shows that 13 ms of the median's 25 are the machines'.

### What was not measured

- **No hold reached its end.** The disks allow about 220 s, and holds last 300 s at the least. So this is the sale's first 220 s, in which buyers hold, confirm and release. Expiry at this size is unmeasured, and the indexes were still growing.
- The data is not at full size: 8 to 16 GiB a server, against the customer's 200 GB. The fill was too short for a table.
- 0.8.0 ran once, and so did the new program with 4 GiB and with the smaller faults. We have no run with 3 GiB, or with even racks.
- The zones had no delay between them beyond the 2 ms, and `verify` was not run.
- The changes after `ca2fc497` are not in these figures, and some of them concern lookups, returns and free memory.
