# Five frozen nodes sold seats again after a forced election

Rank 1. Fixed.

**Found by** a model that read the code. A tester, also a model, showed it on real nodes.

**How it showed.** Five nodes of twelve stood still for 14 s, with their clocks. The operator forced their partitions, and the seats were sold. The five woke, and sold all 16 again.

**Cause.** Their [lease](../forced-leases.md) counted by their own five clocks, so it had not run out. They asked only each other.

**Fix.** [Witnesses and leases are deleted](x18-five-clocks-outvote-seven.md), which also has the cost. The five now need a sixth and a seventh answer, and no member
that has the forced election tells them the time. The election still waits 3.5 s from ten members on, since a node that it leaves out may run 0.6.0.

**Test.** `five_nodes_of_eleven_that_were_frozen_together_sell_nothing_by_themselves`.
