# A standby that was mended with no loss could never take over

Rank 2. Fixed.

Its source was lost, and each copy of one partition had a bad block. `mend` said that nothing was lost, but `promote` refused the whole site for good.

**Found by** an independent tester, a model.

**Cause.** Mending dropped the partition's place in its source's log, and [without that it is not whole](y59-mended-standby-says-healthy.md).

**Fix.** A mending that may give up no key keeps the place.

**Test.** `a_standby_that_is_mended_with_no_loss_can_take_over_from_a_lost_source`.

**Cost.** None.
