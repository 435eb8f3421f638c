# The disk is the limit

## How we knew

Once table work was [off the data thread](threads.md), the flat-out rate stopped at 1.2 to 1.4 million
on-sale writes/s with no thread full and eight cores idle. The nodes were writing 1.05 to 1.27 GiB/s.
Eight `dd` processes with direct, synced writes got 1.2 to 1.7 GB/s from the same disk, which all eight
nodes share. An on-sale write costs about 610 bytes of log over its three copies, most of it the value.

Longer runs then showed something worse: at 1.4 million, every run collapsed after 15 to 18 s. The first
suspects were ours: the allocator's arenas, and seats coming back on sale at about that time. Both guesses
were wrong.

| Probe | Result |
|---|---|
| `dd` alone, MB/s for each 2 GiB | 1680, 1680, 1711, 1784, 1629, **651, 433**, then 1160 to 1380 |
| 1.4 million/s on the disk | falls to about 650,000/s at 16 s, with the disk at 440 to 490 MB/s |
| 1.0 million/s on the disk | the same at 22 s, after about the same 14 GB |
| 1.4 million/s on a memory file system | holds the rate for 26 s; p99 20 to 70 ms for the first 19 |
| Touching fresh memory, s for each 2 GiB | 0.2 for the first 14 GiB, then 5 to 6 |

So these virtual disks take a burst of 10 to 20 GB at full speed, and then slump for several seconds or
longer. Only writing fewer bytes helps. Fresh memory is a second, smaller limit: sold seats never leave.

## Checkpoints that free nothing

A round used to run at the log's own pace, which was a third of all bytes written. But in an on-sale the
data grows at well over half the log's rate, so a round frees little. Two options:

- Start no round until the folder is twice the data. An on-sale would then never checkpoint at all, and
  the first round would come as one lump.
- Keep the trigger, and let the round trickle until the folder is twice the data. Chosen (`ba010db`).

At 1.4 million offered for 20 s, alternately, the mean rate went from 1164, 1307 and 1187 thousand to
1249, 1243 and 1317, together with a cheaper search for overdue keys. The ranges overlap, and both still met
the slump. It stays because it writes less for the same bound on disk space.

## Compression

The load's values are random text from 64 characters, so only entropy coding helps, and lz4 would gain
next to nothing on them. Zstandard at level 1 costs the log thread time on every commit, which is pure
loss while the disk keeps up. So at first only commits of 96 KiB or more were compressed: those form when
batches queue behind the disk.

At 1.0 million offered for 40 s, alternately, on a contended host:

| | Without (`b4bfc95`) | With (`4248caa`) |
|---|---|---|
| Disk traffic while keeping up, MB/s | 670 to 740 | 490 to 580 |
| Mean rate, thousand/s | 999, 917, 868 | 933, 1000, 1000 |
| p99, ms | 582, over 10,000, over 10,000 | over 10,000, 116, 72 |
| p50, ms | 12, 21, 14 | 15, 18, 14 |

It rode out the slump in two runs of three, and without it none did. Real values compress better than
these.

That was not enough for a whole minute: at 1.0 million the disk slumped after 25 s, and the run ended far
behind. Two more steps followed (`f5652e4`). A trickling round now halts while commits take over 2 ms. And
since the slump comes after some volume, bytes saved early count too, so compression starts at 16 KiB. At
850,000 writes/s for 60 s, with the halt in both, p99 was 315 ms with the old threshold and 22 ms with the
new. Those are single runs, and the slump's timing varies, so the size of that gain is uncertain.

The first compression commit broke the simulator, whose own reader of the log did not know the new frames.
It had been pushed after only the store's tests.

## New blocks are the limit, not bytes

Later we gave the disk two loads of 8 writers, with direct and synced writes of 256 KiB:

| Load | MB/s |
|---|---|
| Growing files | 1,400 to 1,500 for the first 15 GB, then 400 to 480 |
| Overwriting 2 GiB again and again | 1,700 to 2,200 for all of 52 GB |

So the disk is thin, and slow to take new blocks. Under a busy host the slump came after 7 GB, and left
320 MB/s. The log needs 390 bytes a write: 270 MB/s at 700,000 writes/s, and 550 at 1.4 million.

| Attack | Result |
|---|---|
| Fewer checkpoint bytes: a round that frees little takes only what the log leaves | Disk traffic at 1.4 million fell from about 720 to 600 MB/s. Kept. It did not prevent the slump. |
| Better compression, tried on a real segment | 0.735 of the size now; 0.722 with shorter matches; 0.71 at level 7, at a fifth of the speed. The random values alone need about 0.55. |
| `fallocate` | No change in speed or in writes a sync |
| Checkpointing sooner, to reuse segments | Not built. The data grows as fast as the compressed log, so images would need about as many new blocks. |
| Writing gigabytes of spare segments while idle | Not built. It would only move the slump past the end of the run. |

What could work is a log whose short-lived records go to reused segments, since two thirds of the values are
holds that are gone within 10 s. That is a new disk format and a new recovery, for a gain only on such disks.

One run at 1.4 million had a p99 of 17 ms for 18 s, and we took the rate as won but for the disk. Three repeats
had 83 to 109 ms, and a memory file system had 157. The machine is then about 70% busy. We suspect that the
busiest node falls behind whenever the host takes a core away, but did not trace it.

## Not tried

- A disk for each node, as in production. It removes this limit, but we had no 32-core machine like that.
- Logging a confirmation as a difference from the hold that it replaces. The load's sold values are
  chosen by us, so a gain could have been an artefact.
- Compressing checkpoints, which would slow loading.
