# A delayed order stopped the sales after `--cancel`

Rank 2. Fixed.

`--cancel` found nothing to cancel. The interrupted command's order then arrived, and neither site sold.

**Found by** an independent tester, a model.

**Cause.** It returned on a mere read.

**Fix.** It commits a change at the source, and the order to stop applies only at the revision at which its command began.

**Test.** [The simulator](../which-site-sells.md) failed in 100 of 20,000 seeds.

**Cost.** One more commit before a switchover. Of two that start together, the earlier fails.
