# Lookups: a read from disk with no thread

## The problem

With real holds the sale collapsed after a minute, since most decisions found their hold on disk. [A block cost about 50 µs](reads-from-disk.md#what-a-block-costs): four switches of thread, five system calls, decoding and caching
all of the block, and a second evaluation. A connection's requests to one partition also read one block after another, so a hot partition went at the pace of the hand-offs.

[Fingerprints](fingerprints.md) spare a steady active the reads for `SET IFEQ` and `DELIFEQ`. Scripts, extensions, reads and every new active still need them.

## The limit

A small C program read random parts of a file of 512 MiB, opened for direct I/O, on one core of a busy virtual machine. These are µs of CPU for a read, in one run.

| | tmpfs | ext4 on a virtual disk |
|---|---|---|
| `pread` of 8 KiB, as a block that is aligned to pages takes | 3.5 | 36 |
| `pread` of 4.5 KiB | **2.6** | 38 |
| `pread` of 1.5 KiB | 1.7 | 39 |
| Linux AIO, 1, 4, 8 and 32 at once | 3.6, 2.8, 2.6, 2.6 | **42, 15, 9.7, 5.3** |
| io_uring, the same | 8.3, 7.7, 6.9, 5.7 | 49, 17, 9.5, 7.4 |
| `RWF_NOWAIT` | Refused | Honoured |

So on a disk the cost is for each call, and only batches help. In memory it is the copy and its cache misses.

## Options

| Option | Verdict |
|---|---|
| `RWF_NOWAIT` from the page cache | The store's I/O is direct, so nothing is there, and tmpfs refuses the flag. |
| io_uring | No quicker on a disk. For tmpfs it wakes a kernel thread. Containers forbid it by default. |
| Blocks of 1 KiB | 0.9 µs in memory and nothing on a disk, for three times the index. Not built. |
| One thread that takes batches | Two switches for each batch, and on busy cores it runs too late. Not built. |
| Reading where the shard prefetches, just before it evaluates | No good on a disk: the request would still have to step aside. |
| **Reading as the request arrives, by AIO, or by `pread` if the file is in memory** | Kept. |

## The design

A request waits anyway for most members to tell the time (rule T2). That takes about as long as a read, so the read is free of delay if it begins on arrival. All the requests of a pipeline are read together.

- **A lookup is only a hint.** If anything goes wrong it finds nothing, and the request asks for its block as before. So damage is noticed in one place, and a system with no AIO or no direct I/O works as it did.
- **Only the wanted entries are kept**, by the request. A block is decoded and cached if it is read again soon, or has a collection's head.
- **The entries count only for the runs that they came from.** A checkpoint and an eviction may come between arrival and evaluation.
- **The kernel may still wait**, for a swapped page or a file's extents. So lookups begin with the shard unlocked, and another thread takes over after 5 ms, as from a slow job.
- **Looking costs each request a second pass over its keys.** So a shard looks only while that pays: a lookup that read the disk earns 32 looks, and a request that lacked a block earns 4.
- **A request waits only for a lookup that has begun.** Otherwise one client's flood would stand before another's read.
- **Other work's blocks take the same queue**, whole: a replica's edits, the lists of deadlines, rows. A thread reads them only if that fails, if 1,024 wait, or if one job lacks over 124.
- Up to 256 files stay open.

`chaos` holds back AIO's completions while reads hang, and fails those of a bad block. The simulator delays lookups, and gives up on a tenth.

## What each change gains

### Requests' lookups, with the open files

A quiet machine ran the whole sale with real holds for 130 s, with moves at 60 s, a kill at 80, its return at 90 and a drain at 115. Both builds had fingerprints. These are lost seconds, in three runs in turns.

| | In all | From the kill on | From the return on | Read threads after the kill, µs a write |
|---|---|---|---|---|
| Before (`3e2d7e7d`) | 40, 30, 31 | 9.9, 7.2, 5.9 | 18, 15, 16 | 4.5 |
| After (`1e359179`) | 19, 4.4, 22.5 | 0.40, 0.05, 0.89 | 5.5, 2.7, 9.1 | 0.1 |

The workers took the same time in both. Keeping files open was not timed alone.

**All figures below are from a machine that was also compiling**, where everything costs up to twice as much. The builds had no link-time optimisation.

Before fingerprints, three nodes of one core and 140 MiB took 50,000 writes/s with holds of 100 to 200 s, and read 0.42 blocks a write. In one run each, the read threads fell from 12.8 µs a write to 0.0, the table stage from 45 to 30,
and the lost seconds from 12.4 to 0. At 70,000 writes/s both collapsed, with 27 and 12.

One node of two cores and 64 MiB had 1.5 million values of 150 bytes. `valkey-benchmark` read them at random, which took 0.88 blocks each. These are all of the node's µs for a `GET`, in turns.

| | In memory: before | After | On a disk: before | After |
|---|---|---|---|---|
| 8 pipelines of 32 | 80, 61 | **17, 21** | 86, 108 | **22** |
| 50 connections, no pipeline | 92, 86 | 35, 56 | 140, 139 | 36 |
| One connection | 380, 370 | 215, 445 | 448 | 355 |
| 200 keys, which are cached | 7.3, 10.7 | 6.1, 8.9 | 5.8 | 6.5 |

One more pair on the disk had AIO refused, and then allowed. The first row took 66 and 22 µs, and the second 99 and 46.

### The search of a block, and of the index

A lookup no longer puts together the keys before its own, and the index's search loads both of its next lines. The two were timed only together, by the first row above: 15.7, 15.8 and 14.6 µs before, and 14.1, 12.8 and 14.2 after.
But the cached keys, which gain only from the second, went from 8.0, 5.7 and 6.2 to 6.9, 5.0 and 4.5. So **the gain is within the noise**. Those parts had been 15% of the profile.

### Other work's blocks

An extended hold is read on all three copies. Three nodes of one core and 90 MiB, on a disk, took `--varied` at 30,000 writes/s for 75 s, with holds of 40 to 80 s. That is one run each, and all but the lost seconds are of the last 30 s.

| | Lost seconds | Thousand writes/s | Blocks a write | Read threads, µs a write | Table stage |
|---|---|---|---|---|---|
| Before fingerprints and lookups | 32 | 19.6 | 0.66 | 42 | 105 |
| With both | 18 | 22.2 | 0.57 | 17 | 85 |
| And jobs of up to 16 blocks, if the queue has room | 3.1 | 28.2 | 0.49 | 4.5 | 64 |

Later the machine was quicker, and no build lost over 0.1 s. So part of the fall in lost seconds above may be the machine's. The cores were full in each of these runs, so the work has at least partly moved to the workers.

| In the order of the runs | Read threads, µs a write | Workers | Median p99, ms |
|---|---|---|---|
| Jobs' blocks wait for room | 0.0 | 62 | 30 |
| Only requests' lookups | 12.4 | 54 | 35 |
| Jobs' blocks wait for room | 0.0 | 63 | 14 |
| Jobs of up to 16 blocks, if there is room | 4.4 | 60 | 19 |

### Until the holds end

Those nodes, with 140 MiB and their files in memory, took 50,000 writes/s for 110 s with holds of 50 to 100 s, and lost nothing. In the last 20 s a write had 0.27 expiries and 0.085 blocks.
The search of the lists was 0.7% of the profile, and the read threads 0.4% of the CPU. So nothing was changed there.

## Wrong guesses

- That io_uring would be the way. It loses in memory, and only ties on a disk.
- That only requests' reads mattered. With extensions, the replicas read more than the actives.
- That a job which finds the queue full may as well take a thread. It is full just when the node has no CPU to spare.

## What stands in the way

- A block from memory still costs about 8 µs on that busy machine, against the kernel's 2.6. The rest is cache misses in filters, the index and the second pass over the keys.
- On this virtual disk a call costs over 30 µs, so a lone read gains only its switches.
- A request whose lookup is late leaves the batches, and so do its connection's later ones to that partition, until none is left.
- A replica reads a key to give it a new expiry. The change could carry a small value along, which needs a new note that observers must not see. That was not built.
- A key's tombstone on disk is read like any entry, when its seat is held again.
- A lookup's time counts for no connection or partition. It is bounded instead: 128 blocks, and then other work has a turn.
- With over 256 checkpoint files, or about 64 GB, a read of an old one may find it closed, and takes a thread.
