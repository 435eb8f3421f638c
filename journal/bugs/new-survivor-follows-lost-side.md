# A survivor that restarted just after a takeover could serve by the lost side's map

Rank 2. Fixed.

If the given-up nodes still ran and came back in reach, a restarted survivor could register with them, and then exit with "another process has started as this node".

**Found by** the control simulator, in one seed of 60,000, once it let a lost site be only cut off. It has not been shown on real nodes, nor shown to lose a write.
It might have, since a node drops the copies that its map does not give it.

**Cause.** The survivor refused the given-up nodes, by its disk. But a node that waited to be added had not heard of the takeover. It passed on the old leader's
map, and relayed the registration.

**Fix.** A node does not register by a map that lacks a takeover which its own disk has.

[Lineages](../lineages.md) have since replaced that fix: the survivor does not admit the relay at all.

**Test.** `a_node_that_missed_the_recovery_never_learns_its_term` in `crates/control/src/tests/lineages.rs`.
