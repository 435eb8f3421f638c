# Separate servers

One machine left three questions open. Each was written down before any machines were borrowed.

| Question | Why one machine cannot answer it | The smallest cluster that can |
|---|---|---|
| Do power cuts lose an acknowledged write, keep a node from starting or leave copies unequal, while folds, checkpoints, merges and refills are at work? | `FakeDisk` and the shim of `chaos` are our own models of what a cut drops. No real file system has dropped anything under sorted runs. | Five 4-core servers, so that two can fail beside a majority, and one load machine |
| Is the p99 half of 0.5.0's, on 8 servers at 1,400,000 writes/s, and on 32 small ones at 700,000 through a kill? | The nodes alone need 64 cores, and a disk each. | Eight 8-core servers, and then 32 2-core ones, with their load machines |
| With sites 12, 55 and 65 ms apart, is a write's median wait inside the cluster under 30 ms? Does losing the actives' site, while the far one is behind, cost no acknowledged write and under 10 s? | [The median of 31 ms](three-regions.md#results) includes Python relays, which also hide the delay from TCP. | Nine 2-core servers and one load machine |
| Those nine had a median of 44 ms, with busy cores. Is it under 30 ms with cores to spare? | The same | Three 8-core servers and one load machine |

[The figures below](#the-figures-of-060) have the answers. The five clusters took 77 core-hours. Both versions were built with the release profile, and had the same load generator.
Only the power cuts used a build without link-time optimisation.

## Power cuts

Two things would have made this test too easy.

- These cuts keep the boot id, so the nodes would have trusted their boot records. The start script deleted them.
- They also keep whatever was written by direct I/O, which is how the store writes. So in one run a seccomp filter made the nodes see a file system without it.

As a control, we also made `fdatasync` do nothing. One cut of all the nodes then gave 14,830 wrong answers, lost holds and double holds among them.
`verify` still found equal copies, so it alone would prove nothing. Any sync here saves all creates and renames, so a missing sync of a folder would not show. `FakeDisk` covers that.

The 73 cuts ended 192 processes. In their last two samples of the metrics, half a second apart, 185 had deferred changes, 70 were writing a checkpoint, 30 were merging and 16 were catching up.

**`verify` broke the memory bound.** All 15 nodes passed their 845 MiB during it, and at no other time. The largest reached 1,373 MiB.
That is [fixed](bugs/new-verify-passes-memory-bound.md), and these runs were not repeated.

**The cluster fell behind, and stayed behind.** Early cuts of all the nodes cost 2 to 5 s. After about 100 s, the backlog no longer cleared between cuts, and it grew to a million requests.

| Guess | Trial | Mean writes/s | In the last 20 s, after the cuts | Longest gap of a slot (s) |
|---|---|---|---|---|
| | Defaults | 73,000 | 67,000 | 75 |
| The balancer: all five weights were at 20 to 60%, and nodes had 77 to 438 actives | The same cuts with `pin_actives` | 85,000 | 92,000 | 74 |
| The disk: nodes read 130 MB/s after a restart, and some task waited for I/O a quarter of the time or more | The page cache, with other and closer cuts | 82,000 | 86,000 | 57 |

So the balancer is not the cause, though it may add to it. Each row is one run. We still suspect cold memory, since every cut empties the page cache too, but have not shown it.

The gap of 75 s was no stuck election. Every partition had an active in 61 of those seconds, and in no run did they lack one for more than about 6 s.
`bench` drops a request unsent once it has queued for 10 s, so a quiet slot of the busiest node can lose all of its own. That is an inference: the report does not name the slot.

## Eight servers

We expected the gains of [one machine](earlier-performance.md#eight-nodes-on-eight-cores) to carry over. They did not. A node took 2% more CPU than 0.5.0's at 700,000, and 6% more at 1,400,000.
With 8 cores a node has table threads, so [the one loop](one-loop.md) is not in use.

| At 1,400,000, over all nodes | 0.5.0 | `ff51c59e` |
|---|---|---|
| Log written (GB) | 38 to 39 | 37 to 38 |
| Checkpoints (GB) | 39 to 40 | 37 to 38 |
| Merges (GB) | 0 | 11 |
| p99 of the median second (ms) | 508, 226, 262 | 1,155, 329, 611 |
| Runs in which one server's disk was called slow | 2 of 3 | 3 of 3 |

In both bad runs, the longest waits were on one other server, whose backlog grew for half a minute. No weight fell. In one more run, the link threads of four servers were 45 to 60% busy,
and no table thread was above 57%. The host took up to a fifth of a server's time. Next we would hold merges back while requests queue, and find out why that server kept its weight.
[Later runs](#why-the-p99-at-1400000-is-worse) answer that, and show that merges do not start the backlog.

**A fourth pair was spoilt by our script.** The machines followed a fixed timetable. In 0.5.0's first run (p99 7,176 ms), one load machine was 10 s behind when the servers were wiped.
It kept trying its read-back, and reported 4,439 lost sales just as the next cluster with the same password was founded, empty. The other seven had read back in time, and found nothing wrong.
It also missed the first run of `ff51c59e`, which therefore had only 1,225,000 writes/s (p99 549 ms). We ran another pair in their place.

Valkey ran once at each rate. At 400,000 its p99 was 100 to 600 ms for half a minute, and then rose to seconds. At 700,000 it was too far behind to be read back.

## 32 servers

The first pair at 700,000 showed that neither version kept up, and the timetable cut off 0.5.0's report. One load machine's p99 for `ff51c59e` was 4,784 ms.
We started again with more time to drain, and added 300,000 as a rate that both hold.

There the median is a fifth shorter than 0.5.0's, which is what [witnesses](witnesses.md) were for, but the p99 is 1.4 to 1.8 times as long. It was often so before the kill too. We did not find out why.

## Three sites

We had blamed the Python relays for the median of 31 ms on one machine. With real delay and spare cores, clients still see 30 to 31 ms at that rate, of which 28 are inside the cluster.
The nine small servers were 79% busy at the median, in a half minute that included the site's return. The three large ones also have fewer links, so the trial does not tell cores from links.

After each loss, weights fell in the site that took over, for waits "against 0 ms on its peers". It seems that those peers were nodes with no actives. Nobody was called slow.
While the site caught up, the worst second's p50 was 297, 399 and 358 ms, against about 160 without it.

## Why the p99 at 1,400,000 is worse

The question, written before borrowing: do the slow seconds on [eight servers](#eight-servers) follow the balancer, the merges or the CPU? And does `verify` now keep its memory flat there?
One 32-core machine does not show the loss. It appeared only at these machines' limit, so the smallest cluster that is known to show it is the same one: eight 8-core servers and eight 4-core load machines.

**The slow seconds follow one saturated server. Neither the balancer nor the merges start them. The "slow disk" is the log's own brake.**
0.5.0 fails in the same way. Its p99 was again the shorter in every pair, and we have only suspects for that difference.

### The runs

The method is that of [the on-sale below](#the-on-sale), on other machines, for 43 core-hours. The build is the release of `3c7b2c25`. The flags of the 0.5.0 build are unknown.
Each second we sampled the metrics, each thread's CPU time, and the kernel's disk counters. These are all the runs, in order. No answer was wrong, with 1% of the keys read back.

Servers 0 and 2 get the most requests. **Stolen** is the CPU time that their hosts withheld. A request that gets no answer counts as 10 s.

| Writes/s | Run | p50 (ms) | p99 (ms) | p99 of the median second (ms) | Cores stolen from 0 and 2 | Times a disk was called slow | Unanswered |
|---|---|---|---|---|---|---|---|
| 1,400,000 | Defaults | 129 | 8,585 | 2,490 | 1.4, 0.1 | 2 | 0 |
| | `pin_actives` | 94 | 5,800 | 4,620 | 0.9, 0.0 | 1 | 128,141 |
| | 0.5.0 | 61 | 6,423 | 5,014 | 0.8, 0.0 | 0 | 0 |
| | Defaults | 83 | 3,113 | 2,556 | 0.7, 0.0 | 1 | 80,372 |
| | `client_threads = 4` | 95 | 6,029 | 4,342 | 0.7, 0.0 | 0 | 0 |
| | Defaults, with `--connections 8` | 244 | 10,000 | 10,000 | 0.5, 0.1 | 2 | 976,728 |
| | `pin_actives` | 74 | 918 | 332 | 0.1, 0.0 | 1 | 0 |
| | 0.5.0 | 57 | 420 | 163 | 0.0, 0.0 | 0 | 0 |
| | Defaults | 101 | 6,357 | 4,637 | 0.4, 0.4 | 3 | 11,001 |
| | `pin_actives` | 107 | 3,801 | 2,286 | 0.5, 0.2 | 1 | 79,628 |
| | 0.5.0 | 74 | 4,112 | 1,696 | 0.2, 0.4 | 1 | 30,121 |
| | The checkpoint thread at nice −10, not 5 | 73 | 10,551 | 7,340 | 0.0, 0.5 | 1 | 691,902 |
| | No folding, by setting `data_limit` | 87 | 3,359 | 3,154 | 0.1, 0.1 | 2 | 65,536 |
| 1,100,000 | Defaults | 59 | 387 | 151 | 0.2, 0.1 | 0 | 0 |
| | 0.5.0 | 47 | 131 | 96 | 0.1, 0.1 | 0 | 0 |
| | Defaults | 57 | 367 | 289 | 0.1, 0.3 | 0 | 0 |
| | 0.5.0 | 51 | 206 | 121 | 0.0, 0.1 | 0 | 0 |
| | No folding | 49 | 252 | 172 | 0.0, 0.0 | 0 | 0 |

### What they show at 1,400,000

**One server falls behind at once.** In 11 of the 13 runs, p99 passed 1 s within 6 s. The other two are those in which the least was stolen from servers 0 and 2.
Of 661 seconds with a p99 over 1 s, 655 had a server with over 30,000 open requests. With two connections from each load machine, it held 34,000 to 40,000, and answered them in a mean of 140 to 240 ms.
So most of the wait is before the node reads a request, where `braidstream_request_duration_seconds` does not see it.
That server still had two idle cores, but its link thread was running or waiting for a core 81 to 96% of the time. More connections made things worse.

**It is not the balancer.** `pin_actives` did not cure it. Under load, no weight fell except those of nodes that were called slow.
That is by design: where peers take 30 ms, a node [must take ten times as long](weights.md#load-and-weight) to lose weight. So the balancer did not help either.

**Merges and folds do not start it.** Merging began after 22 to 28 s, and the run without folding fell behind too.

**The disks were not slow.** In the 3 s before each of the 15 verdicts, the device's mean write took under 0.6 ms, and its mean flush under 0.3 ms.
But each time, checkpoints were late, and the log was 41 to 53% of the way through [the range in which it is slowed](one-pace.md#checkpoints).
We computed that from the sizes of the log and the data, since no metric shows the brake. Halfway, it allows 64 MiB/s, which is less than these nodes log.
The node reports that "its disk kept a sync waiting", and gives all its actives to peers that are nearly full themselves. Requests went unanswered only in runs with such a verdict.

| | 0.5.0, three runs | Defaults and `pin_actives`, six runs |
|---|---|---|
| Runs in which a disk was called slow | 1 | 6 |
| Times that a checkpoint freed log, over all nodes | 54 to 65 | 43 to 52 |
| Cores that a node used | 3.53 | 3.79 |
| Of those: tables, merges | 1.45, 0 | 1.60, 0.13 |
| Of those: links, checkpoints | 0.61, 0.39 | 0.56, 0.36 |
| p50 of the median second, from 11 to 20 s (ms) | 52 to 60 | 41 to 66 |
| The same, after 30 s (ms) | 55 to 73 | 86 to 160 |

So the versions' medians part only later, when merges and the handovers from braked nodes begin. Those begin together, and these runs do not tell their effects apart.

### What we guess

- The 7% more CPU tips a busy server over sooner. It may also explain the longer p99 at 1,100,000, where no active moved.
- Rounds now wait for 512 MiB of log, so that [fewer holds reach the disk](folding.md). The brake starts where it did in 0.5.0, which leaves a round less time. A higher priority for its thread was not enough.

Next we would start the brake later where rounds start later, and give it a metric and a cause of its own in `status`. A comparison at this rate must also record stolen time: 0.5.0's own p99 ranged from 420 to 6,423 ms.

### `verify`

It ran once, after the third run with defaults, and found all 4,096 partitions equal in 14 s. The nodes held 5,148 to 5,661 MiB before it. Five grew by at most 1 MiB, and the others by 96, 192 and 194 MiB.
They were far below their `memory_limit`, so this does not repeat the power cuts' test of the bound.

## The figures of 0.6.0

These are release builds of `ff51c59e` on AMD EPYC virtual machines, with TLS between the nodes. An idle round trip takes 2 to 3 ms, through tunnels
that use the servers' own cores. The machines' speeds differ by up to a factor of 2, so compare figures only within a table.
[The whole sale on eight servers](where-the-time-goes.md) has newer code.

| Target | Result |
|---|---|
| Power cuts lose no acknowledged write | Met, in 73 cuts |
| A p99 of 20 ms at 700,000 writes/s | **Missed:** 53 to 56 ms |
| Half of 0.5.0's p99, on 8 servers at 1,400,000 | **Missed:** it is worse than 0.5.0's |
| Half of 0.5.0's p99, on 32 small servers at 700,000 through a kill | **Missed:** it is under half in two runs of three, but neither version keeps up |
| A median of under 30 ms inside a cluster of three sites | **Missed** on 2-core servers. On 8-core ones the mean is 28 to 29 ms. |
| A lost site costs no acknowledged write, and under 10 s | Met: 1.7 to 2.1 s |

### The on-sale

Eight 8-core servers take the load of eight 4-core machines, with default settings. Each run has a fresh cluster and lasts 60 s, with checkpoints and
expiry at work. The versions took turns. Every answer is checked, and none was wrong.

```sh
braidstream bench --node HOST:7000 --rate EIGHTH --pace-us 1000 --threads 2 --connections 2 --pipeline 4096 \
  --read-back 1 --warmup 3 --duration 60 --start-at UNIX_TIME --json part.json    # on each load machine
braidstream bench --merge part*.json
```

| Writes/s | Version | p50 (ms) | p99 (ms) | Cores a server |
|---|---|---|---|---|
| 400,000 | This one | 24 | 51 | 2.2 |
| | Valkey 9.1 | 41 | 2,654 | 2.9 |
| 700,000 | This one | 28, 28, 28 | 55, 56, 53 | 2.7 |
| | 0.5.0 | 30, 26, 26 | 72, 59, 59 | 2.6 |
| 1,400,000 | This one | 70, 73, 80 | 3,490, 672, 5,669 | 3.7 |
| | 0.5.0 | 62, 52, 59 | 655, 389, 383 | 3.5 |

1,400,000 is these machines' limit. This version fell 1 to 2% short of it in two runs.

Valkey had 16 shards of 3 copies with `appendfsync always`, and its load had `--waitaof --connections 8`.
Offered 700,000, it took about 660,000, and requests timed out.

### On 32 small servers

The servers have 2 cores each, and four machines send the load. One node is killed 5 s into each run, and started 5 s later.
The versions took turns, and no answer was wrong. A request that gets no answer counts as 10 s.

| Offered | Version | Taken, thousands a second | p50 (ms) | p99 (ms) | Longest that a slot had no write (s) |
|---|---|---|---|---|---|
| 300,000 for 15 s | This one | 300, 299, 300 | 63, 63, 63 | 266, 350, 240 | 0.8, 2.8, 0.5 |
| | 0.5.0 | 300, 300, 300 | 78, 79, 77 | 185, 195, 172 | 0.5, 0.4, 0.4 |
| 700,000 for 20 s | This one | 691, 693, 694 | 111, 116, 119 | 7,274, 2,982, 2,458 | 26, 6.4, 5.6 |
| | 0.5.0 | 661, 675, 677 | 142, 126, 133 | 10,000, 10,093, 8,356 | 27, 27, 18 |

The servers were about 90% busy at both rates, but a node used only 0.5 to 0.7 cores. The tunnels and the host had the rest.

### Through power cuts

Five 4-core servers with 1,024 partitions and a `memory_limit` of 256 MiB were offered 100,000 on-sale writes/s. Each ended with four to six times that much data.
Every 4 to 14 s, one, two or all of them lost power. A cut kills the node, drops what ext4 has not written out, and removes the [boot record](../docs/recovery.md#restarts-and-reboots).
It tears no 4 KiB block. Seven times, a node came back with an empty folder.

| Run | Cuts of one, two and all | Acknowledged writes | Keys read back | Wrong answers | Failed starts | Unequal copies |
|---|---|---|---|---|---|---|
| As above | 10, 6, 8 | 20.9 million | 12.9 million | 0 | 0 | 0 |
| With `pin_actives` | 10, 6, 8 | 24.2 million | 14.8 million | 0 | 0 | 0 |
| Without direct I/O | 6, 11, 8 | 19.3 million | 12.7 million | 0 | 0 | 0 |
| A control, also without `fdatasync` | 0, 0, 1 | 0.3 million | | **14,830** | 0 | 0 |

The cluster did not keep up with so many cuts. It took 73,000 to 85,000 writes/s, and had not cleared its backlog when the load ended, 25 to 35 s after the last cut.

### Three sites

The round trips between the sites are 12, 55 and 65 ms. The actives and the load are [at one end of the shortest](../docs/operations.md#copies-and-racks), so a write needs at least 24 ms.
The wait inside is the mean of `braidstream_request_duration_seconds`, whose buckets are too wide to give a median.

| Each site has | Writes/s | Mean wait inside (ms) | The client's p50 (ms) | The client's p99 (ms) |
|---|---|---|---|---|
| One 8-core server, in runs of 6 s | 2,000 | 26.6, 26.9, 25.6 | 29.1, 29.3, 28.4 | 38, 53, 36 |
| | 20,000 | 28.4, 28.6, 27.8 | 31.1, 31.0, 29.6 | 40, 42, 45 |
| Three 2-core servers, in the median second of 13 | 20,000 | 40, 41, 45 | 44, 44, 46 | 70, 71, 75 |

The nine small servers then lost the actives' site, three times. It was cut off from the far site for 0.7 s, then from everything, and then lost power.
No slot went without a write for more than 2.1, 1.9 and 1.7 s. Every key was read back, none was lost, and the copies were equal once the site had returned.
Without the site, the client's p50 was 159 to 165 ms.

### What limits it

- **The network.** A write takes two round trips, and more packets make these tunnels slower. At 1,400,000 they take one to two of a server's eight cores.
- **The slowest server sets p99.** Every client talks to every server, and a connection's replies keep their order.
  [Weights](weights.md#load-and-weight) did not relieve that server at 1,400,000.
- **One thread** on each node logs every record and releases every reply.
- **One hot key** lives in one partition, on one thread.
