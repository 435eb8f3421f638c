# The full-size tests on 0.6.0

These are the 44 ignored tests that CI never runs, without measurements, fixture makers and those that need other programs. **25 passed and 19 failed.** No failure was a wrong answer or a lost write.
The failures are all 18 cases of the noisy clients, and the deep pipelines.

Each result is that of the test's first run, in a release build. To repeat one, run `cargo test --release --test PROGRAM -- --ignored --exact NAME`, with `-p braidstream-control --lib` for the guard's model.

**No test had the 32 quiet cores that some ask for.** Runs on 6 and 10 cores shared a 32-core machine at a load of about 25 to 75. Those on 22 had `chaos` on the other ten.
Runs on 10 and 22 cores kept their files on tmpfs, so they say nothing of a disk. The two commits have the same product code, and only `3c7b2c25` was built with link-time optimisation.

| Program | Test | Commit | Cores | Result |
|---|---|---|---|---|
| backup | `histories::a_follower_outlasts_an_outage_in_which_only_a_new_node_answers` | `447d6ef5` | 6 | Passed |
| control | `guard::model::checks::larger_groups_of_faults_are_safe` | `447d6ef5` | 10 | Passed |
| events | `key_events::a_million_holds_that_lapse_together_are_each_told_once` | `447d6ef5` | 6 | Passed |
| isolation | `dead_nodes::stuck_partitions_barely_delay_a_shared_connection_in_a_full_on_sale` | `3c7b2c25` | 22 | Passed |
| isolation | `overload::full::a_crowd_of_holds_after_a_pause` | `3c7b2c25` | 10 | Passed |
| isolation | `overload::full::a_crowd_that_sends_at_once_to_one_section` | `3c7b2c25` | 10 | Passed |
| isolation | `overload::full::deep_pipelines` | `3c7b2c25` | 10 | **Failed:** [other clients were too slow](#deep-pipelines) |
| isolation | `overload::full::slow_scripts_on_many_partitions` | `3c7b2c25` | 10 | Passed |
| isolation | `overload::full::three_times_the_capacity` | `3c7b2c25` | 10 | Passed |
| ledger | `memory::it_holds_ten_times_its_memory` | `447d6ef5` | 10 | Passed |
| memory | `a_full_replica_stops_only_its_own_partitions::full` | `447d6ef5` | 10 | Passed |
| memory | `a_rebuild_waits_for_room::full` | `447d6ef5` | 10 | Passed |
| memory | `a_restart_makes_no_room_for_a_rebuild::full` | `447d6ef5` | 10 | Passed |
| memory | `clients_that_do_not_read_cost_no_writes::full` | `447d6ef5` | 6 | Passed |
| memory | `expiry_keeps_up_with_holds_of_many_seats::full` | `447d6ef5` | 10 | Passed |
| memory | `hot_tag::a_replica_returns_within_the_bound_at_full_size` | `447d6ef5` | 10 | Passed |
| memory | `hot_tag::a_replica_returns_within_the_bound_to_values_of_another_size` | `447d6ef5` | 10 | Passed |
| memory | `tombstones_go_before_a_write_is_refused::full` | `447d6ef5` | 10 | Passed |
| memory | `waves_of_other_sizes_reuse_memory_and_give_it_back::full` | `447d6ef5` | 10 | Passed |
| port | `flow_control::long_requests_also_wait_for_senders_that_halt_for_moments` | `447d6ef5` | 6 | Passed |
| storage | `checkpoints::partitions_go_on_without_a_node_whose_checkpoints_hang` | `447d6ef5` | 10 | Passed |
| streams | `leaks::a_hundred_thousand_reconnects_leave_nothing_behind` | `447d6ef5` | 10 | Passed |
| streams | `loading::a_node_loading_4_gb_refuses_every_stream` | `447d6ef5` | 10 | Passed, [as replaced](#the-replaced-loading-test) |
| streams | `slow_consumers::a_minute_with_a_replica_that_takes_a_tenth` | `3c7b2c25` | 22 | Passed |
| streams | `slow_consumers::a_minute_with_a_replica_that_takes_nothing` | `3c7b2c25` | 22 | Passed |
| streams | `slow_consumers::a_minute_with_a_stalled_stream` | `3c7b2c25` | 22 | Passed |

## Noisy clients

These are `noisy_clients::full::*` in `isolation`, on `3c7b2c25` and 22 cores. **All failed.**

The test was older than [the balancer](weights.md). It took any new epoch for a failover, and its probes counted `MOVED` as an error. Now a noisy client's node lends its other actives:
`status`, polled during the runs, often showed 511 of 512 lent. With no noise, the on-sale gave one node just 1.25 times its share, which is where lending begins. That is the likely cause for `none`,
whose first run was not polled, and whose second, made to look at the loads, passed.

To tell lending from other causes, each case ran once more with `pin_actives = true`, and nothing else changed. Then 13 passed. The gap is another client's longest wait for a write, and may be 250 ms.

| Case | Why it failed as written | Gap, ms | With pinned actives | Gap, ms |
|---|---|---|---|---|
| `churn` | Moves, `MOVED` | 143 | Passed | 103 |
| `crowd` | Moves, `MOVED` | 231 | Passed | 132 |
| `empty_repeats` | Moves, `MOVED` | 116 | Passed | 72 |
| `endless_scripts_on_all_partitions` | Moves, a long wait; called overloaded | 313 | **Failed:** a long wait | 258 |
| `endless_scripts_on_dozens_of_partitions` | Moves, a long wait; called overloaded | 311 | **Failed:** a long wait | 354 |
| `hash_writes` | Moves, `MOVED` | 73 | Passed | 31 |
| `joined_strings` | Moves, `MOVED` | 78 | Passed | 72 |
| `large_reads` | Moves, `MOVED` | 50 | Passed | 37 |
| `large_transactions` | Moves, `MOVED` | 105 | Passed | 103 |
| `large_writes` | Moves, `MOVED`, a long wait, 74 `AMBIGUOUS`, a slow node | 378 | **Failed:** a long wait, errors, a slow node | 544 |
| `listings` | Moves | 142 | Passed | 39 |
| `none` | Moves | 59 | Passed | 36 |
| `searches` | Moves | 141 | Passed | 87 |
| `similar_arguments` | Moves, `MOVED`, a long wait | 258 | **Failed:** a long wait | 585 |
| `slow_compiles` | Moves | 193 | **Failed:** a long wait | 598 |
| `stale_reads` | Moves | 101 | Passed | 69 |
| `unread_replies` | Moves, `MOVED` | 120 | Passed | 34 |
| `walks` | Its `SCAN` was ended by a move |  | Passed | 20 |

Lending does not explain these:

- **Writes of 8 MiB cost other clients errors.** In both runs a node was called slow because its process stalled, for 126 and 209 ms. The on-sale got 74 `AMBIGUOUS` replies in the first.
  In the second it got 48, and 4,642 requests lost their connection. `bench` itself closes its connections to a silent node that has no slots, which may be why. The stalls are not traced.
- **Four cases with scripts made a write wait 258 to 598 ms** with pinned actives. An earlier release had [36 to 204 ms](noisy-clients.md#on-a-quiet-machine) on 32 quiet cores. We do not know whether the code or the ten missing cores are the cause.

And in `walks`, lending ended the noisy client's own `SCAN`, once its node's requests were said to wait 1.5 s. The [manual](weights.md#while-a-client-scans) allows that.

### Their replacement

The loads and bounds are the same, and the balancer stays on. The short forms, which CI runs, still forbid any move. At full size:

- A partition may have one election for each change of the node that it is lent to. Any other is a failover.
- The probes follow `MOVED`, within the same bound on a write's wait, and read all three copies.
- `status` may say that a node lacks the newest map only while one of its partitions changes hands.
- A loan may end the noisy client's `SCAN`. The client that hangs up looks for `MOVED`, so that its noise follows its partition.

We tried the 13 cases only on 3 nodes and four crowded cores, at 15,000 writes/s. Three had loans, of up to 1,286 actives, and passed. So did seven without loans.
`hash_writes`, `churn` and `stale_reads` had no loan, and missed the bounds on time. The last also got 13 `TRYAGAIN`. With a node stopped for 2 s, `none` failed with "partitions failed over".
`a_failover_does_not_pass_for_a_loan_even_once_the_actives_are_back` checks that in CI, with a kill.

## Deep pipelines

Eight clients, each with one write open, got 493 of their 1,000 writes a second beside 256 pipelines of 1,000. They had no error. So a write took 16 ms, and the test needs 8. It has [failed so before](bugs/k74-crowds.md).

A second run, with a probe beside it, failed at 673 a second. The node's one table thread was 99% busy. At the worst, the probe's median `PING` took 5 ms, a stale `GET` 17 ms, and an `INCR` 18 ms.
So requests wait for the client thread and the table thread. Our earlier guess, that they wait for commits, does not hold here.

We saw no sign that this is new. Beside `valkey-benchmark` with as many pipelines, on two partitions, the median `INCR` took 17.9 and 14.1 ms on 0.5.0, and 17.6 and 14.2 ms on 0.6.0, in alternate runs on the same 10 cores.

## The replaced loading test

The old `a_node_loading_4_gb_refuses_every_stream` had failed five runs of five, and was not run again. Its fill did not follow `MOVED`. It also relied on a long load, and a start now reads only the runs' indexes and the log.

The new one writes the same keys and sizes with `MSET`, follows `MOVED`, and repeats a batch that gets an error. It keeps the node from opening its checkpoint files until all 2,048 streams have been refused once, and then asks on until loading ends.
It keeps the old checks of the restart, and also counts the keys. The node opened 4.5 GB, and refused 24 rounds of 2,048 opens. The test failed on a build that skipped the refusal for one partition.
