# With many partitions, the log outgrows its bound

Rank 3. Fixed.

Nothing slowed the writes when checkpoints fell behind. With 16,384 partitions and 180 MB/s of overwrites on one node, the folder passed its documented bound.

**Found by** independent testers (models): 4,095 MiB against 2,240.

**Cause.** Only three images are asked for at a time, and the checkpointer slept for 2 ms whenever the next was not yet frozen. So a round of 16,384 partitions took over 10 s,
however small they were, and the folder holds two rounds of log.

**Shorter rounds.** The sleep starts at 50 µs, and doubles up to 2 ms. The largest folder in MiB, in single runs of a debug build on four busy cores:

| Partitions | Before | With that | Allowed |
|---|---|---|---|
| 4,096 | 1,886 | 1,246 | 2,240 |
| 16,384 | 3,984 | 2,898 | 2,240 |

**Push-back.** Once the log is long, its thread rests after each commit, in proportion to what it wrote ([the sizes](../docs/storage.md#checkpoints)). To the node that is a slower disk, so
admission, credit and health need nothing new, and a replica slows its actives too. The tester's case then peaked at 1,630 MiB, and wrote 115 MB/s (one run, as above).

Stopping the log at the bound was rejected. A round waits for the log to sync, and to grow past a busy copy, and ten seconds without a commit would be an outage.
Asking for more images at a time would shorten rounds, but bounds nothing.

**Cost.** While a round is late, a commit takes up to 250 ms longer, and the node may be judged slow. The log never goes below 16 MiB/s, so a round that stands still for minutes would let it grow on.

**Tests.** In `crates/log/tests/store/folder.rs`, `a_round_does_not_sleep_for_milliseconds_on_each_image` and `disk_use_levels_off_when_rounds_are_slower_than_the_writes`
each fail without their fix. The second runs on the store's threads, since the pause needs a clock.
