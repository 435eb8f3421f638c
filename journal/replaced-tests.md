# Tests that were changed, from 0.6.0 on

A fault test's limits, timing, workload and seed must stay. A wrong test may be replaced only by one as strict, which someone else checks.
A model that wrote none of these changes checked them by reading, and ran nothing.

It covers each change to an existing test from `ff51c59e` to `3c7b2c25`, and a given list of earlier ones. Rows marked "earlier" compare with `a610a83`.
New tests, renames and reverted trials are left out. "By design" means that the old check contradicts a design of this release.

| Test | Change | Verdict | What would now pass, and the smallest repair |
|---|---|---|---|
| `a_narrow_line_with_more_of_a_pools_writes_is_always_named` | `2ad2712c`, `e6f1b8e9`: real nodes get 30 s, not 6 s. A new scenario has 6 s on the simulator's clock. At `a610a83` the test was an expected failure. | **Looser** | Relief that takes up to 30 s only on real sockets. The old bound failed 1 run of 19. One stall stops the balancer for 10 s, so that must end before the bound can return. |
| Identity and backup tests that run `rebalance --add` or `force-election` | `c82f1003`: the command is repeated after four kinds of refusal. | **Looser** | A command that for a while calls a running node "not up", or a plan changed, with no cause. Other tests still run each command once. Repair: wait until all nodes are up and have caught up, and repeat only for a missing or new leader. |
| The promise check's loads | They were reordered and resized after a run in which some never started. | **Not shown to be as strict** | The script's old form was not there to compare. A load that does not end, or does not meet its case, still fails the run. Seed 601's pass is a new run, and does not repeat the one that failed. |
| The promise check's hung disk | It no longer hangs the boot record. | Looser, and matches the promise | Answers of 7 s where the boot record is on the hung disk. The manual says to keep it in memory, and the defaults do, except in `dev`, `demo` and `chaos`. |
| The promise check's last read | After `--accept-data-loss`, it skips partitions with no surviving copy. | Looser, and matches the promise | Any contents in those partitions. They are chosen from the map before the fault, so a loss elsewhere still fails. |
| The simulator's write after a storm | `a733cee5`, `e6f1b8e9`: five more attempts, if clocks were wrong and the first began within 1.5 s of the healing. | Looser, and matches its check of time | Refusals during the 1.5 s in which cluster time may mend. The first form gave the attempts at any time, and was narrowed after this review. |
| The simulator's disk faults | `a733cee5`: no disk forgets while another copy has failed on a bad block. | Looser, and matches the promise of one disk at a time | A wrong answer that needs both faults. Repair: keep the pair, and excuse only the partition's wait. |
| The simulator's `check_recovered` | `a733cee5`: a lent active has 40 s to return. | Looser, by design (weights) | A needless loan of up to 40 s. An active that is not lent must still be back at once. |
| The simulator's `check_fence` | Earlier: five witnesses in two racks will do, within a lease. | Looser, by design (rule T4) | Serving for one lease without most members. Nothing changes up to nine members. |
| `one_connection_cannot_fill_the_engines_queue` | Earlier: the port may read 2 MiB and 100,000 bytes, not 200,000 bytes. | Looser, by design (read-ahead) | Up to 2 MiB of buffer for each flooding connection. The plan asked only for one way to know a request's age. Reading ahead was a choice, and its size comes from the older promise. The 4,096 requests stay. |
| The other narrow-line tests in `slow_lines.rs` | Earlier: a low weight counts as naming the node, and one loaded active may stay. | Looser, by design (weights) | A narrow node that keeps its idle actives and one loaded one. |
| `scan_all` in `seats/tests/table/model.rs` | Earlier: a table with keys on disk may give a key twice. | Looser, by design (data on disk) | Only a repeat with the same value. A wrong value before the right one also passed, until this review led to `0847651e`. |
| `tests/memory/moves.rs` | Earlier: the second rebalance waits for the map to show the deletions. | Looser, by design (sizes in the map) | A refusal for lack of room just after deletions. The test also gained a check that no move is left. |
| `tests/isolation` | Earlier: all ran with `pin_actives`. Since `a05c0da9`, only the overload tests do. | As strict for one node, but not at the default setting | A fault that needs an overload and the balancer together. The balancer would rightly end the overload that they measure. |
| `tests/memory/default_limit.rs` | Earlier: 1 GB must be stored, where a refusal was expected. | As strict, for data on disk | A failed allocation still fails it. Its 954 MiB are a little under the limit of 1,024 MiB, though its name says more. |
| `a_wrong_clock_beside_right_ones_that_differ_puts_no_time_in_doubt` | Earlier (`99d97814`): leads of 10 and 70 ms, not 50 and 100. A lead of 80 must be refused. | Looser on service, stricter on `TIME` | With the old leads, refusals until the lag is raised, which another test demands within 2 s. This comes from a fix to the clocks, and from none of the planned designs. |
| The two loader tests in `slow_lines.rs` | Loosened earlier. `b474dfa6` again demands that no active moves. | Restored | |
| `writes_resume_within_two_seconds_of_a_silent_failure` | Loosened earlier, until `81548cb0` | Restored | |
| `the_footer_index_and_filter_lead_to_every_entry` | `81548cb0` counts its blocks again. | Restored | |
| `a_request_has_its_turn_in_time_to_be_answered` | Deleted earlier, until `81548cb0` | Restored, and still an expected failure | |
| `start_all`, `give_copies`, and the load generator's move and hang tests | Loosened before 0.5.0, until `dac2c91a` and `32d3a6a7` | All four are restored | |
| `two_nodes_of_a_stopped_cluster_of_five_trade_addresses` | `5e289d26`: a reboot, not a kill | As strict | A reboot is now the way to reach the state that it tests. |
| `tests/old_data.rs` | `a812c121`: ports that no saved folder records | As strict | |
| `too_large_a_change_has_no_effect_even_if_the_script_catches_the_error` | `856b1857`: the old case may meet the limit on time, and a new one must meet the limit on size. CI runs it among the untimed tests. | As strict | |
| `a_command_that_commits_when_the_majority_returns_was_not_called_refused` | `9428d389`: an expected failure became a test that the error says "unknown". | Stricter | The command still commits late, as the manual says. |
| The tests' S3 server | `bfe9186d`: it quotes its tags. | Stricter | |
| The simulator's restarts | `c1ca1de8`: no proof may outlast a damaged log. | Stricter | |
| The control simulator's links | `2abfa5ab`: none to a process that has not registered | Stricter | |
| Mutations | `83461b65`, `72443d91` and `300d54c9` follow code that moved. `86d142ff` names unit tests for two clock mutations. | As strict | The simulator's first 2,626 seeds miss those two. |
| `.ci/run` | `52c90a8c`: it syncs the build's files before the timed tests. | As strict | |

Three later changes were each read by a model that had not written it.

| Test | Change | Verdict | What would now pass, and the smallest repair |
|---|---|---|---|
| The old disk in `chaos` | `3f117d5b`: its wait accepts one node with a slow network. | Slightly looser | A false mark on another node that ends before the next healing does. Excuse only the delayed node. |
| `a_node_loading_4_gb_refuses_every_stream` | `5be2945e`: it holds the load open, repeats refused writes in its fill, and counts the keys. | As strict about streams | A refusal of a write in the fill |
| The four identity tests that compare the map's version before and after | They first wait until the map has each member's clock and capacity. One failed in a whole run, by one version. A first lead came after the set-up in 29 starts of 240. With the wait, the version held in 200 of 200. | As strict | |

## Since 0.6.0

Models that wrote none of these changes checked them by reading, except where a row says that nobody has.

