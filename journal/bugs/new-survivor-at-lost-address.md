# A survivor at a given-up node's address exits at every start

Rank 2. Fixed.

A survivor's disk was started at a lost node's address. After the takeover it exited with "the address already belongs to" that node, and the cluster stayed down.

**Found by** a tester, a model. Release 0.3.0 has it too.

**Cause.** The takeover moved the survivor and left the given-up member where it was, so two members had one address, and registration refuses that.

**Fix.** A given-up member loses its addresses to a survivor that has any of them. The takeover's record keeps its control address, at which the other side is looked for.
Until it is forgotten, such a member has empty addresses in the map, and clients are not told of it.

We did not let `Register` skip given-up members. Refused commands stay in the Raft log, and a node that replayed one by a new rule would build another map than its peers.
Two members at one address would also confuse `status`, which asks by address.

**Limit.** A map in which 0.3.0 has already put two members at one address is mended only by another takeover, or by moving the survivor.

**Test.** `a_survivor_takes_over_at_the_address_of_a_lost_node`, in `tests/identity/copies.rs`.
