# With many partitions, the log outgrows its bound

Rank 3. Partly fixed.

Nothing slows the writes when checkpoints fall behind. With 16,384 partitions and 180 MB/s of overwrites on one node, the folder passes its documented bound.

**Found by** independent testers (models): 4,095 MiB against 2,240.

**Cause.** Only three images are asked for at a time, and the checkpointer slept for 2 ms whenever the next was not yet frozen. So a round of 16,384 partitions took over 10 s,
however small they were, and the folder holds two rounds of log.

**Fix so far.** The sleep starts at 50 µs, and doubles up to 2 ms. The largest folder in MiB, in single runs of a debug build on four busy cores:

| Partitions | Before | Now | Allowed |
|---|---|---|---|
| 4,096 | 1,886 | 1,246 | 2,240 |
| 16,384 | 3,984 | 2,898 | 2,240 |

**What would end it.** A bound needs push-back: past it, the node should admit writes, and return its peers' credit, only as fast as rounds free the log. That belongs with
[K63's admission](k63-loader-stops-buyers.md). Asking for more images at a time would shorten rounds, but a table's size is known only once it is frozen, and large ones pin memory.

**Tests.** In `crates/log/tests/store`: `a_round_does_not_sleep_for_milliseconds_on_each_image` fails without the fix, and
`disk_use_levels_off_when_rounds_are_slower_than_the_writes` is expected to fail.
