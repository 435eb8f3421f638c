# A stale copy wins over the salvage, and the last sales are lost

Rank 1, after several faults. Open.

The only current copy's bad frame had a pipeline of writes, which a stale copy had too. That copy lacked the last 20 sales. It won the forced election, and those were lost, though every write could be read on one of the two.

**Found by** a tester, a model.

**Cause.** An election takes one copy's log, and picks the one that keeps more writes ([K1](k01-080-damage-costs-later-writes.md)). To pick the other would lose the whole pipeline instead.

**What a fix needs.** The damaged copy must take the stale one's log first, and salvage on top of that. Copies exchange nothing during an election, so the stale one would have to be an active that serves nobody, and then hand over. And the salvage is encoded for the state at the gap, so the table would have to encode it anew between the election and the branch record. The second part would also fix a repair that is cut short. Neither was built.

**Test.** `a_forced_election_keeps_what_either_copy_can_read` is expected to fail.
