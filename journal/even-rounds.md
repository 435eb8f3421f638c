# Even rounds, a brake that rounds do not wait for, and replay in groups

This follows [upkeep.md](upkeep.md). Unless it says otherwise, a figure is one run of a build without LTO, on pinned cores of a busy machine.

## A stall that fed itself

On [eight servers](where-the-time-goes.md#why-the-last-were-last-1), a node that had fallen behind kept its brake fully on and a log of 2.9 GB. Its checkpoint thread was 6% busy.

**The cause.** A round publishes a file only once the log is synced past its images. The brake rested the log, to 16 MiB/s, and the peers kept 8 MiB each queued for it. So each file waited for that whole queue, for about 1.5 s.
While memory is short a file has 16 MiB, which is 0.1 s of work. That gives the 6%, and a round that is slower than the braked log.

| Option | Verdict |
|---|---|
| Go on with the next file while the last waits | Memory and the log would still be freed seconds late, which a small limit cannot spare. Not built. |
| No rests, and only late reports of syncs | The log would write many small, padded frames just when it is too long. Not built. |
| **The log commits what a round waits for, and the node counts that commit only in its turn** | Kept (`1c7827ea`). A full log already worked so. |

Reading showed two more limits on a round that is behind. It asked for three images at a time, each of which passes through a busy table's queue, and it synced every 512 KiB.
It now asks ahead for up to a 64th of its images, and writes 4 MiB at a time under the brake. We did not time those two by themselves.

**Reproducing it** took five nodes in racks of two, two and one, and 50 MB/s of 20 KB values. The lone node had no actives and a limit of 1,400 MiB. Its checkpoint thread shared a core with 60 busy loops for 45 s.

| After the loops ended | 5 s | 10 s | 15 s | 20 s |
|---|---|---|---|---|
| Before: brake, thread busy, lag | 100%, 5%, 18 s | 100%, 6%, 23 s | 100%, 19%, 28 s | 0, 23%, 0 |
| After | 0, 34%, 0 | | | |

The old build got out once its memory fell under 11/16, where files are large again. Two earlier attempts showed nothing.
With 128 MiB the node took no more from its peers, so the queue drained. With 1,536 MiB, memory was never short. It needs a long log and short memory together.

## Freeing as a round proceeds

In the whole sale rounds never pause, so "the slow seconds lie in a round" said little. What was uneven was their effect. A round of 330 MB had two files, and freed the log only at its end.
So the log swung between one round's worth and two, the pace followed it, and most of a round's keys became evictable in one moment.

A round now takes the least recently written partitions first, publishes every 64 MiB, and frees the segments that no partition needs. The same bounds then allow longer rounds, in which more holds end unwritten.

A quiet 32-core AMD EPYC ran `scripts/sale --faults none --rest 1 --sold-seats 12000000 --rate 330000 --duration 78`, with release builds in turn.
The old one is `b1a33cfb`. The new one is `3187eaeb`, with the yields below in half of its seconds. We sampled one node every 5 s.

| Three runs each | Before | After |
|---|---|---|
| The log, least to most, MiB | 598 to 1,165; 437 to 966; 436 to 995 | 673 to 877; 655 to 820; 678 to 912 |
| The highest debt, % | 68, 61, 56 | 34, 31, 37 |
| The most memory in use, MiB | 1,161, 1,232, 1,139 | 1,063, 1,012, 1,035 |
| Checkpoints, bytes a write | 397, 406, 420 | 382, 380, 373 |
| Checkpoints, µs a write | 3.7, 2.8, 2.7 | 2.7, 2.8, 2.8 |
| Seconds within 20 ms, of 78 | 61, 40, 76 | 43, 76, 78 |

**So it is even, leaves twice the debt to spend on a fault, and writes 6% less. It costs the same CPU, and these runs prove nothing about the p99.** The floor of about 400 bytes was for rounds of 10 s.

## What did not make a round cheaper

| Change | Result |
|---|---|
| A new run's keys ask the filters below it in batches, and filters are built without sorting their hashes | The probes fell from about 9% of the thread to 3%. Four times as many manifests took much of that back: a MB cost 3% less in all. |
| A merge keeps its runs in order, and does not compare all at each key | Not timed by itself. Those sales hardly merged. |
| Rests of at least 1 ms, and not 0.2 | The share of switches in the profile hardly changed. |
| `sched_yield` after each step, and within a sort | On and off every 3 s, the median p99 was 26.6 against 22.1 ms, 12.4 against 13.7, and 12.1 against 12.9. Taken out: the commit is "Yield the core after each step of upkeep that is not urgent". |

We had expected a third less. The profile is flat but for one thing: a third of the time is cache misses on items, which are read to be chosen, to be sorted, and to be written.
Checksums and parity are under 3%, the kernel 15%, and nothing is compressed.

## Giving way

After a failover, rounds and merges kept half a core on nodes that had a backlog. They now get a fiftieth of the time while most requests wait 8 ms or more, up to a debt of 90%.
That ends after 4 s, since under a lasting overload deeper stacks would only make requests dearer.

One node that was at its limit for 85 s had a median wait of mostly 9 to 20 ms, against 9 to 42. Its memory in use was up to 150 MiB higher, and it fell behind in its last two seconds, which we did not trace.
The two builds also differ in all of the above. **What it gains in a fault was not measured.**

## More threads for a round that is behind

Eight servers then ran the sale again. No round stalled, but the brake stayed at 20 to 65% on the two nodes with the most copies.
Their checkpoint thread was runnable about 90% of the time, and waited for a core for half of that, while one or two cores were idle. It wrote 30 to 60 MB/s.

| Option | Verdict |
|---|---|
| Raise its priority under the brake | A thread cannot lower its niceness without a privilege. One thread is also still the limit. |
| Two rounds at once, each with its own files | All of a round's rules for space and damage would be shared between threads. Not built. |
| **Other threads encode the first 2 MiB of queued images** | Kept. The round only finds those images quicker to read. They have the priority of requests, and run only under the brake. |

One node on four cores, with 512 MiB, took a sale flat out for 35 s. Its checkpoint thread shared a fifth core with a busy loop.

| | Writes/s | Refused | Written by rounds, MiB | CPU of `checkpoint` and `encode`, s |
|---|---|---|---|---|
| Before | 144,000 | 20,200 | 648 | 7.4 |
| After | 163,000 | 0 | 905 | 6.0 and 2.3 |

The second build also had newer tables, so only the last column is this change's alone. **It has not run on separate servers.**

## Loading

Replay applied one change at a time, across all partitions. It now leaves out the entries that layers already have before it copies them, sorts each 8 MiB of log by partition, and applies 64 changes at once.

| A folder with 1.1 GB of log, killed at 250,000 writes/s, on three cores | Loaded in, s | User CPU, s |
|---|---|---|
| Before | 2.96, 2.76, 2.69 | 7.5, 7.0, 6.8 |
| After (`336008d5`) | 1.86, 1.61, 1.79 | 4.2, 3.6, 4.0 |

It holds up to 120 MiB more meanwhile. The three parts were not timed apart. What is left is the table's own work and new pages. The 7.8 s that we first saw were of an overloaded machine: a quiet one took 3.

## On a disk

One node with 1 GiB took 100,000 writes/s for 70 s, beside 3 million sold seats, on an ext4 disk that compilers shared. Neither build lost more than 0.005 s, or answered wrongly.
The p99 was 44 ms before and 24 after, with 1 and 51 seconds within 20 ms. The other work varied, so that is no fair pair. No merge fell in either run.

## What stands in the way

- Items are scattered, so a round misses the cache two or three times for each.
- The manifest is written whole, 1.5 MB or more, for each file.
- Partitions still reach a level together, and a stack is as deep as before.
- The recount of sizes stays, [for old data and `mend`](sizes.md). So do the thresholds that start a round: the controller sets only its pace.
- [X85](bugs/x85-backlog-outlasts-restarts.md) is not this stall, and is still open.
