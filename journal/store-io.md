# How the store writes to disk

**Problem.** Every write waits for a sync of the log, checkpoints share the disk with it, and in a
test cluster eight nodes share one disk. We wanted a commit p99 under 10 ms while checkpoints run.

**Method.** `store_bench` (see `docs/storage.md`), variants in turn. Commits `91e1692` and `8c9b662`
hold the alternatives behind `STORE_TRIAL`; `258de4d` removes them. The machine was busy with builds
and other tests (load average 2 to 31), so compare only within a table. Its ext4 has no journal and
is mounted with `discard`. Each cell lists every run.

## A lone small write

One store, one entry a millisecond, load average under 3.

| Variant | p50, µs |
|---|---|
| Direct I/O + `fdatasync` | 248, 243, 293 |
| Direct I/O + `O_DSYNC` | 223, 267, 305 |
| Buffered + `fdatasync` | 221, 255, 305 |
| Direct, without zeros ahead | 327, 352, 393 |

A write that grows the file costs about 100 µs more. Filling segments with zeros up front would
slow every start, so only a small frame that grows the file is followed by 256 KiB of zeros. That
doubles the bytes of a nearly idle log, and only until segments are reused. At load average 30 the
chosen variant took 550, 661 and 541 µs.

"Nearly idle" was a wrong guess. On a quick disk a busy log has many frames of a few blocks, so most of a new segment was written twice.
Zeros now follow only a run of 16 frames of one block. Three nodes on a busy machine, with their files in memory, wrote these bytes of log for an on-sale write.
They are hints: the second build was less optimised, and a node that lags has larger frames. So compare runs of like median latency, which is in brackets, in ms.

| Writes/s | Zeros after any small frame | After a run of them |
|---|---|---|
| 40,000 | 2,452 (2.1), 1,565 (6.6), 1,407 (8.1) | 1,940 (2.5), 1,779 (2.9), 620 (25) |
| 90,000 | 1,374 (3.3), 1,365 (3.6), 1,252 (6.9) | 722 (3.3), 573 (24), 512 (58) |

The price is those 100 µs for frames of two to four blocks, until segments are reused. It was not measured again.

## Eight stores at 80 MB/s each

| Variant | p99, ms | Kernel CPU, s |
|---|---|---|
| Direct + `fdatasync` | 5.2, 8.8, 6.2 | 21, 18, 20 |
| Direct + `O_DSYNC` | 14.3, 11.6, 7.6 | 16, 18, 19 |
| Buffered | 5.9, 73.5, 4.8 | 33, 41, 24 |
| Checkpoint file synced only at its end | 6.7, 11.3, 8.7 | 19, 14, 20 |
| Checkpoints unpaced | 7.5, 7.9, 8.9 | 19, 20, 21 |
| Segments deleted and created, not reused | 68.7, 71.3, 67.8 | 20, 18, 17 |

Reusing segments mattered most. That suggested reusing checkpoint files too: p99 was 11.9, 6.6 and
12.7 ms with reuse against 66.6, 13.7 and 12.7 ms with deletion, and p99.9 was lower in every pair.

## Eight stores at 200 MB/s each: a wrong guess

We expected direct I/O to win at saturation. It lost badly: p99 over a second, against 8 and 9 ms
buffered. There were two causes.

Checkpoints fell behind (8 rounds in two runs of three, where 30 were due), so no segments came
free. We took it that a 512 KiB write was queueing behind 4 MiB commits. A checkpoint write now
grows to match what the log wrote during the last one. That gave 24 rounds, and no better latency.

The larger cause was memory. The device takes 254 pieces a request, and a buffer of 4 KiB pages can
be one piece per page. With `MADV_HUGEPAGE` on the buffers:

| Variant | p99, ms | Kernel CPU, s | Rounds |
|---|---|---|---|
| Direct, huge pages (chosen) | 4.9, 9.1, 9.6 | 11, 7, 10 | 32, 32, 32 |
| Buffered | 18.0, 17.3 | 23, 21 | 32, 29 |
| Direct, small pages | 1,120, 947 | 5, 4 | 24, 23 |

Where transparent huge pages are disabled, expect the last row on such a disk at this rate.

## Pacing is unproven

With huge pages, at 80 MB/s, paced runs had a p99 of 20.9, 3.0 and 4,600 ms, and unpaced runs 2.4,
4.0 and 173 ms. In the worst run even loading was twenty times slower than usual, so the disk itself
was stalling. These runs show no gain from pacing. We kept it because it bounds the disk bandwidth
and CPU that a round takes, which should matter with large images or a slow disk. We measured
neither.

## Eight stores on one disk

Three runs of `store_bench` in version 0.1.0, at 200 MB/s, on a 32-core AMD EPYC virtual machine with ext4 on a virtio disk, shared with other work:

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Commit p50, ms | 1.0 | 1.2 | 1.1 |
| Commit p99, ms | 4.9 | 9.1 | 9.6 |
| Slowest commit, ms | 13 | 23 | 23 |
| Checkpoint rounds | 32 | 32 | 32 |
| Loading on 8 threads, GB/s | 1.5 | 2.3 | 2.1 |
