# Upkeep paced by its debt, and merges by level

## The problem

In [the whole sale](whole-sale.md), the first bad seconds came with the first checkpoint. Rounds and merges each had a bucket of bytes with two speeds, and six thresholds chose between those, or lifted the pace.
So they ran in bursts, of up to 300 MB/s, in steps of 2 to 3 ms. Writers were then stopped at once when memory or waste reached a bound.
Merges wrote 960 bytes for a write, over twice what checkpoints gave them.

## The limit

| For a write, over three copies | Floor | Why |
|---|---|---|
| Checkpoints | About 400 bytes, and not 173 | The log is freed after 8 to 13 s, and a hold lives 16 s on average. One that is alive then must be written somewhere. |
| Merges | About 280 bytes for the first level, and under 200 for each later one | The sales once more, and the holds that are still alive |
| Their CPU | About 1.3 µs | An estimate: 4 entries with two cache misses each, and 700 bytes copied three times |

## The controller

[storage.md](one-pace.md#the-pace-of-upkeep) has the rules. It is a function of the store's present sizes, and has no state.

| Question | Choice | The other options |
|---|---|---|
| What is handed out? | A share of the time, by the clock | Bytes a second fit only one disk and one processor. CPU time would not see a busy disk. |
| How do threads yield? | They rest between steps of about 64 KiB, where they hold no lock, and stay at nice 5. | `SCHED_IDLE` gained nothing, below. A thread cannot leave it without a privilege, and may be starved while it holds the lock that the log needs. |
| Where is the brake? | On the log's commits, for every kind of debt | At admission it would miss the two thirds of a node's changes that come from its peers. |
| What if nobody is there? | No rests, after 20 ms with no commit or lookup on disk | A fill's merges would go on at an eighth of the speed. |
| Does a deep stack slow writers? | No | No merge may be able to shorten a damaged one. |

### Measured

A quiet 32-core AMD EPYC ran `scripts/sale --faults none --rest 1 --sold-seats 12000000 --rate 300000 --duration 85`, with `fed7ea12` and switches from the environment. Each row is one run, in this order. No answer was wrong.

| Upkeep's threads | Seconds within 20 ms, of 85 | p99, ms | Worst second, ms | Checkpoints, µs a write | Merges, bytes | Peak memory, GiB |
|---|---|---|---|---|---|---|
| **Rest**, on a machine whose memory was untouched | 73 | 15.8 | 518 | 4.0 | 37 | 2.28 |
| `SCHED_IDLE`, no rests | 84 | 9.1 | 22 | 2.6 | 235 | 2.24 |
| No rests | 79 | 10.7 | 69 | 2.4 | 305 | 2.19 |
| **Rest** | 84 | 9.4 | 24 | 2.9 | 73 | 2.58 |
| `SCHED_IDLE`, and rest | 84 | 9.0 | 39 | 2.8 | 39 | 2.56 |
| **Rest** | 83 | 9.0 | 71 | 2.8 | 73 | 2.30 |

**So the rests gain little by themselves here: four or five seconds of 85, which single runs do not prove.** A prototype had cut the p99 fivefold, on nodes of one core.
These runs also flatter the rests, which had put off most of the merging until after the end. They cost a sixth more CPU in rounds, and up to 0.4 GiB more memory, since changes stay unwritten for longer.

## Merges

We built a model of sizes only: 256 partitions under the sale's Zipf weights, with rounds of 8 s, shared files, and the real rules for waste. It gave 716 bytes where a cluster had 644, and showed the cause.

The old rule merged a run once those above it were five times its size. A section is hot for 20 s, so its partition's run is large, and later ones never outweigh it.
That run stayed, with its dead holds, and kept a file alive that all others had left. Merges for space then rewrote whole stacks, sold seats and all.

| Rule, in the model | Bytes a write in 180 s | In 900 s | Of those, for space | Runs that a lookup asks | Largest files, GB |
|---|---|---|---|---|---|
| By size, at once | 716 | 1,082 | 801 | 5.0 | 28 |
| By size, paced | 568 | 840 | 490 | 5.9 | 33 |
| By size, at least eight at a time | 387 | 693 | 339 | 6.5 | 34 |
| By size, and twice the waste is left alone | 355 | 585 | 135 | 6.6 | 40 |
| The first level by count, and the rest by size | 315 | 675 | 298 | 6.8 | 30 |
| **Six of one level** | 287 | 469 | 0 | 7.5 | 23 |
| Eight of one level | 278 | 418 | 72 | 8.2 | 26 |

The last three columns are of the 900 s. A level is not stored, so no format changed. After a restart, runs are grouped by size until they have been merged.

Three nodes then ran the sale at an eighth of its size, with files and log floors an eighth as large, for 110 s. These are single runs on a busy machine, both paced, so trust the bytes.

| Rule | Merges, bytes a write | Their CPU, µs | All reads, bytes | Largest folder, GiB |
|---|---|---|---|---|
| By size | 1,111 | 7.8 | 2,009 | 1.2 |
| By level (`2f855ca6`) | 308 | 2.8 | 1,114 | 1.0 |

The second run fell behind in its last 10 s, while other programs took a third of its cores.

A pass of merges now frees a dozen files at once, of which two were kept for reuse. Up to 2 GiB are now, within 1.5 times the data (`639a3c3f`). New pages of files had been a sixth of these threads' profile. We did not time that change by itself.

## The whole sale

One run each of `1b07ce68` on the quiet machine, at 350,000 writes/s with no faults. That commit also has the new expiry, batches and workers. No answer was wrong.

| | Seconds within 20 ms | p99, ms | CPU a write, µs | Tables | Checkpoints | Merges | Reads |
|---|---|---|---|---|---|---|---|
| Holds of 5 to 10 s on an empty store | 29 of 30 | 8.4 | 24.5 | 8.6 | 1.5 | 0 | 0 |
| The whole sale | **70 of 180** | 133 | 29.5 | 16 | 4.0 | 1.7 | 1.4 |

It took all that was offered, and lost 2.6 s. **The aim of 95% of the seconds is missed.** That of 1.25 times the CPU is met, at 1.20, but a busier node also has larger batches.
A write had 442 bytes of checkpoints and 242 of merges, which were still behind at the end. The fill's merges took 10 s, where they had taken 45 to 85.

The misses begin with the first expiries, when the nodes have 11 of their 12 cores busy. Most of the added time is the tables', and was [profiled later](whole-sale.md#why-the-tables-grow-dearer).
On the node that we watched, the debt of checkpoints was at most 81% and the brake off. Its deepest stack grew by a run in each round, to 16, so merges may start too gently.

## On a disk

Three nodes on four cores shared one ext4 disk, with 6 million sold seats and 50,000 writes/s for 70 s. These are single runs on a machine with a load average over 100, and expiry and the threads had changed too.
Before, merges went on for 10 s after the fill, and 21 seconds were lost. After, they went on for 2 s, and 5 were lost. But only 9 seconds were within 20 ms, against 28. Hardly any merge fell in either sale, so **the pace is not yet judged on a disk.**

## Wrong guesses

- **That a new hold's filters were worth prefetching.** They had up to a seventh of the table thread's profile, but replicas then read each key that they replaced too. We kept a stack's filters side by side, and probed them for a whole batch at once.
  All of the runs above had the first part, and all but the last had the second. Tables took 11 µs a write either way, at 5 to 10 runs, so both were taken out. The commit is "Overlap the cache misses of the filters that a new key must ask".
- **That the many small runs made the merges dear.** It was the few large ones.
- **That checkpoints could come near 173 bytes.** In the model, rounds of 8, 16 and 32 s write 518, 444 and 362. The last would need a log four times as long, and so was not built.

## What stands in the way

- The brake follows the log's length, which falls all at once when a round ends. Under a lasting overload, the rate therefore swings within each round, in the model down to a quarter of its mean.
- An image is sorted in one step, and a manifest is written in one. For a hot partition that is tens of milliseconds.
- Expiry keeps its own pace, by the keys that arrive, and the scrubber its fixed 2.3 MB/s. The thresholds for starting a round, evicting and a full disk remain.
- All partitions reach a level at about the same time. In the model a lookup then asks 16 runs for a while, every half hour.
