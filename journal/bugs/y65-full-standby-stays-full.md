# A full standby refused the deletions that would have freed it

Rank 2. Fixed.

A sale filled two equal sites. The source's holds ended, and the standby never copied another sale. The way back also stuck at 58% of the limit, with one large database.

**Found by** an independent tester, a model.

**Cause.** A full node refused every write of the follower, and a parcel counts as data beside the keys that it will replace.

**Fix.** The follower compares the sites' sizes. While the standby is full and its source is smaller, its writes pass the limit. The node cannot judge that from one write, since the deletions come after further growth.

**Test.** `a_full_standby_takes_the_deletions_that_free_it`.

**Cost.** For that while a standby can pass its limit, by the parcels on their way and the changes that the source still has in memory. A standby of 0.8.0 stays full until it is upgraded.
