# The whole sale: the measure, its roofline, and where 0.7.0 loses it

Our figures came from holds of 5 to 10 s on an empty store, mostly for 15 s. Such a run hardly meets a checkpoint, a merge or an expiry from disk.
With holds of minutes, a cluster collapsed with no fault. So `scripts/sale` runs half of a large customer's cluster on one machine, and later work on speed is judged by it.
[performance.md](#the-figures-of-080) has the method and the latest figures.

## What a write must cost

A hold has 2 seats on average, a key 26 bytes and a value 150. A hold's seats share their value. Of the writes, 4/7 are holds, 2/7 confirms and 1/7 releases.
So a write must carry 4/7 × (150 + 52 + 8) + 2/7 × (150 + 52) + 1/7 × 52 = **185 bytes**. It sells 0.57 seats, leaves 0.29 to expire, and comes with 0.06 refused attempts.

| For a write, over its three copies | Floor | Why | 0.7.0, without faults |
|---|---|---|---|
| Bytes from clients | 550 | The requests as RESP spells them | The same |
| Bytes on links | 370 | 185, to two replicas | 408 to 412 |
| Bytes in logs | 555 | 185, three times | 829 to 904 |
| Bytes in checkpoints | 173 | Only sales must reach a run: 2/7 × 202 × 3 | 429 to 439 |
| Bytes in merges | 0, and 173 for each level | A sale is never overwritten | 954 to 964 |
| Bytes read from files | As for merges | | 1,655 to 1,988 |
| Blocks read | 0, or at most 0.06 | Only a refused attempt needs an old seat | 0.046 to 0.082 |
| Syncs | 0.011 | One a millisecond on each node | 0.12 to 0.14 |
| CPU, µs | About 6 to 8, estimated | See below. **12 cores allow 34.** | 54 to 60 |

A bare program that parses a `SET`, replicates it, syncs it and answers, with no checks or recovery, took 3.1 to 4.2 µs. The estimate doubles that for two keys and four times the bytes.
0.7.0 itself takes about 13 µs flat out, with short holds and one loop on each of 8 cores. So no limit of the hardware is near: the floor is a fifth of the cores, and about 80 MB/s of files a node.

The live holds fit in memory, but only just. A hold lives 16 s on average, so 6.5 million seats are held, at about 226 bytes each. That is 1.0 GiB on a node if its replicas keep theirs too, and 0.34 GiB if not.
The indexes add about 0.2 GiB, and keys with an expiry are evicted from 1.25 GiB.

0.7.0's column is of a cluster that took half of what it was offered. Its buyers came late, so somewhat more holds expired than should. In the few seconds that met the bound it used 10 to 11 cores, which is about 30 µs a write.

## 0.7.0's figures

The host stole at most 0.3% of the time.

| 0.7.0 | Without faults | With faults |
|---|---|---|
| Thousand writes/s | 168, 183, 159 | 153, 176, 170 |
| p99 | Timeouts, at 10 s | The same |
| Seconds with a p99 within 20 ms, of 180 | 2, 2, 1 | 2, 6, 0 |
| Lost seconds | 144, 143, 150 | 147, 149, 152 |
| Of those, before the first fault | | 51, 44, 50 |
| CPU a write (µs) | 58, 55, 60 | 60, 53, 54 |
| Blocks read a write | 0.06, 0.05, 0.08 | 0.10, 0.06, 0.10 |
| Bytes a write in logs | 885, 829, 904 | 856, 803, 849 |
| In checkpoints | 429, 436, 439 | 423, 429, 425 |
| In merges | 964, 954, 958 | 639, 876, 1,008 |
| A node's peak memory (GiB) | 2.4, 2.4, 2.4 | 2.4, 2.4, 2.4 |
| The most that the load fell behind (ms) | 21, 16, 26 | 27, 22, 17 |

## Where the time goes

All six runs went the same way.

| Seconds | What begins | p99 | Writes/s |
|---|---|---|---|
| 1 to 6 | Checkpoints of up to 300 MB/s, and then merges | From 10 or 50 ms to over 100 | 350,000 |
| To 30 | Nothing has expired yet, and under 0.02 blocks are read for a write | Seconds, by the end | 250,000 to 350,000 |
| From 31 | Holds expire | Timeouts | Mostly 100,000 to 180,000 |
| From 70 | Faults | Timeouts | Up to a third less |

| Thread | µs a write, without faults | The busiest four at 10 s, % of a core |
|---|---|---|
| `table` | 19 to 21 | 82 to 99 |
| `link` | 16 to 18 | The busiest has 81 to 90 |
| `port` | 5.5 to 5.8 | |
| `merge` | 4.5 | |
| `log` | 4.0 to 4.4 | |
| `checkpoint` | 2.9 to 3.0 | |
| `read` | 1.9 to 3.1 | |

What to fix, in this order:

1. **The one table thread is full before anything expires.** It has 11.4 µs for a write and its two replicas, and less on the busiest node. Meanwhile two of the twelve cores are idle. Cheaper expiry alone cannot pass this sale.
2. **Upkeep comes in bursts, on the same three cores.** The first bad seconds come with the first checkpoint and merges. That is a coincidence in time, in six runs, and was not separated by experiment.
   Checkpoints write 2.5 times their floor, probably since holds go to runs and then need tombstones. Merges write that twice more.
3. **Expiry halves the rate.** Yet lookups read only 0.05 to 0.1 blocks a write, where a store with less memory for its holds read 1.3. So a count of blocks alone will not show the cure. What the table thread does then is not traced.
4. **Batches stay small under overload.** A sync carries about 24 copies of writes, and the link thread spends as much as the table thread, nearly.
5. **Faults cannot be judged yet.** 0.7.0 loses nearly every second from 31 on without them. The moves took 22 to 27 s, and the killed node was never in step again.

A `perf` profile of a smaller sale (3 nodes of one core, with a table thread, at 45,000 writes/s) was flat before the expiries. In the table thread, `TableThreads::lead` had 10%, `read_for_key` and `read_for_change` 10%, the kernel 14%, and no other function over 6%.
Once holds expired, the `read` threads took 23% of all time, and the table thread's share of the kernel rose to 39%, mostly in switching tasks. That sale held its rate for 48 s and then collapsed too.

## After the first speed work

`4947a4a1` has [lists](expiry-from-lists.md), [batches](batches.md), [workers](workers.md), [paced upkeep](upkeep.md), [catch-up by records](short-absences.md) and [warm replicas](warm-replicas.md), but no [eviction by stages](eviction.md).
It doubles the rate and halves the loss, and [still misses by far](#the-figures-of-080): the aim is half a lost second.

| Three runs | |
|---|---|
| Lost seconds from the moves on | 27, 4.5, 14 |
| From the kill | 8.6, 5.7, 8.5 |
| From the return | 33, 25, 30 |
| From the drain | 26, 30, 19 |
| Workers, µs a write | 26, 23, 22 |
| Checkpoints | 4.1, 3.4, 3.2 |
| Reads | 2.2, 1.8, 1.9 |
| Merges | 1.6, 1.7, 1.7 |
| Blocks read a write | 0.045, 0.040, 0.046 |
| Bytes a write in logs, checkpoints and merges | 613, about 450, and 221 to 303 |

**What stands in the way is CPU, at four times its floor.** Seconds that met the bound used 8.9 of the 12 cores, and the others 11. A kill leaves 9 cores, and a drain puts every active on 9, so both overload the cluster at 31 µs a write.
We guess that the faults need a write to cost about 20 µs.

## Why the tables grow dearer

With [upkeep paced](upkeep.md#the-whole-sale), the sale held its rate, but missed its p99 from the first expiries on. The table stage then took 16 µs a write, against 8.6 with short holds. We suspected expiry. **Most of it is memory's filling up, which comes at the same time.**

`perf record` watched `6a39ba14`, without LTO, in a sale of `--rate 160000 --memory-limit '940 MiB' --sold-seats 10000000 --duration 80 --faults none`. That commit has no [eviction by stages](eviction.md) yet.
It is one run, which kept its rate, but with a p99 of 283 ms. Other programs took about two of the twelve cores, and a write cost nearly twice what it does on a quiet machine. So trust the shares. Functions are grouped by name, without their callers.

| The workers' user time, µs a write | 3 to 13 s | 18 to 30 s: eviction | 58 to 79 s: 0.27 expiries a write | Growth |
|---|---|---|---|---|
| The allocator: `mi_wmalloc_small`, `mi_page_thread_collect_to_local`, `mi_free_small_nonnull` | 2.7 | 3.8 | 5.1 | **2.4** |
| Filters: `Index::admitting` | 0.8 | 1.0 | 2.0 | **1.2** |
| Copying and rebuilding pages: `Page::prefetch_items` | 0.5 | 1.4 | 1.2 | 0.7 |
| Searching for overdue keys, nearly all `Deadlines::search` | 0 | 0 | 0.6 | 0.6 |
| Blocks and their cache | 0.2 | 0.3 | 0.7 | 0.5 |
| Prefetching for lookups | 3.4 | 3.5 | 3.9 | 0.5 |
| `memmove` and `memcmp` | 1.4 | 1.4 | 1.9 | 0.4 |
| The shard's jobs, lanes and batches | 2.7 | 2.6 | 2.9 | 0.3 |
| All else, with the links and the port | 15.8 | 16.8 | 16.9 | 1.1 |
| **All** | 27.6 | 30.8 | 35.2 | **7.6** |
| The table stage, by the clock | 24.9 | 25.6 | 39.1 | 14.2 |
| Checkpoint, merge and `read` threads, with their kernel time | 0.8 | 3.7 | 7.1 | 6.3 |

- **A stage's time includes its waits for a core.** It grew twice as much as the workers' code did, and their kernel time fell. Some of that is the other programs', but upkeep and reads grew by nearly as much as the workers.
- **Expiry is cheap.** In one run on nodes of one core, where rounds are far apart, the stage took 18 µs with neither expiries nor a round, 21 with 0.26 expiries a write, and 30 to 32 in a round with eviction. Every second that missed 20 ms lay in such a round. The first round, with little to evict, cost about 1 µs, and 6 in its last two seconds.
- **So batching the deletions has little to gain.** A visit to a partition, once a second, already deletes up to 256 keys in one change, and the shard's own code grew by 0.3 µs.
- The allocator's growth follows eviction. Probably that frees items at random into full pages, which mimalloc has abandoned. Each such free touches the page's previous free block, and each later allocation misses the cache.

**Eviction by stages removes most of the reads.** The same sale ran once more, on `724a2239`, while the machine grew quieter. So trust the count of blocks more than the times.

| From 58 to 79 s | `6a39ba14` | `724a2239` |
|---|---|---|
| Blocks a write | 0.041 | 0.008 |
| `read` threads, µs a write | 2.9 | 0.8 |
| Growth of the workers' user time | 7.6 | 5.5 |
| Of that: allocator, filters, search for overdue keys | 2.4, 1.2, 0.6 | 2.5, 0.9, 0.2 |
| Growth of the table stage, by the clock | 14.2 | 5.6 |
| The whole run's p99, and its seconds within 20 ms, of 80 | 283 ms, 14 | 35 ms, 13 |

| Tried on `6a39ba14`, in one run each | Result |
|---|---|
| `MIMALLOC_PAGE_FULL_RETAIN=-1`, so that no full page is abandoned. Three nodes of one core, side by side. | The allocator took 2.6 µs for 3.3, and a write's whole CPU was the same. Peak memory was 0.52 GiB for 0.47. Not kept. |
| `table_threads = 3`, since two shards are 70% busy at 16 µs. At 240,000 writes/s. | Both runs were overloaded, and lost 39 s with it and 30 s without. It needs a quiet machine. |

No code was changed. What stands in the way, largest first:

1. A round and its eviction come together, on cores that are nearly full.
2. Each item is allocated and freed by itself, which is nearly half of the growth that is left. Items that leave memory together could share one allocation.
3. Each new key asks every run's filter, so its cost grows with the stack. [Prefetching them](upkeep.md#wrong-guesses) gained nothing at 5 to 10 runs, and was not tried at 16.
4. Each new stack starts a table's eviction anew, even after a merge, which makes nothing evictable. That was read from the code, and not timed.

## The sale is held

Each row is three runs with faults on a quiet machine, in turns with 0.7.0, which lost 127 to 163 seconds each time. [performance.md](#the-figures-of-080) has the rest of the last row.

| Commit | Lost seconds | p99, ms | CPU a write, µs | What came before it |
|---|---|---|---|---|
| `4947a4a1` | 106, 65, 73 | 10,000 | 36, 31, 31 | |
| `0700d8d1` | 20, 11, 35 | 1,303, 766, 1,368 | 28, 27, 29 | [Workers](workers.md), [eviction by stages](eviction.md) and [warm replicas](warm-replicas.md) |
| `5581bab5` | 0.029, 0.011, 0.017 | 13, 11, 11 | 25, 25, 25 | [Upkeep that yields](slowest-requests.md), [paced eviction](table-misses.md), [even rounds](even-rounds.md) and [paced moves](room-for-faults.md) |

**We guessed that the faults need a write to cost 20 µs. They did not.** The cost fell by only a tenth. What went was the bursts: a round's eviction had taken a whole core for seconds, and that tipped each node over in each fault.
The last step's changes were timed singly only without faults, or not at all, so their shares of this gain are not known. The paced moves alone lost 31 seconds in one run.

A write is still three to four times its floor. The tables take 12 µs, the links 5, the port 3, checkpoints 3, and the log and merges 1 each. Checkpoints write 400 bytes, against 173.

## Decisions about the measure

| Question | Choice | Why |
|---|---|---|
| Shrink the sale? | No | It fits: 10 GiB of memory, under 40 GiB of files, and load threads that are a fifth busy. It is the product that misses. |
| Who fills? | `bench`, in the sale's own process | The read-back and the rivals then check those seats too. 30 million take about 30 s. |
| Where? | Evenly over the 20,000 sections | The hot sections change, and real sections have a bounded size. |
| When does the sale start? | After 10 s with no checkpoint or merge, or after 120 s | See below. |
| Which second does a late write belong to? | The one in which it was due | It may end 10 s later, under the next fault. |
| What counts as late? | Every write, until a prompt answer takes it off | Then no kind of failure can be left out, and refusing quickly gains nothing. |
| Lag probes? | Off | Each is a stale read, after which that replica defers nothing for a minute. Twenty a second would reach about two thirds of a node's 1,024 replicas. Every earlier figure from `bench` had them on. |
| Cores? | Each node is pinned to its own | It then chooses its own numbers of threads, as on a server. `scripts/yardstick` shares cores, which hides a busy node, and stays for Valkey's sake. |

**The first version started the sale 15 s after the fill** (`d864cf8b`). The nodes were then still merging 300 to 400 MB/s. They need 45 to 85 s.

| That version, three runs each | Thousand writes/s | Lost seconds | Bytes a write in merges |
|---|---|---|---|
| Without faults | 176, 180, 189 | 167, 139, 149 | 1,193, 1,082, 982 |
| With faults | 140, 160, 159 | 164, 153, 148 | 552, 1,110, 1,084 |

The host stole 6% and 16% of the first runs. I guessed that the fill's merges caused the early misses. They did not: with the rest, the first seconds are better, and the collapse is the same.

In the varied sale a rival sends a bare `MSETNX`. With `PEXPIRE` behind it in a `MULTI`, a refused attempt would put an expiry on somebody else's sale.

## Not measured

The `minute` shapes, the varied sale, TLS and unpipelined clients have run only at small sizes. Nor is the highest rate known at which 0.7.0 holds the whole sale.
While a version loses nearly every second, compare writes a second, or lower `--rate`.

## Before the last tuning

[The manual](#the-figures-of-080) has the release's runs. These are of the code before [the last changes to the workers](backlogs.md) and [the weights](uneven-servers.md), on another host of the same kind.

| With faults | 0.7.0 | `5581bab5` |
|---|---|---|
| Thousand writes/s | 158, 159, 168 | 350, 350, 350 |
| p50 (ms) | Timeouts, at 10 s | 4.7, 4.5, 4.7 |
| p99 (ms) | The same | 13.2, 10.8, 11.1 |
| Seconds with a p99 within 20 ms, of 180 | 2, 2, 2 | 174, 178, 179 |
| Lost seconds | 148, 148, 142 | 0.029, 0.011, 0.017 |
| CPU a write (µs) | 59, 58, 56 | 25, 25, 25 |
| A node's peak memory (GiB) | 2.46, 2.39, 2.39 | 2.53, 2.69, 2.53 |
| The 150 moves (s) | 24, 40, 23 | 10, 10, 12 |
| From the killed node's start until healthy (s) | Never | 4.0, 3.1, 3.9 |

On a quiet host the two do not differ by more than their runs do. The release's third run lost 7.0 s while its host withheld 5.6%, and 5.6 s of that came before any fault. So three cores a node leave little room for a busy host. We have no such run of `5581bab5` to compare it with.
One more run of the release's code, on a working machine, lost 13 s. All but 0.3 s of that fell in the calm part, beginning as we started a build and eight test clusters there.

## The figures of 0.8.0

The manual gave these until the sale was measured with [real holds](real-holds.md). Holds last 30 to 60 s here, and 350,000 writes/s were offered.

| With faults | 0.7.0 | 0.8.0, at `6b436a4f` |
|---|---|---|
| Thousand writes/s | 155, 171, 140 | 350, 350, 350 |
| p50 (ms) | Timeouts, at 10 s | 5.0, 4.2, 7.3 |
| p99 (ms) | The same | 13.2, 9.6, **363** |
| Seconds with a p99 within 20 ms, of 180 | 4, 23, 14 | 174, 178, 107 |
| Lost seconds | 148, 127, 146 | 0.047, 0.011, **7.0** |
| CPU a write (µs) | 58, 52, 57 | 26, 24, 27 |
| A node's peak memory (GiB) | 2.38, 2.41, 2.43 | 2.53, 2.60, 2.59 |
| The 150 moves (s) | 21, 32, 25 | 12, 9, 28 |
| From the killed node's start until healthy (s) | Never | 4.4, 3.3, 11.0 |
| Time that the host withheld (%) | 0.8, 0.0, 8.9 | 0.3, 0.0, 5.6 |

| Target | Result |
|---|---|
| 350,000 writes/s on 12 cores, through the whole sale and its faults | Met in two runs of three. In the third, the host withheld time. |
| 700,000 on 16 cores, through faults | Met [on one machine](backlogs.md#the-loss-was-mostly-the-machines), after a first run that lost 4 s. **Missed on another:** about 1 lost second, and a p99 of 130 ms |
| 700,000 on 8 cores | **Missed:** [300,000 to 350,000 for 60 s](cold-connections.md#eight-cores-for-60-seconds), where 0.7.0 held 200,000. Other clusters shared the machine. |
| The whole sale at 700,000, on eight separate servers | **Missed:** it took 698,000, with a p99 of 1.3 s, and [lost 29 seconds](where-the-time-goes.md#the-whole-sale-again-9c6b4262) |
| The same servers lose a zone, at a cost of 2 seconds | **Missed:** [about 43](where-the-time-goes.md#with-12-gib-a-node-in-turns-with-070) |
| 48 nodes on one machine, through faults | **Missed:** [15 lost seconds](long-tests-of-0.8.0.md#48-nodes-on-one-machine) |
| No workload over 5% slower than on 0.7.0 | **Missed:** [one hot key, short bursts, and a write on an idle cluster](cold-connections.md) |

The servers ran each case once, with TLS and disks. They were virtual, and their hosts withheld a tenth to a fifth of their time. On such servers, a program that only replicates had a p99 of 172 ms.
