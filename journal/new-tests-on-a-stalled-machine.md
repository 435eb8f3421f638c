# Tests of the crates failed on a machine that stalls

Rank 3. Fixed.

Some tests failed now and then when the machine was far too busy, or paused them. The product did the right thing each time.

**Found by** a developer (a model), who ran them with many more threads than cores, and paused them at random for up to 0.7 s.

**Cause and fix.** Each test counted on the machine's pace. None of the product's limits has changed.

| Test | It counted on | Now |
|---|---|---|
| `a_node_cut_off_from_the_leader_alone_is_relayed_and_deposes_nobody`, and by reading `voters_whose_disks_are_all_slow_elect_a_leader_and_keep_it` | A leader that never stalls. We saw silences of 700 ms. | It tries again if a follower saw a stall before the ballot changed. Any other change fails it. |
| `a_stopping_leader_hands_over_first` | A transfer within the 500 ms that a stop waits | It tries again if the stop gave up. |
| `a_force_that_a_change_overtakes_says_that_a_part_may_be_done` | No commit between two polls on its own thread, and one leader for all its tries | Both polls run on the node's only worker, and each try asks who leads. |
| The control tests' `start_all` | No founding that succeeds after its attempt has given up | The cluster may exist already, but only after such an attempt. |
| `runs_with_different_seeds_merge_and_a_used_seed_is_refused` | Two loads that start within 1 s | It sets the start times: 999 ms apart merge, and 1,000 do not. |
| `a_node_that_hangs_is_left_once_it_has_lost_its_slots`, `the_load_follows_a_move_and_then_a_failover` | A load that meets a move or a fault at once | Each step waits until a request has met the one before. |
| `a_lagging_replica_shows_in_the_report` | A probe within 2 s | The load runs until a probe has seen the lag. |
| `unfinished_requests_are_bounded_and_then_dropped` | 160 MB sent before the first request is dropped, at 10 s | The bound of 135 holds for each 10 s of sending. |

**Left as it is.** `it_restarts_from_a_trimmed_log_with_its_state_or_without` once did not fill the log in its 120 s, with pauses and about 50 runnable threads to a core. We did not confirm that slowness was the cause.
