# Two sides met and both went on, after an unrelated takeover

Rank 1. Fixed.

Node 0 was cut off and forced, and the cluster removed it. Later the cluster had a takeover of its own. When the two met, neither stopped, and 64 of 64 seats were granted twice.

**Found by** the tester (a model) who tried to break [the ranking of sides](new-word-outranks-cluster.md), which caused it.

**Cause.** A side was ranked by its first takeover that the other lacked, even if that had nothing to do with the other.

**Fix.** A takeover ranks a side only against one whose survivors it gave up. A cluster that only removed them goes on.

**Test.** `a_later_takeover_of_the_cluster_that_removed_them_spares_no_nodes` in `tests/identity/lost_site.rs`. In the tester's two cases only the real cluster runs, and no seat is granted again.
