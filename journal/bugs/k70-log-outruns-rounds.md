# With many partitions, the log outgrows its bound

Rank 3. Partly fixed.

While checkpoints hang or fall far behind, the data folder stops growing, but it [could pass its documented bound](new-full-log-passes-the-bound.md) first: 3,283 MiB against 2,812 under heavy overwrites.

At first nothing slowed the writes when checkpoints fell behind. With 16,384 partitions and 180 MB/s of overwrites on one node, the folder passed its documented bound.

**Found by** independent testers (models): 4,095 MiB against 2,240.

**Cause.** Only three images are asked for at a time, and the checkpointer slept for 2 ms whenever the next was not yet frozen. So a round of 16,384 partitions took over 10 s,
however small they were, and the folder holds two rounds of log.

**Shorter rounds.** The sleep starts at 50 µs, and doubles up to 2 ms. The largest folder in MiB, in single runs of a debug build on four busy cores:

| Partitions | Before | With that | Allowed |
|---|---|---|---|
| 4,096 | 1,886 | 1,246 | 2,240 |
| 16,384 | 3,984 | 2,898 | 2,240 |

**Push-back.** Once the log is long, its thread rests after each commit, in proportion to what it wrote ([the sizes](../one-pace.md#checkpoints)). To the node that is a slower disk, so
admission, credit and health need nothing new, and a replica slows its actives too. The tester's case then peaked at 1,630 MiB, and wrote 115 MB/s (one run, as above).

Stopping the log at the bound was rejected at first. A round waits for the log to sync, and to grow past a busy copy, and ten seconds without a commit would be an outage.
Asking for more images at a time would shorten rounds, but bounds nothing.

**Cost.** While a round is late, a commit takes up to 250 ms longer, and the node may be judged slow.

**That was not enough.** A later tester (a model) hung the checkpoints of a real node, and its folder kept growing at 16 MB/s.

**A full log.** One floor past the slowest pace, the node now acts as if its disk had hung. That state is well tested: the node is judged slow, its actives leave, and its peers commit without it. It took three parts.

| Part | Without it |
|---|---|
| The log commits only as far as the last image that was given, so a round never waits for a sync | Committing all that is queued would let each small batch take a 4 KiB block, and 64 MiB of backlog take gigabytes |
| The node counts none of those syncs, for credit, admission or health | Each image lets more writes in. In the real node's test a crawling round let in 10 MB while it wrote 8 MiB |
| A second of being full counts as a segment of growth | A round would wait for ever for a busy copy or a hung table. Not waiting at all would read the whole log back for each image that is a moment late |

A round also goes unpaced while the log is full. The bound goes by the larger of the data and its last images, so that a mass deletion, or a start, does not stop a node.

Our first try counted the bytes written to the log, and the test's folder still reached 20 floors. Its entries compress well, so the files were mostly zeros written ahead. A reused segment is as long as
it ever was, too. The bound now counts the files' lengths.

That limit on the log alone [stopped a healthy node](new-scripts-fill-the-log.md). The folder must now be near its bound too.

**Cost of that.** A node that is alone, or whose peers' logs are full too, serves no reads either until a round ends. A snapshot that it is taking starts again if that takes over 10 s.

That is K63's other half. A test with a hung disk shows its cause: a partition with no waiting write does serve reads, and the others' reads wait for those writes (rule W5). So letting reads pass the log's hold would gain nothing.
Reads would have to see the table without its staged changes, and still follow their own connection's writes. That was not built. `a_lone_node_serves_reads_beside_a_write_that_it_cannot_log` is expected to fail.

**Tests.** In `crates/log/tests/store`, `a_round_does_not_sleep_for_milliseconds_on_each_image` and `disk_use_levels_off_when_rounds_are_slower_than_the_writes`
each fail without their fix. The second runs on the store's threads, since the pause needs a clock.

That tester also found its first version too weak: three rounds against twelve floors, with no count of writes and no sign of levelling off. It now makes 1,001 writes, over about 28 rounds, against
the documented eight floors, and its last two thirds may peak at most one floor above its first. Both peaked at 5.3 floors. The test before the fix allowed four times the usual size, which is 25.

For a while that test gave its images at once if the log was full, so it no longer needed the slowing. It now fails if the log is ever full.

`disk_use_levels_off_when_a_round_stands_still` reached 20 floors before. It and two like it, with a busy copy and a hung table, also see the log go on and load it again.
`a_node_whose_checkpoints_hang_refuses_writes_until_they_go_on`, in `tests/storage`, runs a real node at the real sizes, and fails without the second part. Its form with three nodes is ignored, since it takes a minute.
It passed once, as did a node that was killed with a full log: that had room again 0.1 s after it had loaded. The simulator does not run the log's threads, so its log is never full.
