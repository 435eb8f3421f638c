# One pace for a node that is short of cores

The pace has been deleted. [One loop](one-loop.md) took its place.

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

`4482da7a` took its settings from the environment. These are single runs of 8 s, in which hardly a checkpoint ran.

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

The log also stops compressing while its disk is quicker than the compressor. That was 5% of the profile, and was not timed alone.
It helps files in memory, and perhaps the quickest drives. Other disks compress as before.

## The result, and three more trials

**The goal is missed, and no gain in rate over 0.5.0 is shown.** "Paced" is the design of `6c430681`. These are single runs of 12 to 16 s on one machine, with no wrong answer.
A checkpoint began in each, except in two of 0.5.0's: at 300,000, and the first flat out. The trials were:

- **One loop.** While the node keeps a pace, its one table thread takes the links' and the port's turns whenever it has no job.
  Their own threads take a turn that is 0.5 ms late, or 2 ms where the table says so.
- **Slices.** Time slices of 1 ms, with the checkpoint and headroom threads as batch threads at nice 10.
- **Pinned.** Each node has one core to itself.

| Offered | Build | Writes/s | p50 / p99 (ms) | CPU a write (µs) | The load's | Refused |
|---|---|---|---|---|---|---|
| 300,000 | 0.5.0 | | 4.8 / 11 | 25.5 | 4.0 | |
| | **Paced** | | 7.5 / 14 | 22.0 | 3.0 | |
| | One loop | | 5.6 / 12 | 22.7 | 3.1 | |
| 450,000 | **Paced** | | 12 / 65 | 16.8 | 3.0 | |
| | Slices | | 11 / 21 | 16.8 | 3.2 | |
| | Slices, pinned | | 9.7 / 121 | 14.8 | 3.1 | |
| | One loop | | 13 / 29 | 16.6 | 3.3 | |
| | One loop, period fixed at 1 ms | | 13 / 34 | 16.6 | 3.1 | |
| | The same, and slices | | 9.8 / 17 | 15.7 | 2.8 | |
| 600,000 | Slices | 584,000 | 18 / 1,614 | 13.1 | 2.5 | 34,000 |
| | Slices, one loop at 1 ms | | 17 / 80 | 13.1 | 2.7 | |
| | The same, 2 ms late | | 17 / 60 | 12.9 | 2.6 | |
| Flat out | 0.5.0, twice | 500,000, 661,000 | 29 / 565, 26 / 377 | 15.9, 11.9 | 3.9, 2.9 | 78,000, 22,000 |
| | **Paced** | 667,000 | 35 / 179 | 11.8 | 3.0 | |
| | One loop | 666,000 | 35 / 156 | 11.9 | 3.0 | |
| | One loop at 1 ms, 2 ms late | 731,000 | 35 / 145 | 10.8 | 2.7 | |

- **What is gained** is behaviour under overload: no refusals, and a p99 of a half to a third. Most of that came with the share for upkeep.
- **What it costs** is about 3 ms at 300,000, for a saving of CPU that is within the noise.
- **Pinning** looked like the best change in the first trial. With checkpoints it has the worst tail at 450,000, probably because the busiest node can borrow no core.
- **One loop and slices** look worth having, and are not merged. Together they were the only run that held 450,000.

Three later turns with 0.5.0, in the table below, agree. The host was busy in the third run of `43d34766`. Flat out, the paced build took 1.11, 1.10 and 0.92 times as much.
At 375,000 its median was 3 to 7 ms longer, and it met the bound once, where 0.5.0 did twice. So the pace by itself has not earned its place:
if one loop and slices do not make it win, take it out. An idle write was also about 0.1 ms slower. No pace runs then, and the cause was not looked for.

| Load | Build | Writes/s | p50 (ms) | p99 (ms) | Answered with `TRYAGAIN` |
|---|---|---|---|---|---|
| Flat out, 10 s | 0.5.0 | 594,000, 629,000, 556,000 | 26, 27, 28 | 418, 348, 532 | 44,000, 32,000, 32,000 |
| | `43d34766` | 659,000, 693,000, 509,000 | 32, 29, 46 | 209, 205, 213 | None |
| At a rate, 18 s | 0.5.0 | 375,000 | 6.8, 5.8, 6.9 | 24, 13, 16 | None |
| | `43d34766` | 375,000 | 10.6, 8.9, 14.1 | 20.4, 16, 30 | None |
| `idle`, 3 s | 0.5.0 | 20 | 0.90, 0.98, 0.93 | 1.4, 1.9, 2.6 | None |
| | `43d34766` | 20 | 1.04, 1.04, 1.25 | 1.5, 2.2, 2.2 | None |

