# One node's packet loss made healthy nodes call themselves cut off

Rank 2. Fixed.

**Found by** a tester, a model. One node of five lost about half of its packets, and the others in turn closed their subscribers.

**Cause.** A peer that had sent its `hello` and no map version yet counted as ahead. One such link for a second was enough.

**Fix.** Such a link prolongs a cut, and begins none.

**Test.** `a_link_that_has_named_no_map_prolongs_a_cut_and_begins_none`, in `crates/node/src/isolation.rs`.
