# `recover` blamed sound copies for a wait that would have passed

The likeliest cause is fixed. Found by a run of CI whose syncs stalled, and traced by a model.

**How it showed.** Once, `recover` ended a planned move with an error that called the copies old or damaged.

**Cause.** The command reads the map, and then asks the Raft leader why partitions wait. If the leader called a survivor dead in between, the command took that wait for a lasting one. Its error blamed the copies, whatever the leader had said.

In 200 planned moves with syncs that stalled for 0.8 to 2 s, the leader said in three that all partitions waited for a dead node, which was a running survivor. It never said that copies were lost. In those three the map agreed, so the error itself was not repeated.

**Fix.** The command goes on waiting while the leader waits for a survivor. One that does not answer for 10 s still ends it. The error now gives the leader's own reasons.

**Test.** `a_survivor_that_the_leader_has_just_called_dead_is_waited_for`, in `src/recover.rs`. No test shows it on real nodes.
