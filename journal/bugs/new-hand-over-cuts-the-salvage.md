# A move of the active cuts the salvage short

Rank 1, after several faults. Open.

Of three nodes, one was down, one lost its disk, and the third had a bad byte in its log. After `force-election --accept-data-loss`, 99,384 and 97,336 of the 200,000 keys that were written after the gap were lost, with no further fault. The cluster was healthy and logged nothing. The manual had promised those keys ([K1](k01-080-damage-costs-later-writes.md)).

**Found by** a tester, a model.

**Cause.** Only the elected copy has the salvaged keys, in memory, and it writes them 1,024 at a time. Once a peer has caught up, 60 ms later, the leader moves the active back. `pause_salvage` stops the writing, the new active opens at once, and `age_salvage` frees the rest. Steps go in key order, so a transaction can be kept in part.

**Fix to try.** A salvaging table refuses hand-overs. That leaves a failover, which lost 83,616 of 100,000. To cover both, replicate that a salvage is under way, and keep the partition closed until it ends. Neither was tried, for lack of time.

**Test.** `a_move_of_the_active_costs_none_of_the_salvaged_keys` is expected to fail. It makes the move by hand, between two tables, so a fix that refuses hand-overs needs a test on real nodes in its place.
