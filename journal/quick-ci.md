# A CI that is quick and sure

[A later entry](steady-tests.md) moved most tests off the disk, and changed these stages.

## The problem

`.ci/run` took 29 minutes on 32 cores, and refused two of five changes by tests that had passed before. It also never ran the README's commands, and the first of those did not work.

`cargo test` runs one test program at a time, and a program lasts as long as its slowest test. To see what the tests need, we ran them as separate processes, seven at once on six cores of a busy machine:

| Program | Tests | Wall time, summed (s) | CPU (s) | Written (MB) |
|---|---|---|---|---|
| `identity` | 87 | 1,362 | 508 | 5,828 |
| `surroundings` | 88 | 495 | 177 | 2,238 |
| `backup` | 63 | 419 | 168 | 1,763 |
| `memory` | 23 | 410 | 255 | 12,547 |
| `streams` | 18 | 308 | 262 | 1,677 |
| `isolation` | 31 | 299 | 260 | 1,199 |
| `ledger` | 14 | 233 | 193 | 7,161 |
| `sick_nodes` | 20 | 204 | 175 | 1,363 |
| `storage` | 4 | 153 | 74 | 6,534 |
| `chaos` | 6 | 147 | 167 | 1,220 |

So there are three kinds. Most tests wait for timeouts, and use a third of a core. Some bound a rate or a wait, and need spare cores. A few write gigabytes.

## The design

The stages run one after another, because each would disturb the others.

| Stage | What runs | At once, on 32 cores |
|---|---|---|
| Build | The tests and clippy, the README's `cargo install`, the fuzzers' lint, the other linters | All four |
| Timed | The tests that bound times, and `chaos` and the client libraries on the release build | Four, each on eight cores of its own (`.ci/own-cores`) |
| Light | The other tests of real nodes, and beside them the README's `cargo test` with the crates' tests and the doc tests | 34, and 8 |
| Heavy | The tests of memory, storage and the ledger, and the simulators at low priority | 16 |
| README | `dev`, the `valkey-cli` line, `top`, and then the demo | One |

nextest runs the long tests, and `cargo test` skips exactly the names that nextest is given. So a new test program runs without being listed anywhere, as a light one.
`.ci/readme` reads its commands from the README, and fails on one that it does not know.

**Ports.** In CI each long test has a network namespace of its own. Under plain `cargo test`, three things could give two tests one port, and all three are gone:

- A test that dropped a cluster lost its block of ports, although it might reopen the folder. A block now stays reserved until the test's thread ends.
- Four tests put a cluster 50 ports into their block, so that it claimed a port in the next block.
- The differential test found a free port by binding it, and let it go before Valkey started.

**The build.** CI builds the tests with no debug information. Clippy runs after that build, and reuses its C libraries.
`cargo run --release` and `cargo install` each built the release, because the first takes its features from the whole workspace, where the simulator turned on the log's `testing` feature. We deleted the feature, and the second command now builds nothing.

## What we tried

Both runs shared the machine with other builds and seed searches, at a load of 100 to 200. So their times are upper bounds, and neither shows how a quiet machine fares.

| Design | Time of the tests | Failures |
|---|---|---|
| One nextest run, in which a timed test takes 4 of 34 slots, and no test is pinned (`28a8487`) | 9 minutes | 13 timed tests, and the client libraries |
| The stages above, with four cores for each timed test (`8df9e8c`) | 10.5 minutes: timed 291 s, light 145 s, heavy 194 s | 9 timed tests, and the client libraries by 0.2 s |

No light or heavy test failed for want of time in either run. Each timed test now gets eight cores, which is what `Turn` gave it before, so CI is no more crowded than it was.
The cost is that a node sizes its threads for the cores that it sees: the timed tests now run with one table thread a node, not four. The light and heavy tests, and the demo, still run with four.

With eight cores each, and the other work paused during the timed stage only, a cold run took 862 s before the demo: build 342 s, timed 230 s, light 138 s and heavy 148 s.
No test failed for want of time. Four failed because of other changes. The demo offered 620,000 writes a second, which the busy machine could barely take, and we stopped it after two minutes as it filled the disk.
The debug build takes 3.4 GB, where it took 11.

