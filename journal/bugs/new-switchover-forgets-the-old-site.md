# After a later switchover, a replaced site could never be fenced

Rank 1. Fixed.

A was lost, and B was promoted. B began a switchover to a new standby, C. When A returned, every command refused it, and a gateway sold 50 of 50 seats again there.

**Found by** an independent tester of the tools, a model.

**Cause.** A site recorded one peer, and the switchover overwrote it.

**Fix.** A site keeps its former peers, and hands them on to its standbys. A gateway is not told of those. It starts at no site that is unrelated to another seed, and holds its requests if a stranger sells at a later generation.

**Test.** `a_replaced_site_is_fenced_by_a_third_that_has_taken_over_since`.

**Cost.** A new field of the map, from cluster version 4. A gateway that still lists the replaced site cannot start while that answers and is a stranger to the seller.
