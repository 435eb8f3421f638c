# Cluster time could be pushed before 1970, where no hold ended

Rank 2. Fixed.

After a step of decades was taken back, or after any step back in a cluster that had once started in 1970, new holds never ended. Version 0.3.0 refused them instead.

**Found by** a tester of the new design, a model. All wall clocks were 72 years ahead for 2 s.

**Cause.** A step forward becomes lag, the lag only grew, and a step back moves cluster time. So a step that is taken back moves cluster time back
by its size, and deadlines cannot be negative.

**Fix.** A node follows no step to before 1970, and starts no earlier than that. It says so in its heartbeats, and once most do, the leader lowers the lag to their wall clocks' lead.
Ends, `TIME` and absolute expiries wait for that, about half a second. The first fix, which disbelieved steps of decades and refused holds before 1970, is deleted.

The command names the lag that it replaces. If it commits after the clocks have gone forward again, the lag is too low, exactly as after any step forward, and is raised in the same way.
A first sketch lowered the lag whenever most leads were under it. But so are those of new processes that have no map yet, and that would have ended holds early.

**Cost.** A new command, so the control protocol's version rose. After such a step, a hold with an absolute expiry lasts as long as it would have without the step.

**Tests.** `cargo test --test surroundings a_step_of_more_years`, and `a_cluster_that_once_started_in_1970`.
