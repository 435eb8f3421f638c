# Two sides met and both went on, after an unrelated takeover

Rank 1. Fixed.

Node 0 was cut off and forced, and the cluster removed it. Later the cluster had a takeover of its own. When the two met, neither stopped, and 64 of 64 seats were granted twice.

**Found by** the tester (a model) who tried to break [the ranking of sides](new-word-outranks-cluster.md), which caused it.

**Cause.** A side was ranked by its first takeover that the other lacked, even if that had nothing to do with the other.

**Fix.** A side says which nodes it has removed, and one whose survivors are all among those stops, whatever the ranks.

A first fix counted a takeover only if it had given up one of the other side's survivors. The next tester (a model) showed that a lone stale node, which had
never heard of the real survivors, then stopped them. `the_side_that_goes_on` in `side.rs` has that case. No tester has seen the second fix.

**Test.** `a_later_takeover_of_the_cluster_that_removed_them_spares_no_nodes` in `tests/identity/lost_site.rs`. In the tester's two cases only the real cluster runs, and no seat is granted again.
