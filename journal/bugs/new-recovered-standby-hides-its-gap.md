# A recovered standby showed a lag of 0.1 s, and sold old seats again

Rank 1. Fixed.

The standby was recovered from a node that had been away. Its source was quiet, so the follower never noticed, and 2,000 of 2,000 seats sold again after `promote`.

**Found by** an independent tester of the tools, a model.

**Cause.** As [after a mend](y59-mended-standby-says-healthy.md). Nodes also kept the last lag that they were told.

**Fix.** A follower joins again after a recovery or a forced election of its standby, and reads the places anew. A lag holds only until such an event.

**Test.** `a_follower_notices_that_its_standby_has_gone_back`, and `a_lag_from_before_a_recovery_is_not_shown`.

**Cost.** With no follower the standby can still be promoted, since it has a prefix of each partition. `promote` then says that its lag is unknown.
