# Where the slowest requests came from

At 700,000 on-sale writes/s the median was 3 ms, but random seconds had a p99 of 20 to 100 ms. Hot
partitions and unpipelined connections were worse. We had a list of suspects, and nearly all were wrong.

A CPU profile shows none of this. What worked was tracing only the slow events, with the kernel's
tracepoints: any thread that went several milliseconds without a system call, where it was meanwhile,
and on which core. The figures here are single runs on one 32-core virtual machine with a noisy host,
unless a row says otherwise. [performance.md](../docs/performance.md) has the repeated ones.

## The core that takes the disk's interrupts

Every slow stretch of a hot table's thread had the block driver's functions in it, and every slow turn
of a load thread began on core 31. The virtual disk has one queue, whose 35,000 writes a second all
complete on that core. The scheduler counted it as 84% idle, and left busy threads there at half speed.

| p99 (ms) | All cores | Without core 31 |
|---|---|---|
| `hot-partitions` at 500,000 writes/s | 47 | 5.2 |

The options were to tell operators to pin the nodes, to sync less often, or to have the program stay
off such a core. A default should be right, and fewer syncs cost every write. So a process with 16 cores
or more gives up one that has taken over half of all device interrupts. Where interrupts are spread out,
that does nothing. `compare` passes its cores on to both systems.

Wrong guesses: one table's growth or checkpoint, for hot partitions; too few client threads, for
unpipelined connections.

## The load generator

With 4,096 unpipelined connections, p99 was 18 to 104 ms at any rate. The load's threads were over half
busy, so one that landed on that core fell behind, and the wait counted against the cluster. Twice the
threads took p99 at 100,000 writes/s from 44 to 7.6 ms. The load also took its own page faults. It now has
more threads, and the same headroom as a node, whichever system it measures.

We had ruled the load out, because Valkey showed no such tail with it. But Valkey ran at lower rates.

## Headroom that missed

The first touch of a huge page takes 4.4 ms here, and [a thread](tables.md) is meant to take it in
advance. Yet table threads took 357 faults in 15 s. Their addresses showed three holes:

- The 64 MiB probe covers three of the allocator's chunks, not two, and a thread may take any of them.
- The first chunks of the heap lie before the first probe, and are used last.
- Nothing was mapped until the heap had moved, so a cluster's first second had a p99 of 30 to 100 ms.

Mapping 160 MiB on each side of the probe closed them: in 45 s, no sample found another thread in a
long first touch. Mapping only further ahead had left the second hole. We did not build the exact
alternative, our own arena with a commit callback, since it needs far more unsafe code.

The headroom thread had a cost of its own. It holds a lock that `mmap` needs, and the compressor got its
memory from the C library, so the log thread stalled for 5 to 16 ms whenever frames changed size. With one
allocator for both, the first second of a jump to 700,000 writes/s went from 21 and 28 ms to 8 and 7.

## A node's return

Three seconds had a p99 of 23 to 74 ms. We suspected the senders of the snapshots. It was the receiver:
its turns took 8 to 11 ms while it absorbed them, and it was given its actives back meanwhile. It now gets
them half a second after its last copy has caught up, and absorbs in prefetched groups. It also loaded on
32 threads, beside seven other nodes; it now takes four for each table thread.

## A rebalance

| Copies that a node moves at a time | 300 moves take (s) | p99 in that second (ms) |
|---|---|---|
| 16 | 0.4, 0.3, 0.4 | 16, 27, 19 |
| 4 | 0.6, 0.6, 0.5 | 10, 14, 10 |

We chose 4 on that alone, and the [independent check](final-check.md) found that growing to 12 nodes then took
25 to 53 s. Now the limit follows the moves that are left: 4 for up to 50 a node, and 16 from 160 on.

That won back only part of the loss. Old and new took turns, under 150,000 on-sale writes/s:

| Growing to 12 nodes, and back | `2624eb5` | `27557b1` |
|---|---|---|
| 32 cores, one run each | 3.0 and 2.1 s; slowest answer 91 ms | 6.7 and 4.2 s; slowest answer 24 ms |
| 8 overloaded cores, six runs each: growing | 7.0 to 15 s | 25 to 36 s |
| The same: shrinking | 6.3 to 11 s | 18 to 24 s |
| The same: p99 of the 90 s run | 102 to 241 ms | 276 to 393 ms |
| The same: runs with `AMBIGUOUS` replies | none | two, with 2 and 3 |

So a starved machine is worse off, and we have not confirmed why. Lag halves the limit, which takes 4 down to 1
where it took 16 down to 4. So the lower limit is gone: a node moves 16 at a time, and only lag reduces that.
The first table is the price. It has not been measured again since.

## Old against new

Alternately, on a second and slower machine, for 60 s. The new side (`13bc8f6`) still moved 16 copies at a
time, and lacked the last two changes to the headroom.

| p99 (ms) | `2624eb5` | `13bc8f6` |
|---|---|---|
| 700,000 writes/s through a rebalance and a crash | 54, lost, 37 | 25, lost, 17 |
| 900,000 writes/s | 56, 1,647, 737 | 40, 51, 35 |

Two totals were lost from the output. That machine's host kept its cores waiting for 26 to 476 s in each
pair of runs, and more for the old side, so part of the gain may be luck.

## What did not help

Doing one or two tasks on the data thread, to spare an idle node two wake-ups. The median of an idle write
was 1.15 and 1.47 ms without it, and 1.12 and 1.59 ms with it. It was dropped before it was committed.
