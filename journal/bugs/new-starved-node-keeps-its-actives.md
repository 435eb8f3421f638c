# A starved node keeps its actives

Rank 2. Fixed. It was in no release.

**Found by** a tester (a model). Three nodes of one core took 60,000 writes/s, and every sync took 3 ms. One node was stopped for 200 ms in every 230. Slots went 4.7 to 10.5 s without a write, where 0.8.0 had 0.5 s and the promise is 1.5 s. Hung checkpoints gave 3.7 s, against 1.6 s.

**Cause.** [The new balancer](../balance-by-room.md) let a slow verdict wait until the peers had room, unless one delay was very long. It took the disks' usual time for a lack of room, so no node could be spared. And a starved node's single stalls are short, however long its requests wait. The tests of real nodes have their files in memory, so none saw it.

**Fix.** No verdict waits for room, and that code is gone. Only the verdict on late but moving checkpoints is known to be hasty, but a node reports those just as it does hung ones.

With the fix, the starved node left gaps of 0.59 and 0.65 s, and hung checkpoints one of 1.66 s, on a crowded machine.

**Test.** `a_slow_node_loses_its_actives_in_time_whatever_room_its_peers_have` fails without the fix. It tries each of the five causes, beside peers with room and without.

**Cost.** [K25](k25-080-slow-verdict-takes-all-actives.md) was open again, until nodes reported how their checkpoints get on.