A probe synced a small write ten times a second during the second run. Its worst sync took 248 ms in the timed stage, 136 ms in the light one, and 561 ms in the heavy one. That is why the heavy tests run apart.

We did not build two other designs. Merging all test programs into one would make `cargo test` itself quick, but it has no order and no way to pin a test. A Cargo runner that starts every program in the background would need a scheduler of our own.

## Wrong guesses

- We took compilers at idle priority to be harmless to tests. With `sched_autogroup_enabled`, Linux shares the cores evenly among terminal sessions first, and a priority counts only within one. Load from another terminal takes its full share.
- `every_request_is_timed_once_and_every_error_is_counted_by_its_kind` once counted too few errors. We guessed that threads report their counts at different times, made it wait for each kind (`bb4e26e`), and undid that: one thread counts all of a connection's errors.
  [K73](bugs/k73-unexplained-pauses.md) has what we saw.

## Time in which a test could run

The load generator's tests had been loosened to wait 60 s for each step, because a pause of the machine broke their sleeps. They then passed a load that followed a move 3 s late.
They have their first limits again, but count them in sleeps of 10 ms, so that a pause of any length uses up only one. Both now fail when `SlotMap::follow` is delayed by 3 s.

## One rig

Twelve folders of tests each had their own way to start a cluster, run a command and wait. They now share `testing/rig`. What is left in a folder belongs to its subject, such as the relays of `tests/streams`.
The sleeps that remain are faults, paces, or periods in which something must not happen, except for a few that wait for a state that no status shows, such as the controller having heard of a write.

## The demo on a busy machine

In the first whole run, at a load average of about 100 on 32 cores, the demo offered its usual 620,000 writes/s. The nodes took about 550,000, with a p99 of 3 to 10 s.
Its 300 moves had not ended after 113 s, and it had filled 24 GB of disk, when we stopped it. A newcomer with a build running would meet the same.
So the demo now sizes its load by the cores that are idle. On a quiet machine the rate is as before. That moves wait for as long as an overload lasts is not changed.

## Tests that had run alone

In the second whole run, `slow_scripts_on_many_partitions` failed: one of its scripts, which take about 13 ms at best, met the limit of 50 ms of CPU time.
It had [failed so before](bugs/new-node-tests-on-a-stalling-machine.md) on a busy machine. The tests of overload ask to run alone, and the new CI had lost that, since a turn is kept within one process.
We had guessed that eight cores of their own would do. They now run alone again, unchanged, which adds about a minute and a half. That the neighbours slowed the script is likely, but not shown.

In the third run, the load generator's `a_node_that_hangs_is_left_once_it_has_lost_its_slots` did not follow a move within its 500 ms. It ran in the most crowded moment, as 34 tests of real nodes started.
Its bound had been restored, but it had not been put among the timed tests. It is now, unchanged, with the rest of its program. We did not show that want of CPU was the cause.

## Five more that failed now and then

Running one test hundreds of times, sixteen at once on a busy machine, finds in a minute what CI meets once a week.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `partitions_that_lost_two_copies_wait_until_an_operator_accepts_the_loss` | 2 of 240, and then 0 of 400 | `status` went by the newest map. A node with an older one refused the partition for up to 15 ms more. | `status` counts what each live node calls stopped. The test is unchanged. |
| `a_waiting_follower_outlasts_the_only_node_that_answers` | Once | It read the keys with `SCAN` while actives were going home, and got the documented error. | The backup tests read with `CLUSTERSCAN`. |
| `a_process_that_a_dead_one_has_outbid_goes_on_serving_and_votes_again` | 136 of 400 | The test's claim used the live process's connections, which that closes on being outbid. | It awaits the claim's effect, and not its answer. |
| `power_losses_during_checkpoints_lose_no_seat` | 2 of 3 | The shim wrote 4 KiB at a time with direct I/O, so the log grew too slowly for a round to begin. Running it alone (`5e9e2ae4`) cost over two minutes. | The shim tears a write into eight pieces at most. The test took 46 s on a busy machine. |
| The demo | Once | The cores were idle, but the host was slow. | The demo halves a rate that the nodes cannot keep up with. |

