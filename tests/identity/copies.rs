//! A copy of a node, or of the whole cluster, does not displace the original.

use std::time::Duration;

use braidstream_bench::{Load, Options, WorkloadName};
use braidstream_config::Member;
use braidstream_peer::Peer;
use braidstream_replication::wire::Hello;
use braidstream_rig::{PATIENCE, until};

use crate::site::Site;

/// Makes the copy's configs name the original's addresses for all the founders but `moved`.
pub fn keep_addresses(copy: &mut Site, original: &Site, moved: &[u32]) {
    for &id in moved {
        let restore = |members: &mut Vec<Member>| {
            for member in members.iter_mut().filter(|member| !moved.contains(&member.id)) {
                *member = original.config(member.id).me().clone();
            }
        };
        copy.edit_config(id, |config| restore(&mut config.members)).unwrap();
    }
}

/// Runs `drill` beside a load, after which the map and every link must be what they were.
fn assert_unnoticed(live: &mut Site, drill: impl FnOnce(&mut Site)) {
    let state = |live: &Site| {
        let status = live.admin().status().unwrap();
        let links = status.nodes.iter().map(|node| (node.counters.links_opened, node.links_up()));
        (status.map_version, status.raft_leader, Vec::from_iter(links))
    };
    live.await_complete_map();
    let (before, node) = (state(live), live.client_address(1));
    let (workload, rate) = (WorkloadName::OnSale, Some(2_000));
    let options = Options { node, workload, rate, duration: 3_600, ..Options::default() };
    let load = Load::start(options, |_| {}).unwrap();
    drill(live);
    load.stop();
    let report = load.finish().unwrap();
    assert_eq!(state(live), before);
    report.verdict().unwrap();
    assert_eq!(report.total.unanswered, 0, "{}", report.total.error_list());
    live.assert_seats_are_held(1);
}

#[test]
fn a_restore_drill_runs_beside_the_live_cluster() {
    let mut live = Site::running(3, 2);
    let mut copy = live.copy();
    assert_unnoticed(&mut live, |live| {
        // The first copy has nobody but the live nodes to talk to.
        copy.start(4).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        copy.start_all().unwrap();
        copy.assert_wait_for_a_command(0..5);
        copy.recover_copy(0..5);
        copy.settle();
        copy.assert_seats_are_held(0);
        assert_eq!(copy.call(0, &["SET", "drill", "1"]).as_str(), Some("OK"));
        live.take_free(0, "drill", "2");
        copy.kill_all().unwrap();
    });
    live.settle();
    live.run(0, "verify");
}

#[test]
fn a_data_folder_from_a_drill_is_refused_by_the_live_cluster() {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut copy = live.copy();
    copy.start_all().unwrap();
    copy.recover_copy(0..3);
    copy.settle();
    copy.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();

    live.kill(2).unwrap();
    live.take_data_from(&copy, 2);
    live.start(2).unwrap();
    live.assert_stay_out([2]);

    // With no leader to ask, its log would be the newest.
    live.kill_all().unwrap();
    live.start_all().unwrap();
    live.assert_stay_out([2]);
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.await_seats(2);
}

/// Moves a cluster, runs a drill where it was, and brings one of the drill's folders back.
fn assert_drill_at_former_addresses_is_refused(start_drill: impl FnOnce(&Site, &mut Site)) {
    let mut old = Site::running(3, 0);
    old.kill_all().unwrap();
    let mut live = old.copy();
    live.start_all().unwrap();
    live.recover_whole(0..3);
    live.settle();
    live.kill_all().unwrap();
    start_drill(&live, &mut old);
    old.settle();
    old.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();

    live.kill(2).unwrap();
    live.take_data_from(&old, 2);
    live.start(2).unwrap();
    live.assert_stay_out([2]);
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.await_seats(2);
}

#[test]
fn a_data_folder_from_a_drill_at_the_clusters_former_addresses_is_refused() {
    assert_drill_at_former_addresses_is_refused(|live, old| {
        (0..3).for_each(|node| old.take_data_from(live, node));
        old.start_all().unwrap();
        old.recover_copy(0..3);
    });
}

#[test]
fn a_data_folder_that_a_move_left_behind_is_refused_once_it_has_run_again() {
    assert_drill_at_former_addresses_is_refused(|_, old| old.start_all().unwrap());
}

#[test]
fn a_drill_does_not_take_the_name_of_a_live_node_that_is_down() {
    let mut live = Site::running(3, 2);
    let mut copy = live.copy();
    live.kill(0).unwrap();
    copy.start(0).unwrap();
    copy.assert_wait_for_a_command([0]);
    // The live node 4 must stay out of the copy's links, status and redirections.
    copy.start_each(1..4);
    copy.recover_partial_copy(0..4);
    let status = copy.wait_until(PATIENCE, |it| it.links == 6).unwrap();
    assert!(status.node(4).is_none_or(|it| it.incarnation == 0) && !status.map.is_alive(4));
    copy.await_members(4);
    copy.assert_seats_are_held(0);

    live.start(0).unwrap();
    let status = live.settle();
    assert!(live.ids().iter().all(|&id| status.address_of(id) == Some(live.client_address(id))));
    live.run(0, "verify");
}

