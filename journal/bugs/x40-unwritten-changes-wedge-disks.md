# X40: unwritten changes filled every disk for good

Rank 2. Fixed, except for a disk that is already wedged. Found by a tester, a model.

**How it showed.** `MSET`s that gave many keys one value got `OK` for 800 MB, on disks of 600 MiB. The round never ended, and reads and `DEL` failed, also after a restart. `HINCRBY`s over one large partition used up the room that its merge needed.

**Cause.** Only the log's length started a round, and nothing bounded what one had to write. The log has a shared value once, and a few bytes for a new expiry or an edited field. A run has the whole value each time.

**Fix.** Each table counts what its next run will take. A round starts, unpaced, when that is a quarter of the disk's room. At half of it all writes wait, as they do for memory. So the round fits, and so does a merge of the stack that it has grown. On a full disk, deletions and new expiries wait in the same way.

**An option that lost, on paper.** Taking the unwritten bytes off the room answers `OOM` on an estimate. That is far too high for a replica that folds, and a round soon gives the fact.

**What is left.** A round that does not fit still takes the log's room and keeps its images. That can happen in a folder that 0.6.0 has filled, or when another program takes the space. It needs more disk. Letting such a round give up its file and take new images has not been tried.

**Cost.** Small disks get more rounds. The cost to the on-sale was not measured.

**Tests.** `shared_values_and_new_expiries_leave_room_for_deletions` and `the_unwritten_bytes_are_what_the_next_run_takes`. Expected to fail: `deletions_are_taken_when_the_unwritten_changes_no_longer_fit`.
