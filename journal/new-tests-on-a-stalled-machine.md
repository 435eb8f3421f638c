# Tests of the crates failed on a machine that stalls

Rank 3. Partly fixed.

Some tests failed now and then when the machine was far too busy, or paused them. In the cases that are fixed, the product did the right thing.

**Found by** a developer (a model), who ran them with many more threads than cores, and paused them at random for up to 0.7 s.

**Cause and fix.** Each test counted on the machine's pace. None of the product's limits has changed.

| Test | It counted on | Now |
|---|---|---|
| `a_node_cut_off_from_the_leader_alone_is_relayed_and_deposes_nobody`, and by reading `voters_whose_disks_are_all_slow_elect_a_leader_and_keep_it` | A leader that never stalls. We saw silences of 700 ms. | It tries again if a follower saw a stall before the ballot changed. Any other change fails it. |
| `a_stopping_leader_hands_over_first` | A transfer within the 500 ms that a stop waits | It tries again if the stop gave up. |
| `a_force_that_a_change_overtakes_says_that_a_part_may_be_done` | No commit between two polls on its own thread, and one leader for all its tries | Both polls run on the node's only worker, and each try asks who leads. |
| The control tests' `start_all` | No founding that succeeds after its attempt has given up | The cluster may exist already, but only after such an attempt. |
| The control tests' `give_copies` | No change of leader during its commit | It asks the next leader. |
| `runs_with_different_seeds_merge_and_a_used_seed_is_refused` | Two loads that start within 1 s | It sets the start times: 999 ms apart merge, and 1,000 do not. |
| `a_node_that_hangs_is_left_once_it_has_lost_its_slots`, `the_load_follows_a_move_and_then_a_failover` | A load that meets a move or a fault at once | Each step waits until a request has met the one before. |
| `a_lagging_replica_shows_in_the_report` | A probe within 2 s | The load runs until a probe has seen the lag. |
| `unfinished_requests_are_bounded_and_then_dropped` | 160 MB sent before the first request is dropped, at 10 s | The bound of 135 holds for each 10 s of sending. |

**Still open.** These failed only with the pauses.

- `a_restarted_survivor_does_not_register_with_the_lost_side_through_a_relay` failed once in about 100 runs, and that may be the product's fault. The survivor's Raft hit openraft's debug assertion in `has_log_id`: it was sent an entry at a committed index, with a later ballot than its committed one.
  Our guess is that a node with the log from before the takeover learned the new era's term, and then won an election. A release build has no such assertion, and would take the entry for one that it has. We have not reproduced it.
- `the_load_follows_a_move_and_then_a_failover` saw too short an outage in 1 run of about 60. It seems that a pause came while the load still had connections to the dead node, so the requests of that time were lost and did not wait.
- `it_restarts_from_a_trimmed_log_with_its_state_or_without` once did not fill the log in its 120 s, on cores that were also far too busy. We did not confirm that slowness was the cause.
