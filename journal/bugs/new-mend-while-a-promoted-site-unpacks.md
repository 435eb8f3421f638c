# A partition that is mended while it unpacks sells half a snapshot

Rank 1. Open.

A promoted partition met a bad block in the parcel that it was still applying. After `mend --accept-data-loss` it sold, with the parcel's first key and without its last. Its source never had that state, so transactions can be half applied. `mend` named only the parcel's hidden key, and said that every other key was kept.

**Found by** the engineer who fixed [Y59](y59-mended-standby-says-healthy.md), a model, from reading. `promote` checks that each partition is whole, so a parcel's last part must come just after that. The test changes the map by hand to get there.

**Cause.** From reading: the mended copy loses its record of the parcel. A site that sells needs no place, so nothing keeps the partition closed.

**Not tried.** `mend` could refuse such a partition, or say that it gives up the rest of the parcel.

**Test.** `a_partition_that_is_mended_while_it_unpacks_does_not_sell_half_a_parcel` is expected to fail.
Its first form damaged the parcel before the last part came. In 1 run of 18 the restart found the bad block too soon.

**A lead.** With its parcel on disk, the partition did not unpack by itself in 8 s, and answered `LOADING`. It went on when it was sent the steps that `promote` sends.
