# In mid-upgrade, `mend` took a source's lost keys from its standby too

Rank 1. Fixed.

**Found by** two testers, both models, by reading. It was not shown on real processes.

**Cause.** `mend` counts a loss in the map, so that the follower stops and asks. Until every node is upgraded, the map has no such count. The command still said that the follower would stop.

**Fix.** It reads the count back. If that was dropped, and the cluster has a standby, it refuses and names three ways on.

**Test.** `a_source_in_mid_upgrade_gives_up_no_keys_that_its_standby_has`, with the real map.

**Cost.** In that case the partition waits for one more step of the operator's.
