# The Raft group could stay without a leader, though all its nodes ran

Rank 2. Fixed.

If a Raft leader died in the middle of dropping a voter, after it had lost its own vote, and another voter restarted, no leader was elected until that voter restarted again.

**Found by** the control simulator, in one seed of 30,000. It has not been shown on real nodes.

**Cause.** Only the old leader had the entry that ended the change, and it could not stand. The restarted voter ended its recovery by that newest log, and went on
asking only that log's voters. To vote for the joint log that the candidates had, it needed an answer from the dropped voter too.

**Fix.** It goes on asking every node, as it does at first.

**Test.** `a_recovery_goes_on_asking_a_voter_that_only_an_uncommitted_entry_has_dropped` in `crates/control/src/tests/forgetting.rs`.
