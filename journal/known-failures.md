# Fifty failures of other systems, as tests

Before the design, we gathered fifty ways in which Couchbase, Kafka, Valkey, TiKV, Aerospike and
the h2 library have broken the promises that Braidstream makes. Each is now a test.

They could have run only on real sockets, but most need an exact interleaving, such as "after the
accept and before the first byte of the snapshot". So `crates/replication/tests/scenarios` runs five
replicators under virtual time, and the test holds back single frames and syncs. All of it takes
under a second. In every scenario the harness also checks that seqnos are applied in rising order,
that no stream ends twice, and that nothing follows an end.

None of the fifty showed a fault in the library. That could mean weak tests, so we broke the library
in 15 places, one at a time: counting what was sent as acknowledged, not journaling a rollback,
letting an older link win, and so on. The scenarios caught 14. The survivor let an active commit
inherited records before its own branch (W2), and
`durability::an_inherited_prepare_on_a_majority_is_not_committed_before_the_new_branch` now catches it.

A name with a module is in those scenarios. Names marked *controller*, *store*, *table* or
*commands* are in that crate's tests.

| # | What went wrong elsewhere | Test |
|---|---|---|
| 1 | A copy built from a snapshot forgot its rank. | `durability::a_copy_built_from_a_snapshot_keeps_its_rank_through_a_restart` |
| 2 | Inherited prepares were aborted for want of a majority. | `durability::inherited_prepares_wait_for_a_majority_and_cannot_be_aborted` |
| 3 | A new membership lost or doubled acknowledgements. | `durability::a_change_of_membership_neither_forgets_nor_doubles_an_acknowledgement` |
| 4 | An acknowledgement lost with its link was never repeated. | `durability::a_lost_acknowledgement_is_repeated_when_an_idle_stream_reopens` |
| 5 | A disk that never caught up never acknowledged. | `durability::a_disk_that_is_always_behind_acknowledges_exactly_what_it_has_synced` |
| 6 | The one copy without the write was promoted. | *controller* `a_lone_copy_that_may_lack_writes_is_not_elected` |
| 7 | A restart cut the log back to a stale commit point. | `durability::a_restarted_replica_keeps_a_write_whose_commit_it_never_heard_of` |
| 8 | Reaching a new leader's stale commit point counted as in step. | `durability::reaching_a_new_actives_old_commit_point_does_not_put_a_copy_in_step` |
| 9 | A divergent tail counted as progress. | `durability::a_long_divergent_tail_counts_for_nothing` |
| 10 | A late admission let in a copy that had since been wiped. | *controller* `a_late_readmission_does_not_admit_a_copy_that_has_restarted`; `durability::an_acknowledgement_dies_with_the_process_that_gave_it` |
| 11 | A leader that lost unsynced writes led again. | `durability::an_isolated_active_commits_nothing_that_a_power_loss_could_take`; *controller* `an_active_that_restarts_at_once_with_less_data_is_not_elected_again` |
| 12 | A blank or restored disk led, or voted. | `durability::an_old_or_empty_disk_is_unproven_until_it_has_caught_up`; *controller* `a_blank_copy_does_not_make_a_majority_with_a_lagging_one`, `an_old_disk_does_not_make_a_majority_with_a_lagging_copy` |
| 13 | A long pause or a skewed clock undid commits. | `durability::an_active_that_was_paused_for_a_minute_commits_and_confirms_nothing`. The library is never given the wall clock. |
| 14 | A write that applied was reported as failed. | `durability::a_write_cut_off_from_its_answer_is_applied_once_and_never_called_failed`. No node retries a logged write, and `Outcome` has no "failed". |
| 15 | Trimming raced with a catch-up, and changes were skipped. | `order::records_trimmed_while_a_snapshot_is_sent_are_not_skipped`, `order::a_batch_that_skips_or_repeats_a_record_is_rejected` |
| 16 | Tombstones went between the accept and the scan. | `order::tombstones_purged_after_a_resume_was_accepted_lead_to_a_full_image`; *table* `a_delta_carries_only_what_was_missed_until_its_tombstones_are_purged` |
| 17 | The order to take over overtook the last changes. | `order::a_handover_is_drained_only_when_the_successor_has_synced_the_final_seqno` |
| 18 | A write slipped in after the handover's last batch. | `order::a_write_admitted_just_before_a_handover_reaches_the_successor` |
| 19 | Half a snapshot was shown as whole. | `order::half_a_snapshot_is_seen_by_no_reader_consumer_or_restart`. Only an active serves streams. |
| 20 | A copy was promoted in the middle of a snapshot. | `order::a_copy_promoted_with_half_a_snapshot_serves_only_what_it_had_before` |
| 21 | A fragment of a command entered the backlog. | `order::part_of_a_frame_never_enters_the_log` |
| 22 | A rollback left prepares or values wrong. | `order::rolling_back_an_abort_revives_its_prepare_in_memory_and_on_disk` |
| 23 | A change for a moved partition dropped the connection. | `isolation::a_change_for_a_partition_that_has_moved_away_is_dropped` |
| 24 | So did one for a stream that had just closed. | `isolation::data_for_a_replaced_stream_is_dropped_and_its_credit_returned` |
| 25 | So did a commit or abort with no prepare. | `isolation::a_commit_or_abort_with_no_prepare_ends_its_stream_and_applies_none_of_its_batch` |
| 26 | A rejection was ignored, and the stream hung. | `isolation::a_rejected_change_ends_the_stream_on_both_sides_and_is_retried` |
| 27 | A resume delivered a resolution without its prepare. | `isolation::a_resume_never_meets_an_abort_or_commit_without_its_prepare` |
| 28 | A stray acknowledgement crashed the node. | `isolation::acknowledgements_that_match_no_live_stream_are_ignored`, `isolation::a_sync_that_finishes_after_its_copy_was_deleted_acknowledges_nothing` |
| 29 | One partition's local failure stopped the rest. | `isolation::a_state_that_keeps_refusing_a_snapshot_holds_up_no_other_partition`; *store* `a_refused_entry_resets_only_its_partition`. An append cannot fail for one partition, since all share a log. |
| 30 | Ended streams leaked the connection's credit. | `credit::streams_that_end_with_data_in_flight_leave_the_link_its_full_window` |
| 31 | The two sides counted bytes differently. | `credit::both_sides_charge_the_same_bytes_for_every_kind_of_message` |
| 32 | Owed credit waited for traffic that could not come. | `credit::a_consumer_that_owes_credit_resumes_without_fresh_traffic` |
| 33 | A consumer that kept its credit held up the producer. | `credit::a_consumer_that_returns_no_credit_delays_no_commit_and_grows_no_buffer` |
| 34 | Streams with nothing to send held all the credit. | `credit::idle_streams_hold_none_of_the_links_credit`, `credit::a_stream_that_is_out_of_credit_leaves_the_link_to_the_others` |
| 35 | A snapshot delayed heartbeats and appends. | `credit::live_changes_and_heartbeats_overtake_a_snapshot` |
| 36 | Uncounted headers made a batch too large. | `credit::frames_are_cut_by_encoded_size_and_the_largest_change_fits`; *commands* `too_large_a_change_has_no_effect_even_if_the_script_catches_the_error` |
| 37 | A broken handover refused writes for ever. | `isolation::every_way_out_of_a_handover_ends_the_pause` |
| 38 | A loading node took a delete or a rollback. | `rollback::a_loading_node_takes_no_change_rollback_or_deletion` |
| 39 | A loading node answered from part of its history. | `rollback::a_loading_node_answers_no_election_and_refuses_streams_retryably` |
| 40 | A restarted leader reused seqnos in the same history. | `rollback::a_restarted_active_reuses_no_seqno_within_a_history` |
| 41 | A branch held only in memory was forgotten. | `rollback::a_branch_with_no_writes_survives_restarts_and_checkpoints` |
| 42 | One round of truncation left different records. | `rollback::copies_with_epochs_that_the_other_never_saw_part_at_their_newest_shared_one` |
| 43 | Empty epochs kept two histories from agreeing. | `rollback::a_copy_that_missed_any_number_of_empty_epochs_catches_up` |
| 44 | A rollback from an old epoch was acted on. | `rollback::a_rollback_that_arrives_after_the_epoch_has_changed_is_dropped` |
| 45 | A background read queued changes after the end. | `ending::a_stream_closed_during_a_snapshot_sends_none_of_the_rest` |
| 46 | An idle stream's end was never sent. | `ending::an_idle_stream_gets_its_end_at_once_whichever_side_ends_it` |
| 47 | Retrying the end message crashed. | `ending::an_end_waits_for_a_full_socket_and_is_sent_once` |
| 48 | An old stream's data or end hit its successor. | `ending::an_old_streams_data_and_end_do_not_touch_the_one_that_replaced_it` |
| 49 | Acknowledgements went to a former leader. | `ending::former_actives_are_sent_no_acknowledgements` |
| 50 | A stale connection survived under the same name. | `ending::a_newer_link_replaces_one_that_is_still_open`, `ending::an_older_link_whose_hello_arrives_late_loses_without_touching_the_winner` |

We found no report of a doubled end, but it is promised, so
`ending::a_close_a_role_change_and_an_error_in_any_order_make_one_end` tries for one.
