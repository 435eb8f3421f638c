# Two old nodes, forced to read their data, stopped the survivor that served

Rank 1. Fixed.

Of two sides that had both taken over, the one with more survivors went on, even if it had sold nothing and the other was the real cluster.

**Found by** a tester (a model), as a lead.

**Fix.** A side that clients have written to outranks one that they have not. If both have been written to, each has something to lose, and the count still decides. See [the design](../which-side-stops.md).

**Test.** `old_nodes_that_were_forced_only_to_be_read_do_not_outrank_a_survivor_that_serves` in `tests/identity/lost_site.rs`.
