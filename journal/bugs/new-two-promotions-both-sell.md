# Two promotions at once left both sites selling

Rank 1. Fixed.

The standby was promoted, and had fenced its source. A second `promote` then opened that without fencing the first, though both sites answered.

**Found by** the simulator.

**Cause.** The fence of a site that did not sell changed nothing, so it did not stop a step that was about to open it.

**Fix.** A fence raises the generation, and a promotion opens its site only at the generation that it read.

**Test.** [The simulator](../which-site-sells.md) failed in 112 of 20,000 seeds.

**Cost.** Both of two such commands may fail, and one must be run again.
