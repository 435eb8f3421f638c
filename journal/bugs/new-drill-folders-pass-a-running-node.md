# Two drill folders serve beside a real node that has run all along

Rank 1. Fixed.

A running real node did not hold back [drill folders for most of the voters](new-two-drill-folders.md) if it was no founder, or if it once stalled for over 1 s. They then served the drill's data, in which sold seats are free.

**Found by** an independent tester, a model: 64 of 64 seats read wrongly, in 2 of 2 runs of each case.

**Cause.** Before it helped a peer to a vote, a node that had moved with its cluster dialed only the founders, remembered no refusal, and took silence for consent.

**Fix.** In `crates/control/src/objections.rs`, such a node:
- asks every member and every node that has called. It looks for one that it has not met at that member's former addresses too, since a drill's map has the real address only there.
- remembers the refusal of a process that had been registered, until that node admits it.
- waits for a member's process that takes connections and has never answered, unless that is where its map has the member. So a drill does not wait for a paused original.

Its log and `status` name the node and the way out. They no longer suggest `force-election` meanwhile.

**Options.** Memory alone misses a node that is paused from the start. Heeding an added node that has not registered would let more [old disks hold back a move back](new-old-disk-holds-back-move-back.md).

**Cost.** All of it falls between the move of a whole cluster and its first leader.
- An added node that [ran on through a move and back](new-running-node-refuses-move-back.md) must be restarted, as a founder must. If it refuses the others and is then lost, they must be restarted.
- A member that is paused or hung at its new address holds the election back until it is resumed or stopped. So does a proxy that keeps connections open for a dead one.
- Where the old addresses drop packets, three founders and three added nodes elected in 4.2 s, against 3.2 s. With a founder dead too, it was 10.2 s for both. Moves from addresses that refuse connections, and restarts in place, took 0.1 to 0.3 s for both. Each is one run, on one machine.

A real node that cannot be asked is part of [the open bug](new-two-drill-folders.md).

**Tests.** In `tests/identity/drill_folders.rs`, `two_drill_folders_wait_for_a_paused_node_and_remember_its_refusal_once_it_has_died` and `drill_folders_for_all_founders_find_the_real_node_that_was_added` elect a leader without the fix.
The two `a_cluster_*moves_back_once_*` take the ways out.
