# Tests of the crates failed on a machine that stalls

Rank 3. Partly fixed.

Some of the crates' tests failed now and then when the machine was far too busy, or paused them. In the cases that are fixed, the product did the right thing. One other run hit an assertion in the Raft library after a takeover. That was [the product's fault](new-old-log-takes-the-new-term.md), and is fixed.

**Found by** a developer (a model), who ran them with many more threads than cores, and paused them at random for up to 0.7 s.

**Cause and fix.** Each test counted on the machine's pace. None of the product's limits has changed.

| Test | It counted on | Now |
|---|---|---|
| `a_force_that_a_change_overtakes_says_that_a_part_may_be_done` | No commit between two polls on its own thread, and one leader for all its tries | Both polls run on the node's only worker, and each try asks who leads. |
| The control tests' `give_copies` | No change of leader during its commit | It asks the next leader, but only after a missing answer or leader. A refusal fails it. |
| `runs_with_different_seeds_merge_and_a_used_seed_is_refused` | Two loads that start within 1 s | It sets the start times: 999 ms apart merge, and 1,000 do not. |
| `a_node_that_hangs_is_left_once_it_has_lost_its_slots`, `the_load_follows_a_move_and_then_a_failover` | A load that meets a move or a fault at once | The load must follow within 500 ms, or 1.4 s after a hang, of [time in which it could run](../quick-ci.md#time-in-which-a-test-could-run). The outage, once seen too short in 60 runs, and the 2 s of `a_lagging_replica_shows_in_the_report` are counted in that way too. |

**Undone.** A second reader (a model) kept the changes above, and undid five that were looser. Three tests of leadership tried again after a stall, `a_lagging_replica_shows_in_the_report` waited 60 s for 2, and the ledger's bound on unfinished requests grew with the time taken.
The tests of leadership and of the ledger can still fail on a machine that stalls for a quarter of a second or more.
Later, the change to the control tests' `start_all` was undone too. It had passed a `found` that reported a failure and succeeded. A stall of 5 s during a founding fails it again.

**Still open.** These failed only with the pauses.

- `it_restarts_from_a_trimmed_log_with_its_state_or_without` once did not fill the log in its 120 s, on cores that were also far too busy. We did not confirm that slowness was the cause.
