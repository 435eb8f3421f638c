# A mended standby said that it was healthy, and then sold old seats

Rank 1. Fixed.

After `mend --accept-data-loss` at a standby, the lag stayed at 0.2 s and `promote` succeeded. Seats sold again, and 5,720 of 20,000 transactions were half applied.

**Found by** an independent tester, a model.

**Cause.** The lag came from the follower's memory, and `promote` read only the map. A lost record looked like one with no parcel.

**Fix.** A standby's partition is whole only if it has a place. Reads, listings and `promote` go by that. The follower reads the places back each second, and copies again what has lost its place or gone back.

**Test.** `a_partition_with_no_place_is_not_read_listed_or_promoted` and `a_follower_notices_that_its_standby_has_gone_back`.

**Cost.** One read of each partition a second. A standby that gives up keys after its source was lost cannot be promoted. A partition that is mended after the promotion, while it still unpacks, sells what it has.
