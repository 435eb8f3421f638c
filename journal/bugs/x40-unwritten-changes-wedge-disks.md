# X40: unwritten changes filled every disk for good

Rank 2. Fixed, except for a disk with no room for the log. Found by a tester, a model.

**How it showed.** `MSET`s that gave many keys one value got `OK` for 800 MB, on disks of 600 MiB. The round never ended, and reads and `DEL` failed, also after a restart. `HINCRBY`s over one large partition used up the room that its merge needed.

**Cause.** Only the log's length started a round, and nothing bounded what one had to write. The log has a shared value once, and a few bytes for a new expiry or an edited field. A run has the whole value each time.

**Fix.** Each table counts what its next run will take. A round starts, unpaced, when that is a quarter of the disk's room. At half of it all writes wait, as they do for memory. So the round fits, and so does a merge of the stack that it has grown. On a full disk, deletions and new expiries wait in the same way.

**An option that lost, on paper.** Taking the unwritten bytes off the room answers `OOM` on an estimate. That is far too high for a replica that folds, and a round soon gives the fact.

**A round that does not fit all the same**, as when another program takes the space, took the log's room and kept its images, so even `DEL` was refused. It now gives up its file just before that point, if what is unwritten cannot fit.
It takes new images once deletions have made them fit, or the disk has grown. The estimate can be far too high, so a round that could not help the log by stopping goes on.

**What is left.** If too little is free for the log even without the round's open file, the node needs more disk. The files that a round has published stay.
Deletions get `TRYAGAIN` for the first 5 s after a round has turned out not to fit, like all writes that wait for one.

**Cost.** Small disks get more rounds. The cost to the on-sale was not measured.

**Tests.** `shared_values_and_new_expiries_leave_room_for_deletions` and `the_unwritten_bytes_are_what_the_next_run_takes`. Also `deletions_are_taken_when_the_unwritten_changes_no_longer_fit`. Expected to fail: `deletions_are_taken_with_a_few_mib_free` and `no_deletion_is_refused_when_the_unwritten_changes_no_longer_fit`.
