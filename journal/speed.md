# Speed: shards, or one replicator

## The problem

On 8 separate 8-core servers, `3d89793` had a p99 of 25 to 29 ms at 700,000 on-sale writes/s, 131 to 144 ms at 1.4 million, and did not
hold 2.1 million. Its one link thread was about 70% busy at 1.4 million, with a third of the machine idle. The aim was three
times the rate at the same p99. [separate-servers](separate-servers.md#the-figures-of-060) has the result, which misses that.

The figures after the next section are from runs of 7 to 15 s on one set of machines, with TLS on the links. CPU is the node process's, as a
percentage of one core. One server's host was noisy, and p99 varied by a factor of 2 between like runs.

## The release

`8e46855` took turns with both released builds at 700,000 writes/s, for 60 s each, on a slow set of machines.

| | `d611409` | `3d89793` | `8e46855` |
|---|---|---|---|
| p50 (ms) | 28, 25, 26 | 17, 20, 17 | 17, 16, 16 |
| p99 (ms) | 45, 178, 196 | 36, 42, 38 | 38, 29, 27 |
| p99.9 (ms) | 54, 326, 363 | 67, 132, 108 | 49, 38, 37 |
| CPU a write (µs) | 20.5, 20.1, 20.3 | 26.8, 26.4, 26.5 | 25.4, 25.0, 25.4 |

Its p99 is 1.06, 0.69 and 0.72 of `3d89793`'s. An earlier turn, with `39d09c9`, had 33 ms against 39, and 151 ms at 1.4 million. The results of one run of
Valkey and one at 400,000 were lost when the machines were given back; the seconds of the latter had a p99 of about 25 ms.

Three of those servers, for 8 s each, took about 560,000 writes/s when offered 750,000 or more. Confined to 2 cores each, they held 250,000, and
took about 300,000 of 350,000. That is under twice, and the aim was three times. It was not profiled: all the load then passes through three
servers' tunnels, which also had the other six cores in the confined runs.

### A weak server

We expected to need a balancer. But a server that cannot keep up has long round trips and syncs, so the rule for slow nodes takes its actives.
With one node of eight confined to 2 cores at 1.4 million, the worst second had 91% of the rate, and p99 was over a second for 6 s. It then has no
actives at all, and gets them back when it looks well, so the trouble returns at growing intervals.

## The first result

`4978bbd` took turns with `3d89793` for 60 s, three times, on a faster set, from four load machines.

| Writes/s | | `3d89793` | `4978bbd` |
|---|---|---|---|
| 700,000 | p99 (ms) | 32, 45, 29 | 22, 27, 20 |
| | CPU a write (µs) | 26.8, 26.2, 26.2 | 25.7, 25.2, 24.9 |
| 1,400,000 | p99 (ms) | Fell ever further behind, in all three | 90, 77, 116 |
| | CPU a write offered (µs) | 17.7, 18.1, 18.6 | 16.6, 16.9, 17.4 |

So p99 at 700,000 is 0.60 to 0.69 of what it was. Long runs are worse than short ones for both, as tables grow and checkpoints begin.

## The two designs

**Shards that share nothing** is commit `5cb1b32`. Each table thread steps a whole node of its own partitions, and the link thread
passes their frames as lanes of one connection. **One replicator** keeps the link thread, and takes work off it.

Three turns each, for 10 s at 1.4 million writes/s, with five table threads:

| | p50 (ms) | p99 (ms) | Mean CPU | Link thread |
|---|---|---|---|---|
| One replicator | 20 to 22 | 72 to 80, 80 to 116, 67 to 77 | 300, 307, 310% | 55 to 69% |
| Shards | 19 to 24 | 232 to 261, 88 to 121, 57 to 105 | 327, 324, 324% | 16 to 22% |

The ranges are over the load machines. One run at 2.1 million gave 82 and 301 ms at 419% for the replicator, and 62 and 594 ms at 463%
for shards. With 16 connections from each load machine at 700,000 they were alike: 17 ms, and 28 to 44 ms.

Shards did free the link thread, and that bought nothing. Each shard's batches are a fifth the size, so the work grows, and a
connection's replies wait for the slowest of five. The prototype also lacked nodes of unequal size, observers, the takeover from a slow
job, shared link credit and the simulator. So we kept one replicator. With far more cores a node, shards should win.

## The wrong guess: the link thread was not full

It looked full, but it takes whatever has gathered at each turn, so it was 70% busy at both 1.4 and 2.1 million. What was full was one
**table** thread. Partitions went to shards by remainder, a slot is a linear checksum, and the on-sale's tags are alike. The four
shards had 8, 11, 31 and 50% of the load. Dealing each run of partitions from another shard was the largest single gain, and is 10 lines.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Deal partitions evenly to shards | 2.1 million is held, where p99 had grown to 3.7 s | Yes |
| A [scheduler](scheduler.md) that takes constant time | Ends the collapses | Yes |
| Apply changes in groups, every 50 ms | Little alone. It let the [table](tables.md) overlap its cache misses, for a third less table CPU. 200 ms gave no more. | Yes |
| Waiting replies in one queue for each partition, and batches fetched ahead | With the table's gains, p99 at 1.4 million fell from 61 to 114 ms to 44 to 49 | Yes |
| Whole-program link-time optimisation | p99 44 and 51 ms against 47 and 49, no less CPU, and several times the build time | No |
| Three table threads and one client thread | p99 46 and 37 ms, CPU 4% lower: within the noise | No |
| Two table threads, or five | p99 185 ms with two; five were worse than four | No |
| Longer send periods, for fuller packets | No clear change | No |
| No compression of the log | A quarter of a core less, and no clear change in p99 | No: [one disk needs it](one-machine.md) |
| Profile-guided optimisation, trained on an on-sale | Two pairs at 1.4 million: 302 and 313% of a core, against 297 and 300. The time goes in cache misses and the kernel. | No |
| Threads pinned to cores, in four ways; batch or idle scheduling for tables and checkpoints | p99 42 to 65 ms against 47 to 53 at 1.4 million, and far worse with all threads as batch | No |
| A snapshot asks for a page's values before it copies any | Copying was a quarter of the checkpoint thread. Not measured alone. | Yes |
| Move actives by load | Not built: [the rule for slow nodes](#a-weak-server) already takes them off a server that cannot keep up | No |
| Release replies as whole blocks | Not built: one slow partition would hold back the others' replies | No |

## Switching within a run

Like runs differ by more than most changes, because the hosts drift. So one build switched among seven settings every 2 s, on all nodes
by their wall clocks, and each second was credited to its setting. These are the medians of about 8 seconds each, as p50 / p99 in ms.

| Setting | 700,000 writes/s | 1,400,000 |
|---|---|---|
| As it is: sends held for an eighth of a commit's time | 13.8 / 29 | 22.7 / 58 |
| For a twentieth | 15.2 / 31 | 25.3 / 59 |
| For a thirty-second, on the links only | 16.4 / 35 | 24.2 / 63 |
| For a quarter | 13.9 / 28 | 21.7 / 51 |
| Batches to the shards not held | 14.0 / 28 | 23.7 / 114 |
| Replies not held | 13.4 / 30 | 21.8 / 50 |
| The log not compressed | 13.8 / 29 | **19.1 / 44** |

More packets make things slower, and fewer gain nothing. Compression is on every commit's way, and costs a sixth at 1.4 million. It stays
because [a shared disk needs it](one-machine.md). Compressing only while the disk is behind is the next thing to build.

## Where the tail comes from

A wrong guess: that the seconds with a p99 of 100 to 250 ms were a server's stalls. We traced every step, job and sync of over 7 ms, and ran a
real-time thread on each core to see the host's pauses. In 40 s at 1.4 million writes/s, no server had any over 38 ms, and no packet was lost.

They were in the tunnels from the load machines. Those are TCP connections under BBR, which every 10 s cuts its window to 4 packets for
200 ms. At a 1 ms round trip that is 5 MB/s, and each of four load machines sent each server 14. Sampling their sockets showed a window
of 4 and half a megabyte queued in the slow seconds. The links have such spells too, but a commit needs only one of two.

| 700,000 writes/s on one set of servers, single runs of 12 to 20 s | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| From 4 load machines | 12.1, 12.4, 12.5 | 25, 23, 48 | 97, 55, 102 |
| From 16 | 14.6 | 26 | 34 |

More load machines cost more packets, so the manual's runs use 8. What remains is not the node's either:

- **The tunnels** take about 1.8 of a server's 8 cores. A bare round trip is 2 to 4 ms, and a write needs two.
- **The kernel packs threads onto few cores.** They wait for a core 70% as long as they run, with a third of the machine idle.
- **New memory.** The first touch of a page is dear in a virtual machine. The thread that takes those faults in advance used 20 to 55% of a core.
- **The slowest server sets p99**, since every client talks to every server. Their CPU for like work differed by a quarter.

The profile at 1.4 million is flat: tables 15% of the machine, link 9%, checkpoints 6%, ports 6%, log 4%. No function has over 2.5%, and
the top three are waits for memory.

## Small machines

[The cause was found later](scheduler.md#a-connections-order-and-starved-threads), and fixed. These runs were not repeated.

Only 33 of 48 two-core servers could be had, and their hosts took 7 to 40% of a core from each. Single runs of 5 to 8 s on 32 of them,
as p50 and p99 in ms:

| Writes/s | `d611409` | `3d89793` | `392aaa5` |
|---|---|---|---|
| 350,000 | 37, 75 | | 34, 147 |
| 700,000 | 46, 211 and 45, 177 | 68, 4,817, with refusals | 55, 971 |

So the rebuilt node is still worse there than the first one. The tunnels and the kernel take about a core and go first, and the one
table thread waits four times as long as it runs. Jobs are timed by the wall clock, so we suspect that starved ones pass for slow ones, and bring in
spare threads. Send periods of up to 16 ms did not help. Eight such servers did not hold 300,000, nor three 150,000. Three
8-core servers held 600,000 at a p99 of 127 ms.

## Faults on separate machines

`chaos record` ran at 40,000 requests/s for 75 s beside 200,000 on-sale writes/s, through two power losses (one with a restart within a
second), a pause of 3 s, a cut of 4 s, a disk of 20 operations a second, and 80 ms of delay. Its author ran it, and no clock was
upset. It passed on `ec18bbc`, `4978bbd` and `1f4735d`, with 3.0 million requests each and the 2 s limit included. The longest gap in a slot's
writes was 2.5 s on the first, [from the delay](cluster-time.md), and 0.96 s on the others.
