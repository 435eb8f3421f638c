# A restart just after another node's death stopped the cluster

Rank 2. Partly fixed.

If one node of three dies, and a second one *crashes* within about 3 s, all partitions wait until the first returns or an operator runs
`force-election`. A clean restart in that time no longer does this.

**Found by** an independent tester of the control plane, a model, with a clean restart 1 s after a death.

**Cause.** A restarted voter may have forgotten, so with three voters it must hear from both others. The leader demotes a dead voter after
3 s, and needs the second node's vote to do so.

**Fix.** A node that is told to stop first waits until it could restart without the dead voters. It serves meanwhile.

A crash cannot wait. Demoting at once would shorten the window to the time that it takes to notice a death, but not close it. It would also leave two voters for a moment after
every ordinary restart, while `status` shows all three nodes up. We kept the 3 s.

**Cost.** Such a stop takes up to 3 s longer, as does the second of three when a whole cluster is stopped in turn.

**Tests.** In `tests/identity/lost_site.rs`, `a_clean_restart_just_after_a_death_strands_nothing`. The crash is
`a_voter_restarts_just_after_another_has_died` in `crates/control/src/tests/forgetting.rs`, which is expected to fail.
