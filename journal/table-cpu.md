# The table stage's CPU

## The problem

A write of the whole sale cost 25 µs over its three copies, against a floor of 6 to 8. The table stage had 12 to 13 of them, and the aim was 6.

## The limit

The machine has AMD Zen 4 cores, and gives `perf` no counters. So a C program timed random reads of 1 GiB, with builds running on the other cores. These are ns for each address.

| | Huge pages | Small pages |
|---|---|---|
| Each read waits for the last | 235 | 451 |
| 32 addresses at once, a line of each | 20 | 60 |
| 32 addresses at once, 16 lines of each, hinted into the first level of the cache | 607 | 523 |
| The same, read | 219 | 316 |
| The same, hinted into the second level | **125** | 224 |

By reading, a write touches about 200 lines, which is 2 µs if all their misses overlap. `callgrind` counted 20,800 instructions in the tables' benchmark, without eviction and the shard. That is 4 µs or more.

## Where the time went

`perf` watched three nodes of one core, built with LTO and frame pointers, at 100,000 writes/s. A write took 27 µs, and a turn of the shard had 16 of them. It is one run.

| | % of all samples | Of that |
|---|---|---|
| The table stage | 42 | |
| Applying, on three copies | 14.8 | Waiting for slots and items 3.0, storing 2.5, building items 1.2, and **decoding each change again 2.0** |
| Evaluating and staging | 12.2 | Commands 4.3, staging 2.5, encoding 1.3 |
| Prefetching for requests | 5.0 | |
| Taking inputs, and choosing work | 3.9 | |
| Eviction | 3.4 | |
| Expiry | 1.3 | Half of it reads the slots of every page that has a key due |
| Reading the thread's CPU clock | 0.7 | |

Two findings lay outside the tables, and help every stage.

**The first level of the cache drops hints.** Lines that had been prefetched still missed. An [earlier entry](tables.md#the-cost-of-an-on-sale-write) guessed as much, and used reads. Hints into the second level are better still.

**A release of free memory cost 15% of all CPU, and saved nothing at the peak.** It splits each huge page that has a free 64 KiB. One release of 150 MiB split 690, and they stayed split through the sale. It came a few seconds after any heavy load.
In `31b6473e`, a node whose data is over half of its limit kept its free memory, since its next writes need that again. It released only from 128 MiB below the ceiling, and so could stay there when idle, where it had fallen to the limit plus 192 MiB.
**That is reverted** (`0fdd7836`). [At full size](real-holds.md#each-step) nodes came near the ceiling anyway, kept 41 to 98% in huge pages, and gained 3% at most. And a server [refused writes at its ceiling](bugs/new-writes-are-refused-at-the-ceiling.md), which less slack can only make likelier.

## Each change by itself

Two clusters of three nodes ran flat out at once on the same three cores, so that noise hit both. These are µs a write in all threads, with LTO.

| | Before | After |
|---|---|---|
| Hints into the second level, by patching the program | 20.3, 18.8 | 18.8, 17.9 |
| The same at a fixed rate, where batches are small | 32.4 | 32.3 |
| No release, by patching the program | 18.1, with 45% in huge pages | 15.3, with 99% |
| The rule as built, with the last two changes of the next table, and other work of that hour | 24.6, with 44% | 20.7, with 99% |

The peaks of memory were 0.97 and 0.96 GiB in the first of those pairs, and 0.94 and 1.00 in the second. Later, four clusters shared the cores for 10 s, four times:

| µs a write | Hints into the first level | The second | The second only for runs of lines |
|---|---|---|---|
| `on-sale` | 26.3, 18.4, 18.1, 21.8 | 24.3, 17.0, 15.4, 18.5 | 24.3, 16.4, 17.7, 18.5 |
| `mostly-reads` | 67, 56, 69, 70 | 71, 51, 79, 67 | 69, 50, 75, 66 |

Two more pairs of `mostly-reads` were 6 and 8% dearer with the second level. So **reads may have lost about 3%**, which this machine cannot settle.

`cargo bench -p braidstream-seats --bench on_sale -- 24 4 evict` ran three builds at once on one core. These are ns a write, in one run. The changes within a row were not timed alone.

| | Requests | Applying: active, replica | All | Instructions |
|---|---|---|---|---|
| Before | 2,863 | 645, 737 | 5,548 | 20,700 |
| Numbers a word at a time, filters asked once, and fewer steps for words and keys | 2,284 | 585, 692 | 4,821 | 18,600 |
| And one decoding on each copy, and fewer steps to a page | 2,328 | 511, 601 | 4,599 | 17,000 |

**In a cluster those 17% shrink to 3% of all CPU, or less.** With huge pages on both sides, the sale took 17.1 µs for 17.6 flat out, and 35.7 for 36.0 at a fixed rate. That includes the fewer misses in a shard's turn, and the cost of fingerprints and lookups.
On an empty store nothing is cold, and one pair each gave 12.9 for 13.0 (`varied-sale`), 6.0 for 6.0 (`plain`), 13.8 for 13.7 (`large-values`), 2.2 for 2.5 (`counter`) and 44.6 for 45.4 (`mostly-reads`).

**The aim is missed.** By these ratios the stage should take about 9 to 10 µs in the whole sale. [The manual](../docs/performance.md#the-whole-sale) has the runs at full size.

## What failed

| Tried | Result |
|---|---|
| The second level only for runs of lines, and the first for single ones | No different beyond the noise, as above. One more pair gave 21.1 µs, against 20.7 with the first level alone. |
| The program's code in huge pages | 15.1 µs against 15.1. |
| No huge pages at all, to learn their worth | 23.5 µs against 18.3. |

| Not built | Why not |
|---|---|
| Make split pages whole again, with `MADV_COLLAPSE` | Each took 1.2 to 4.8 ms, in which the page is locked, and a node has 700. Few were full again. Filling the others would take memory that mimalloc never releases twice. |
| Release only whole huge pages | By its source, mimalloc splits a page anyway if each part has been free at some time. |
| One allocation for all the seats of a hold | We estimate 0.6 µs, and a third of the items' memory. It needs new unsafe code, and one seat could pin the memory of four while it counts as one. |
| Replicas append their changes, and index them only when they are elected | That is [folding](warm-replicas.md) again, at perhaps a quarter of its stall. |
| Look ahead into the next tables' changes | It hides three misses for each group, and needs a further decoding. By arithmetic that gains 0.1 µs at the sale's rate. |

## Wrong guesses

- **That the hints' gain would be in the tables.** Their benchmark showed none, and most of it is in the link stage.
- **That instructions were half of the stage.** A fifth fewer of them hardly showed in a cluster.
- **That counting a hash had become twice as slow.** The program of 0.8.0 had LTO, and its rival had not. After 60,000 fields have expired, `HLEN` takes 1.0 to 1.1 s on 0.8.0, 1.5 to 2.8 s without LTO, and 1.2 to 1.4 s with LTO and frame pointers. The rest of the gap is not traced.

## What stands in the way

- Each of a write's 2.3 keys is stored on three copies, behind three misses in a row: page, slot and item. A quiet partition has too few changes in 50 ms to overlap them.
- Every item is allocated, evicted and freed by itself.
- A new key asks every run's filter, which is three lines for each.
- A node that comes near its ceiling still loses its huge pages, and the kernel mends only 100 MiB a minute.
