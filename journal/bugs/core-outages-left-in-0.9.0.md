# Outages of the core that stay open: K34, K43 to K47, K57 and K58

Rank 3. Open. They are known issues of 0.8.0, found by developers and testers, who are models. None loses data or answers wrongly.

Each was read again for 0.9.0, and nothing was built. This says what stands in the way.

| Bug | Why it stays | Test that is expected to fail |
|---|---|---|
| K34: after a reboot of all, a node without links wins by its longer log | [A proof](x14-unlinked-node-keeps-winning.md): only a link can bring its last records, and they may have been acknowledged. | `a_node_without_links_does_not_win_by_its_longer_log_after_a_reboot_of_all` |
| K43: a node with a hung disk is cut off once another starts | Its data path must not see a registration [before its disk has](../provenance.md#three-ways-past-it). The port could be given the newer map alone, to redirect clients. But then one node would go by two maps. It serves nothing either way. | `a_node_whose_syncs_hang_follows_the_map_past_another_nodes_start` |
| K43: [a boot record on a hung disk](x88-boot-record-on-a-hung-disk.md) blocks the links | Its default folder is in memory. | `a_boot_record_that_hangs_does_not_stop_the_links` |
| K44: a slow copy slows its partition while it catches up | Without that, a copy that is slower than the writes never gets in step. | `a_copy_that_is_slower_than_the_writes_does_not_slow_two_good_ones` |
| K45: a panic in expiry fails each active in turn | The search changes the table, so a panic there may have harmed it, and one node cannot tell whether the next would panic too. It takes another bug. | `a_panic_in_expiring_does_not_fail_each_active_in_turn` |
| K45: a failed active gives no snapshot | Its table may be half changed. It would have to load its copy again while it runs. | `a_failed_active_needs_no_restart_when_its_good_copy_is_behind` |
| K46: a start without its manifest can need a forced election | Not looked at. [The death in a mending](k46-080-active-dies-while-it-mends.md) is fixed. | `a_start_that_ends_early_without_its_manifest_needs_no_forced_election` |
| K47: another program's write during a commit goes unnoticed | [The one way to notice it](new-write-to-open-log-unnoticed.md) killed the node under systemd. | `a_foreign_write_during_a_commit_is_noticed` |
| K47: a restart forgets a bad block | The manifest would have to list such blocks, for a start to read. The block is never served meanwhile. | `a_restart_remembers_a_bad_block` |
| K57: a removed node with an empty disk does not exit | Without TLS its id [may be added again](new-removed-node-runs-on.md), and it must then wait with an empty disk. | `a_removed_node_exits_when_it_starts_with_an_empty_disk` |
| K58: a command's outcome is unknown as the leader stops | The next leader could tell only if the map kept each order's outcome, which is a new format. | `a_command_that_is_under_way_as_the_leader_stops_gets_its_outcome` |
| K58: a write in flight waits 1.75 s with no majority | To give it up sooner would answer `AMBIGUOUS` to writes that commit after a short cut. | `a_write_in_flight_does_not_wait_out_its_time_limit_when_the_raft_majority_dies` |
