# A drop that ran out of room left the backup's disk full

Rank 2. Fixed.

After a drop failed for lack of room, its files stayed, and the follower could never start again.

An independent tester of the backup commands, a model, found it.

**Cause.** A new base's parts were deleted only by a later drop that succeeded, and none could.

**Fix.** A failed drop deletes its parts, and a write that fails deletes its file. In a folder, a drop first deletes what a killed one has left.
In S3 it does not, since nothing locks a rival out, and those parts could be about to count. For a like reason the parts stay if
replacing `base` fails in S3: that request may still arrive. The next drop that succeeds deletes them.

The follower can still fail in the moment when the disk is full. Its unit starts it again.

**Test.** `upkeep::a_drop_that_runs_out_of_room_takes_back_what_it_and_a_killed_one_wrote` in `tests/backup`.
