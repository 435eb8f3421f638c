# K42: a sick node stops a partition for over 1.5 s

Rank 2. Partly fixed.

**Found by** the authors and a tester (models).

**Hung checkpoints** stopped a partition for 1.7 s: a wait counted from 750 ms, and then had to last for 500. [It now counts from 100 ms](k25-080-slow-verdict-takes-all-actives.md) if a step of the round or merge does not end.

**A node that receives 250 kB/s** stops a writer for 1.8 s, in simulation. It is called slow after 1.1 s, and its partitions have new actives after 1.47 s. But the writer's one request is still at that node, whose acknowledgements and map wait in the same full line. It is given up after 1.75 s.

We let round trips of over 250 ms count three times. The verdict then came after 0.6 s and the new actives after 1.0 s, and the writer waited just as long. So that was dropped. The cure is a shorter queue on a peer's line, or a node that gives up its writes sooner when it hears nothing.

**Short stalls** still leave writes in doubt, since a stalling node is replaced with no handover. A handover first had [left gaps of 1.6 s](../sick-nodes.md#how-the-actives-leave).

**Tests.** Expected to fail: `a_very_narrow_downlink_causes_no_long_gap` and `a_few_short_stalls_leave_no_write_in_doubt`.
