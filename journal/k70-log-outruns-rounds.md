# With many partitions, the log outgrows its bound

Rank 3. Partly fixed.

Writes are slowed when checkpoints fall behind, but never stopped. While checkpoints hang, or a round takes minutes, the folder still grows by 16 MiB/s or more, past its documented bound.

At first nothing slowed the writes when checkpoints fell behind. With 16,384 partitions and 180 MB/s of overwrites on one node, the folder passed its documented bound.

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

**Cost.** While a round is late, a commit takes up to 250 ms longer, and the node may be judged slow.

**What remains.** A later tester (a model) hung the checkpoints of a real node, and its folder kept growing at 16 MB/s. The pause is also capped at 250 ms, so commits of over 4 MiB go faster than that.
A fix would refuse clients' writes and stop giving peers credit at the bound, while the log still takes what a round needs. That was not tried.

**Tests.** In `crates/log/tests/store/folder.rs`, `a_round_does_not_sleep_for_milliseconds_on_each_image` and `disk_use_levels_off_when_rounds_are_slower_than_the_writes`
each fail without their fix. The second runs on the store's threads, since the pause needs a clock.

That tester also found its first version too weak: three rounds against twelve floors, with no count of writes and no sign of levelling off. It now makes 1,001 writes, over about 28 rounds, against
the documented eight floors, and its last two thirds may peak at most one floor above its first. Both peaked at 5.3 floors. The test before the fix allowed four times the usual size, which is 25.
`disk_use_levels_off_when_a_round_stands_still` is expected to fail, and reaches 20.
