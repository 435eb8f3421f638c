# Each killed drop can leave a file in the bucket for good

Rank 3. Fixed.

A drop that was killed while it tested the server's conditional writes left its `probe-RANDOM`, which no later drop deleted.

**Found by** an independent tester of the operator's tools (a model).

**Cause.** Each drop had its own name for the file, and deleted only that.

**Fix.** All use one file, `probe`, which stays. Deleting others' files was the alternative, but a running drop would then take its server for one without conditional writes.

**Test.** `a_drop_that_another_overtakes_fails_and_damages_nothing` in `tests/backup/bucket.rs` lists every name that was written. It also holds one drop's write of `base` until another drop has finished.
