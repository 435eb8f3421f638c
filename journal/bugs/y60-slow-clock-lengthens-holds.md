# One slow clock at the source made holds last an hour after a switchover

Rank 1. Fixed.

With one of three wall clocks an hour behind, 25 to 37 of 60 holds of 12 s lasted an hour at the other site.

**Found by** an independent tester, a model.

**Cause.** The follower asked for a time that had surely passed. That is only a lower bound, and the slow clock held it back whenever it was among the first to answer.

**Fix.** The question waits until the bound is close, as a new hold does.

**Test.** `one_slow_clock_at_the_source_lengthens_no_hold`.

**Cost.** The follower waits while most of the source's clocks disagree.
