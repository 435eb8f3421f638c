# Two followers starved each other

Rank 2. Fixed.

60 MB took 16 s with one follower, and had not ended after 90 s with two.

**Found by** an independent tester, a model.

**Cause.** Each one's first part dropped the other's unfinished parcel.

**Fix.** A follower starts no parcel while another one grows. Safety never rested on that, so a wait of 2 s may stand for a dead rival.

**Test.** `a_follower_leaves_a_growing_parcel_alone`.

**Cost.** One more round trip for each parcel, and 2 s for each that a dead follower has left.
