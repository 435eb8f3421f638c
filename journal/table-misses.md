# What a write costs the tables: cache misses

## The problem

The table stage was the largest cost of a write in [the whole sale](whole-sale.md#why-the-tables-grow-dearer): 11 to 16 µs over three copies, against 4 on an empty store. After each round, eviction also took a whole core for seconds.
The aim was half of that cost. **We gained a fifth.**

## The limit

The virtual machine gives `perf` no counters, so we timed single accesses, with builds running on the other cores. These are ns, in one run.

| A random line of 1 GiB | Small pages | Huge pages |
|---|---|---|
| Each read waits for the last | 733 | 414 |
| Independent reads | 67 | 33 |
| Prefetched 16 ahead | 63 | 18 |
| Writing 208 bytes | 205 | 110 |

So a miss that waits costs as much as 10 to 20 that overlap. Many samples fall on the prefetch instructions themselves, which suggests that address translation is the limit. What counts is then the number of different 4 KiB pages.
By reading the code, a write must touch about 40: 9 for slots, 12 for items, 8 for filters, and the rest for its table and request. At 40 ns that is 1.6 µs. Its [16,000 instructions](tables.md#the-cost-of-an-on-sale-write) take about 3 more.

## Where the time went

`perf record --call-graph dwarf` watched `efac1a78` from 55 to 83 s of a sale of 55,000 writes/s, on three nodes of one core and 500 MiB. It is one run, on a busy machine.

| | % of all samples | Why |
|---|---|---|
| The table stage | 42 | |
| Applying changes | 12.5 | 1.8 of that grew pages, five times between two splits |
| Filters | 4.5 | Three misses in a row for each run |
| Compaction | 3.9 | Memory that eviction had freed passed for waste, and every item was copied |
| Eviction | 2.9 | It rebuilt each page, freed items one by one, and began anew after a merge |
| The allocator, for items, within those | 5.1 | Its lists of free blocks run through memory that has left the cache |

Only 40 to 75% of the resident memory was in huge pages.

## Each change by itself

`cargo bench -p braidstream-seats --bench on_sale -- evict` now has the whole sale's shape. Four builds without LTO ran side by side, three times. These are µs a write.
Cores differed by a quarter, as the images show, whose code is the same in all four. So the gains in requests and evicting are certain, and **those in applying are within the noise**.

| | Requests | Applying, on a replica | Evicting | All of the tables' work | A replica's images |
|---|---|---|---|---|---|
| Before | 5.0, 5.0, 4.2 | 1.25, 1.25, 1.11 | 0.99, 0.98, 0.87 | 9.8, 9.7, 8.4 | 1.01, 0.97, 0.84 |
| Slabs (`eac79d23`) | 4.6, 3.8, 4.1 | 1.21, 1.02, 1.10 | 0.83, 0.71, 0.76 | 9.2, 7.6, 8.2 | 0.85, 0.71, 0.77 |
| And filters from one list, prefetched (`ff876a77`) | 2.9, 2.6, 3.3 | 1.08, 1.00, 1.24 | 0.77, 0.71, 0.85 | 7.0, 6.4, 8.0 | 0.78, 0.72, 0.91 |
| And eviction in place, with fewer steps of growth (`a53d7bbe`) | 3.6, 3.3, 3.2 | 1.13, 1.07, 1.05 | 0.54, 0.52, 0.50 | 7.7, 7.1, 6.9 | 0.94, 0.89, 0.86 |

| Later change | Its own gain |
|---|---|
| The slabs' bitmaps lie together (`7e1f974d`) | Not timed alone. With each in its own slab, prefetching them took 1.5% of all samples in a cluster. |
| Filters inside the table's `Disk` (`f473a8e2`) | Not timed alone. Their separate list took 0.8%. |
| Batches between stages have few sizes (`9e193b16`) | Not timed alone. Allocating them took about 1%. |
| No look-ahead at the keys of changes (`8f96365c`) | Applying took 3.14 times as long as an image without it, 3.20 with it, and 3.07 with it for small groups only. That is noise, so `5c712752` is removed. |
| Eviction is paced (`9bfb5ed7`) | It saves no CPU, and its effect on the tail was not timed alone. |

Eviction rests 20 times as long as it works at half of the limit, 8 times at 11/16, and not at all from 13/16. While cheap evictions are left, only 13/16 starts a round: otherwise the slower eviction would start one round straight after another.

## All together

A quiet machine ran `scripts/sale --memory-limit '1 GiB' --sold-seats 8000000 --hold-seconds 15..30 --shift-every 10 --duration 58 --rest 1 --faults none`, in turns, with release builds of `85ca0df9` and of these changes on top of it.
That is the whole sale's rate at half of its size. No answer was wrong.

| Three runs | Before | After |
|---|---|---|
| Table stage, µs a write | 15, 13, 15 | 10, 12, 12 |
| All CPU, µs a write | 27.8, 25.1, 26.8 | 23.2, 25.4, 24.7 |
| p99, ms | 60, 10, 14 | 7.2, 11, 10 |
| Seconds within 20 ms, of 58 | 41, 58, 54 | 58, 57, 57 |
| A node's peak memory, GiB | 1.45, 1.37, 1.38 | 1.45, 1.43, 1.45 |

For other workloads, two clusters ran flat out on the same three cores, once. The old is `efac1a78` with LTO. The new has no LTO, and has other work of that day too.

| CPU a write, µs | Old | New |
|---|---|---|
| `varied-sale` | 29.8 | 29.3 |
| `large-values` | 13.2 | 13.0 |
| `plain` | 9.4 | 9.4 |
| `counter` | 3.0 | **4.3** |

**One hot key has lost 30% of its rate, flat out, and that is not mended.** A build with the first three changes had lost nothing. In the later one, `perf` finds no batch of requests at all, though it does at 100,000 writes/s.
By reading, a flow that has once been set aside never runs in a batch, and a deep pipeline stays aside. We guess that upkeep's yielding now lets the partition's backlog fill.
Letting batches take such flows brought them back, but showed no gain in one pair of runs on a busy machine: 4.0 µs, against 3.4. It was left out, also since two tests of isolation failed with it on an overloaded machine, and were not run without it.
[Later runs](cold-connections.md#one-hot-key) did not confirm the 30%.

[The waiting room](eviction.md#measured) answered 82,000 to 86,000 requests a second alone, and 41,000 to 51,000 beside the sale, when its client had cores apart from the nodes'. `efac1a78` did the same. So it keeps about half, and owes nothing to this work.

## Options that were not built

| Option | Why not |
|---|---|
| Items in arenas of their own table, which leave memory together | A sale overwrites or deletes most items, so it needs a collector that runs all the time, and a new argument for the bound on memory. It is the way to fewer pages for items. |
| Keep all freed blocks in arrays of pointers, above mimalloc | As quick to allocate, but it cannot tell a sparse page, so a compaction still copies everything. |
| Slabs of 64 KiB | mimalloc puts eight in a page, and one would keep them all. |
| One filter of a table's evicted keys | One page for eight, but 1.5 bytes more for each key, and it cannot be built from runs that a start finds. |
| Replicas gather changes for 200 ms | Applying took 11% less in the benchmark, or 0.3 µs, and stale reads would be 150 ms older. |
| Replicas keep their holds, to be warm after a failover | All holds take half of the limit, so by arithmetic rounds would come twice as often. Evicting old holds before young ones may be cheaper. |

## Wrong guesses

- **That prefetching filters gains nothing.** Two earlier tries found that. This one is the largest gain here, and differs in not reaching each filter through its run.
- **That recycling freed blocks saves misses.** It made every put load the whole old item, which cost as many.
- **That the allocator was the limit.** It was an eighth of the stage, much of it in needless compactions.

## What stands in the way

- The stage takes 10 to 12 µs in a cluster, and the tables alone 5 to 7 in their benchmark, on a busier machine. The rest is the shard, data from other cores, and waits for a core.
- Prefetching slots, items and filters is a quarter of the stage. Only fewer pages for a write would cut that.
- A replica decodes each change three times, which is about 0.4 µs.
- Each thread that has allocated, and each size of item, can keep one slab of 636 KiB that is nearly empty.

## A second reading of the slabs

Another model read the unsafe code, and found no use after free, double free or race. [The sanitizers](unsafe-code.md#under-addresssanitizer) found none either. It found two leaks:

- A contained panic while an item is written loses its block, which pins that slab. That is now fixed: see `a_panic_while_an_item_is_written_frees_its_block`.
- After a flush, each idle worker can hold 32 slabs, about 20 MiB, outside the tables' count.
