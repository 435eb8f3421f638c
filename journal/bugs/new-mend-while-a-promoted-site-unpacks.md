# A partition that is mended while it unpacks sells half a snapshot

Rank 1. Fixed.

A promoted partition met a bad block in the parcel that it was still applying. After `mend --accept-data-loss` it sold, with the parcel's first key and without its last. Its source never had that state, so transactions can be half applied. `mend` named only the parcel's hidden key, and said that every other key was kept.

**Found by** the engineer who fixed [Y59](y59-mended-standby-says-healthy.md), a model, from reading. `promote` checks that each partition is whole, so a parcel's last part must come just after that. The test changes the map by hand to get there.

**Cause.** Every mend dropped the table's state, and with it the record of the parcel. So even one that lost no key left half a parcel for sale. And a step took a missing parcel for an empty one.

**Fix.** At a site that sells, a mend keeps that record, so the partition goes on unpacking. If the parcel itself was given up, or is found with no record, the partition stays closed, and each step says why. Once its site stops selling it drops the parcel, and is copied again.

**Test.** `a_partition_that_is_mended_while_it_unpacks_does_not_sell_half_a_parcel`, through a restart and a fence.
Its first form damaged the parcel before the last part came. In 1 run of 18 the restart found the bad block too soon.

**Cost.** Such a partition needs the other site, or a backup. A mended run may have a state with no size.

**A lead.** With its parcel on disk, the partition did not unpack by itself in 8 s, and answered `LOADING`. It went on when it was sent the steps that `promote` sends.