| Test | What changed, and why | Verdict |
|---|---|---|
| `the_default_login_may_not_watch_whatever_its_library` | Lost its phpredis case, since that login is now refused `MULTI` | As strict: `check_error_codes` and `check_transactions` demand that the real library throws at both |
| `a_library_that_ignores_the_refusal_is_not_redirected_before_its_exec` | The same | As strict: that login has no transaction left to protect |
| `flow.php`, `one_client.php` | No longer call `getLastError()`, which hid X49 | As strict for refusals, which throw. Slightly looser otherwise: a script's own error is no longer raised where it happens, and shows only through its effect. |
| `odd_transactions_end_as_on_valkey` | Two cases with a script that does not compile moved to `a_script_that_cannot_run_leaves_no_half_transaction` | As strict: all now demand an error and no effect |
| `a_transaction_is_one_change_and_goes_on_after_a_commands_error` | Its `EVALSHA` step moved to `a_script_that_is_not_cached_fails_its_whole_transaction` | As strict |
| `a_library_that_follows_a_redirection_away_from_its_watch_sells_no_seat_twice` | Demands the second `WATCH`'s refusal, and then `MOVED` for the other key | As strict |
| `a_script_cannot_catch_a_panic_and_runs_no_further` | Moved to `lua/tests.rs` | As strict: the same three assertions |
| `a_scan_finds_a_key_whose_return_is_staged_while_its_deletion_is_written` | Scans until it reaches the runs before the checkpoint, in place of one step | As strict: it still demands every key. Not rerun without the fix. |
| `scan_and_dbsize_cover_exactly_this_nodes_partitions` | `DBSIZE` must fail, not skip a moved partition | As strict: the exact count is checked before the move |
| `keys_lists_all_that_match_or_fails` | Demands `ERR partitions have moved` in place of `TRYAGAIN` | As strict |
| The control simulator's `wait_for_a_slow_disk` | `85f007a2` | Slightly looser: partitions where the slow node did not count may now go on |
| `two_old_disks_of_five_wait_for_a_process_that_has_yet_to_register` | `85f007a2`: its timer is gone | Its replacement waits more strictly, but has no old disks and no returning fifth node |
| The other tests of five copies, `AllButOneRebooted`, `restart_old_site` | Four no longer go on alone | As strict |
| Four of the controller's memory tests, and `third_copies_*` on real nodes | `0f9def81`: an operator gives up the dead half | The same assertions, but no longer a rebuild that the timer starts |
| The control plane's `upgrade.rs` and `verdict::ordered` | Cluster version 2, and addresses that were left | As strict |
| `every_opcode_is_summarised_prefetched_and_evaluated` | Draws no transaction with an unknown script, since that is now only a refusal | As strict: that case has its own test |
| `copy_folder`, `move_a_whole_cluster`, the test of `status` after a reboot, and the refusal of `MULTI` in `tests/access` | They follow new files, steps and replies | As strict |
| `a_folder_of_format_1_is_marked_...` | The draft has a new name, and format 5 is expected. | As strict. Its name still says format 3. |
| `a_newer_or_unidentified_folder_is_refused` (unlisted) | The newer format is now 6. | As strict. |
| `surroundings/syncs.rs` (unlisted) | The shim's compilation moved to a shared function. | As strict. |
| `keeper/tests/witnesses.rs`, 7 tests | Witnesses and leases are gone. Two tests demand most members instead. | Stricter on who decides. `a_tenure_begins_only_once_most_members_have_answered` has no direct successor; the function that it tested is gone. |
| Simulator: `check_fence` | Five witnesses no longer do. | Stricter. |
| Simulator: `WitnessesCutOff` became `HalfCutOff` | Half of the members are cut off, for four steps instead of a lease and two steps. | As strict. |
| `a_round_waits_only_for_one_that_is_under_way` | 10 ms instead of 2 on 48 nodes, as rounds are larger. | Still exact, but it accepts a wait five times as long. That is a cost of the fix. |
| `a_frozen_clock_beside_a_dead_node_is_mended_by_the_operators_word` | Adds `--was-frozen`, and demands a refusal without it. | As strict. Naming the node that is ahead is now allowed by design, and has its own test. |
| `status_tells_how_to_mend_a_node_that_started_with_a_slow_clock` | The advice says "ahead". | As strict. |
| Simulator: `allow_for_a_frozen_survivor` | Allows late holds once most members have rebooted together beside a frozen one. | Looser by the fix's cost: lateness and lag may grow by the freeze's length. |
| The keeper's `Asker` and `Trio`, `reads.rs`, `protocol_doc.rs`, `assert_network_is_spared`, four mutations in `time.toml` (unlisted) | A new field, a failure message, and code that moved. | As strict. |
| `writes_wait_for_checkpoints_for_as_long_as_those_make_room` | The state is now `Checkpointing`. Its 5 s count from the first reading at the limit, and not the last one under it, so the test has that reading too. | The same instants are checked. |
| `without_conditional_writes_a_drop_is_refused...` | Became `a_server_that_ignores_conditional_writes_can_only_be_read`. | It demands more refusals. |
| `callers_who_share_a_connection_cannot_use_each_others_watches` | No longer demands that other keys stay watchable. | That was the bug. |
| `a_waiter_that_was_given_up_during_its_attempt_holds_up_no_other`, and `blocking/tests.rs` | The first calls `note_attempt` directly. The second has a third fault, so its seeds draw other runs. | A place in line now counts from arrival. |
| `status_says_what_to_do_if_only_a_bad_block_has_a_write` | Removed with its runbook. | `tests/memory/bad_blocks.rs` tests the new one. |
| Simulator: a bad block beside an emptied disk | A run may end early if a partition needs `mend`. | The pair was not drawn at all before. Such a run skips its later checks. |
| `snapshots_do_not_serve_at_the_addresses_that_their_nodes_left_one_by_one` | One real node with no leader must stop them. | Stricter. |
| `a_lone_request_has_room_however_many_blocks_it_needs` | An expected failure. It became two tests of `TRYAGAIN` and of a final error. | It demands less: such a request now ends, but with an error. |
| `a_hash_that_is_always_being_written_still_leaves_memory` | Compares the data's size with its size before eviction, within 1%, and not with memory, within 10%. | Those two sizes now differ. |
| `restart` in `bad_checkpoints.rs` | Waits for " loaded", since "preloaded" matched too. | Stricter. |
| `a_server_that_rejects_conditional_writes_is_refused_for_that` | The refused backup may leave its `probe` file. | Looser by that file. |
| `console.php` | Hides PHP's warnings. | Looser: a new warning would not be shown. |
| Four tests that fill the links or the memory, named in `.config/nextest.toml` | They run alone, as they ask to under `cargo test`. | Their limits are the same. |
| `show_on_node` in `driver.py` | Waits for the node to have slots, before the check begins. | As strict. |
| The simulator's excuses for a frozen survivor and for `mend` | Both were [narrowed](bugs/new-simulator-excused-too-much.md). | Stricter than their rows above. |
| `a_copy_has_gone_back_only_if_its_predecessor_had_got_further` | An earlier incarnation's longer mark must now void the proof. | By design. |
| `an_uplink_that_makes_writes_fifty_times_slower_is_always_named` | The node may be called slow in place of losing weight, and must then lose all actives in 3 s. Ten seeds, not three. | Looser in one point: no seed need show the loss of weight. Stricter otherwise. |
| The two tests of a reverted machine in `tests/identity/heard_marks.rs` | Five nodes, since three now have no leader and a test of their own. After a second start, `status` need only name the node as unproven. | As strict on safety. |
| `a_takeover_promises_nothing_of_copies_that_it_has_not_seen` | Powers its nodes off, where it killed them, since two killed nodes elect a leader after 1 s. | As strict. |
| `a_bad_footer_costs_no_key` | Was an expected failure. It spoils each footer but not its duplicate. | Stricter: it checks every key. |
| `small_keys_that_are_replaced_on_disk_take_off_only_their_own_size` | Asks for a change's blocks first, as a running copy does. | Looser: it no longer demands exact sizes after a restart. |
| `tests/identity/forcing.rs` | Waits for the map's sizes, repeats an unanswered `status`, and ignores changes of the map that are not of moves or sizes. | The same assertions, with an easier set-up. |
| The simulator's checks of windows and corruption; the old disk in `chaos`; the narrow uplink; eight expected failures | A window is bounded by the link's round trips, and a corruption excuses nothing once the cluster has come to rest. Only the delayed node is excused. Most seeds must show a loss of weight. The expected failures pin today's figure, or the kind of error. | Stricter. |
| The stream and loader tests | Two shards on each node, as before they were given eight cores. | As strict. |
| `a_line_that_..._fill_is_not_narrow`, both | Unchanged. We tried to forbid a loss of weight there too, and that failed: 62%, for waits of 51 ms against 29. The manual says that a full network loses weight, whoever fills it. | They show only that the node is not called slow. |
| `queued_scripts_count_by_their_length...`, `the_search_deletes_more_fields...`, `users_need_the_admin_password...` | 250 different scripts, 22,000 fields, and hashes only for the admin. | As strict. |
| `a_guess_that_may_be_far_behind_is_not_saved` | An expected failure. It became `a_restart_confirms_no_guess`. | As strict. |
| Control simulator: `Stranger` | It leaves one founder's address alone, since with all of them it founded a cluster of its own. | No check changed, but that fault is no longer drawn. |
| `writes_resume_within_two_seconds_of_a_silent_failure` | It demanded that a pause fail some request, but a node that wakes may redirect them all. It now demands 80 refused or redirected, and a wait of over 5 s. | As strict: the bound on the gap is the same. |
| Two tests in `bad_checkpoints.rs` | Two unreadable sectors, since parity restores one. | As strict. |
| `deletions_are_taken_when_the_unwritten_changes_no_longer_fit`, and two in `sizes.rs` | They were expected failures. The first resends `TRYAGAIN`, and the others run a count first. | The form that resends nothing stays, as an expected failure. |
| The tests of slow reads, and of a compaction beside a slow job | The first sets `reads_ms`. The second demanded the bug. | As strict. The first checks only the controller. |
| `no_pass_outgrows_the_memory_...` | Twice the memory, since half is now for buffers. | As strict: the same bounds. |
| `await_saved_turn`, `with_the_seats_in_node_2s_log` | They wait for a whole file, and for three voters. | The same assertions. |
| `answers.py` | It waits until paused nodes have stopped, and runs on cores of its own. [Why](bugs/new-library-checks-on-a-crowded-machine.md) | As strict: the same calls and assertions. |
| `take_data_from` | It repeats a `cp` that met a running node's draft. | As strict: it still needs one whole copy, and asserts nothing of the product. |
| `a_removed_node_that_was_recovered_does_not_fence_...` | It clears the log before it waits for a line. | Stricter: an earlier process's line no longer counts. |
| The untimed identity tests | CI runs them with `BRAIDSTREAM_PREFAULT=false`. | The same assertions and limits. Other tests keep the default. |
| `a_mark_outlasts_..._and_a_change_of_leader` | No longer an expected failure. The model's node takes relayed marks. | A test of real nodes shows the same. |
| `noisy_clients::full::*` | They follow `MOVED`, and allow one election for each change of a loan. [More](full-size-tests.md#their-replacement) | The same bounds, but looser on elections: one also passes for each poll while a handover is owed. A forced election of a partition that is just being lent passes, unless a client gets an error. The short forms still forbid any move. |
| The scan of `chaos record` | Its 60 s start again at each further partition. | Looser, by the fix. `chaos` on its own cluster is unchanged. |
| Simulator: forced elections | Gone since `04d22b1c`. A scenario now destroys two copies and forces, beside one of six faults. | It demands every commit. Random seeds still force none. |
| Simulator: the 60 s to heal | `6b2673d7` counted them from when queues had drained. | Restored. In 4,380 seeds the longest queue was 9.5 s. |
| Simulator: a node's lead after a storm | `6b2f7e58`: 40 ms plus the right clocks' error. | Still looser, by up to 30 ms. A plain 40 fails 8 of 4,380 seeds, at 41 to 51 ms. 40 from the median right clock fails 6 of 2,500. |
| `chaos --seed 2` in CI | Six new kinds changed what the seed deals. | Restored: CI also runs the old deck. |
| `deleting_fields_makes_room_and_never_takes_any` | Deleted in `86227ab8`. | Its checks of memory are restored. |
| `editing_a_field_or_an_expiry_does_not_log_the_hash` | `86227ab8`: under 25 bytes, not 20. | The format of rows needs 24 and 20, which are now pinned. |
| `a_sharded_subscription_outlasts_a_time_with_no_majority` | `e0108651`: the subscriber is now closed. | By design. Its successor is `a_subscriber_is_given_no_reason_to_give_up_in_a_time_with_no_majority`. |
| The takeover half of `a_node_that_dies_after_the_dry_run_is_not_left_out_unlisted` | `7ed94ed8` | `recover_does_only_what_was_confirmed` kills a node during the prompt. |
| `a_run_that_waits_does_not_keep_others_from_the_place`, `a_run_goes_on_waiting_when_the_moved_nodes_stop_answering`, `a_run_that_starts_while_no_known_node_answers_waits_too` | `7ed94ed8`: a copy is refused by its lineage, before the place is claimed, and with no wait. | By design. Successors: `a_copy_of_the_cluster_cannot_add_to_the_backup_or_the_output_of_its_original`, `a_drill_is_refused_while_only_a_node_that_it_added_answers`. |
| `a_refused_run_does_not_keep_the_real_cluster_from_a_backup_without_addresses` | `7ed94ed8` | That commit added `a_backup_of_version_0_5_0_follows_the_upgrade_and_refuses_other_clusters`. Matched by name only. |
| Control simulator: "a running process keeps its name" | `bb8ebd38` | By design. `check_address` demands an address that an operator gave. |
| `many_scans_that_take_turns_all_go_on` | An expected failure. It now demands that 100, 150 and 1,000 scans end. | As strict for 100. Of more, a scan may lose its bookmark once, and start again. |
| Simulator: `allow_for_a_frozen_survivor`, again | A saved guess counted as a guess for a while. That is undone. | Stricter if most machines have saved guesses. Looser for a frozen one, which counts as a survivor. |
| `a_machine_that_booted_a_second_before...`, `members_that_answer_in_turn...` | They were expected failures. | Stricter. |
| `protocol_doc.rs` | The example of `time_guess` has a body. | It no longer pins the empty one. |
| `runbooks.rs`, `lost_files.rs` | Nodes are paused while a runbook copies their folder. The other's copy is repeated if a draft was renamed under it. | The same assertions. The drill no longer copies nodes as they run. |
| The trials of `chaos` that allow no error | The next fault waits 2 s. [Why](checks-of-0.7.0.md#chaos) | The same requests are judged. No fault now comes within those 2 s. |
| CI's untimed tests | 18 at once, not 34, since [their syncs stalled](bugs/new-slow-starts-in-ci.md). | No second reader. The same assertions, on a less crowded disk. |
| The demo's checks of unmoved partitions and moved actives | A copy of a partition that was lent, or has a slow home, may get 400 bytes of catch-up for each change, and 64 KiB at most. [Why](bugs/new-demo-blames-loans-on-moves.md) | Looser for those partitions, which also count as moved by their home. Others must still get 0 bytes. The cap came after the second reading. |
| Ten tests of scripts' other limits | They run with no limit on time, which they raced. | Two are stricter. None now shows that its scripts fit in 50 ms. |
| `upgrade.rs`, the replaced site | It waits until all three old nodes have heard of the upgrade. | The same assertions. It no longer meets a half-upgraded site by chance. |
| The identity tests' first holds | `take_free` sends a hold again after `TRYAGAIN` or `AMBIGUOUS`, which a stalled sync can cause. | Needless refusals of those kinds now pass. |
| `memory/declined.rs`, and three tests in `memory/uncounted.rs` | Their folders are in memory, since [a stall of 3 s is a second fault](bugs/new-passing-stall-fills-node.md). | Looser: they no longer show [a passing `OOM`](bugs/new-return-brings-passing-oom.md). As the second reader asked, that has its own test. |
| `no_key_is_given_up_while_another_copy_is_loading` | It also accepts "no active to mend". | Looser in those runs. A unit test now covers the guard. |
| `a_time_just_before_a_power_cut...`, and its twin | A refusal does not count if only a restarted node's guess passed that time. | Stricter. |
| `a_rebalance_onto_a_new_node_makes_room_for_a_declined_copy` | It waits until the map shows the decline and the sizes. 15 of 132 runs failed before, and 0 of 48 after. | The same assertions. It no longer shows that an earlier `rebalance` drops a move. |
| `reads_go_on_though_that_replica_has_no_space_to_catch_up` | This expected failure leaves 40 MiB, not 70, and gives the node 2 s to notice. | A harder fault. It missed its bug in 4 of 20 runs before, and 0 of 24 after. |

## Since 0.7.0

A model that wrote none of these changes read the difference from 0.7.0 to `3f7c596e` of the existing tests, checkers, simulators, mutations and CI, and ran what is named below.

### Too loose, and tightened

| Change | What was wrong | Now |
|---|---|---|
| A small rise of the lag is allowed (`82feffdf`) | The reason holds only for an even number of members. Seed 433 had noticed the mutation "a lead that a right clock may have raises the lag", and no longer did. | Under 61 ms only with an even number. Seed 433 notices it again. |
| A frozen survivor excuses its slowest answer (`71f4be37`) | Any freeze did, beside a single guess. A node goes back by that delay only while most guess, and when it is over 100 ms ahead. | Only then |
| Corrupted bytes that were read excuse a failed copy (`af073387`) | Narrower than before, but it no longer ended when the cluster came to rest. | It ends there. |
| A copy that fails in loading is not compared (`a1494a70`) | The reason holds only for collections. | Only in their seeds |
| The short chaos tests run in memory (`258cd9b3`) | Nothing showed them wrong, and no other chaos run of CI has more data than memory. | On a disk again |

With these, the chaos tests passed, and so did the first 7,000 seeds but 4544, which had failed before. `1db0219f` has since fixed that.

### Looser, because the old test was wrong

| Change | Why it stands |
|---|---|
| The lag may rise to the right clocks' spread plus 40 ms (`db0c5b50`), and a guess may lose its margin (`d38b16b0`) | [Two runs give the same readings.](clock-limits.md) The loss of time is now checked directly. We ran six mutations of the lag and of saved clocks, and the fixed seeds noticed each. |
| The simulated operator recovers beside a voter that was put back (`91c662b2`) | The manual says to, only stories that may need a recovery reach it, and no entry may be lost. That node's own message does not name `recover`. |
| `verify` runs before snapshots are taken (`e0bd0b7e`) | One copy of three may lag. The assertions are the same. The one failure was not reproduced, so its cause is inferred. |
| Slow scripts get a limit of a second (`0408ef71`) | Nothing promises that a script of 21 ms stays under 50 on a stalling machine. The limit does not affect scheduling, and any error still fails it. This cause is inferred too. |
| Only the scrubber's reads hang (`14353250`) | A write may need a block, so it cannot pass a disk whose reads all hang. The new test also shows that the scrubber stays hung. |
| Restarts need `trust_boot_record` or `vouch` | [That was decided.](trusting-the-boot-record.md) Each such test has a twin or a setting for the default, in which the nodes must wait. With the option, a peer's mark no longer stops a reverted voter, as it did in 0.7.0. |
| `UNAVAILABLE` is accepted, a read may be `AMBIGUOUS`, and a cut-off node closes a library's connection | Also decided. Both checkers gained a check of pipelines, and demand a write behind each such read. |
| Subscribers are closed, and a library's listing is refused after a move | The old tests demanded replies that could be wrong in silence. The new ones demand the error. Both break programs that worked with 0.7.0. |
| A copy that cannot be read opens by its outline | The old tests, the ledger's too, still run without outlines, and have twins with them. One twin lets four starts name the bad file again. |
| Tests of leases, and of programs before 0.7.0, are gone | So is their code. The wait of a forced election has no timer left, and has two new tests. |
| Most other tests run in memory, and resend their set-up writes | A stalled disk is a fault that they did not ask for. They now seldom stop a node between a write and its sync, which is left to the shim and the simulators. `expiry_keeps_up_with_holds_of_many_seats` would still fail after a sync of 0.8 s. |

### Changes that no author had listed

- Two mutations, of a folder's log and of deltas, now name a test in place of the simulator. We ran both, and their tests fail.
- The simulator's seeds do other work: about a third use collections, a quarter deltas, and half distrust the boot record. So a seed's number in an older entry no longer replays its story.
- Expected failures were renamed from `known bug:` to `quirk:` or `known limit:`. They assert the same, and still run.

### The last changes

Another model, which wrote none of them, read these.

| Change | Verdict |
|---|---|
| The ledger's tests of a spoiled start remove the outlines first (`ab7cfa9c`) | As strict. With an outline the start meets no damage, so the old wait for the operator would be wrong. The assertions are the same, a twin keeps the outlines, and all six pass. None of them has an image too large for an outline. |
| `it_keeps_its_time_while_it_waits_for_memory` must pass (`cd7e9f9f`) | Stricter, with the same assertion. |
| The tests of redirections (`b8e49661`) | Only additions. One call and one mutation follow a changed signature and a new name. The test of a dying target sets `retryDelayOnFailover: 0`, so no test shows ioredis's defaults failing there. |

### Still open

- The old test of a second `found` with no password was right, and its replacement had a password. It is back, as the expected failure `emptied_founders_with_no_password_are_not_founded_again`.
- [Some seeds about clocks](clock-limits.md#earlier-seeds) still fail, outside the fixed ones. They were not excused.

### CI

By reading, `.ci/run` still runs every test. Its three filters cover all long tests, `cargo test` skips only those names, each new ignored test has `valkey` in its name, and both chaos runs have their old seed and load. We did not run it for this check.

## With the speed work of 0.8.0

Models that wrote none of these read them, and ran none.

| Change | Verdict |
|---|---|
| The ballast of `deletions_are_taken_with_a_few_mib_free` waits for a round (`f7c58b0d`) | As strict. Only its set-up changed. |
| The tests of `found` give a token, those of folding went with it, and one no longer looks for a thread's name | As strict |
| A minority's resent write (`849e321f`), and a late backlog (`33bc594e`) | As strict. A refused write that showed would still fail the first. |
| The simulator's allowances for gateways | They loosen no check of direct clients. |
| `a_replica_stops_loading_values_near_its_limit` must pass | Stricter |
| The sizes of tables (`fed7ea12`) | As strict, but for two. A deletion may be 8 bytes longer, for its note. No test pins the wrong size of 0.7.0's collections. |
| `a_snapshot_ends_though_the_copy_beneath_it_fills_the_memory` has a new set-up (`2f4f5966`) | **Unproven.** Nobody has seen it fail without its rule. |
| The pacer's four tests gave way to a model of upkeep (`1309e097`) | **Weaker**, by their names. None covers a round beside writes that compress well. |
| `kills.rs` gets its collections onto disk by a restart (`4e21bfb3`) | **Weaker.** The assertions are the same, but no collection is evicted. Neither a minute without use nor ballast that was in use made them leave memory, and we did not find out why. |
| `d8a1b48f` dropped one assertion about a size after expiry, from a test that was itself new | **Weaker** |

The last three have since been made good.

- `kills.rs` evicts each model's collections again, with no restart, and each model must read blocks, where one sum was enough. [The cause](eviction.md#wrong-guesses) was partly a bug.
- The model of upkeep has writes that compress well, beside a late round and beside a large image. Each test fails without its debt.
- The size after expiry must equal that of a table which never left memory. The dropped assertion compared mean sizes.

Another model, which wrote none of these three (`999ffac0`), read them beside the tests that they restore, and ran none.

| Test | Verdict |
|---|---|
| `kills.rs` | As strict. Three times 35 blocks is more than the old 100, and no seat's lookup counts any more. Each model is seen on disk at its own moment, where the old test saw them in one pass. Neither shows that they are still there at the kill. |
| The two tests of writes that compress well | As strict, but for one clause. Both sides of the large image's rule are asserted, and the late round must now really keep up. The old test also showed that a merge's bytes do not count against a round, and that merges still wait. These two have no merge. `a_merge_neither_delays_a_late_round_nor_is_hurried_with_it` has since restored it. |
| The size after expiry | Stricter: exact, where it was a rounded mean, and checked at two moments. |

## With the features of 0.8.0

A model that wrote none of these changes read them, and ran none for this.

| Test | Change | Verdict |
|---|---|---|
| `every_command_is_held_to_the_rules_...` | `147e935c`: `FCALL` is left out of the clause about scripts, as `EVAL` is. | As strict for every older command. `FCALL` is still checked alone and in a transaction. This test no longer demands that a script cannot call it. |
| `each_pod_mounts_only_its_own_nodes_secret...` | `c1a5eeb3`: it reads a script's output. | Stricter: the same assertions, for five nodes, and more. |
| `a_reply_that_the_client_caches_is_invalidated_right_behind_it` | `befbf27f`: replaced by `tracking_is_refused_where_no_invalidation_would_come` and `tests/caching`. | By design, and as strict. The modes are compared with Valkey's, and what is refused is still demanded. |
| `every_kind_of_valkey_key_that_cannot_be_taken...` | `2f6b8089`: database 16, not 3 | By design, and as strict |
| The texts of `CROSSSLOT` and `SELECT 1` | `2f6b8089`: longer | As strict: still exact |
| `a_node_that_is_cut_off_honours_no_rules...` | `2f6b8089`: its user has `alldbs`. | As strict: more rights, and the same refusals |
| `rules_mean_what_they_mean_on_valkey` | `2f6b8089`: our `db=0` stands for `alldbs`, and `FLUSHALL` may be refused for lack of databases. Later, `PFMERGE` is left out. | **Looser**, in part by design. A default of `alldbs` would pass here, as would a `FLUSHALL` that is allowed as on Valkey. `PFMERGE` is compared under no rules, and nothing here demands that it is stricter. Repair: assert our own answers for these three. |
| `a_reply_that_is_too_long_to_keep...` | `9f04c171`: it reads the value first. | As strict. The first sending, with no room, has a new test. |
| The standby's comparison | `ab7cb569`: strings are read in a pipeline. | As strict. A `GET` that gives no string leads to `TYPE`, and a string then fails the comparison. |
| The same | `c530c736`: four attempts, even past the deadline | **Looser in time**, where a comparison takes over a third of that. Every key must still be equal in one whole pass. |
| `weights_do_not_all_sink_when_no_node_has_room`, which its author did not list | `c47f4ed8`: seed 7, not 1 | The same assertion. The commit says that weights cannot sink with seed 1, which we did not check. It now runs both, and a case with less room. |
| Also unlisted: a test in `table/eviction.rs` fixes its hash seed | An unused key shared a bit with a used one, once in some hundreds of seeds. | The same assertions, under one seed |
| Also unlisted: `backup/large_values.rs` | A request is repeated after a connection's error too, and not only after a refusal. | **Looser**: a closed connection there now passes. |

## The simulator's rest, and the new commands' tests

Another model, which wrote none of these, read them and ran none.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `settle` (`109deb49`) | Seed 2388 failed with "a table has failed". The scrubber had found injected damage at 8,520 ms. The checker declared rest at 8,560 and forgot that read, and the table rightly failed at 8,561. Rest now also needs every damaged run to be replaced. | It only adds a condition. A first version waited for the corrupted file to go, and failed 10 of 1,885 seeds, since files are kept as spares. |
| `differential/seeded` | Three more families, and 10 and 5 seeds for 8 and 4 | As strict. `BULKSCAN` is exempt, so nothing compares it between memory and disk. |
| The eviction tests' fixed hash seed, and an expiry test without its workaround | | As strict, and stricter. Two tests in one process can set different seeds. |

## The last wrong answers

These are their author's own verdicts.

| Test | Change | Verdict |
|---|---|---|
| The control simulator's `lose` | Lost machines are stopped if a survivor's removal has been asked for. In seed 524 they ran on, finished that removal, and fenced the survivors. A new wait for the disk had redrawn the seed. | By design: that is [a stated cost](lineages.md). No check changed, and other lost sites still run on. |
| `only_its_own_nodes_restarts_make_a_folder_too_old_to_be_known` | The newest member's 16 starts now do so too. | By design: the old rule [let a foreign folder in](provenance.md#three-ways-past-it). Both bounds are exact. |
| `restore_and_add_to`, for backups of 0.2.0 to 0.5.0 | After the upgrade, an old moment is refused, and is then restored with `--trust-clocks`. | By design, with the same contents |
| `when_most_have_restarted_only_one_...` | The time from 101 to 500 counts as passed too. | Stricter: nodes with no record no longer outvote one that has it. |
| `a_step_back_is_remembered_however_many_follow`, an expected failure | Replaced by `a_time_that_may_have_come_twice_is_refused_however_many_steps_follow` | It demands the refusal itself, on a real node. |
| `check_logins` | The worker that must exit has a renamed key. With the usual one, the default login must put its job back. | By design, and as strict |

## A second reading of all changes since `121f299e`

A model that wrote none of them read every change to a test, story or mutation. It wrote the repairs below, and nobody has read those.

| Test | Verdict |
|---|---|
| The control simulator's `lose` | **Looser than needed, and repaired.** It hid no fault. With the old story, seed 524 fails because the old lineage has removed a survivor and fences it. The guarantees of `121f299e` state that, and the rule has not changed. But the new story stopped 3 of the 35 lost sites that would have run on in 1,000 seeds, and only that one finishes a removal. Now all run on, and one that has finished is wiped before the sites meet, as the manual tells the operator. Seeds 0 to 3,499 pass. Nothing simulates an operator who does not wipe it. |
| `pin_actives` in the stream tests | **Looser, and partly repaired.** The probes were wrong to fail at a `MOVED`, but only one full-size test did. All the others run beside the balancer again. That one is still looser, and probes that follow loans would mend it. |
| `a_member_that_has_sold_with_snapshots_...`, twice | Stricter: expected failures now pass. The second no longer plays a death before the sync, since the label has the provenance. `the_data_path_sees_a_peers_registration_only_once_the_disk_has_it` covers that. The simulator's disk has no label, so no seed tries one. |
| `a_folder_is_known_until_...`, `restore_and_add_to`, `when_most_have_restarted_only_one_...`, the standby after 64 elections | By design. Each demands a further refusal, and the old contents after it. |
| `turns_that_are_dropped_still_count` | It checks less than the expected failure that it replaces. The new test on a real node demands the refusal. |
| `check_logins`, `check_own_transport` | Stricter |
| `rules_mean_what_they_mean_on_valkey`, `insist`, `weights_do_not_all_sink_...`, the pacer's merges | Stricter. They make good what the readings above found. |
| Two tests of `export`, renamed | The same, and CI now runs them. |
| Tests that read the manual, and mutations whose lines changed | As strict |
| `a_node_that_has_yet_to_be_added_takes_no_subscriber` | Stricter: an expected failure now passes. |
| `chaos`'s `kill-all-old-disk`, which the reader changed | With five copies it demanded that partitions wait for one late and one old node, and failed on `121f299e` too. But three sound copies are a majority. It now demands that exactly none waits. With three copies it is the same. |

Some expected failures became limits. We asked of each whether a refusal could avoid the wrong answer, without refusing runs that show no sign of a fault.

| Test | Verdict |
|---|---|
| The three in `late_holds.rs` | **Bugs again.** The twins show that no rule ends those holds on time. But in both runs the nodes see clocks that disagree, and [could wait](clock-limits.md#why-those-three-cannot-end-on-time). We did not ask the same of the older limits of clocks, and some may fall to it. |
| The two in `bad_sectors.rs` | Limits. What the sectors held is gone, and the partition does refuse. |
| The CA without its key | A limit. The command refuses, so it takes a false word. The old machines hear only a stranger. |
| BullMQ's backlogs, and its outages | A limit and a quirk. The script is refused and undone, and the rest is the library's. |
| A time that came again while the machines were off | A limit, narrowly. It looks like any stop of all nodes. Demanding `--trust-clocks` for every moment before such a stop would avoid it. |

## With rules U1 and U2

| Test | Verdict of its author |
|---|---|
| `a_gateway_that_hears_no_node_honours_no_rules_that_may_be_old` | By design. It demanded refusals from a gateway whose nodes were paused, which was the cause of [Y35](bugs/y35-gateway-pause-ends-workers.md). It now demands no answer until a node speaks, and then the right one. A tester (a model) found that it withdrew no password, so `a_gateway_that_heard_no_node_takes_no_password_that_was_withdrawn_meanwhile` does. |
| `a_login_at_a_node_that_is_cut_off_ends_if_its_password_turns_out_to_be_withdrawn` | Restored. Its author called `a_login_goes_by_the_rules_that_the_node_has_once_a_table_has_answered` stricter. A tester (a model) found that it cuts no node off, and so hid [a bug](bugs/new-withdrawn-password-stays-in-an-upgrade.md). Both now run. |
| `a_bad_library_is_refused_and_replaces_nothing` | The error has new words. It also demands that users still have room. |

## Sizes and purge points, for 0.9.0

| Test | Change |
|---|---|
| `seats/tests/table/sizes.rs` | By design. A count is now a whole merge. A state is lost from the newest of several runs, since one run has its own count. |
| `at_version_2_a_replica_reads_the_keys_that_it_replaces`, `deleted_collections_take_off_nothing_of_their_large_neighbours` | Deleted with the estimates that they tested. Such changes now leave a guess, and other tests demand the exact size after the count. |
| `Runs::publish` in `seats/tests/table/runs.rs` | By design. A table that is loaded has the purge point of its last image, or of a merge since. |
| `the_purged_tombstones_of_an_idle_partition_are_freed` | An expected failure now passes. Its model's table now tells the store its purge point, as the real one does, and no other partition is written. |

## For K14

| Test | Change | Why |
|---|---|---|
| `subscribers_and_scans_get_the_same_bytes_as_from_valkey` | After `RESET`, it asks `PUBSUB NUMPAT` in place of publishing to `__keyspace@0__:seat` | That `PUBLISH` is now refused. Both show that the pattern is gone. |

## Trims, for 0.9.0

| Test | Change |
|---|---|
| `work_past_the_limit_is_refused_and_has_no_effect` | By design. It demanded that a trim of 119,999 members be refused, which was the cause of [Y39](bugs/y39-backlogs-stop-job-queues.md). That line is gone, and `the_trims_of_one_transaction_have_a_limit` demands a refusal at the new limit. |

## For L6

| Test | Change | Why |
|---|---|---|
| `choose` in `tests/identity/fencing.rs` | Stricter. `recover --replace A,B` must first refuse and name the loss, and then gets `--accept-data-loss`. | It gave up one side's writes without the flag, which was [the bug](bugs/l06-080-recover-gives-up-writes-unasked.md). |
| `after_following_the_losing_side` in `tests/backup/histories.rs` | It gives that flag. | The same |

## With the fixes of ports and tools, for 0.9.0

| Test | Change | Second model's verdict |
|---|---|---|
| The test of `EXEC` on a full node | It demands a plain `OOM` | As strict |
| `partitions_that_lose_three_copies_of_five_can_be_forced` | Its three nodes are paused before they are killed. On a crowded machine, failovers between the kills left no write in doubt, and the warning that it demands would have been false. | As strict. The old set-up raced |
| The check of rest in `testing/sim/src/healing.rs` | A move may stay queued for a partition that waits for `mend`, which the check already allowed to stay unwell. Seed 1244 drew that. | Equal where no partition waits, and reasonable |
| The trickle in `seats/src/port/arrivals.rs` | It allows the 25 ms by which dates are shared ([Y89](bugs/y89-fresh-requests-are-refused-as-old.md)) | Looser, from 10 ms to under 35. It still catches a stale date |
| `a_valkey_as_old_as_redis_6…`, the line for `BULKFLUSH` in `tests/access/passwords.rs`, and `tests/standby/switching.rs` | A right that `import` now needs, a new argument, and a tighter refusal | As strict. No test now imports without that right |

## Stops and `OOM`

| Test | Change | Why |
|---|---|---|
| `a_stop_starts_none_of_the_requests_that_wait_in_the_port` | It is now `a_stop_that_has_given_up_on_a_pipeline_starts_none_of_its_rest`. The node stays paused for 4 s of the stop, and the assertion is the same. | It demanded [the cut of a pipeline](bugs/new-stop-cuts-a-pipeline.md) at the signal. |
| `a_stop_lets_an_open_transaction_end_but_does_not_wait_long_for_it` | The `GET` that must go unanswered is sent after `EXEC`'s reply, and not in its pipeline. | The same. |
| The simulator's check of pipelines | Stricter. `OOM` begins a new pipeline only for the check of `OOM` itself. | It did so for all refusals, which hid [a bug](bugs/new-write-passes-a-read-behind-oom.md). |
| The simulator's `check_fullness` | Stricter. Only an `OOM` with a cause of its own excuses the writes behind it. | Each excused one excused the next. |

Testers, all models, also read the changes above. They found the tests of `sizes.rs`, the idle tombstones and K14 as strict, and the trims' looser by design.
`Runs::publish` is slightly looser, since its expected purge point now comes from the code that it tests. The test of idle tombstones does not show that a real table allows the purge.

## `flush` and hashes

| Test | Change | Why |
|---|---|---|
| `a_flush_deletes_a_hash_whose_field_expires_meanwhile_and_leaves_new_keys` | It is now `a_flush_fails_if_it_leaves_a_hash_whose_field_expires_meanwhile`. The command must keep the hash, fail and count it, and a second run must delete it. | It demanded the guess that [deleted later writes](bugs/new-flush-deletes-a-written-hash.md). |
| `a_flush_misses_no_hash_on_disk_while_fields_expire` | The flush is repeated until it succeeds, and then no key may be left. Each failure must count all that are left. | The same. |
A tester found the two older tests of a stop wrong, since they demanded that a pipeline be cut. The new `a_stop_lets_an_open_transaction_end…` is slightly looser: it would not notice a close that comes a second late.
The tests for L6 are stricter, or relied on the bug. The simulator's check of `OOM` excuses writes behind a justified one, as the new rule does.
A second model has read the two rewritten tests of `flush`. The first is as strict: it pins the exit code, the count and both hashes, though the promise that it checks is weaker. **The second is looser.** Its last run may come after all fields have expired, and a run before that can miss as many hashes as it has counted twice.
The balancer of `queue_faults.py` was looser for a while. It is the first one again, which passes a reply and its close on separately, and [the gateway was fixed](bugs/new-gateway-stop-ends-arq-workers.md).

## The old disk of `kill-all-old-disk`

`a_cluster_that_was_killed_serves_without_one_node_but_not_from_an_old_disk` failed in one run of CI in four. It waited for advice to `vouch`, and `status` advised `recover`.
The other nodes did not count the old disk as heard, so its Raft file was known to be blank. Two voters of four are no majority, so no `vouch` could have helped. That rule is unchanged since 0.8.0.

By reading, it happens if Raft logs an entry in the 600 ms between the copy and the kill. We did not reproduce it. In the play that vouches, the folder now keeps its current Raft files, as it did in effect whenever the test passed. Its copies still go back, and every demand is the same. The play that trusts boot records is unchanged.

## The simulator's check of rule T2

It demanded a frame from most members since a request was sent. With [collectors](shared-rounds.md), a member also counts if its frame reached a collector since then, and that passed on its answer afterwards.
The simulator takes those times from its own network. Seeds that share no rounds are judged exactly as before.

## The port's late backlog

`after_an_overdue_request_the_port_refuses_a_late_backlog_by_itself` demanded [Y88](bugs/y88-port-refuses-beside-idle-tables.md): after one refusal and 4,095 served requests, the port had to refuse a whole backlog beside an idle node.
The expected failure beside it demanded the opposite of the same set-up. Now the node refuses the whole window in the first, with the same assertions, and the second demands that all of the backlog is served.

## The last losses

| Test | Change | Why |
|---|---|---|
| `a_long_reply_that_is_still_on_its_way_after_a_move_is_awaited`, and `a_reply_that_is_too_long_to_keep…`, which is now `a_long_reply_that_is_not_kept…` | The table ages the reply away first. The demands are the same. | A copy now keeps long replies. |
| `a_young_watch_of_an_absent_key_stands_while_memory_is_short`, an expected failure | It is now `a_watch_that_a_shortage_has_left_in_doubt_is_refused_and_not_failed`, and demands an error. | [The fix](bugs/new-watch-fails-when-memory-is-short.md) refuses. |
| The expected failures of `tests/standby` for gateways, recoveries and `mend` | Each demands the fix's outcome, and no longer only the bug's absence. `tail`'s waits for a new key, since a second run gets no snapshot. | They pass now. |

## The balancer's rules

[The balancer now goes by measured room](balance-by-room.md). These tests of the controller's model demanded rules that were deleted on purpose. The model's nodes now report idle time, which is ample unless a test gives them a capacity. No simulator's scenario and no test of real nodes was changed.

| Test | What was wrong with it | Now |
|---|---|---|
| `in_an_overload_only_a_node_that_carries_less_and_stays_far_behind_is_relieved` | Its peers only claimed a queue, and had all their room. It demanded that the busiest node keep its backlog beside them, which is K25. | `in_an_overload_a_node_that_stays_far_behind_sheds_only_once_a_peer_has_room`: for 36 s nothing moves, however far behind, and then only to the one peer with room. |
| `in_an_overload_a_node_whose_changes_queue_sheds_no_more_than_one_that_lacks_cpu` | The same peers. Its node had idle cores and full links, so it was narrow. | `a_node_whose_changes_queue_for_lack_of_cpu_sheds_no_more_than_its_peers_can_carry`, with the same bound |
| `equal_machines_on_busy_hosts_keep_their_actives_though_the_busiest_have_queues` | It demanded over 10 late seconds and no move, where peers had idle time. | `equal_machines_on_busy_hosts_keep_their_actives_if_none_has_room`, and `the_busiest_of_equal_machines_on_busy_hosts_shed_to_those_with_idle_time`. **Looser** for capacities of 90 to 130%, where actives now move. At 110% that gains nothing. |
| `hot_partitions_on_two_nodes_are_spread_and_come_home_when_they_cool` | It demanded moves with room to spare. | The nodes have a capacity. The demands are the same. |
| `scans_that_never_end_do_not_keep_load_uneven`, which was expected to fail | The same | The same. The old balancer would pass it too: the difference went with the rule that a scan held back. |

## The pace of moves without room

`moves_go_slowly_between_nodes_whose_requests_wait_and_still_end` demanded that 40 copies of 1,000 bytes take over 8 s, which was [K29](bugs/k29-080-moves-without-room-are-slow.md) itself. It is now `large_moves_go_slowly…`, with copies of 4 MiB and the same bounds.

## A second reading of those

Another model compared `b84861e8` with `ca2fc497`, and ran nothing.

| Test | As strict? | What it no longer catches |
|---|---|---|
| `in_an_overload_a_node_that_stays_far_behind_sheds_only_once_a_peer_has_room` | **Looser** | The end is now a wait under 100 ms, where it was under 10 ms, and the journal does not say so: a relief that leaves 10 to 99 ms passes. The old case of a node that carries *less* than its peers is gone. Stricter on who takes the load, and 36 s of stillness on one node. |
| `a_node_whose_changes_queue_for_lack_of_cpu_sheds_no_more_than_its_peers_can_carry` | **Looser** | The bound (over half is kept) is the same, but the old test demanded that the wait fall under 10 ms within 12 s, and checked the bound then. The new one demands only a low weight, and checks 1 s later. A relief that never ends the queue, or that goes on to shed everything after that second, passes. It never looks at the peers, in spite of its name. |
| `equal_machines_on_busy_hosts_keep_their_actives_if_none_has_room`, `the_busiest_of_equal_machines…` | **Looser**, as the journal admits | Four capacities (90 to 130) became one (80), with two seeds. The second test is at 150 and bounds no handovers. Neither bounds churn from 90 to 130%, where the journal itself shows 173 handovers for 34, and more late seconds in the second minute. |
| `hot_partitions_on_two_nodes_are_spread_and_come_home_when_they_cool` | Same assertions, narrower case | Only overloaded nodes must spread now. That drops a behaviour (H20) on purpose. |
| `scans_that_never_end_do_not_keep_load_uneven` | **Looser; no evidence of a fix** | The capacity makes requests wait, and the old failure was "nothing is lent until requests wait". So the test flipped because its trigger was removed. The journal admits that. |
| `after_an_overdue_request_the_port_refuses_a_late_backlog_by_itself` | Same assertions (all 20,000 refused, none applied), stronger trigger | A backlog after a *partly* refused window. The twin demands the opposite for 1 refusal then 4,095 served, and is stricter than its old self (all in order, not any). No test of the two has the last answer refused after served ones. The change is justified: the two old tests contradicted each other. |
| `a_long_reply_that_is_still_on_its_way_after_a_move_is_awaited`, `a_long_reply_that_is_not_kept…` | As strict | One added `forget_replies()` each restores the old premise. The assertions are the same. |
| `a_watch_that_a_shortage_has_left_in_doubt_is_refused_and_not_failed` | **A weaker demand** | The old one wanted the watch to *stand*; this accepts `EXECABORT`. It does pin "no false nil, nothing applied", and a true nil. It lost the check that the watch stands before the purge, so a port that refused every such watch would pass it. |
| `a_gateway_that_reaches_only_an_empty_site_sells_nothing_there` | As strict for a wholly empty site | It demands the refusal by its text, and no longer tries a sale. Its second half shows that one key on the replacement site lifts the guard, and the sold seat is not asked for then: the double sale is still possible there. |
| `tail_warns…`, `a_backup_warns_of_keys_that_mend_gave_up` | Stricter | Nothing. They also demand no second warning. |
| `a_partition_that_is_mended_while_it_unpacks…` | Stricter | Nothing. Any answer but an error fails, also after a restart. |
| `a_recovered_site_that_was_promoted_last_is_not_outranked` | Stricter on the outcome | It has an operator's second `promote`, and does not try a sale at `first` between the refused `lost` and that. Both sites may sell in that time, unnoticed. |

## A second reading of the others

A third model compared `b84861e8` with `0fdd7836`, and ran nothing. It also read the collectors' code, and found no way for a request to go by a reading or map from before it came.

| Test | As strict? | What it no longer catches |
|---|---|---|
| The simulator's check of T2 | As strict in two thirds of the seeds. **Looser, by design**, in the third that shares rounds | A member now counts if *any* frame of its reached the collector between the request and the passing on. So a collector that passes on an old answer is not caught while that member sends it anything. The old check had the same blind spot on direct links. Only `a_round_from_before_the_question_is_not_passed_on` aims at it. A node that hears of no majority, even through collectors, is still caught. |
| `large_moves_go_slowly…` | Same bounds, **narrower case** | Small copies that are not paced at all. Their test has only an upper bound, so the least charge of 256 KiB could go unnoticed by both. |
| `evicting.rs`, both tests | As strict | Nothing. They pin the exact order and count, with the new stage `Hints`. |
| `memory.rs`: `keys_in_use_stay_while…` | **Slightly looser** | Its "must not evict all" cases now also accept the new answer `Unused`. So actives could lose their unused holds too early (at 9/16 of the limit, or while cheap evictions remain), and it would pass. They should demand `WithoutDeadlines`. The higher mark for `All` is pinned on both sides. |
| `memory.rs`: `eviction_hurries…` | As strict, for a later mark | At 11/16 it tries 0 and 3 sixteenths unwritten, so `LEAST_ROUND` could be 1 or 2. |
| `half_of_a_nodes_load_leaves…`, `a_busy_node_sheds_its_heavy…`, `only_a_node_that_cannot_keep_up…` | Same assertions, **less product under them** | The test's own helper now works out how much the node keeps and whether it is weak, and gives every peer ample room. A wrong amount from the product is not caught here. |
| `a_node_that_no_gateway_has_reached…` | Stricter (it was an expected failure), narrower case | It first waits for cluster version 4. The loss before then, as in a rolling upgrade, is untested, and the bug's note does not name it. |
| `testing/mutations/cluster.toml` | Not comparable | Eleven named mutations of the old balancer are gone, and 23 names are new. I did not match them up. The journal admits that two new rules have none. |
| The standby simulation's "promoted last", `queue_faults.py`'s balancer, `a_wake_for_a_job_that_another_has_popped…` | Stricter | Nothing. |

`keys_in_use_stay_while…` now demands the exact level in each case.

## After lookups and the port's backlogs

| Test | What was wrong with it | Now |
|---|---|---|
| `a_second_run_does_not_read_back_what_the_first_wrote`, an expected failure | It counted the calls of the read threads, which no longer make these reads. So it passed, with the bug still there. | It counts the node's blocks, with the same bound. |
| `a_stalled_pipeline_has_its_own_date_to_its_end…` | It failed on a crowded machine. A wait for a turn now [counts for 250 ms at most](overload.md), so a slow end rightly moves the date. | It allows a later date only if that is 250 ms old. If the pipeline ends sooner, the demand is the same. |
| `a_node_that_is_stuck…` and `quick_answers_are_no_room…`, of the controller's model | They tested verdicts that wait for room, which [are gone](bugs/new-starved-node-keeps-its-actives.md). | The first demands a quick verdict whatever the room, and the second tests shedding. The two tests that were looser above demand a wait under 10 ms again. |
| `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry` | Its fix was undone. | It is expected to fail again. |

A second model has read these. **`a_stalled_pipeline…` is looser**: on a slow machine it would pass a wrong date that is 250 ms old. The model's tests no longer hang a disk while the peers lack room, and `quick_answers…` accepts any shedding where there is no debt. The others are as strict, or stricter.

## A sharded subscriber's close

`a_node_that_no_gateway_has_reached…` pinged the sharded subscriber as soon as the plain one was closed. In one run of CI the node closed both, 4 ms apart, and answered that ping in between. It now waits for the message or the close, and silence still fails it. A second model found it **looser**, since the close may now take 60 s.

## Stops and new sites

| Test | Why it changed | Now |
|---|---|---|
| The two of `a_stop_leaves_redis_py_no_reason_to_repeat…` | A stop now refuses [one request ahead](stopping.md#a-sender-that-pauses). | They demand exactly one more `UNAVAILABLE` before the close. |
| `a_gateway_does_not_choose_between_unrelated_clusters`, and `a_gateway_that_reaches_only_an_empty_site…` | Their second halves demanded a start beside a silent stranger, which was [the bug](bugs/new-gateway-reaches-only-an-empty-site.md). | The first demands a wait. What they guarded is in `a_gateway_stays_at_the_site_that_sells_when_a_new_one_starts` and `a_gateway_starts_though_it_lists_a_removed_node`. |

## After the salvage moved into the election

| Test | What was wrong with it | Now |
|---|---|---|
| `a_gap_in_the_only_log_costs_none_of_the_keys…` | It demanded that a transaction with an edit be lost. | `…costs_only_its_own_writes` demands that it be kept. |
| The test of `Salvage` | It demanded that the last change before a second gap be dropped, though that may have been acknowledged. | It demands that it be kept. |
| `only_a_forced_election_that_goes_on_from_the_gap…`, and the expected failure of a move | They called the table's steps, which are gone. | `scenarios/salvage.rs`, and a test on three real nodes |
| `two_bad_sectors_of_a_layer_without_a_run_do_not_cost_its_copy`, an expected failure | It asked that any entry be replayed. | `…cost_only_their_own_entries` demands that exactly the sound ones be salvaged. |

## The standby's simulator, after blind promotions

| Change | Why |
|---|---|
| A `promote` that finds its site selling counts as the operator's last word. | Stricter. It had hidden [a double sale](bugs/new-last-promotion-is-outranked.md). |
| The new step that ends a site's blindness does not count as opening that site. | It opens nothing. As an opening it made the checks forget a recovery just before it (seed 19815). |
| The operator knows the advice about a third site, and promotes. | Seed 11313 failed since the operator could not read that error. The advice must still lead to one seller. |

A second model has read these. It found the first stricter, and the second justified. **The third is looser**, since that advice now passes as a way out.
It also found the test of a near standby's expiries looser than the expected failure that it replaced. That now demands 300 exact expiries again, with the old upper bound, but passes over readings that took over 20 ms.
`a_copy_supplies_a_hash_of_25_mib` was an expected failure. An excerpt now comes in pages, so it counts the 100 rows in those.
## Old rules at subscribers and removed nodes

| Test | Why it changed | Now |
|---|---|---|
| `a_deleted_user_gets_no_message_at_a_node_that_lacks_the_edit`, an expected failure | With the fix, each of its ten rounds waited until the node gave up on the rules. Any error passed, a timeout too. | The cut ends 200 ms after the messages. It demands a close with no message. |
| `a_removed_node_takes_no_password_that_it_cannot_check`, an expected failure | It read a reply to the login, where the fix closes the connection. | It demands that close, for `AUTH` and `HELLO`. A connection that logged in earlier still gets no data. |
| `edits_logins_and_calls_have_one_order_through_faults` | Its clients and checker moved into `chaos`. | The same faults, timeouts and clients, and a subscriber at each process. The checker also counts a denial as a sign of a newer version. |
| `a_restore_needs_an_admin_or_is_logged`, an expected failure | Any error passed, and any line of the audit. | `a_restore_is_logged` demands success and that very line. |

## Three tests that are strict again

| Test | Now |
|---|---|
| `a_stalled_pipeline_has_its_own_date_to_its_end…` | The date may move only by as long as the pipeline took to end. The stall is repeated, each time longer, until it outlasts that. So a new date fails on any machine. |
| `a_watch_that_a_shortage_has_left_in_doubt…` | With no shortage, the same watch must stand. |
| `a_stop_lets_an_open_transaction_end…` | After the buyer's close, the idler must still be served. So that close did not wait for the end of the second. |

Two expected failures changed with their fixes. `scans_go_on_though_their_bookmarks_pass_the_bound` is **looser**: it allows 60 rounds where it had 30, since scans that lose their bookmarks now come after the others. It also tries twice the crowd. `a_scan_of_one_database_skips…in_memory` has a table that counts its databases' keys, as every real one does.
## Overload and the balancer, made strict again

| Test | What it had stopped catching | Now |
|---|---|---|
| `equal_machines_on_busy_hosts_keep_their_actives…` | Churn at capacities of 90 to 130% | `equal_machines_near_their_capacity_move_few_actives_and_refuse_less_for_it` has the old capacities and seeds. The old demand of no move was wrong from 110% on: [moves spare nine refusals in ten or more](balance-by-room.md#near-the-capacity). It demands that, at most 60 handovers, and bounds the late seconds by those with pinned actives. |
| `in_an_overload_only_a_node_that_carries_less…` | A node that is far behind with less load than its peers | Its last step is back, with the same set-up and bound, as `in_an_overload_a_node_that_is_far_behind_with_half_of_its_peers_load_is_relieved`. |
| `large_moves_go_slowly…` | Small copies that are not paced at all | `small_moves_between_nodes_without_room…` also has a lower bound, and a mutation. |
| `quick_answers_are_no_room…` | Any shedding passed | The node must be left with between half of its capacity and all of it. |
| `a_node_that_is_stuck…` | A hung disk beside peers without room | `a_hung_disk_costs_a_node_its_actives_in_time_though_its_peers_have_no_room` |
| `hot_partitions_on_two_nodes…`, `scans_that_never_end…` | Load that stays uneven with room to spare | Unchanged. The old demand contradicts rule H6, and `even_load_moves_nothing_and_nor_does_uneven_load_with_room_to_spare`. |

These were changed with [the fixes for an overload](bugs/new-overload-starves-the-checkpoints.md).

| Test | Change | Why |
|---|---|---|
| `a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry`, an expected failure | Its node reports that its checkpoints are working. It also demands no verdict, and tries 20 s as well as 1 s. | Without that report it is the same node as in `a_slow_node_loses_its_actives_in_time…`, which demands the opposite. |
| `keys_in_use_stay_while…`, `keys_in_use_go_too…` | From 13/16 of the limit they demand `Unused`, where they demanded `WithoutDeadlines`. Two cases at 12/16 keep the old demand. | Keeping actives' holds there stopped the writers. |
`a_collection_is_put_together…` is new. It first asked that over 10 of its 50 seeds join a collection, which was a guess, and 7 do. For a while it asked for one. It now has 100 seeds, and asks for over 10 again.

## Two mutations that went unnoticed

`one_of_two_voters_stays…` now also takes the leaving voter's copies away, since those alone had kept its vote. A far link's snapshot window has a new test, `a_snapshot_to_a_far_node_gets_a_larger_window`. Each fails with its mutation.
`eviction_hurries_as_memory_fills_and_no_round_begins_while_it_can_make_room` asked for a round at 13/16 of the limit with nothing unwritten. [That kept a node full](bugs/new-flat-out-sale-has-errors.md). It now asks for one with a sixteenth unwritten, and for none with 1 MiB.

## Second readings of the later fixes

Six testers, all models, read the tests that the fixes after `1c25f71d` changed. Those that are not named here were as strict, or stricter.

| Test | Verdict |
|---|---|
| `scans_go_on…` | **Looser**: 60 rounds, not 30 |
| `a_gateway_does_not_choose…`, `…only_an_empty_site` | Their demand is reversed, since a gateway now waits. |
| `a_slow_verdict_moves…` | **Narrower**: it covers only checkpoints that keep moving. |
| `equal_machines_near…` | **Looser** than at first: 60 handovers, not none |
| `the_tables_leave_room…` | A stricter demand, under another load |
| `a_mended_copy_gives_way…` | Replaced, and **its case of a failed active is gone** |
| `info_counts_the_keys…`, `a_collection_is_put_together…`, and the cut before a gateway's link | Looser or able to pass in vain. All three were tightened afterwards. |
| `a_lasting_overload_gets_no_node_called_slow…` | New, and **ignored**, since it fails half of its runs on a crowded machine. So CI does not check K25's fix on real nodes. |
| `…sheds_only_once_a_peer_has_room`, `…changes_queue_for_lack_of_cpu…` | A later reader still found them **looser**, going by this page alone. |
