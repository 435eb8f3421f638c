# One pace for a node that is short of cores

## The problem

The goal is 700,000 on-sale writes/s at a p99 of 20 ms, with 8 nodes on 8 cores in all and their files in memory (`scripts/yardstick`).
That allows 11.4 µs of CPU a write with no idle time, and about 9.5 with enough to keep queues short. 0.5.0 takes 12 to 16 flat out, and 26 at 300,000.

## The roofline

These are estimates, in µs a write over three copies. A write has two keys and a record of 173 bytes.
The profile is `perf`'s, of three nodes flat out on three cores of a busy machine, with a pace of 1 ms and no checkpoint.

| Work | Least | Why | Share of the profile |
|---|---|---|---|
| Parse and answer | 0.4 | One pass over about 300 bytes | 7% |
| Evaluate and stage | 0.8 | Three overlapped cache misses for each key | 42%, with the next two |
| Apply | 1.5 | The same on three copies, and an allocation | |
| Schedule | 0.1 | | |
| Replicate | 0.7 | Eight copies of the record, and five visits to a partition's state | 21% |
| Log | 0.3 | A checksum and a copy. Compression adds 1. | 8% |
| Sockets and wake-ups | 1.3 | 15 sends of 5 µs, 15 reads and 4 wake-ups in each node's millisecond, for 88 writes | 17% |
| New memory, checkpoints | 0.9 | Clearing 600 bytes, and writing 300 | 4% |
| **All** | **6** | 1.3 million writes/s on 8 cores | |

The profile is flat. No function has over 6%, and no line of the scheduler over 0.6%. Its hottest lines are first reads of a partition's state.

## How to read the figures

The host's other tenants change all CPU times by a third within a minute. 0.5.0 took 507,000 and 660,000 writes/s in two like runs.
The load's own CPU for a write moves with that, 3.9 and 3.0 µs, so the tables show it. It also falls a little when replies come in larger batches.

## A fixed pace

The trial took its settings from the environment. These are single runs of 8 s, in which hardly a checkpoint ran.

| Offered | Setting | Writes/s | p50 / p99 (ms) | CPU a write (µs) | The load's | Link thread waits for a core |
|---|---|---|---|---|---|---|
| 300,000 | 0.5.0 | | 4.5 / 10 | 25.8 | 4.2 | 55% |
| | No pace | | 12 / 23 | 25.5 | 4.4 | 62% |
| | 0.5 ms | | 5.3 / 10 | 23.4 | 3.0 | 29% |
| | 1 ms | | 11 / 21 | 24.1 | 3.8 | 34% |
| | 1.5 ms | | 12 / 20 | 22.0 | 3.5 | 19% |
| | **1 ms, and 2 for the port** | | 8.1 / 11 | 17.9 | 2.8 | 5% |
| 450,000, uncompressed | 1 ms | | 18 / 183 | 16.9 | 3.4 | 45% |
| | 1 ms, and 2 for the port | | 24 / 930 | 16.8 | 3.2 | 40% |
| | The same, applying after 200 ms | | 16 / 89 | 16.2 | 3.2 | 38% |
| | 1 and 2 ms, each node pinned to a core | | 8.2 / 13 | 12.4 | 2.6 | 19% |
| 700,000 on 24 cores | No pace, on a busy host | | 9.2 / 49 | 22.7 | 2.6 | 8% |
| | 0.5 ms | | 5.2 / 8.4 | 19.6 | 2.1 | 1% |
| Flat out | 0.5.0, twice | 507,000, 660,000 | 29 / 602, 32 / 373 | 15.6, 11.9 | 3.9, 3.0 | 67% |
| | No pace | 537,000 | 30 / 498 | 14.3 | 3.2 | 65% |
| | A full share for upkeep | 628,000 | 25 / 228 | 12.3 | 3.0 | 65% |
| | Also 1 ms, uncompressed | 645,000 | 30 / 241 | 11.9 | 3.2 | 44% |
| | The same at 2 ms, applying after 200 ms | 722,000 | 31 / 188 | 10.5 | 2.6 | 34% |

- **Upkeep starved.** It had half a share of a table thread, and applying is about half of the work. Flat out, both 0.5.0 and the new build refused
  25,000 to 34,000 requests in each run. With a full share none was refused.
- **A write takes eight periods**, so 1 ms is about the longest that a p99 of 20 ms allows.
- **Applying after 200 ms**, with commit notices after 100, saves about 4%. Stale reads would be four times as stale, so it was not kept.

## When to keep a pace

[An earlier pace](pacing.md) grew with the rate. That caps clients who await their replies, even beside idle cores: 400 of them get 50,000 replies a second at 8 ms each.
The kernel knows whether cores are short, so the period now follows the link thread's wait for one. It is also bounded by the number of replies that wait for commits,
so a few clients on a busy machine are not slowed.
