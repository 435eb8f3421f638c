# The real cluster stopped for an old site that had never known its survivors

Rank 1. Fixed.

The lost site came back from snapshots that were older than the survivors' joining, and elected a leader. The survivors stopped, and 64 of 64 held seats were granted again.

**Found by** an independent tester of takeovers, a model.

**Cause.** A side with no takeover and no survivor as a member was taken to have removed them.

**Fix.** Only a recorded removal [makes a takeover void](../which-side-stops.md).

**Test.** `the_side_that_goes_on` in `crates/control/src/side.rs`. It needs the new rank, so it was not run on the faulty build. The tester's case failed there, and passes now.
