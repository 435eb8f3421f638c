# A damaged copy that was moved away left its run on the disk

Rank 3. Fixed. Found by the simulator, in seed 2027732 of 0.8.0, and traced in reading by a tester, a model.

**Cause.** A bad block makes one round due, in which the failed copy gives no image. Dropping the copy afterwards logs a few bytes, so on a quiet node no further round came.

**Fix.** A round is due once a partition with a bad run has logged anything since the last.

**Cost.** While such a partition keeps logging, a round begins 2 s after each.

**Test.** `the_bad_run_of_a_copy_that_is_dropped_goes_with_no_further_write`. The seed is another run on this code, so it shows nothing.
