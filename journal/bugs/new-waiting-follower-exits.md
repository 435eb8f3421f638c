# A follower that waited out an outage exited if the last node fell silent

Rank 3. Fixed.

`backup --follow` was waiting for the nodes that its backup knew. It exited when the only node that answered restarted or paused. If stopped in that wait, it said that the cluster might be a copy.

**Found by** an independent tester of the operator's tools, a model, in 4 runs of 4.

**Cause.** [The wait](new-follower-exits-in-an-outage.md) passed on the error of a survey that no node answered.

**Fix.** A follower that has seen no move keeps the last answers and goes on waiting. If stopped, it says what it was waiting for.

**Test.** `a_waiting_follower_outlasts_the_only_node_that_answers`, in `tests/backup/histories.rs`, fails without the fix.
