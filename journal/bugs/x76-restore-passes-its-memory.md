# X76: a restore took ten times its `--memory`

Rank 2. Fixed.

With `--memory 128MiB` and 956 MiB of keys, `restore` and a drop each took over 1,300 MiB.

**Found by** a tester, a model, on real processes.

**Cause.** The passes were planned from the size that the nodes had reported, which was 16 MiB.

**Fix.** That size is only a first guess. A pass measures its tables as it builds them, and hands the partitions that do not fit to a later pass.
Mending the nodes' count alone would not do, since existing backups have the wrong figure.

That left 275 MiB for a restore, and 335 for a drop: buffers were not counted, and the allocator kept freed memory for a second. Now buffers get up to half of `--memory`, at most 1 GiB,
and free memory is given back above the limit. The same case takes 143 and 185 MiB.

**Cost.** What was built of a partition that is handed on is built again. With a small `--memory` there are up to twice as many passes, on half as many threads.

**Limit.** One partition is never split, so it must fit in the machine's memory.

**Test.** `no_pass_outgrows_the_memory_however_low_the_nodes_estimate_was` in `seats/backup/src/replay.rs`. No test shows that free memory is given back, since the peak depends on speed.
