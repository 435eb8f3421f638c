# Earlier builds at scale

Runs that have not been repeated on the present code. [separate-servers](separate-servers.md#the-figures-of-060) has those that have.

## The on-sale

Eight 8-core virtual machines served 700,000 on-sale writes/s from four load machines, with default settings. Round trips
take 1 to 2 ms, through tunnels that use the servers' own cores. Each run lasted 15 s on a fresh cluster, and the two builds
took turns. No request failed, and no answer was wrong.

```sh
braidstream bench --node HOST:7000 --rate 175000 --pace-us 1000 --threads 2 --read-back 1 \
  --warmup 2 --duration 15 --start-at UNIX_TIME --json part.json    # on each load machine
braidstream bench --merge part*.json
```

| Build | p50 (ms) | p99 (ms) |
|---|---|---|
| `1493f1c` | 12.5, 13.4, 12.8 | 21, 27, 23 |
| `d611409` | 20.7, 21.1, 21.1 | 29, 33, 34 |

So neither met the bound of 20 ms on these machines. Sets of machines differ by a factor of 2: the
[journal](node.md#holding-sends-back) has single runs on a faster set, and at higher rates.

### With a sick node

The same machines and load, with one server unwell for the last 25 s or so of a 35 s run. No request failed,
and no answer was wrong. Each second's p99 is the worst of the four load machines', and was mostly 20 to 30 ms before.

| Fault | Longest gap in a slot's writes (ms) | p99 of the whole run (ms) | Worst p99 of a second, from 3 s into the fault (ms) |
|---|---|---|---|
| Its disk takes 10 MiB/s | 117, 107, 312 | 25, 27, 25 | 51, 69, 253 |
| Its packets are 50 ms late | 368, 302, 369 | 31, 26, 28 | 39, 39, 71 |

Late packets cost two seconds with a p99 of 140 to 260 ms. After that most seconds were as before the fault, but in every
run a few were more than a quarter worse. Such seconds also came before the fault, and their cause is not known.

## Small machines

The rest of this page is from `27557b1` and builds before it, whose node had a different design.

Each server is a 2-core EPYC virtual machine with 8 GiB, default settings and TLS between nodes.
The network is the same. The load runs on one
8-core machine for every 8 servers, without TLS. A run is 8 s on a fresh cluster, after 3 s of warm-up:

```sh
braidstream bench --node HOST:7000 --workload plain --rate R --pace-us 8000 --threads 2 \
  --warmup 3 --duration 8 --start-at UNIX_TIME --json part.json    # on each load machine
braidstream bench --merge part*.json
```

Such machines vary. Two earlier sets, with an earlier build, held only about 900,000 writes/s on 8
servers and 4.2 to 4.8 million on 48. Compare figures only within a table.

### Through a rebalance

Eight servers, and `rebalance --shuffle 300` a second into the run, with `--pace-us 6000`. Six
clusters ran side by side. No client saw an error, the moves took 0.3 to 1.0 s, and lag stayed under 60 ms.

| Load | Run | p99 of each cluster (ms) | p99 of its worst second (ms) |
|---|---|---|---|
| Plain, 700,000/s | 8 s | 39, 28, 37, 36, 34, **128** | 71, 40, 73, 69, 57, **170** |
| Plain, 700,000/s | 30 s | 27, 29, 26, 28, 27, **137** | 47, 75, 39, 58, 48, **279** |
| On-sale, 250,000/s | 8 s | 29, 26, 29 | 37, 46, 67 |
| On-sale, 300,000/s | 8 s | 32, 41, 80 | 37, 98, **141** |

The last cluster had one machine near 85% busy while the mean was under 50%. On the slower sets the
plain runs had a p99 of 55 to 283 ms, mostly over 100. Replies on a connection keep their order, so
every request waits behind one whose partition is being handed over.

### From 8 to 48 servers

Plain writes. CPU is the whole machine's, tunnels included, and in brackets the node process's.

| Servers | Held (writes/s) | p50 (ms) | p99 (ms) | Mean CPU | Busiest | Next rate tried |
|---|---|---|---|---|---|---|
| 8 | 1,600,000 | 25 | 41 | 60% (35%) | 71% | 1,750,000: p99 under 100 ms in 2 clusters of 6 |
| 16 | 3,000,000 | 25 | 39 | 58% (31%) | 75% | none |
| 24 | 4,200,000 | 39 | 55 | 48% (26%) | 63% | none |
| 48 | 7,800,000 | 39 | 53 | 49% (23%) | 68% | 9,000,000: p99 4.8 s |

So 48 servers held 4.9 times what 8 did, or 4.5 times the luckiest 8. Each row is one run, and two
for 8 servers.

The slowest machine sets p99. While its host took half of one machine's CPU time, 16 servers had a
p99 of 106 ms at 2 million writes/s, and 48 had one of 1.2 s at 4.4 million. In those builds a slow
node kept its actives.

**Uneven keys cap scaling.** Each load machine draws its own 4 million keys, so the table's larger
clusters have more hot keys, not hotter ones. In one set of keys the hottest takes 6% of all writes,
and lives on one node. With a single set, 48 servers already had a p99 of 889 ms at 1.8 million
writes/s. That load came from one machine, whose network may also have been the limit.

### Failures at 48 servers

- After `kill -9` of one node under 2.4 million writes/s, no write waited longer than 106 ms, or
  222 ms on a slower set (one run each). A silent failure takes longer, and was not timed at this size.
- [`chaos record` and `check`](../docs/testing.md#chaos) passed on 6.5 million requests in 65 s, through four power
  losses and four 3 s pauses (one run).

## Many nodes on one machine

`dev --nodes 48` was ready in 1.5 to 4.0 s (six runs, on 8 idle cores and on 32 overloaded ones).
Four of the runs had 16,384 partitions, took on-sale load without an error, and passed `verify`.

| Change, starting from 8 nodes | Machine | Time | Clients |
|---|---|---|---|
| Move 300 partitions of 2 MB under 700,000 plain writes/s | 32 cores | 1.3, 1.1, 1.1 s | no error |
| | 8 cores, load included | 8.1 to 8.4 s (three runs) | the rate was not quite held |
| Grow to 12 nodes and back under 150,000 on-sale writes/s | 32 cores | 6.7 s and 4.2 s (one run) | no error, p99 5 ms |
| | 8 cores, load included | 12 to 36 s, and 10 to 24 s (36 runs) | p99 100 to 393 ms; up to 5 `AMBIGUOUS` replies in four runs |

A node moves 16 copies at a time, and fewer while lag is high. This table is from a build that dropped to 4 towards
the end of a rebalance, and took about twice as long.

A small change to a large cluster keeps each node's peers near 16 at most, and
[accepts some imbalance](placement.md) for it.

## Catching up

With 8 nodes on one 32-core machine, one was down for 60 s under 700,000 on-sale writes/s. It had missed
2,533 MB of log, received 1,790 MB, and was in step 7.4 s after loading. The worst second meanwhile had a
p99 of 32 ms. That is one run of `scripts/outage --load='--rate 700000' --warm 3 --down 60`; the
[journal](catch-up.md) has other loads, and the cases that do worse.

## Large data

A node of 20 GB restarted in 12.6 s on 8 loading threads, from a memory file system. **Extrapolated** from the worst run,
200 GB takes about 230 s. [storage.md](earlier-performance.md#loading) has the runs and the command.

### A long run

Eight nodes on one machine were offered 700,000 plain writes/s on 4 million keys for 30 minutes.
Totals for all nodes:

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 29.5 |
|---|---|---|---|---|---|---|---|
| Resident (MiB) | 4,667 | 5,243 | 5,273 | 5,273 | 5,400 | 5,400 | 5,400 |
| Disk (MiB) | 6,255 | 7,812 | 7,980 | 8,008 | 8,265 | 8,015 | 8,015 |

Disk use peaked at 8,387 MiB in samples 30 s apart. Other work overloaded the machine throughout
(load average 50 to 155 on 32 cores), so 688,500 writes/s were answered and 1.6% were given up. No
answer was wrong, and all copies were equal at the end.

## Release 0.2.0

Requests did not yet wait for a round trip to check the time.

Eight 8-core virtual machines serve the load of eight 4-core ones, with default settings and TLS between the nodes. An idle round trip
takes 2 to 4 ms, through tunnels that use about two of each server's cores. Each run has a fresh cluster and lasts 60 s, with checkpoints and
expiry at work. Every answer is checked, and none was wrong or an error.

```sh
braidstream bench --node HOST:7000 --rate EIGHTH --pace-us 1000 --threads 2 --connections 2 --pipeline 4096 \
  --read-back 1 --warmup 3 --duration 60 --start-at UNIX_TIME --json part.json    # on each load machine
braidstream bench --merge part*.json
```

| Writes/s | p50 (ms) | p99 (ms) | p99.9 (ms) | Nodes' CPU a write (µs) | Links' round trip (ms) |
|---|---|---|---|---|---|
| 700,000 | 17, 16, 16 | 38, 29, 27 | 49, 38, 37 | 25 | 16 |
| 1,400,000 | 31, 28 | 287, 219 | 389, 334 | 17 to 18 | 47 to 50 |

These machines met the bound of 20 ms at no rate that was tried, down to 400,000. The round trip is the median of the links' own figures at
the end of a run. Sets of machines differ by a factor of 2, so compare figures only within a table.
[The journal](speed.md#the-release) has earlier builds on the same set.

### Beside Valkey

Both ran on another set of the same servers, a slower one, once at each rate. Valkey 9.1 had 16 shards of 3 copies with
`appendfsync always`. Its load had `--waitaof`, and `--connections 8`, which suits it better.

| Writes/s | Braidstream: p50 / p99 (ms) | Valkey |
|---|---|---|
| 100,000 | 11 / 28 | 26 / 67 |
| 400,000 | 18 / 41 | 57 / 214 |
| 700,000 | 22 / 56 | Not run |

### Through faults

These are single runs of 30 s at 1,400,000 writes/s, which is near those machines' limit.

| Fault | Result |
|---|---|
| Busy loops take half of each core of one server | It was called slow, and gave up its actives. The worst second had 88% of the rate, and there was no error. |
| A node is killed and started again, and then 300 partitions move | The rate held. Only requests in flight to that node failed. The moves took 11 s, and most seconds had a p99 of 150 to 530 ms. |

### What limits it

- **The network.** A write takes two round trips, and more packets make these tunnels slower. At 1,400,000 they
  [stall for 200 ms at a time](speed.md#where-the-tail-comes-from).
- **The slowest server sets p99.** Every client talks to every server, and a connection's replies keep their order. Actives are
  spread by count, not by load.
- **One thread** on each node logs every record and releases every reply.
- **One hot key** lives in one partition, on one thread.
- **Past 8 nodes**, requests wait a little longer for [the members' times](cluster-time-rules.md#how-it-is-kept): up to 10 ms with 48.

### For half an hour

Eight 4-core servers took 80,000 on-sale writes/s for 30 minutes, with no error. That filled three quarters of their memory limit.

| | |
|---|---|
| p99 of the median second: first and last five minutes | 16.8 and 16.9 ms |
| p99 of the whole run; slowest answer | 17.5 ms; 541 ms |
| The fullest node at the end: data, process and folder | 6.7, 7.5 and 5.1 GiB |
| The longest log, read every 30 s | 0.5 GiB |

### Memory

Resident bytes per item beyond a 16-byte key and its value, from a node's growth between 3 and 12
million items (one run each):

| Value (bytes) | 8 | 50 | 100 | 100, with expiry | 140 | 250 |
|---|---|---|---|---|---|---|
| Overhead | 55 | 38 | 29 | 66 | 59 | 91 |

The spread comes mostly from the allocator's size classes. A busy node also holds about 400 MB that
does not depend on its data, and [some mapped in advance](../docs/configuration.md#environment). [The manual](../docs/operations.md#memory-and-disk) has the bound.
