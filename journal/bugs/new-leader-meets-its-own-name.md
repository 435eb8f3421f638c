# A Raft leader could be left neither leading nor able to campaign

Rank 3. Fixed.

Rarely, a deposed Raft leader stood in no election until another voter had. A debug build stopped with an assertion of openraft.

**Found by** the control simulator, in one seed of 50,000. That seed was not kept, so the cause comes from reading openraft. The test trips the same assertion.

**Cause.** A leader that abandons its ballot promises the next one up, which names the node with the next id. If that node still leads an earlier term, a reply then tells it of a
higher ballot in its own name. openraft takes it for that ballot's candidate, keeps its leader's state, and so ignores every later call to campaign. It could commit nothing that a majority had not taken.

**Fix.** Such a reply is passed on as the next ballot up, which is always safe to promise.

**Test.** `a_leader_steps_down_for_a_higher_ballot_in_its_own_name` in `crates/control/src/tests/leadership.rs`.
