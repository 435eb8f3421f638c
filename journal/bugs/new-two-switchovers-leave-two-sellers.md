# Two switchovers to different standbys leave two sites selling

Rank 1. Fixed before any release had it.

**Found by** a tester (a model), in [the fix of Y53](y53-switch-opens-a-second-seller.md). B and C follow A. A `switch` to C was delayed, and one to B stopped A. The first then opened C, and the second gave up and let A sell again.

**Cause.** A step goes on if it finds its own goal reached, since a twin command may be ahead. That comparison left out the peer, so "leaving for B" passed for "leaving for C". The simulator has only two sites.

**Fix.** A site that is leaving is compared with its peer.

**Also.** The follower of the second standby said that neither site sells, and advised `promote`. It now names the third site.

**Cost.** None.

**Tests.** `a_stop_for_one_standby_is_not_taken_for_that_for_another` and `a_second_standby_is_not_told_that_no_site_sells`, in `seats/standby/src/roles/switch.rs`.
