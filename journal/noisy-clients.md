# Noisy clients

One partition's trouble must not reach the others. That held on the wire, but four costly clients
showed that it did not hold inside a node. Four examples say little about the next client, so
`tests/isolation` runs those and more beside an on-sale, and watches only from outside.

## How it measures

- The noisy client uses a partition that has none of the on-sale's sections. So every error and wait
  of the on-sale is another partition's. Sharing one would mix in the waits behind that partition's
  replies, which keep their order on a connection. That case is not measured.
- The gap is the longest that any write waited, from when it was due. Probes add lone writes of
  8 KiB, and read each from both replicas for the lag.
- A complaint is anything that `status` says against a node, or any failover.
- Growth is the largest rise of a node's peak resident memory, with the on-sale's own.

## Figures

Eight nodes and 300,000 writes/s for 8 s, one run each. The 32 cores were shared with other work: the
load was 17 to 27 for the old node, and 65 to 110 for the new. So the new gaps are upper bounds;
[the quiet run](#on-a-quiet-machine) is below. Each cell is errors, gap in ms and lag in ms.

| Noisy client | `d611409` | New node, first run |
|---|---|---|
| None | 0, 55, 28 | 0, 95, 86 |
| 1,000 scripts that join strings | 72,063, 9,895, 2,319 | 0, 185, 111 |
| A script with 60,000 similar arguments | 16,389, 8,955, 8,968; node down | 0, 251, 164 |
| A script that repeats nothing | 16,390, 25,071, 25,074; node down | 0, 80, 74 |
| 1,000 `HSET`s on 2,000 fields | 0, 309, 253 | 0, 45, 55 |
| 200 `GET`s of 8 MiB | 21,295, 2,654, 1,873; nodes down; grew 3.2 GiB | 0, 47, 54; grew 385 MiB |
| 100 connections of endless scripts* | 63,957, 10,878, 1,563 | 2,499, 966, 219 |
| Endless scripts on all partitions | 1,895,049, 9,830, 2,986 | 252, 430, 123 |
| Connections that never read* | 12,785, 2,244, 2,080 | 0, 444, 452; grew 916 MiB |
| `SET`s of 8 MiB | 0, 138, 176 | 0, 102, 107 |
| Endless scripts on replicas | 61,538, 8,191, 1,533 | 0, 52, 54 |
| `SCAN` and `DBSIZE` | 0, 164, 29 | 0, 144, 117 |
| Searches of a long field | 64,449, 9,830, 1,626 | 0, 1,155, 332 |
| Transactions of 50,000 `SET`s | 0, 88, 77 | 0, 1,335, 461 |
| Connection churn | 50,002, 10,027, 1,543 | 24, 3,112, 779 |
| Scripts that compile slowly | 90,534, 12,648, 12,391; node down | 189,024, 11,010, 1,688; node down |
| Long listings of the cluster | 0, 40, 29 | 514, 3,637, 427; a slow disk |

\* Made costlier between the two runs. The last five rows ran at the highest load.

| Dead nodes | `d611409` | New node |
|---|---|---|
| 75,000 `GET`s in one write, with no majority: the last answer | 7.1 s; 51,000 late | 1.8 s |
| Two of 8 dead: p99 of other partitions' writes on shared connections | 1,496 ms | 47 ms |

## What the runs changed

| Seen | Cause | Change |
|---|---|---|
| Slow compiles stopped a node's clients | They run on a client thread, whose turns were bounded only by requests | A turn ends after 1 ms, and connections with long turns share half of the thread |
| The same again, on a starved machine | We judged a turn by wall time, so polite connections looked costly, and one was served in each round | CPU time confirms a long turn, and quick ones go together |
| A crowd on one partition got others refused | Most likely its waiting requests filled the thread's limit, past which only idle connections were read | A connection may hold 1/128 of what is left of the reserve. Our first try, 1/16, left 7 requests beside 100 connections |
| Clients that never read cost 444 ms | Most likely the copying of their replies, 256 MiB at once | A long reply is sent from the buffer that it came in |
| A script got other requests to its partition refused | A table counted as stuck after 100 ms, too near a script's limit | 200 ms, and [later 750](node.md#a-job-that-turns-out-to-be-slow) |
| `status` called a node overloaded | One client's queue dominated the mean wait | Each partition counts once |

From reading the code, we also expected clients that never read to use up the memory for large
replies. The probes' 8 KiB still fitted. A reply is now kept only while four of its size would fit,
which leaves room for smaller ones. A reply as large as theirs can still wait until they are closed,
after 10 s.

## After those changes

The rows that had failed, run again at a load of about 60. The last change in the table came later.

| Noisy client | Errors, gap, lag |
|---|---|
| A script with 60,000 similar arguments | 0, 82, 55 |
| Connections that never read | 0, 42, 46; grew 512 MiB |
| Searches of a long field | 0, 62, 45 |
| Transactions of 50,000 `SET`s | 0, 77, 52 |
| Connection churn | 0, 81, 81 |
| Long listings of the cluster | 0, 123, 107 |
| Scripts that compile slowly | 0, **337**, 340 |
| Endless scripts on all partitions | **3,051**, **585**, 199 |
| 100 connections of endless scripts | **16,696**, **2,228**, 299; called overloaded |

So three still missed the bounds, and the share of the reserve did not cure the crowd. Its 200,000
requests were refused and sent again at 360,000 a second, and kept the client threads at their limit.
Only the on-sale's pipelines got errors, not the lone probes, which points at that limit. A
connection's window now narrows with each request that is refused as overdue. With scripts
on all partitions, a write can wait for several scripts on its own partition, and the machine had no
cores to spare for them.

## On a quiet machine

One run of `cargo test --release --test isolation -- --ignored --nocapture`, with the narrowing window and the 32 cores to
itself. No other client got an error, and `status` complained of no node.

| Noisy client | Others' p99 (ms) | Gap (ms) | Lag (ms) | Growth (MiB) |
|---|---|---|---|---|
| None | 32 | 66 | 47 | 458 |
| Scripts that join strings | 20 | 39 | 44 | 562 |
| Script with similar arguments | 13 | 36 | 34 | 574 |
| Script that repeats nothing | 59 | 147 | 41 | 504 |
| HSETs on 2,000 fields | 11 | 21 | 29 | 384 |
| GETs of 8 MiB | 24 | 82 | 65 | 384 |
| 100 connections of endless scripts | 18 | 51 | 68 | 256 |
| Endless scripts on dozens of partitions | 30 | 89 | 98 | 671 |
| Endless scripts on all partitions | 93 | 204 | 59 | 560 |
| 96 connections that never read | 55 | 118 | 40 | 526 |
| SETs of 8 MiB | 60 | 156 | 177 | 934 |
| Endless scripts on replicas | 11 | 27 | 32 | 354 |
| SCAN and DBSIZE | 18 | 42 | 29 | 256 |
| Searches of a long field | 17 | 31 | 29 | 384 |
| Transactions of 50,000 SETs | 15 | 31 | 37 | 384 |
| Connection churn | 27 | 70 | 36 | 384 |
| Scripts that compile slowly | 49 | 165 | 169 | 384 |
| Long listings of the cluster | 18 | 49 | 31 | 384 |

With two of 8 nodes dead, other partitions' writes on shared connections had a p99 of 4.7 ms.

## Not covered

Hundreds of new connections, each with a slow script on a partition of its own, look like polite
clients until each has run once.

## Why the short tests failed now and then

- **A pause was not yet a pause.** `SIGSTOP` takes effect when a thread next runs. On a busy machine a "paused" node still
  confirmed a read, which the test took for a lone node's answer. `Cluster::pause` now waits until the node has stopped.
- **A saturated disk.** With other programs writing hundreds of MB/s, syncs took 270 to 550 ms on the nodes, and `status`
  rightly called them overloaded. Excusing that complaint would also excuse a noisy client that causes it. So with `PRIVATE_DISKS` set,
  each node has its own disk: a folder in memory, which the shim holds to 200 MiB/s. The noise can still saturate that. Without it,
  as in CI, the tests use the real disk, whose syncs take time.
