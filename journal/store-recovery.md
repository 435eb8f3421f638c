# Telling a torn log from a damaged one

**Problem.** A torn last write must be dropped quietly. Any other loss must mark the copies, or a
node would vote with a log that has a hole. The mark must survive a second crash, and entries that
repair a copy must replay although the bad stretch is still in the log before them.

These choices were reasoned and then tested on the fake disk. The alternatives were not built.

| Question | Choice | Rejected |
|---|---|---|
| Is a bad frame torn? | One frame is in flight at a time, so only the last can be | Several in flight: a good frame after a bad one would prove nothing |
| Can a torn frame come back? | Each start opens a new segment, and the manifest records where the log ended | Truncating: it destroys evidence and gives up the segment's allocated blocks |
| Is the newest segment missing? | A segment is written only once its successor exists | Naming each segment in the manifest: rotation would wait for the checkpoint thread |
| How is damage remembered? | The manifest lists, per partition, the stretches of log to skip | Resetting all copies: one bad block would cost a full refill. Writing images at once: a slow start |
| Is a frame in a reused segment stale? | A tag from the segment's number and a random salt | The number alone: a client could store a value that looks like a future frame |

`fsync(2)` says that syncing a file does not sync its folder entry, and that `fdatasync` does cover
a change of size. `open(2)` says that `O_DIRECT` alone gives no durability. So the fake disk keeps or
drops each unsynced create, rename and remove on its own, and each unsynced 16 bytes. A killed
process leaves data that can be read and is not yet durable, so loading syncs the folder and the
last segment before it returns.

## Do the tests notice?

We removed 16 safeguards one at a time: nine syncs, the wait for the log before publishing an
image, the tag check, the recorded end of a run, two checks of the tail, the record of lost
stretches, and the early publishing of damage. The tests caught 15. The last matters only when the
two newest segments are missing and loading is interrupted; it now has its own test, which fails
without it.

## In detail

This describes commit `121f299e`.

### Loading

Loading uses up to four cores for each of `table_threads`. The layers come first, with up to 16 more threads to keep the disk
busy. Of a run, only the footer, index and filters are read. Then one thread reads the log, others decompress it, and each core replays its share of the partitions, a group of changes at a time. Every
file in the folder, and every folder above it, is synced first, whoever wrote it. A torn last frame is normal: it was never acknowledged.

Damage does not stop the node, but for the second manifest below. The affected copies are marked damaged, named in the node's log, and
repaired from their peers. Whatever is given up is marked on disk before loading ends.

| Found | Effect |
|---|---|
| A bad or unreadable frame before a good one, or a segment that is missing or has a bad inode | Every partition without a later layer keeps what came before |
| One bad sector with a run's index or footer | It is worked out from the run's [parity](../docs/storage.md#formats), keys and all. The scrubber then finds the damage. |
| A bad footer, or a bad record before or after a run | Its [duplicate](../docs/storage.md#formats) is used, or else its outline. The scrubber then finds the damage. |
| A bad index block beside further bad sectors | The outline's index is used, or else the sound blocks are indexed again. Each stretch between them is then a **gap**: a bad block that may hold any key between its neighbours, so older runs do not answer for those. The copy fails, and is rebuilt or [mended](../docs/recovery.md#bad-blocks). |
| One bad sector in a layer without a run | Each start works it out from the parity, until the layer is replaced. Nothing is logged. |
| More bad sectors in such a layer | Its outline is used. Without one, the copy keeps the layers beneath it. |
| The same in a copy's first layer, or a run whose footer or entries are bad in all three places | Those copies count as empty. Their data stays, and each start tries it again, until they join an active or an election is forced. |
| A missing checkpoint file | Those partitions are reset |
| An entry that cannot be replayed | That partition is reset |
| A manifest that is missing, has a bad inode, or has both copies bad | Every partition is reset |

After damage to the log, such a layer or the manifest, the old files stay until all the node's copies have caught up or been forced. They take their space meanwhile.
Each start tries them again, and a copy that has got nothing since then gets back all that it had. So if a disk's fault may pass, restart the node before you accept a loss.
A folder outlasts one manifest that cannot even be renamed. A second stops the node, which gives nothing up.

A block is unreadable if two reads fail with `EIO`, `ENODATA`, `EILSEQ`, `EREMOTEIO`, `EBADMSG`, `EUCLEAN`, `EBADE` or
`EHWPOISON`. One in the Raft log is repaired from the peers too. Any other error, such as a lack of permission or of
descriptors, says nothing about the data: the node stops, and gives nothing up.

Two losses cannot be seen from inside: harm to the very end of the log after a crash, which looks
like a torn write, and a folder restored from an older state. Rule F3 covers both: no copy is
trusted after a start until it has caught up.

### Reading runs

Memory has each run's index and filters, which take about 2.5 bytes a key and 70 a block. A lookup reads one block of each run whose filter admits the key, and a filter
admits one absent key in 65,000. Blocks are cached decoded, and one that a request holds stays cached. A file is open only during a read.

Every read checks the block's checksum. A **scrubber** also reads all runs in turn, at up to 2.3 MB/s, which is 200 GB a day. A bad block fails only its copy, which is
[rebuilt from its peers](../docs/architecture.md#isolation). The node logs the file, and counts it in `braidstream_damaged_runs_total`.
The scrubber also reads the log that was written since the start, at 0.5 MB/s. A checkpoint then replaces a damaged segment, and no copy fails.

Its thread also **counts** what is live in each partition whose size is an estimate. That reads up to 11 MB/s, one partition at a time, and corrects the [data's size](../docs/operations.md#memory-and-disk).
