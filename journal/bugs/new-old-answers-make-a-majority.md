# Two clocks that were wrong at different times made a majority

Rank 1. Fixed.

**Found by** the data simulator, as seed 96248 of `b7778e03`. A model traced it.

**How it showed.** One frozen machine of three set cluster time back by 75 ms, and the lag rose.

**Cause.** Node 0 had started 343 ms slow, and corrected itself at once. Node 1 still had its first answer when node 2 came out of a freeze, so it went back to node 2. Two clocks that were ahead in turn could likewise end holds early.

**Fix.** A steady clock moves only by answers to the round that first called for it, or to later ones. If those are too few, all members are asked again.

**Cost.** Some corrections take another round trip.

**Test.** `two_clocks_that_were_wrong_at_different_times_are_no_majority`.
