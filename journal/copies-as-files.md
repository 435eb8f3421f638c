# Catch-up from files

## The problem

A whole snapshot went through the receiver's log and into its memory, and a checkpoint then wrote it a second time. So no partition could be larger than memory.

And an active kept only 32 MiB of records for copies that are behind. At 300,000 holds a second in one slot that is under a second, so snapshots followed each other until the partition was slowed:
a replica that returned after 4 s halved the rate, beside two good copies.

## Sending a copy

| What is sent | Verdict |
|---|---|
| The runs as they are | The cheapest for the sender. But it sends their garbage, and the receiver must trust their filters or rebuild them anyway. Not built. |
| **One merged run, of which the receiver rebuilds the index and filters** | Kept. It reuses the code of [merges](merges.md), and the check is the rebuilding. |
| Partial snapshots as runs too | The receiver's unwritten changes lie between its runs and the new one, and each row's count would need a read. Not built: they stay items, unless memory could not take them. |

The plan was to install the file by a change of the manifest. But the copy goes on logging the moment that its snapshot ends. Either the whole log would wait for the manifest, or a crash would leave
entries that follow a state which the disk does not have. So the install is one entry of the log, which is in order with the others by construction, and the next round moves it to the manifest.

The first version encoded the table's unwritten changes in memory before merging them (`84c296c4`), which takes as much again for each snapshot. They are now streamed (`599450bd`).

## Records that memory cannot keep

| Where they come from | Verdict |
|---|---|
| The shared log | It is freed every few seconds under such a load, no partition may hold it back, and finding one partition's records means reading all of it. Not built. |
| More memory | The need grows with the snapshot, and so with the data. Not built. |
| **A spool for the stream** | Kept. It writes those records once more, and only during such a catch-up. |

A copy that is slower than the writes still slows its partition, or it would never get in step and no move to it would end.

They were first sent in the snapshots' lane (`84c296c4`). The simulator objected that changes then followed snapshots in a frame. Sending them as any other changes was simpler too (`b031f1a5`).

That version never woke a stream when its next batch had been read: only a new write did. 2,500 seeds passed, because their partitions stay busy. Once new faults had reshuffled the seeds, one of them
caught up at ten records a second (`07172e07`).

## What it gains

These are only hints: one run each, on four shared cores, and the new build had debug checks on. The load was a third of the one that showed the slowing, and neither build slowed its writes.
`scripts/costs --nodes 3 --partitions 1 --rate 100000 --duration 26 --returns empty` refills one node.

| | In step after, s | Snapshots | Sent, MiB |
|---|---|---|---|
| 0.5.0 | 6.9 | 2 | 340 |
| `d6d54c13` | 5.8 | 1 | 246 |

`scripts/on-disk --rate 100000 --duration 15 --refill` refills one of three nodes, with 28 million seats in 1,024 partitions. These are single runs on an idle 32-core AMD EPYC, whose one disk took 1.9 GB/s from `dd`.
The load ended about 14 s into each refill. The p99 is that of the median second.

| | Healthy after, s | p99 before, ms | During it | In its worst second |
|---|---|---|---|---|
| 0.5.0, all in memory | 26.4 | 3.5 | 5.2 | 6.0 |
| One thread writes the arriving runs (`2c11b37`, an earlier run with no load) | 19 | | | |
| **Four threads do** | 12.0 | 6.5 | 7.2 | 8.1 |

**The aim of four times as fast is missed.** The four threads were each a quarter busy, and each link carried about 240 MB/s. That is what 512 KiB in flight give if credit returns in 2 ms, so the window is the next suspect.