## Wrong guesses

- **That small batches were the main cost.** They are at 300,000, where the nodes use all the CPU that they find. But 0.5.0's batches grow by themselves
  as it nears its limit, so a pace cannot raise that limit by much. Twice the rate needs half the work for each record.
- **That scheduling a request is dear**, so that one job for a run of requests would save 1 µs. Most of the scheduler's samples are cache misses on tables and keys, which such a job would have too.

## Not built

Acknowledging and journaling whole frames would remove a part of the link thread's 21%. A replica would still visit each partition's state to check and keep a record,
and the active to commit it. In a later profile checkpoints took 9%, and applying changes at least as much. Replicas that fold and longer rounds should therefore come first.

## In detail

This describes commit `121f299e`.

### Checkpoints

A round starts when the log reaches 256 MiB or a sixteenth of the data, plus up to a third at random. Each restart counts as 128 MiB of that. It also starts
when that much data, and an eighth of the whole, has been deleted. It adds a layer to each partition that has changed,
the least recently written first, and frees the log as it goes. Under load, rounds follow each other without a pause.

Beside runs, a round waits for at most 512 MiB of log plus that third. It always waits that long if most blocks of the last round had keys with an expiry, since fewer holds then reach the disk. [The log's bounds](#the-pace-of-upkeep) count at most 4 GiB of data. A round also starts at once while memory is short, when it would write a quarter of the [disk's room](merges.md#space),
and after 2 s when the disk has no room or a run has arrived. A partition that has runs gets only deltas and carried entries: [merges](merges.md#which-runs-are-merged) take the place of whole images.

| Layer | Holds | Written when |
|---|---|---|
| Delta | The items and tombstones that changed since the last layer | Usually |
| Whole image | Everything. It replaces the stack. | The stack is 2 to 3 times the partition's size or has 64 to 127 layers, or it is idle in files that are three quarters dead, or the files are 1.5 times the data plus 256 MiB. In the last case the oldest images go first, and only enough of them. |
| Carried entries | The partition's own entries, copied out of the log | The copy has given no image while the log grew by a quarter of a round: it is receiving a snapshot, or its table has hung. Or its table failed after it was asked for one. |

When such a copy's stack is due to be replaced, it gives a whole image of what it had before the snapshot, and only the
snapshot's entries are carried. A hung table's layers and entries are copied into one layer.

A delta needs the tombstones since the last layer, so tables keep them.

Each finished file is published by replacing the manifest, once the log is synced past its layers. A restart resumes the
round and repeats at most one file. Three frozen images wait behind the one being written. A round that is [behind](#the-pace-of-upkeep) asks ahead for up to a 64th of its images more.

### The pace of upkeep

Rounds and merges work in small steps, and rest between them. Each has a **debt**, which is the highest of its rows here, and rises evenly from one column to the next.

| Work | By | 0%: it runs an eighth of the time | 100%: it never rests | 200%: writers are slowest |
|---|---|---|---|---|
| Rounds | The log | 256 MiB, or 512 beside runs | 768 MiB plus a fifth of the data | Another 512 MiB and an eighth of the data |
| | Memory in use | 10/16 of the limit | 13/16 | The limit, if a round would free much |
| Merges | The deepest stack | 8 runs | 28 runs | |
| | The checkpoint files | Half of [their bound](merges.md#space) | 7/8 | That bound |

Below 90%, both all but stop for up to 4 s while most requests wait 8 ms or more, as after a failover.
Neither rests on a tight disk, or while nobody commits or reads from disk. Nor does the image of a partition with a sixteenth of the data, since it keeps overwritten values in memory.

Above 100%, a node of four cores or more encodes images on further threads, and the **brake** slows the log, down to 16 MiB/s or one commit in 250 ms. That is not held against the disk, and holds up no round: the log commits at once what a round waits for, but the node acts on that only in its turn. `top` shows the debt and the brake, as do
`braidstream_checkpoint_debt_percent`, `braidstream_merge_debt_percent` and `braidstream_brake_percent`.

After another 256 MiB the log is **full** if the folder, without the checkpoint file being written, also takes 1.75 GiB plus 2.5 times the data. Deleted data counts until the log that was written beside it is freed.
Until a round has freed some of it, the node acts as if its disk had hung: it confirms nothing, refuses requests with `TRYAGAIN`, and is [slow](../docs/operations.md#slow-and-busy-nodes), so its partitions go on without it.
