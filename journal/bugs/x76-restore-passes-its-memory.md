# X76: a restore took ten times its `--memory`

Rank 2. Fixed.

With `--memory 128MiB` and 956 MiB of keys, `restore` and a drop each took over 1,300 MiB.

**Found by** a tester, a model, on real processes.

**Cause.** The passes were planned from the size that the nodes had reported, which was 16 MiB.

**Fix.** That size is only a first guess. A pass measures its tables as it builds them, and hands the partitions that do not fit to a later pass.
Mending the nodes' count alone would not do, since existing backups have the wrong figure.

**Cost.** What was built of a partition that is handed on is built again.

**Limit.** One partition is never split, so it must fit in the machine's memory.

**Test.** `no_pass_outgrows_the_memory_however_low_the_nodes_estimate_was` in `seats/backup/src/replay.rs`.
