# `standby lost` said nothing of lost users and libraries

Rank 3. Fixed.

A deleted user and a replaced library were lost with the old site, and the command reported no loss.

**Found by** an independent tester of the tools, a model.

**Cause.** It read only the partitions.

**Fix.** It names the users and libraries that differ between the sites.

**Test.** `a_replaced_site_is_fenced_by_a_third_that_has_taken_over_since`.

**Cost.** It also names those that have changed at the new site since.
