# The full-size tests

These are the 45 ignored tests that CI never runs, without measurements, fixture makers and those that need other programs. **34 passed, 4 failed and 7 have not run on 0.8.0.**

Each result is that of the test's first run. To repeat one, run `cargo test --release --test PROGRAM -- --ignored --exact NAME`, with `-p braidstream-control --lib` for the guard's model.
The simulators, `chaos trials` and the mutations are [on another page](long-tests-of-0.8.0.md).

| Machine | Build | What else ran |
|---|---|---|
| Own: 32 virtual cores and a disk | `121f299e`, release | Nothing, but its host withheld up to a fifth of the CPU time in the first eight tests |
| Part: 15 cores, or 5, with files in memory | `91b4016b`, release with no link-time optimisation, or a debug build just after `76425380` | Builds at idle priority, on a host whose other cores were crowded |
| Crowded: 17 cores | The same two | Builds and other tests, at a load of 100 to 250 |

All of these builds are from before the last changes to the workers, the reads from disk and the weights.

| Program | Test | Machine | Result |
|---|---|---|---|
| streams | `slow_consumers::a_minute_with_a_replica_that_takes_a_tenth` | Own | Passed. The others lagged 575 ms at most. |
| streams | `slow_consumers::a_minute_with_a_stalled_stream` | Own | Passed, with 127 ms |
| streams | `slow_consumers::a_minute_with_a_replica_that_takes_nothing` | Own | **Failed**, and was [replaced](#a-replica-that-takes-nothing) |
| streams | `leaks::a_hundred_thousand_reconnects_leave_nothing_behind` | Crowded | Passed |
| streams | `loading::a_node_loading_4_gb_refuses_every_stream` | Part | Passed |
| isolation | `noisy_clients::full::*`, 18 cases | Own | [17 passed, and **one failed**](#noisy-clients-on-080) |
| isolation | `dead_nodes::stuck_partitions_barely_delay_a_shared_connection_in_a_full_on_sale` | Own | **Failed**, [not traced](#two-that-are-not-traced) |
| isolation | `overload::full::a_crowd_of_holds_after_a_pause` | Own | **Failed**, [not traced](#two-that-are-not-traced) |
| isolation | `overload::full::a_crowd_that_sends_at_once_to_one_section` | Own | Passed |
| isolation | `overload::full::deep_pipelines` | Own | Passed. The others got 998 of their 1,000 writes a second, and 493 on 0.6.0. |
| isolation | `overload::full::slow_scripts_on_many_partitions` | Own | Passed |
| isolation | `overload::full::three_times_the_capacity` | Own | Passed |
| standby | `seeded::a_hundred_switchovers`, seed 1 | Crowded, debug | Passed |
| backup | `histories::a_follower_outlasts_an_outage_in_which_only_a_new_node_answers` | Crowded, debug | Passed |
| events | `key_events::a_million_holds_that_lapse_together_are_each_told_once` | Crowded, debug | Passed |
| storage | `checkpoints::partitions_go_on_without_a_node_whose_checkpoints_hang` | Crowded, debug | Passed |
| memory | `a_full_replica_stops_only_its_own_partitions::full` | Part, debug | Passed |
| memory | `a_rebuild_waits_for_room::full` | Part, debug | Passed |
| memory | `a_restart_makes_no_room_for_a_rebuild::full` | Part, debug | Passed |
| memory | `tombstones_go_before_a_write_is_refused::full` | Part, debug | Passed |
| memory | `clients_that_do_not_read_cost_no_writes::full` | Part, debug | Passed |

These passed on 0.6.0, and have not run since: the control plane's `larger_groups_of_faults_are_safe`, and:

- memory: `waves_of_other_sizes_reuse_memory_and_give_it_back::full`
- memory: `expiry_keeps_up_with_holds_of_many_seats::full`
- memory: `hot_tag::a_replica_returns_within_the_bound_at_full_size`
- memory: `hot_tag::a_replica_returns_within_the_bound_to_values_of_another_size`
- ledger: `memory::it_holds_ten_times_its_memory`
- port: `flow_control::long_requests_also_wait_for_senders_that_halt_for_moments`

## A replica that takes nothing

We had kept only the end of the first run's output, which lacked the cause. On 15 cores the test failed twice more, because a lag probe got `MOVED`. In the second of those we polled `status`, and the balancer had lent up to 82 actives.

The probes aim at fixed streams, so this test now sets `pin_actives`. Its load and bounds are the same, and a failover or a slow node still moves a partition and fails it. It no longer runs beside the balancer.
With that setting the test passed on 15 cores, at 319,734 writes/s. The others lagged 485 ms at most.

## Two that are not traced

Their messages were lost in the same way. Each ran to its usual end, so a last check failed. We ran both again on 15 cores to see which, and they passed. That does not clear them.

| Test | Its bound | The second run | Our guess for the first |
|---|---|---|---|
| Stuck partitions | A p99 of 50 ms, and no refusal | 23 ms, and none | Withheld CPU time, or a loan, since its writers follow no `MOVED` either. It also checks for wrong answers, and we cannot rule one out. |
| A crowd after a pause | 80% of the best rate | 69,338 of 72,089 a second | None. The host withheld almost nothing then. |

## Noisy clients on 0.8.0

No other client got an error, and `status` complained of no node. The gap is another client's longest wait for a write, and may be 250 ms.

| Case | Gap, ms | Case | Gap, ms |
|---|---|---|---|
| `churn` | 71 | `large_writes` | 79 |
| `crowd` | 53 | `listings` | 49 |
| `empty_repeats` | 66 | `none` | 32 |
| `endless_scripts_on_all_partitions` | **438** | `searches` | 28 |
| `endless_scripts_on_dozens_of_partitions` | 104 | `similar_arguments` | 95 |
| `hash_writes` | 30 | `slow_compiles` | 79 |
| `joined_strings` | 28 | `stale_reads` | 40 |
| `large_reads` | 45 | `unread_replies` | 35 |
| `large_transactions` | 70 | `walks` | 45 |

The one that fails is the only one whose scripts run in the on-sale's own partitions. Each holds its partition for 50 ms of CPU time, and a pipeline's replies leave in order. So we think that a pipeline waits for several in turn, but have not shown it.
On 15 cores the gap was 659 ms, and `status` called a node overloaded. It is not fixed.

## On 0.6.0

Of the 44 tests then, 25 passed. The 18 noisy clients and the deep pipelines failed, on 10 or 22 cores of a crowded machine.

### Noisy clients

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

#### Their replacement

The loads and bounds are the same, and the balancer stays on. The short forms, which CI runs, still forbid any move. At full size:

- A partition may have one election for each change of the node that it is lent to. Any other is a failover.
- The probes follow `MOVED`, within the same bound on a write's wait, and read all three copies.
- `status` may say that a node lacks the newest map only while one of its partitions changes hands.
- A loan may end the noisy client's `SCAN`. The client that hangs up looks for `MOVED`, so that its noise follows its partition.

We tried the 13 cases only on 3 nodes and four crowded cores, at 15,000 writes/s. Three had loans, of up to 1,286 actives, and passed. So did seven without loans.
`hash_writes`, `churn` and `stale_reads` had no loan, and missed the bounds on time. The last also got 13 `TRYAGAIN`. With a node stopped for 2 s, `none` failed with "partitions failed over".
`a_failover_does_not_pass_for_a_loan_even_once_the_actives_are_back` checks that in CI, with a kill.

### Deep pipelines

Eight clients, each with one write open, got 493 of their 1,000 writes a second beside 256 pipelines of 1,000. They had no error. So a write took 16 ms, and the test needs 8. It has [failed so before](bugs/k74-crowds.md).

A second run, with a probe beside it, failed at 673 a second. The node's one table thread was 99% busy. At the worst, the probe's median `PING` took 5 ms, a stale `GET` 17 ms, and an `INCR` 18 ms.
So requests wait for the client thread and the table thread. Our earlier guess, that they wait for commits, does not hold here.

We saw no sign that this is new. Beside `valkey-benchmark` with as many pipelines, on two partitions, the median `INCR` took 17.9 and 14.1 ms on 0.5.0, and 17.6 and 14.2 ms on 0.6.0, in alternate runs on the same 10 cores.

### The replaced loading test

The old `a_node_loading_4_gb_refuses_every_stream` had failed five runs of five, and was not run again. Its fill did not follow `MOVED`. It also relied on a long load, and a start now reads only the runs' indexes and the log.

The new one writes the same keys and sizes with `MSET`, follows `MOVED`, and repeats a batch that gets an error. It keeps the node from opening its checkpoint files until all 2,048 streams have been refused once, and then asks on until loading ends.
It keeps the old checks of the restart, and also counts the keys. The node opened 4.5 GB, and refused 24 rounds of 2,048 opens. The test failed on a build that skipped the refusal for one partition.