#[test]
fn copies_of_one_node_or_of_a_majority_wait_while_the_originals_run() {
    let mut live = Site::running(3, 0);
    for moved in [&[0][..], &[0, 2]] {
        let mut copy = live.copy();
        keep_addresses(&mut copy, &live, moved);
        assert_unnoticed(&mut live, |_| {
            moved.iter().for_each(|&id| copy.start(id).unwrap());
            copy.assert_wait_for_a_command(moved.iter().copied());
            assert_eq!(copy.hold_seats(0, "second"), 0);
        });
    }
}

/// A stopped cluster, and a paused copy of its node 2 that has been recovered alone.
fn beside_a_recovered_disk(recover: impl FnOnce(&Site)) -> (Site, Site) {
    let mut live = Site::running(3, 0);
    live.run(0, "verify");
    live.kill_all().unwrap();
    let mut copy = live.copy();
    keep_addresses(&mut copy, &live, &[2]);
    copy.start(2).unwrap();
    recover(&copy);
    copy.settle();
    copy.assert_seats_are_held(2);
    copy.pause(2).unwrap();
    (live, copy)
}

/// Both have had time to meet, and each must still sell its own seat.
fn assert_both_go_on(live: &mut Site, copy: &Site) {
    std::thread::sleep(Duration::from_secs(3));
    live.settle();
    live.await_seats(0);
    copy.sell(2, "sold");
    live.take_free(0, "sold", "2");
    copy.assert_is_sold(2, "sold");
}

fn assert_forced_copy_stops_nothing(is_original_running: bool) {
    let (mut live, mut copy) = beside_a_recovered_disk(|it| it.recover_partial_copy([2]));
    live.start_each(0..3);
    live.settle();
    if !is_original_running {
        live.wipe(2);
    }
    copy.resume(2).unwrap();
    if !is_original_running {
        std::thread::sleep(Duration::from_secs(3));
        live.start(2).unwrap();
    }
    assert_both_go_on(&mut live, &copy);
}

#[test]
fn a_forced_copy_of_a_node_does_not_stop_the_cluster_of_the_original() {
    assert_forced_copy_stops_nothing(true);
}

#[test]
fn a_forced_copy_of_a_node_that_has_lost_its_disk_does_not_stop_the_cluster() {
    assert_forced_copy_stops_nothing(false);
}

#[test]
fn a_forced_copy_that_was_written_to_does_not_stop_a_cluster_that_never_went_down() {
    let mut live = Site::running(3, 0);
    live.run(0, "verify");
    (0..3).for_each(|node| live.pause(node).unwrap());
    let mut copy = live.copy();
    keep_addresses(&mut copy, &live, &[2]);
    copy.start(2).unwrap();
    copy.recover_partial_copy([2]);
    copy.sell(2, "sold");
    (0..3).for_each(|node| live.resume(node).unwrap());
    assert_both_go_on(&mut live, &copy);
}

#[test]
fn a_survivor_that_serves_from_a_restored_disk_fences_the_old_site() {
    let (mut old, mut restored) = beside_a_recovered_disk(|it| drop(it.recover_survivors([2])));
    old.start_each(0..3);
    old.settle();
    restored.resume(2).unwrap();
    old.await_fencing(0..2);
    restored.settle();
    restored.await_seats(2);
}

#[test]
fn a_link_from_a_process_that_the_map_does_not_name_displaces_nothing() {
    let mut live = Site::running(3, 0);
    assert_unnoticed(&mut live, |live| {
        let config = live.config(2);
        let current = live.admin().status().unwrap().nodes[0].incarnation;
        let hello = Hello {
            cluster: config.cluster_id.0,
            partitions: config.partitions.into(),
            node: 0,
            incarnation: current + 10,
            dialed: 2,
            attempt: 1,
            credit: 1 << 20,
            lineage: live.status_of(0).lineage.unwrap().id.0,
        };
        let of_another_lineage =
            Hello { incarnation: current, attempt: 1_000, lineage: !hello.lineage, ..hello };
        for hello in [hello, of_another_lineage] {
            let impostor = Peer::connect(&config.me().link.to_string(), hello);
            assert!(impostor.and_then(|mut peer| peer.round_trip()).is_err());
        }
    });
}

#[test]
fn a_node_that_was_removed_while_it_was_dead_exits_when_it_starts() {
    let mut site = Site::running(4, 0);
    site.remove_while_dead(3);
    site.start(3).unwrap();
    site.rig.wait_for_log(3, "this node has been removed");
    until("it exits", || !site.is_running(3));
    site.await_seats(0);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_removed_node_exits_when_it_starts_with_an_empty_disk() {
    let mut site = Site::running(4, 0);
    site.remove_while_dead(3);
    site.wipe(3);
    site.start(3).unwrap();
    site.rig.wait_for_log(3, "was removed from the cluster");
    std::thread::sleep(Duration::from_secs(5));
    assert!(!site.is_running(3), "known bug: with no map of its own, it believes no peer");
}
