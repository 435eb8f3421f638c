# Replicas that fold

## The problem

Every on-sale write was applied three times, and two of those tables are read only after a failover. In a profile of three nodes, applying and its scheduling took about 16% of the CPU,
clearing new pages 5%, and checkpoints 4 to 9%. Most of it is wasted: a key is written about four times before a checkpoint keeps one version.

## The design

**This design has been [deleted](warm-replicas.md).** A replica appends its changes to chunks, and its items stay as they were. An image lays each key's last effect over the unwritten items.
Once that run is published, the table drops the chunks and all its items, and is what a restart would have made it. The run is an ordinary one, so no format changed, and a power cut in a fold is one in a round.

These options were weighed on paper, and not built:

| Option | Why not |
|---|---|
| Defer always | A quiet cluster would gain nothing, and pay with cold replicas, estimated sizes and slower failovers. |
| Leave the bytes in the replicator's log | It saves a copy. But a stale read would have to ask the link thread, and each append would touch a new page. |
| Defer, and apply in large groups | The replica stays warm. But it still allocates, grows and is sorted from hash order. [Groups of 200 ms](one-pace.md#a-fixed-pace) saved 4%. |
| Fold edits too | A new expiry needs the old value, and a row needs its collection's head. That is a second implementation of applying, with reads, on the checkpoint thread. |
| Give a hot partition an early checkpoint | It needs rounds of one partition, and short rounds cost disk. A hot table applies in full groups already, so it just stops deferring. |
| Keep the items that a fold did not change | Finding them is one lookup for each folded key, which is half of applying it. |

## What a replica saves

`cargo bench -p braidstream-seats --bench on_sale -- 28 ROUND_SECONDS` runs an applying and a folding replica side by side, so noise hits both alike.
These are single runs on a shared machine, in ns a write. They leave out clearing pages and writing files, and the partitions are three times as busy as at 700,000 writes/s.

| Rounds of | Apply + image | Defer + fold | Bytes of runs, three copies |
|---|---|---|---|
| 7 s | 568 + 325 | 164 + 476 | 325 |
| 14 s | 535 + 250 | 142 + 462 | 263 |
| 28 s | 523 + 183 | 136 + 414 | 224 |

**So two replicas save 0.3 to 0.5 µs a write, where the plan expected 2 to 3.**

## In a cluster

`trial/run` of `26f43b20` ran 8 nodes on 8 cores of a 32-core AMD EPYC, with files in memory and every answer checked. These runs had the design of `ff7a468b`:
rounds at 256 MiB, and 128 MiB deferred for each active. Flat out for 15 s, in three turns:

| | Thousand writes/s | CPU a write, µs | The load's | Peak memory, GiB |
|---|---|---|---|---|
| Applying | 681, 782, 763 | 11.6, 10.0, 10.2 | 2.6, 2.4, 2.5 | 8.1, 9.3, 9.1 |
| Folding | 825, 883, 529 | 9.4, 9.0, 14.5 | 2.2, 2.2, 3.6 | 8.5, 9.0, 7.9 |
| Also prefetching tasks and requests (`6cf5deb3`) | 855, 739, 588 | 9.2, 10.7, 13.0 | 2.3, 2.8, 3.2 | 8.7, 8.1, 7.9 |

The very first run paid 1.3 µs for cold memory, and in the third turn the host took cores away. Only the second pair is clean: 13% more writes. The load was 8% cheaper in it too,
so the true gain may be as little as 5%. Runs this short show no saving of memory.

One node was killed in each of these single runs:

| Offered | Cores | Replicas | Deferred at the kill, in all | Longest outage, ms |
|---|---|---|---|---|
| 500,000 | 8 | Applying | | 158 |
| | | Folding | 1.3 GiB | 228 |
| | | Folding, late in a round of 512 MiB | 4.5 GiB | 538 |
| 700,000 | 24 | The same | 4.4 GiB | 322 |
| | | Applying, while the host took cores away | | 1,024 |

The third is over the promised 0.5 s, so the bound was halved (`60d9f829`). At a peak, the busiest partitions therefore apply. After the fourth, the node loaded its 11 s of log in 3.0 s, on one core.

On three nodes that shared four busy cores, the first stale read of a partition took 0.8 ms at the median and 4.8 at most, and the second 0.6 and 1.8. Not all of those 100 partitions were deferring.

## Longer rounds

A run holds the sales, and the holds that were alive at its end. Only the second part shrinks as rounds grow, so the first doubling saves 60 bytes a write, and the next 40.
Rounds are now twice as long while most of the last one's blocks have deadlines (`48a1e83d`). Bulk loads gain nothing from waiting, and keep their short restarts.

Four times as long was not built. It would raise the folder's documented bound, and leave little to fold within the bound on a failover.

**The aim of 650 bytes is missed, and rounds cannot reach it.** In those runs the log alone took 600 bytes a write flat out, where it is mostly not compressed, and 860 to 1,330 at fixed rates, where commits are small.

## What failed, and wrong guesses

- **That applying cost 1.1 µs a copy.** In groups it costs half of that, and a fold has to do a part of the same work: decode, hash, compare and sort.
- **That folding and long rounds go together.** Whatever is deferred must be applied at a failover, on cores that are already full.
- **Prefetching** each task's slot, table and bytes, and all of each request (`6cf5deb3`), could not be told from noise. Nor could prefetching a fold's chunks (`607ff54e`): 447 and 486 ns against 524 and 427. Both were taken out.

## Limits

- A new active that had folded finds its holds on disk, and its search for overdue keys reads each block that has a deadline once. So does one that has restarted.
- An application that confirms by `PERSIST`, or writes a collection in every partition, gains nothing.
- The active is untouched: in the bench above, about 1.45 µs to evaluate and stage and 0.45 to apply, against [a roofline](one-pace.md#the-roofline) of 0.8 and 0.5.
- **Not measured:** the longer rounds together with the halved bound, in a cluster; what a round does to the p99; a handover's pause; and holds of 10 minutes. One flat-out run of 22 s with longer rounds and the old bound took 784,000 writes/s, at 10.2 µs and 11.7 GiB.
