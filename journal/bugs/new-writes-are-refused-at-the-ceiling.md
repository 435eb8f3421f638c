# A node at its memory ceiling refused writes with half of it in use

Rank 2. Fixed.

**Found by** a model that ran [the sale on eight servers](../where-the-time-goes.md), twice, with `ca2fc497` and 2 GiB a node. One run with 4 GiB had none of it. A tester of 0.8.0 had seen survivors of a kill do the same.

**How it showed.** After a dark zone's return, a server of the small rack refused about 3,000 writes a second for 44 s, for lack of memory, with 30% of its cores idle. Its process had 2,950 MiB, which is its ceiling. The node counted 1,200 to 1,650 MiB, of which 500 to 600 were indexes.

It repeats on six cores:

```sh
scripts/sale BINARY --nodes 3 --cores 5 --partitions 4096 --memory-limit '1 GiB' --sold-seats 3000000 --rest 1 --tls \
    --rate 85000 --hold-seconds 300..600 --duration 110 --faults kill --at kill=25,return=60 \
    --config 'table_threads = 6' --config 'client_threads = 4'
```

**Cause.** A build that sampled its allocations, and mimalloc's map of its arenas, showed what a process of 1,508 MiB held. The node counted about 790.

| MiB | What |
|---|---|
| 733 | Items in slabs |
| 95 | Free blocks in slabs |
| 92 | **Nothing:** a slab of 636 KiB took eleven slices of 64 KiB, and huge pages made them all resident |
| About 220 | Pages of slots, indexes, fingerprints, the block cache and small buffers |
| About 190 | Free blocks among those |
| 166 | Large buffers, as of a catch-up |

So no one leak filled it, but three things went together:

1. The slabs wasted a tenth.
2. The tables filled 13/16 of the limit whatever else the process held. A survivor thus ran within 100 MiB of its ceiling, and the buffers of any backlog took it there. Its writes then stopped, which kept the backlog.
3. Eviction frees no slab, since each has items of every table. Only a compaction does, at its very end. And its steps ran only when eviction had nothing to do, which at the ceiling is hardly ever.

**Fix.**

1. A slab has 508 KiB, and fills its eight slices.
2. The marks for eviction, rounds, the brake and the cache are parts of an **allowance**. That is the limit, or less if the waste that the last compaction left would take the process to its ceiling first. It is at least three quarters of the limit. When a node is full has not changed, nor has any bound.
3. Eviction and compaction take turns.

| One run each, on a crowded machine | Peak, of a ceiling of 1,664 MiB | Refused for memory | `TRYAGAIN` in all |
|---|---|---|---|
| `1c25f71d` | 1,864 | 8,256 | 45,832 |
| The same with the sampler | 1,669 | 0 | 189,525 |
| With the three changes | 1,587 | 0 | 12,927 |

These nodes are short of CPU too, which explains the other errors. The changes were not timed apart, and **the sale has not run on servers since.**

| Not built | Why not |
|---|---|
| Let writes go on at the ceiling, into free blocks | Values of another size would grow the process, so that is a higher ceiling. |
| Go by the waste of the moment | Eviction turns items into waste, so it would call for more eviction. |

**Cost.** A node with much waste keeps up to a quarter fewer keys in memory, and has shorter rounds.

**Tests.** `the_nodes_allocator_leaves_little_between_slabs`, `the_tables_leave_room_for_waste_that_no_compaction_removes` and `a_compaction_does_not_wait_for_eviction_to_end`.
