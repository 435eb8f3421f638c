# Figures of 0.2.0 and 0.5.0

The manual gave these until [0.6.0 was measured](figures-0.6.0.md). They are of 0.2.0, unless a row says otherwise. One 32-core AMD EPYC virtual machine ran 8 nodes and the load.
The nodes shared one disk, which took about 12 GB at 1.4 GB/s, and then about 0.45 GB/s. Bold runs missed a p99 of 20 ms. No answer was wrong.

## Against 0.2.0

Each request waits until most members have [told their time](../docs/guarantees.md#time). The other figures on this page are from 0.2.0, which did not.
These are three runs of each version in turn, at 700,000 writes/s with every answer checked:

```sh
scripts/costs --rate 700000 --duration 12 --dir /dev/shm    # files in memory
scripts/costs --rate 700000 --duration 12 --faults          # on disk, with a rebalance and a kill
```

| Run | Version | p50 (ms) | p99 (ms) | Nodes' CPU a write (µs) |
|---|---|---|---|---|
| In memory | 0.2.0 | 5.0, 3.3, 2.9 | 14.1, 9.7, 10.9 | 27.6, 25.9, 26.3 |
| | 0.5.0 | 3.1, 4.7, 5.0 | 7.5, 12.0, 12.1 | 28.8, 27.0, 26.4 |
| With faults | 0.2.0 | 7.5, 11.5, 12.1 | 21.2, 27.8, 30.1 | |
| | 0.5.0 | 13.6, 11.6, 14.3 | 36.4, 26.6, 35.8 | |

The machine's host was busy, so the runs vary more than the versions do. [A quieter one](../journal/final-check.md#the-cost-on-a-quieter-host) gave lower figures for both. The only errors were connections lost in the kill.

## For 60 seconds

```sh
braidstream compare --rates 700000,900000 --valkey-rates 170000,200000 --read-back 1
```

| System | Writes/s | p50 (ms) | p99 (ms) | Nodes' CPU a write (µs) |
|---|---|---|---|---|
| Braidstream | 700,000 | 9.2, 8.3, 8.6 | **43**, **209**, **36** | 25 to 26 |
| | 900,000 | 23, 51, 18 | **2,200**, **10,000**, **446** | 20 to 21 |
| Valkey, on another machine of this kind | 170,000 | 13 | **20.5** | 47 |
| | 200,000 | 12 | **21** | 41 |

This machine met the bound at neither rate, and shed load in the first two runs at 900,000. Its host took 2 to 5% of the cores' time.
At 700,000 the nodes write 0.6 GB/s of log and checkpoints, which is more than the disk sustains. Runs that
[end before it slows down](#workloads), or that [keep their files in memory](earlier-performance.md#followers), have a p99 of 5 to 11 ms at that rate.
Give each node a disk of its own.

## Through a rebalance and a crash

In one run of 30 s at 700,000 writes/s, 300 partitions move, a node is killed, and it restarts 5 s later.

```sh
braidstream compare --timeline --contenders braidstream --duration 30 --repeats 1 --read-back 1
```

| | |
|---|---|
| The whole run: p50 / p99 (ms) | 5.0 / 19 |
| The moves (s) | 0.4 |
| p99 in their second (ms) | 29 |
| The same in the second of the kill | 22 |
| The same in the worst second after the restart | 42 |
| Longest wait of any write (ms) | 99 |
| Requests that lost their connection, the only error | 1,090 |

## Import

Six million strings of 22 bytes, half with an expiry, went from three Valkey 9 primaries into eight nodes at 932,000, 986,000
and 984,000 keys/s, the first scan included. All ran on one otherwise idle 32-core machine, with the nodes' data on its disk.
That was before `import` had its fence and its count of distinct keys.

```sh
scripts/transfers --import-keys 6000000    # needs valkey-server, valkey-cli and valkey-benchmark
```

## Workloads

Each ran twice. The highest rates that hold the bound were not searched for.

```sh
braidstream compare --contenders braidstream --workload jump --rates 700000 --duration 8 --repeats 2 --read-back 1
```

| Workload | Writes/s | p50 (ms) | p99 (ms) | Nodes' CPU a write (µs) |
|---|---|---|---|---|
| `hot-partitions` | 500,000 | 3.5, 3.0 | 8.1, 6.0 | 27, 27 |
| `counter` | 1,250,000 | 97, 2.1 | **167**, **79** | 3.7, 3.4 |
| `many-connections` | 300,000 | 7.7, 16 | **313**, **1,376** | 51, 47 |
| `large-values` | 400,000 | 4.7, 4.0 | 9.2, 9.0 | 34, 34 |
| `jump` | 700,000 | 4.4, 5.3 | 7.9, 10 | 26, 25 |
| `mostly-reads` | 2,000,000 requests | 4.5, 5.8 | 12, 13 | 9.1, 8.6 a request |
| `lua` | 480,000 | 3.7, 4.1 | 6.3, 7.2 | 39, 38 |
| `mass-expiry`, for 18 s | 600,000 | 5.0, 6.2 | 8.7, 12 | 29, 28 |
| `idle`: one write at a time | 20 | 1.1, 1.2 | 1.9, 1.9 | |

One thread evaluates all of a key's requests, and `counter` is at its limit. `many-connections` is at the machine's limit, and
the host took about 5 and 9% of the cores' time during its runs. At 200,000 writes/s, for 5 s on another machine of this kind, its p99 was 4.5 ms.

## A crowd of connections

`crowd` makes holds with a Lua script, without pipelining. It has 10,000 connections a node by default. These runs have
2,400, or 19,200 in all, because the machine allows a process 20,000 open files.

```sh
braidstream compare --workload crowd --connections 2400 --duration 8 --repeats 1 --read-back 1 \
  --rates 150000,250000 --valkey-rates 40000,80000
```

| System | Writes/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Braidstream | 150,000 | 2.8 | 5.4 |
| | 250,000 | 5.6 | **100** |
| Valkey, [durable](../docs/performance.md#method), on another machine of this kind | 40,000 | 11 | 17 |
| | 80,000 | 14 | **27** |

Braidstream held 3.75 times the rate that Valkey held, and 1.9 times the one that it missed.

## Costs

```sh
scripts/costs --duration 8 --idle 6 --rate 700000
```

| What, in one run | Measured |
|---|---|
| An idle node's CPU | 1.5% of a core on the quietest node, 2.5% on the busiest |
| Bytes a write, at 700,000 on-sale writes/s | 384 on the links; 975 with clients' traffic and TCP/IP headers |
| Replication buffers then | At most 9 MiB a node |

`--tls` adds TLS between the nodes, whose cost has not been measured on this build. [earlier-performance](earlier-performance.md#followers) has the cost of `tail`.
