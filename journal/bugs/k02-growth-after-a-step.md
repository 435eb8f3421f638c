# Holds end early when the cluster grows after a step of the clocks

Rank 1. Fixed.

All wall clocks were set five minutes forward, and three nodes then grew to seven. All 60 holds went to a second buyer, in three runs of four.

**Found by** an independent tester of cluster time (a model).

**Cause.** The new processes started ahead by the step, as in [K1](k01-restart-after-a-step.md), and counted as soon as they had registered. Four of seven outvoted the rest.

**Fix.** Either of two changes is enough. The lag has the step within half a second. And an added node leaves its own clock out, takes the time of most members, and
gets its first copy only once they have answered. It counts from then on. See [the design](../who-counts.md).

**Cost.** A move to a new node waits until that node has links to most members.

**Test.** `nodes_that_join_after_a_step_end_no_hold` in `tests/surroundings/clocks/steps.rs`. The second change alone is shown by
`an_added_node_counts_and_votes_only_once_its_clock_agrees_and_it_has_a_copy` in `crates/cluster/tests/cluster/members.rs`.
