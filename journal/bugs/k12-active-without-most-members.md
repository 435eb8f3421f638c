# An active that reaches a replica, but not most members, refuses holds for good

Rank 2. Fixed.

One node of five lost its links to three others. Its partitions refused every hold for as long as the cut lasted, though their other copies were well connected.

**Found by** an independent tester of cluster time (a model).

**Cause.** The controller asked only whether an active could commit. It did not know that an active also needs most members.

**Fix.** An active without links to most counted members is replaced like one that is cut off from its copies, if another copy has those links. Such a node wins no tie, and
gets no handover. `status` names it and is unhealthy, and its `/ready` is 503. If no live node reaches most members, no place is better than
another, so nothing moves for that reason and clean stops still hand over.

**Cost.** One election for each of its partitions, 400 ms after the links go down.

**Test.** `a_node_without_links_to_most_members_loses_its_actives_and_is_named` in `tests/surroundings/members.rs`. Two tests in
`crates/cluster/tests/cluster/members.rs` show that an active moves once, and not at all when that would not help.
