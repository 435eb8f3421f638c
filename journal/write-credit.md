# Grants from the disk's own node, in place of the pace

**The problem.** The [pace](write-pace.md) guesses other nodes' queues from this node's commits, and cannot tell a late disk from a full one. Two known issues pull its starting value
in opposite directions: [full disks](bugs/new-loader-fails-small-writes.md) and [late ones](bugs/new-pace-collapses-on-slow-commits.md).

**The outcome.** Grants were built and measured, and the pace stays. Grants are much better on full disks, no better on late ones, and worse on narrow lines. Both issues remain.

## What was built

- Each node times its own commits. One of up to 32 KiB shows the disk's delay, and what a larger one takes beyond that shows its bandwidth.
- The disk's window is 250 ms of that bandwidth. Ten times a second the node shares it equally among those that write there, by a new link message.
- A node may have uncommitted the median of the grants that it uses, and no more than its links' bursts show that the lines carry in 250 ms.

| Commit | Variant |
|---|---|
| `8646d46b` | As above. The tables below measure this one. |
| `36f68d9d` | A busy disk has no small commits, so this also infers the delay from commits of two sizes. In one run on a busy machine, with syncs 300 ms late, it stored 261 values against 265. |
| `eb71a2cc` | The first, with at most 9 MB granted on account of delay. In two such runs no write was `AMBIGUOUS` at 300 ms, but it stored only 223 and 230. At 500 ms, up to 8 small writes still were. |

Admission by each partition's own copies was not built, nor were probes that force a small commit.

## On real nodes

Three nodes on one 32-core AMD EPYC virtual machine, with slowed disks. For 10 s, 32 connections write values of 500 kB, and 8 write 100 bytes. Each cell has three runs, made in turns.

```sh
cargo test --release --test sick_nodes measure_a_loader -- --ignored --nocapture
```

| Disks | Design | Large: stored | Large: `AMBIGUOUS` | Small: p50, ms | Small: errors |
|---|---|---|---|---|---|
| 4 MB/s | Pace | 78, 73, 72 | 6, 13, 6 | 1,116, 988, 1,180 | 50, 178, 153 |
| | Grants | 82, 78, 78 | 0, 4, 0 | 738, 739, 804 | 0, 64, 0 |
| 10 MB/s | Pace | 210, 206, 214 | 0 | 791, 892, 741 | 0 |
| | Grants | 210, 210, 208 | 0 | 287, 287, 287 | 0 |
| 40 MB/s | Pace | 733, 741, 743 | 0 | 396, 379, 405 | 0 |
| | Grants | 781, 751, 736 | 0 | 337, 223, 337 | 0 |
| Syncs 300 ms late | Pace | 272, 269, 251 | 0 | 887, 901, 595 | 0 |
| | Grants | 240, 242, 234 | 16, 19, 19 | 899, 895, 903 | 49, 0, 25 |
| Syncs 500 ms late | Pace | 95, 97, 124 | 0 | 987, 987, 988 | 0 |
| | Grants | 117, 119, 122 | 44, 28, 25 | 1,506, 1,487, 1,489 | 35, 0, 0 |
| The same, from the load's start | Pace | 96, 107, 103 | 0 | 987, 987, 988 | 0 |
| | Grants | 121, 118, 66 | 32, 32, 0 | 1,496, 1,495, 985 | 10, 51, 0 |
| Not slowed | Pace | 10,120, 9,968, 9,452 | 0 | 8, 9, 10 | 0 |
| | Grants | 10,047, 9,862, 9,836 | 0 | 8, 9, 9 | 0 |

`scripts/yardstick --flat-out --duration 8` cannot tell them apart: 542,000, 708,000 and 610,000 writes/s with the pace, and 602,000, 709,000 and 744,000 with grants.

## In the simulator

`cargo run --release -p braidstream-sim --example heavy_writers` runs the same load for 8 s. Each cell has two seeds.

| Case | Stored: pace | Grants | Small writes' p99, ms: pace | Grants |
|---|---|---|---|---|
| Disks of 4 MB/s | 59, 66 | 69, 66 | 1,480, 1,436, and 4 and 17 failed | 752, 796 |
| Disks of 10 MB/s | 173, 179 | 174, 172 | 1,178, 1,181 | 297, 308 |
| Disks of 40 MB/s | 665, 659 | 663, 660 | 469, 479 | 294, 320 |
| 8 nodes, disks of 10 MB/s | 405, 403 | 401, 401 | 1,130, 915 | 427, 404 |
| Syncs of up to 300 ms | 486, 516 | 468, 534 | 782, 864 | 761, 653 |
| Syncs of up to 600 ms | 145, 228 | 231, 240 | 1,299, 1,115 | 1,288, 1,399 |
| 10 MB/s, and up to 300 ms | 106, 118 | 90, 99 | 1,274, 1,173 | 951, 1,203 |
| Uplinks of 3 MB/s | 71, 74 | 66, 66 | 82, 85 | 69, 85 |
| Uplinks of 10 MB/s | 248, 274 | 232, 270 | 60, 66 | 54, 56 |

Once actives were placed by load, the last variant failed two scenarios: `a_loader_that_outruns_the_uplink_delays_only_itself`, with `AMBIGUOUS` writes, and
`a_node_with_a_narrow_downlink_gives_up_its_actives`. So did seed 1862, in which a node with a slow disk kept an active. None of these was traced.

## Wrong guesses

- We expected late disks to gain the most. With syncs of 500 ms a write takes two or three of them, so it is near its deadline with no queue at all.
  The failures came in the runs that wrote about 64 MB or more. We suspect the further syncs of a new log segment, but did not trace that.
- The simulator at first showed grants as the better design nearly everywhere. It did not show their failures on late disks.

## What to try next

Keep the pace, which needs no model of the lines, and use the owner's measurement only to choose its period: 250 ms unless the disks say that they are late. That might keep the gain on full disks.
