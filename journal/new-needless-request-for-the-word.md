# A node can ask for `force-election` with no need

Rank 3. Open.

If a disk goes back just after a moved voter has regained its vote, and both other voters then restart, the cluster waits for `force-election`. Running it loses nothing.

**Found by** the control simulator, in one seed of 42,000. It has not been shown on real nodes.

**Cause.** Not traced. It came with [the fix for twins](k46-twin-votes.md), which has a wrong guess about it.

**Test.** `a_moved_voter_that_has_regained_its_vote_asks_for_no_word` in `testing/control-sim/tests/seeds`, expected to fail.
