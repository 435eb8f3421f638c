# A copy that returned 64 elections after a forced one kept the writes that were given up

Rank 1. Fixed.

**Found by** a tester of the operator's tools, a model. A node that `force-election` had left out returned 80 restarts later. It counted as in step, and `status` said healthy.
Once it was the active, 14 to 18 of 20 later sales were sold again.

**Cause.** A copy remembers 64 branches. With none in common, the producer took the consumer's commits for the start of its own log. Only the code that makes a snapshot doubted them.
So if the log in memory reached back far enough, as it does in a quiet cluster with an observer, records were applied to the wrong state.

**Fix.** The open decides it, once: a stream with no branch in common starts with a whole snapshot. The copy keeps its data until that is installed.
Two more cases had passed for shared, and are now divergences:

- The consumer's last commit is from a time that the producer does remember, in a branch that it lacks.
- The consumer is an observer, and an election has been forced since its position. It must tell its reader that changes were lost.

**Cost.** A copy that has missed 64 elections always gets a full image. An observer that is that far behind a forced election starts again, even if it lost nothing.

**Tests.** `a_copy_with_no_branch_in_common_keeps_nothing_that_a_forced_election_gave_up`, and `an_observer_hears_*`, in `crates/replication/tests/scenarios/rollback.rs`.
