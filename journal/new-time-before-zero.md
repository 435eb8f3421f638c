# Cluster time could be pushed before 1970, where no hold ended

Rank 2. Partly fixed.

In a cluster that once started with its clocks in 1970, a later step back of most wall clocks can stop new holds and `TIME`. They get `TRYAGAIN`
for up to the size of the step, and restarts do not help.

**Found by** a tester of the new design, a model. All wall clocks were 72 years ahead for 2 s. New holds were then acknowledged and never ended.

**Cause.** A step forward becomes lag, the lag only grows, and a step back moves cluster time. So a step that is taken back moves cluster time back
by its size, and deadlines cannot be negative. The last release took 10 minutes to believe so large a step. A cluster that started in 1970 has a
cluster time near zero for good, so there any step back can do it, in that release too.

**Fix.** A step forward of over ten years that would do this is never believed, unless the clock had never been set. Cluster time before 1970 now
refuses new holds and `TIME`, where it answered wrongly.

**What is left.** A whole fix must lower the lag instead of cluster time. That needs a new command, which must be safe if it commits late: a lag that is too
low ends holds early at the next restart. It was not attempted.

**Test.** `cargo test --test surroundings a_step_of_more_years`, and the expected failure `a_cluster_that_once_started_in_1970`.
