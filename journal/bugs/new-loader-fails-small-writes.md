# On slow disks that a loader fills, other clients' small writes wait

Rank 2. Partly fixed.

While a loader fills most nodes' disks of about 40 MB/s or less, other clients' small writes take up to about 0.8 s. At 4 MB/s one may get `TRYAGAIN` in the loader's first seconds.

**Found by** a tester (a model). Three nodes' disks took 4 MB/s each, and 32 connections wrote values of 500 kB. Eight others wrote 100 bytes, and 18 to 29 of those writes failed in the first 6 s.

**Cause.** The pace's [limit for changes that wait for disks](new-pace-collapses-on-slow-commits.md) started at 4 MiB on each node, and each disk takes all three nodes' writes: 3 s of them.

**Fix.** It starts at 2.5 MiB. No start suits both full disks and late ones, which look the same until commits have come. On a busy machine:

| Start | Small writes that failed in each run, at 4 MB/s | Large writes refused in each run, on disks 150 ms late |
|---|---|---|
| 1 MiB | 0 | 8 |
| 1.5 MiB | 0 | 6 |
| 2 MiB | 0 in six, and 1 | 0 in four, and 1, 2, 2 |
| 2.5 MiB | 0 in five, and 1, 1 | 0 in six |
| 3 MiB | 1, 1, 2 | 0, 0, 0 |

**Cost.** Very late disks get their rate later, or not at all. Disks 300 ms late stored 226 values in 12 s, against 263 from 4 MiB, and disks 500 ms late 43 against 92. The unit test's commits of 1 s make 145 writes, against over 400.

**What is left.** A full disk's queue counts as waiting for disks, so it keeps the longer period: a small write's median was 0.8 s, against 0.5 s with the shorter one. Mending that needs a measure of a disk's delay apart from its bandwidth.

**Tests.** In `crates/node/src/admission/write_budget`, `a_loaders_first_writes_leave_slow_disks_time_for_others` checks the start at 5 MB/s. At the reported 4 MB/s a write waits 1,875 ms, so
`a_loaders_first_writes_leave_even_slower_disks_time_for_others` is expected to fail. So is `a_full_disk_has_no_longer_a_queue_than_a_full_line`.

[Grants from the disk's own node](../write-credit.md) were tried as a fix, and not kept.
