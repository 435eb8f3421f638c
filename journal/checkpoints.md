# Checkpoints that follow what changed

## The problem

A round rewrote every partition that had been touched, and an on-sale touches them all. So a round cost as much as
the node's whole data. It [gave way to the log](disk-bandwidth.md#checkpoints-that-free-nothing) at a peak, and the log was
allowed 1.5 times the data. On 2 GB of data, random overwrites took the folder to 8.3 GB, and under an on-sale no round ended.

## Two designs

- **Whole images and a short log** (`092bfed`, undone by `3719eca`). Rounds are as before, but start at a third of the
  data and write fast enough to keep up. The log is replayed on all the loading threads.
- **Deltas** (kept, `8a872ac`). A round writes what a table says has changed since its last image. Merging is
  writing a whole image from memory, so nothing is read back.

One node, 2 GB of 200-byte values in 4,096 partitions, 8 loading threads, by the commands in
[storage.md](earlier-performance.md#loading). The folder was on a memory file system, and the 32-core machine was shared, at load
averages of 15 to 55. Each row is one run, so trust the bytes and not the times.

| Load | Design | Logged, MB | Checkpoints, MB | Longest log, MB | Largest folder, MB | Restart, s |
|---|---|---|---|---|---|---|
| On-sale, 100,000 writes/s | before (`4407ff2`'s checkpoints) | 901 | 0 | 2,248 and growing | 4,272 | 3.7 |
| | whole images | 1,583 | 4,336 | 1,217 | 6,118 | 2.1 |
| | deltas | 961 | 183 | 377 | 2,843 | 1.4 |
| Random overwrites, 100 MiB/s | before | 7,063 | 3,528 | 5,438 | 8,254 | not timed |
| | whole images | 4,699 | 11,217 | 1,314 | 4,980 | 1.1 |
| | deltas | 5,306 | 7,614 | 636 | 5,831 | 0.9 |

Under the on-sale, deltas write 0.2 bytes for each byte of log, and whole images 2.7, a cost that is paid in
lumps the size of the base. Under random overwrites deltas write 1.4 against 2.4, and take a sixth more space,
because a file of deltas lives until the last partition in it is merged.

## What it costs

Rounds now run during an on-sale, where they used to wait for it to end. Eight nodes on one quiet 32-core machine and
one disk, 700,000 writes/s for 22 s from empty, taking turns:

| | p50, ms | p99, ms | All folders at the end, GB |
|---|---|---|---|
| Before (`f229467`) | 7.5, 5.8, 5.4 | 24.3, 8.7, 8.2 | 6.2, 6.3, 6.3 |
| Deltas (`efdc18f`) | 6.7, 5.9, 6.1 | 11.9, 10.1, 12.6 | 10.1, 9.5, 9.7 |

The ranges overlap, but we read this as about 3 ms more at p99. We did not find out whether the disk or the
cores are the cause, and tried no other pace. The folders are larger at first because freed segments are kept for reuse.

## Details that mattered

- **Tombstones.** They were purged after 30 to 60 s, and a table that has lost them can only give a whole image. They
  now stay until the partition's next layer, unless memory is short.
- **No fork while loading.** A partial snapshot is absorbed by a fork of the table, and a fork costs as much as the table
  is large. Nobody reads a table that is loading, so a delta is absorbed in place.
- **Growth is not waste.** Merging when the deltas outweigh the image would rewrite a growing table for nothing. A
  snapshot says how large it would be whole, and waste is measured from that.
- **Stranded images.** With only a bound on all the waste, one small idle image could keep a dead file for ever. It is moved
  once that frees three times what it writes.
- **A log that compresses well** could hold gigabytes in one segment. A segment now also ends by its uncompressed size.

## A copy that is receiving a snapshot

It has no image to give: half a snapshot is no state, and the chunks so far are only in the log. We considered three ways out,
and built the last.

| Option | Verdict |
|---|---|
| Abandon the snapshot | A snapshot larger than a round's log would never end. |
| Write an image of the half-built table | Every application would have to allow that, and one that is on disk cannot. |
| Copy the partition's entries out of the log, as a layer | Needs nothing of the application. It reads the log back, so it is done only after a wait. |

A hung table is treated alike: its image is dropped after the same wait, and its next one is whole. Each carried layer
keeps a checkpoint file alive, so a stack that is due to be replaced is copied into one layer instead. That bounds the
layers, but not the bytes of a copy that takes one snapshot after another. For that the store takes an image of the state
beneath the arriving snapshot, and carries only the entries from its start on (`Offer::Beneath`). We rejected holding the
next snapshot back until an image is taken, since a stream would then wait for a checkpoint. Such an image
could keep the old table in memory while the snapshot is installed, so what is unread of it is first [moved to a file](memory-limit.md#a-large-tag).

## Loading

We blamed the one thread that read and decompressed the log. A profile gave it 0.5 s of 19 s of CPU. The cores were idle
because each thread waited for its own direct reads.

A folder of 4.4 GB on a disk, with 4.9 GB of data in memory, from an on-sale on a base of 3 GB that was killed with its
longest log. Other work kept the 32-core machine at load averages of 45 to 74, so the times only compare with each other.

| | Cores | Threads ready to run, on average | User CPU, s | The log's reader, s of CPU | Time, s |
|---|---|---|---|---|---|
| Before | 8 | 3.8 to 3.9 | 13 to 18 | 0.5 | 6.9 to 9.9 |
| Spare threads for layers, and the log in lanes | 8 | 5.6 to 7.4 | 13 to 17 | 0.1 | 3.6 to 8.5, median 5.1 |
| Before, one run | 32 | 9.6 | 17 | 0.7 | 4.0 |
| After, three runs | 32 | 10 to 25 | 14 to 16 | 0.1 | 2.8 to 3.4 |

The kernel took 2 to 20 s more, nearly all in first touches of the virtual machine's memory. Mapping the heap before loading
saved some of that in some runs, but left 0.4 to 0.7 GB more resident, and was dropped.

## A partition that outruns its snapshots

A partition of 64 MiB, rewritten at 100 MiB/s, with a copy whose syncs took 50 ms longer, was neither in step nor moved after
4 GB of log. Now its writes are slowed once a snapshot has been outrun, to a third of what the copy takes. Single runs on the
shared machine's disk:

| Case, at 100 MiB/s offered | Done in, s | Writes meanwhile, MiB/s | Longest wait there, ms | In other partitions, ms |
|---|---|---|---|---|
| 100 MiB, a replica with syncs 25 ms longer | 3.0 | 56 | 212 | 24 |
| 500 MB moved | 1.5 | 98 | 40 | 43 |
| 500 MB moved to a node with syncs 25 ms longer | 11.1 | 30 | 239 | 49 |

We expected the plain move to fail without the throttle, as it had in 0.1.0. With the rebuilt data path it took 2.5 s.

## Loading 20 GB

The folder was that of [storage.md](earlier-performance.md#loading), at `1f1e705`. The loads ran one after another on the same folder,
each killed once it had loaded.

| Machine | Cores | Time, s | User CPU, s | Kernel, s |
|---|---|---|---|---|
| Quiet, and keeps its memory | 8 | 15.0, 15.3, 17.1 | 62 to 67 | 14 to 16 |
| The same, without prefaulting | 8 | 15.9, 16.6, 15.8 | 61 to 63 | 22 to 24 |
| The same | 32 | 14.1, 12.1, 12.7 | 84 to 89 | 29 to 33 |
| Load average 27 to 58, and its host takes freed memory back (`558495f`) | 8 | 21.3, 20.5, 21.0, 28.7 | 47 to 56 | 58 to 119 |
| The same | 32 | 15.1 | 58 | 44 |

On the second machine 48% of a profile was the kernel clearing new pages, and 8% was the table's pages growing. The disks read 1.3 to
2.0 GB/s, so 2.5 GB/s on 32 cores could not be tried. Nothing was changed.

Earlier single runs, on a shared machine with the folder in memory:

| Base | Load | Largest folder | Checkpoint bytes for each of log | Restart |
|---|---|---|---|---|
| 2 GB | Overwrites, 100 MB/s | 5.8 GB | 1.43 | 0.9 s |
| 8 GB | Overwrites, 200 MB/s | 19.0 GB | 1.36 | 4.6 s |

## What remains

- A catch-up brings the active's purge point along. If that is past the copy's last layer, its next image is whole.
- One thread writes the checkpoints. At 200 MB/s of random overwrites on 8 GB, the log reached 3 GB.
- Replay does not prefetch, and a table grows page by page while it loads.
