# A compaction left out the table that it was working on

Rank 2. Fixed.

**Found by** CI. `slow_observers_cost_no_writes` got `OOM` with the tables at half of their limit. With 24 of it at once, about one in ten failed, at `8fa0c334` too.

**Cause.** A compaction leaves out a table that is in a job. When one of its own steps took long, another thread saw that table as busy, and the compaction counted as finished.
So slow observers' snapshots stayed in memory, and took the process to its ceiling of 544 MiB.

Our first guess was that a slow compaction outlasted the 5 s that writes wait. Waiting for it did not help: a trace showed compactions that ended at once, and freed about 6 MiB each.

**Fix.** A compaction waits for its own step. With both changes, 48 of 48 runs passed, and ended under 360 MiB. Only the second was kept.

**Cost.** A step that hangs holds up all of the node's compactions. Those crowded runs took 62 s and not 25, since their snapshots now do go to files.

**Slow jobs.** Another slow job between two steps still ended the table's compaction. With a script of 10 ms on that partition, a tester saw 578 MiB, which is past the ceiling.
A compaction now goes on with the other tables, and comes back. It leaves out only a table that has been in one job for 750 ms. That load has not been run again.

**Tests.** That one, unchanged, `a_table_is_left_out_if_it_is_stuck_in_another_job_but_not_in_its_own_step` and `a_table_with_a_slow_job_between_two_steps_has_its_turn_later`.
