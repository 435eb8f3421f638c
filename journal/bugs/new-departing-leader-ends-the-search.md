# A clean stop of the Raft leader made commands say that there was none

Rank 3. Fixed.

In 12 clean stops of the leader, `ACL SETUSER` at another node failed 3 to 10 times at once, and advised starting the voters.

**Found by** a tester, a model, on real processes. 0.6.0 has it too.

**Cause.** A leader that is handing over cannot confirm its majority, and says so. The asker took that as final, and skipped its search of 1.2 s.

**Fix.** That answer goes on with the search.

**What is left.** An order that is under way as the leader goes still gets "the outcome is unknown", which is true.

**Test.** `a_departing_leaders_refusal_does_not_end_the_search_for_one` in `crates/control/src/tests/leadership.rs`.
