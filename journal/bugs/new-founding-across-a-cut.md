# `found` blames a Raft leader when two founders cannot reach each other

Rank 3. Fixed.

If the node that was asked reached all the founders, but two others were cut off from each other, `found` said that "the Raft leader did not answer", and named no node.

**Found by** a developer, a model, from a lead.

**Cause.** Only the node that was asked reported whom it could not reach. Any other failure showed as a map that did not come.

**Fix.** If there is no map after 2 s, that node asks the first voters which founders do not answer them, and the error names both ends. The founding itself is unchanged.

**Not a bug.** A blank founder that has heard from a member says that the cluster exists, even once every other disk has been emptied. It cannot tell that from a cluster that is out of reach.
It forgets at a restart, which the manual now says.

**Test.** `a_founding_across_a_cut_names_the_nodes_and_ends_once_they_meet`, in `crates/control/src/tests/late.rs`.