## An hour of loops before 0.6.0

Most of the tests that are left fail too rarely for a few whole runs to show it. So we ran them one to a process, in random order, on 12 cores of a machine at a load of 100 to 200.
The light and heavy tests were mostly told that it had 32 cores, so that their nodes had CI's threads. In some loops we also disturbed the processes.

| Tests | Disturbance | Runs | Failures |
|---|---|---|---|
| Light | None | 1,273 | 2, both of the first test below |
| Light | Some of the nodes' threads at low priority | 633 | 1, the third below |
| Light | The test and its nodes stopped for up to 0.5 s, every 2 s | 938 | An election in a set-up, and a hang |
| Light | The same for up to 1.4 s, every 3 s | 597 | 8 from elections or failovers, and the same hang |
| Light | Only the test stopped, for up to 2.5 s, most of the time | 458 | The second below, and 10 that we did not trace. Most of those tests run proxies, which stopped too. |
| Light, after the changes below | None | 783 | 1, from a wrong edit that we undid (`e0144670`) |
| Short, as whole programs | None | 1,079 | 0 |
| Nine model and property tests, seven with a fresh seed in each run | None | 1,272 | 0 |
| Five tests whose scripts come near the limit of 50 ms | None | 1,500 | 15, all of the fourth below |
| Differential | None | 11 | 0 |
| Heavy, without the simulators | None | 225 | 0 |
| `isolation` and `sick_nodes` | No cores of their own | 141 | 3, in `isolation`. Those passed 9 runs of 9 once the other loops had ended. |
| The other timed tests | No cores of their own | 516 | 2 |
| `chaos --seed 2`, and the job queues | No cores of their own | 11, and 30 | 0 |
| The client libraries | No cores of their own | 6 | 1 |

| Test | Cause | Change |
|---|---|---|
| `survivors_with_no_room_for_second_copies_are_not_filled_either` | It forced an election while restarted copies were catching up, so the plan changed, and the command said to try again. | It tries again, and so does a set-up's `rebalance --add` that meets an election (`c82f1003`). Those tests no longer notice a needless refusal of that kind. |
| `every_saved_data_folder_opens_with_its_contents` | Four folders record the ports that a test gets first. Their node elected itself after 0.5 s, so `recover` had to come sooner, in every run. | The node runs one port further (`a812c121`). |
| `two_nodes_of_a_stopped_cluster_of_five_trade_addresses` | Since a restart on the same boot needs no operator, the other three elected a leader after 1.5 s. | The machines reboot (`5e289d26`). With the test's process stopped, the tests of these two rows failed 11 runs of 24, and then none. |
| `too_large_a_change_has_no_effect_even_if_the_script_catches_the_error` | Copying 18 MB met the limit on time first. Moving it among the timed tests had only made that rarer. | It accepts either refusal, and a second script, which writes only the last 3 kB, must get the exact one (`856b1857`). 15 failures of 300, and then none. |

Stopping only the test's process shows where a test races a node's timer, which crowded cores hide, since they slow both.
The hang was always in `a_cluster_founded_by_mistake_does_no_harm_to_the_real_one`, and only with stops. It waits for paused nodes, and we guess that each stop began its socket's timeout anew.

**What is left.** We did not change these:

- A stall of over a second can start an election, and a test that then sends one command to one node can fail. Four did.
- On crowded cores, redis-py took 3.5 s to recover from a kill, against a limit of 2 s. It once took 2.5 s in a whole run, and 0.2 to 0.6 s in five others. Each of its four threads must happen to draw a seat on the dead node's slots, so slow rounds may explain it.
- `library_functions_on_long_strings_cannot_outrun_the_limit` once took 252 ms of CPU time, against 250. That case usually took 80 to 140 ms.
- `a_replica_that_takes_a_tenth_holds_nobody_up` once got `AMBIGUOUS`, in a run in which a sync took 0.9 s.
