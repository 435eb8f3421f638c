# K5: a table counted 3 keys for 2

Rank 3. Fixed. Found by the simulator, in seed 1041434 of 0.8.0, and traced by a tester, a model.

**Cause.** A partial snapshot of version 2 does not say how many keys result, so a table reads each key to see whether it is new. One in a bad block seemed new. That copy had failed, so no client saw its count. But nothing marked the count as a guess, and nothing ever corrected a count.

**Fix.** Such a snapshot leaves a guess, and [each whole merge](../exact-sizes.md) corrects the number of keys with their size.

**The seed** passes, but proves nothing: the simulator's clusters now start at version 3, so it is another run. Only a log of 0.7.0 can still hold such a snapshot.

**Test.** `keys_that_a_snapshot_of_version_2_counted_twice_are_counted_again` plays the same case.
