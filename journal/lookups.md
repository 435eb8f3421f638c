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
