# The performance of 0.6.0 and 0.5.0

The manual gave these figures until [the whole sale](../docs/performance.md#the-whole-sale) took their place. [figures-0.6.0](figures-0.6.0.md) holds them against the targets.

## Method

One 32-core AMD EPYC virtual machine with 128 GiB runs the nodes and the load. The nodes have the settings that `braidstream dev` gives them, and no TLS.
**Their files are in memory**, so a sync costs almost nothing. A real disk adds its sync time to every write. Give each node its own: [one shared disk](one-machine.md) cannot sustain these rates.

The on-sale has 100 events of 200 sections, both with Zipf 0.99. Buyers hold 1 to 4 seats for 5 to 10 s, on values of
50 to 250 bytes, and then confirm, release or abandon them. A write is one request that changed
something. Arrivals are random, and waits count from the intended send time. *Flat out* offers no rate, but keeps up to 32,768 requests in flight.

Valkey 9.1 runs as 8 shards of 3 copies, with `appendfsync always` and `WAITAOF 1 1`, [tuned in its favour](valkey-comparison.md).

The systems took turns, and each run had a fresh cluster and new keys. A cell lists every run in order, and bold ones missed the bound. No answer was wrong.
The machine's host is shared. In tables marked †, it was very busy during both versions' first runs, and somewhat busy during the other two of 0.5.0, which flatters 0.6.0.
[The journal](figures-0.6.0.md) has the commits, the exact commands and the targets that were missed.

## Eight nodes on eight cores

`scripts/yardstick` confines the nodes to 8 cores in all, and gives the load the others.

### For 60 seconds

```sh
scripts/yardstick target/release/braidstream --rates 350000,400000 --duration 60
scripts/yardstick target/release/braidstream --rates 150000,200000 --duration 60 --contenders valkey
```

| System | Writes/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 0.6.0 | 350,000 | 5.0, 5.2, 6.1 | 15.7, 16.3, 19.5 |
| | 400,000 | 6.5, 6.0, 5.3 | **23.9**, 18.1, 13.9 |
| 0.5.0 | 350,000 | 7.1, 5.6, 9.5 | **22.8**, 14.1, **35.1** |
| | 400,000 | 7.6, 7.1, 6.7 | **24.2**, 16.6, 19.1 |
| Valkey | 150,000 | 2.0, 2.1 | 5.1, 5.2 |
| | 200,000 | 3.0, 2.3, 2.5 | **79**, 15.6, **24.1** |
| | 250,000 | 4.0 | **432** |

Both versions reach the bound at about 400,000, and Valkey at about 200,000. The goal of 700,000 on these cores is missed.
The host was busier during 0.5.0's two misses at 350,000 and Valkey's at 200,000. The only errors were 23,000 `TRYAGAIN`s in 0.5.0's worst run.

### Flat out

```sh
scripts/yardstick target/release/braidstream --flat-out --contenders valkey
scripts/yardstick target/release/braidstream --flat-out --contenders valkey --pipeline 1 --connections 800 --duration 8
```

| Clients | System | Thousand writes/s | p99 (ms) | Thousand `TRYAGAIN`s |
|---|---|---|---|---|
| Pipelined, for 15 s | 0.6.0 | 857, 806, 772 | 145, 165, 162 | None |
| | 0.5.0 | 568, 618, 677 | 494, 317, 385 | 54, 29, 35 |
| | Valkey | 377, 326, 323 | 483, 489, 502 | None |
| 800 a node, unpipelined, for 8 s | 0.6.0 | 314, 287, 270 | 610, 905, 803 | None |
| | 0.5.0 | 258, 214, 246 | 717, 807, 643 | None |
| | Valkey | 166, 154, 149 | 1,229, 1,139, 1,311 | None |

## Eight nodes on 24 cores

```sh
braidstream compare --contenders braidstream --server-cores 24 --dir /dev/shm --rates 700000 --duration 15 --read-back 1
```

| At 700,000 writes/s, for 15 s | p50 (ms) | p99 (ms) |
|---|---|---|
| 0.6.0 | 3.0, 3.0, 3.0 | 6.1, 6.1, 5.7 |
| 0.5.0 | 2.7, 2.8, 2.8 | 5.0, 5.4, 5.2 |

## Through a rebalance and a crash

During 30 s at 700,000 writes/s, 300 partitions move, a node is killed, and it restarts 5 s later. The nodes and the load share all 32 cores.

```sh
braidstream compare --contenders braidstream --timeline --dir /dev/shm --duration 30 --read-back 1
```

| | 0.6.0 | 0.5.0 |
|---|---|---|
| The whole run's p50 (ms) | 3.1, 3.2, 3.4 | 3.1, 3.3, 3.2 |
| Its p99 | 9.4, 10.1, 10.8 | 8.5, 10.8, 9.3 |
| p99 in the second of the moves | **25**, **28**, **25** | 17, 18, 16 |
| In the second of the kill | **138**, **138**, **191** | 13, 19, 15 |
| In the worst second after the restart | **59**, **39**, **83** | **49**, **39**, **48** |
| The moves took (s) | 0.3, 0.3, 0.5 | 0.3, 0.4, 0.3 |
| Longest outage (ms) | 213, 199, 274 | 71, 63, 83 |
| Requests that lost their connection, the only error | 1,481, 1,440, 1,418 | 1,198, 1,102, 1,127 |

No other second missed the bound. A failover under this load takes three times as long as in 0.5.0. The cause was that replicas [put off applying changes](warm-replicas.md), which they no longer do.

With no cores to spare it takes longer. On 8 cores at 400,000 writes/s †, the longest outage was 1.10, 0.59 and 0.45 s. For 0.5.0 it was 9.2, 2.2 and 0.29 s.

## More nodes

The nodes and the load share all 32 cores †. One client reads for 3 s. Then the on-sale runs at 20,000 writes/s for 4 s, and again while a node is killed.

| Nodes | Version | One client's median `GET` (ms) | On-sale p99 (ms) | Outage after the kill (s) |
|---|---|---|---|---|
| 8 | 0.6.0 | 0.96, 0.43, 0.41 | **27**, 2.0, 2.1 | 0.08, 0.03, 0.05 |
| | 0.5.0 | 0.64, 0.59, 0.64 | 3.7, 2.0, 2.0 | 0.04, 0.04, 0.03 |
| 48 | 0.6.0 | 1.38, 0.49, 0.48 | **47**, 3.4, 3.1 | 0.13, 0.10, 0.07 |
| | 0.5.0 | 2.19, 1.81, 1.95 | **86**, 16, 17 | 0.16, 0.09, 0.11 |
| 96 | 0.6.0 | 1.56, 0.64, 0.63 | **60**, 13, 13 | 0.55, 0.29, 0.23 |
| | 0.5.0 | 6.01, 3.33, 3.66 | **181**, **77**, **89** | 0.59, 0.32, 0.38 |

## Import

Six million strings of 22 bytes, half with an expiry, went from three Valkey primaries into eight nodes at 809,000, 810,000 and 685,000 keys/s. Here the nodes' files were on the machine's disk.

```sh
scripts/transfers --import-keys 6000000    # needs valkey-server, valkey-cli and valkey-benchmark
```

## Workloads

Eight nodes share 8 cores, and each workload runs flat out for 6 s †. `braidstream bench --help` describes them.

```sh
scripts/yardstick target/release/braidstream --flat-out --duration 6 --workload lua
```

| Thousand writes/s | 0.6.0 | 0.5.0 | Ratio of the medians |
|---|---|---|---|
| `plain` | 1,088, 1,638, 1,258 | 770, 743, 1,045 | 1.6 |
| `hot-partitions` | 566, 758, 638 | 434, 407, 624 | 1.5 |
| `counter` | 710, 708, 702 | 1,234, 1,147, 1,188 | **0.6** |
| `large-values` | 619, 806, 814 | 717, 578, 672 | 1.2 |
| `mostly-reads`, counting all requests | 1,605, 2,077, 1,908 | 1,332, 1,640, 1,411 | 1.4 |
| `lua` | 628, 649, 624 | 180, 415, 374 | 1.7 |
| `many-connections` | 198, 289, 283 | 148, 222, 192 | 1.5 |
| `crowd`, with `--connections 2400` | 184, 228, 218 | 146, 194, 163 | 1.3 |

The only errors were `TRYAGAIN`s in 0.5.0's first runs of `plain` and `lua`.

`counter` keeps one node busy. Here that node has [one thread](workers.md#threads) for its links, clients and tables, while 0.5.0's threads can use the cores that the other nodes leave idle.
It is slower on 32 cores too: 989,000, 1,007,000 and 920,000 writes/s for 4 s, against 1,345,000, 1,282,000 and 1,213,000.

## One request at a time

Eight nodes share 8 cores †. Each client waits for its answer before it sends again. The reads and transactions run for 3 s, on 512 hash tags of which a few are busy.
[The journal](figures-0.6.0.md#method) names their client.

| | 0.6.0 | 0.5.0 |
|---|---|---|
| A write on an idle cluster (`idle`), median in ms | 2.33, 1.01, 1.05 | 1.28, 0.94, 0.99 |
| One client's `GET`, median in ms | 0.70, 0.35, 0.34 | 0.79, 0.56, 0.57 |
| 64 clients, thousand `GET`s/s | 17, 88, 82 | 21, 51, 47 |
| 64 clients, thousand transactions/s, each an `INCR` and a `SET` | 18, 47, 45 | 21, 34, 33 |

## Sudden load

Eight nodes and the load share 32 cores. Bold runs missed the bound of 20 ms.

```sh
braidstream compare --contenders braidstream --dir /dev/shm --workload jump --rates 700000 --duration 5 --read-back 1
```

| p99 (ms) | 0.6.0 | 0.5.0 |
|---|---|---|
| `jump` to 700,000 writes/s, for 5 s † | **20.1**, 8.8, 8.6 | **27.9**, 8.5, 10.6 |
| `mass-expiry` at 600,000, for 17 s | 5.2, 6.3, 5.5 | **22.1**, 5.4, 8.4 |

## Costs

Eight nodes and the load share 32 cores †. The on-sale runs at 700,000 writes/s for 25 s. A write's costs are summed over its three copies.

```sh
scripts/costs --dir /dev/shm --rate 700000 --duration 25 --idle 3
scripts/costs --dir /dev/shm --tls --duration 6    # the last row
```

| | 0.6.0 | 0.5.0 |
|---|---|---|
| CPU a write (µs) | 24, 30, 29 | 26, 24, 29 |
| Bytes a write on the links | 380, 391, 390 | 374, 379, 392 |
| The same with clients' traffic and TCP/IP headers | 962, 990, 988 | 953, 956, 987 |
| Bytes a write in the logs | 601, 681, 674 | 640, 682, 830 |
| Bytes a write in checkpoints | 241, 227, 222 | 325, 366, 398 |
| Most replication buffers on a node (MiB) | 9, 8, 8 | 23, 9, 8 |
| Peak memory of all nodes (GiB) | 10.8, 9.7, 9.8 | 13.6, 12.4, 12.3 |
| The busiest idle node's CPU (% of a core) | 4.3, 3.7, 4.3 | 3.0, 3.7, 2.7 |
| Flat out with TLS between the nodes, thousand writes/s | 990, 1,494, 1,434 | 1,004, 1,338, 1,380 |

A write costs more CPU and more log at lower rates, where batches are smaller.
In the first 15 s of `long-holds` at 300,000 writes/s, before any hold had expired, log and checkpoints took 1,230, 1,491 and 1,521 bytes a write. For 0.5.0 they took 2,597, 2,815 and 2,681.

[Followers](#followers) has the cost of `tail`.

## What subscribers cost

These figures are of a release before 0.6.0, and have not been measured again.

No write waits for a subscriber. A node with many subscribers to wake batches their messages, for 0.5 ms per subscriber and at most 50 ms.
This command subscribes to 1,000 sections of an [on-sale](separate-servers.md#the-on-sale) that other processes send, and counts the events:

```sh
braidstream bench --node HOST:7000 --subscribers 1000 --watched 7.5 --duration 90
```

The on-sale makes about 3.4 events a write, so at 400,000 writes/s those 7.5% are 100,000 events/s.

On 8 separate servers at 700,000 writes/s, 1,000 subscribers heard 103,000 events/s (`--watched 4.3`). In turns of 20 s, writes' p99 was
39, 34 and 34 ms with them, and 34, 29 and 28 without.

A million holds that lapse together reach a subscriber once each, the last after 6 s, on four nodes that share six cores.

## Followers

These figures are of a release before 0.6.0, and have not been measured again.

```sh
scripts/costs --dir /dev/shm --tls --rate 700000 --duration 10 --tail pipe    # or --tail stuck, or --backup follow
scripts/costs --dir /dev/shm --tls --rate 700000 --duration 16 --tail pipe --faults
```

The 8 nodes, the on-sale and the follower shared one otherwise idle 32-core machine, with all files in memory. Each column ran
three times, in turn, and held 700,000 writes/s. `--faults` moves 300 partitions, kills a node, and starts it again 5 s later.

| | No follower | `tail` | A stuck `tail` | [`backup --follow`](../docs/backup.md) |
|---|---|---|---|---|
| Writes' p99 (ms) | 5.8, 5.3, 10.8 | 10.4, 6.3, 7.8 | 6.4, 4.6, 6.0 | 6.9, 5.6, 8.0 |
| Worst lag (ms) | | 127, 115, 124 | | 709, 710, 717 |
| Worst lag with `--faults` (ms) | | 239, 219, 190 | | 762, 707, 737 |
| The follower's cores | | 1.3 | | 1.0 |
| Its peak memory (MiB) | | 97 to 127 | 184 to 190 | 122 to 166 |
| A node's peak `replication_buffer_bytes` (MiB) | 8 | 101 to 110 | 85 to 87 | 100 to 106 |

No run had a snapshot of missed changes. A follower takes about 170 bytes a write from the network. The buffers count allocated
capacity, which is about three times the changes held.

On [8 separate servers](earlier-scale.md#release-020), `tail` and `backup --follow` followed 700,000 writes/s together for five minutes, through a
kill and a rebalance. Neither was ever more than 1.3 s behind, or missed a change. Writes' p99 was 41 ms, against 28 in the run before
without them. With both stuck it was 35, 32 and 34 ms in runs of 20 s, against 35, 34 and 29. `tail` had an 8-core machine. On a 4-core one
it fell behind, and the backup then lost some moments of the rebalance.

A line's lag runs from its change's `time` until it is read. A backup's is the age of the time to which it is complete, and
was measured before it waited 60 to 120 ms for that time to pass.
`scripts/lag` measures both, against any cluster. A node that falls silent costs more than one that is killed, since a request to it
must time out: in one run, pausing a node put both followers 2.7 to 2.8 s behind, once.

## Backup and restore

These figures are of a release before 0.6.0, and have not been measured again.

```sh
scripts/transfers    # --dir says where the files go
```

This backs up 2 GB, in 16 million keys with 100 bytes of random text each, and restores them into a new cluster. The 8 nodes and
the command shared one otherwise idle 32-core machine. Each figure is one run, and counts only keys and values.
The restores were measured before their writes had a fence.

| MB/s | All files on one disk | All in memory | CPU time a byte: the command's, and the nodes' |
|---|---|---|---|
| A first `backup` | 1,040, 1,113, 1,177 | 789, 1,165, 1,193 | 5 and 3 ns |
| `restore` | 505, 523, 520 | 516, 574, 575 | 9 and 33 ns |

A restore writes three synced copies. The nodes wrote 1.5 GB/s, on a disk that took 1.4 to 2.7 GB/s from `dd`. On another machine of the
same kind, six such restores ran at 458 to 492 MB/s.

[Tail](#followers) has a follower's lag, and what it costs the cluster. It stores about 125 bytes for each on-sale write.

## Loading

These figures are of a release before 0.6.0, and have not been measured again.

```sh
BASE_MB=20000 LOG_MB=2500 WRITES_PER_S=200000 TMPDIR=/a/folder \
    cargo test --release --test storage -- --ignored --nocapture an_on_sale
```

The figures below are for a folder that is loaded whole, as one of 0.5.0 is at its first start. The command fills one node with 20 GB of 200-byte values, runs an on-sale on top, kills the node when its log is near its longest,
and times the restart on 8 loading threads. On a 32-core AMD EPYC virtual machine with ext4 on a virtio disk, the node held
26.1 GB in memory. Its folder reached 24.2 GB and its log 1.9 GB, and checkpoints wrote 0.2 bytes for each byte of log.

That folder, which had the unsorted layers of format 2, was loaded three times on each number of cores, with direct I/O. The on-sale's own keys are loaded too, and are not counted.

| Cores | `table_threads` | Loaded in, s | GB of the base a second |
|---|---|---|---|
| 8 | 2 | 15.0, 15.3, 17.1 | 1.2 to 1.3 |
| 32 | 8 | 12.1, 12.7, 14.1 | 1.4 to 1.7 |

The disk sets the limit. The layers load at about 2 GB/s on either, and 32 `dd` processes read the same files at 1.3 to
1.8 GB/s. The log takes the last 2 to 7 s. A virtual machine whose host is slow to give it memory takes longer: a busy one
loaded such a folder in 21 to 29 s on 8 cores. **Extrapolated**, 200 GB takes about 150 s.

Without `an_on_sale`, the command also runs random overwrites at `MIB_PER_S`, and times a hot partition's catch-up and move.
The [journal](checkpoints.md) has earlier runs of those, and what checkpoints cost an on-sale.

```sh
cargo run --release -p braidstream-log --example store_bench -- /a/folder \
    --stores 8 --megabytes-per-second 200 --seconds 8
```

This runs eight stores on one disk, and times each batch from when it was due until it is synced. Commits are only as
steady as the disk: the [journal](store-io.md) has runs.

## Three regions

`scripts/sites` runs nine nodes with delays between three racks, and silences the first rack while it checks every answer.
With `--node` it measures a cluster on other machines. These are three runs each of `--load '--rate 20000'` on one 32-core machine.
The first row had the machine to itself, with `--phase 6`. The second shared its cores, with `--phase 8`. Waits are as the client saw them, and include the script's relays.

| Round trips | Median wait | Longest that a slot had no write | Median wait without the rack | Lost writes |
|---|---|---|---|---|
| 12, 55 and 65 ms, with the far rack 0.7 s behind | 30.7 to 31.1 ms | 1.8 to 1.9 s | 136 to 138 ms | 0 |
| 1 ms (`--round-trips 1 1 1 --prefer-racks '' --lag 0`) | 9 to 27 ms | 0.9 to 1.0 s | 13 to 21 ms | 0 |

Distance also limits bandwidth. Two nodes may have 8 MiB in flight between them, and one partition or a catch-up 4 MiB. Each 20 ms of round trip adds as much again, up to four times those sizes.
At 65 ms that gives 516 and 258 MB a second. Linux's own limit is 4 MiB, so to use more, raise the last number of `net.ipv4.tcp_wmem` and `tcp_rmem` to 64 MiB.

## Libraries

How long writes stopped with [the manual's settings](../docs/clients.md#cluster-clients), in the worst of two or three runs on four nodes and two or three cores.

| Client | Kill | Freeze |
|---|---|---|
| redis-py 8.2 | 0.6 s | 2.0 s |
| valkey-glide 2.7, for Python | 1.4 s | 2.7 s |
| phpredis 5.3 | 0.2 s | 2.2 s |
| ioredis 6.2 | 0.2 s | 1.7 s |
| node-redis 6.4 | 0.4 s | 3.9 s |
| redis-rs 1.8 | 1.0 s | 3.6 s |
| valkey-py 6.2 | 0.2 s | 1.6 s |
| iovalkey 0.4 | 0.2 s | 1.7 s |
| Predis 1.1 | 0.2 s | 2.0 s |
| redis-rb 4.8 | 0.2 s | 2.2 s |
| Jedis 5.1 | 0.3 s | 1.5 s |
| redisc 1.1, on redigo | 0.3 s | 3.0 s |

## The ledger on disk

With 2.05 GB of statements on each of 3 nodes, no ledger process had more than 178 MB resident in one run, which is an 11th of its
data. That covers filling, refilling a wiped node, a kill of all nodes and reading every copy, in a test build with 64
partitions on one 32-core machine. The kernel's page cache is not counted. To repeat it:

```sh
cargo build && cargo test --test ledger -- --ignored --nocapture
```

The ledger's partitions share one redb file and its write lock, so a long write delays the others. redb reads the whole file
after a crash.
