//! Rule N2: a copy of a node does not displace the original, but a node may move.

use std::process::Command;
use std::time::Duration;

use braidstream_bench::{Load, Options, WorkloadName};
use braidstream_config::Member;
use braidstream_peer::Peer;
use braidstream_replication::wire::Hello;
use braidstream_runtime::admin::ClusterStatus;

use crate::lost_site::{assert_stays_out, await_members, force, write_after_takeover};
use crate::site::{PATIENCE, Site, eventually};

const IN_USE: &str = "still runs as node";

/// The same nodes on other ports, with a copy of their data as it is now. Nothing is started.
pub fn copy_of(original: &Site) -> Site {
    let founders = original.config(0).members.len();
    // In the gaps of the original's block of ports, since a machine has only so many blocks.
    let mut copy = Site::at(Some(original.base_port() + 100), founders as u32);
    for id in original.ids() {
        if id as usize >= founders {
            copy.add_node().unwrap();
        }
        copy.edit_config(id, |config| config.cluster_id = original.config(id).cluster_id).unwrap();
        let mut cp = Command::new("cp");
        assert!(
            cp.arg("-r")
                .args([original.data_dir(id), copy.data_dir(id)])
                .status()
                .unwrap()
                .success()
        );
    }
    copy
}

/// Makes the copy's configs name the original's addresses for all the founders but `moved`.
fn keep_addresses(copy: &mut Site, original: &Site, moved: &[u32]) {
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
    let mut copy = copy_of(&live);
    assert_unnoticed(&mut live, |live| {
        // The first copy has nobody but the live nodes to talk to.
        copy.start(4).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        copy.start_all().unwrap();
        copy.settle();
        copy.assert_seats_are_held(0);
        assert_eq!(copy.call(0, &["SET", "drill", "1"]).as_str(), Some("OK"));
        assert_eq!(live.call(0, &["SET", "drill", "2", "NX"]).as_str(), Some("OK"));
        copy.kill_all().unwrap();
    });
    live.settle();
    live.run(0, "verify");
}

/// Starts `node`, and returns whether it comes to follow a Raft leader.
fn is_taken_in(live: &mut Site, node: u32) -> bool {
    live.start(node).unwrap();
    let (admin, address) = (live.admin(), live.client_address(node));
    let mut has_a_leader = false;
    eventually("it is taken in or turned away", || {
        let status = admin.node_status(&address, false).unwrap_or_default();
        has_a_leader = status.raft_leader.is_some();
        let is_refused = status.waiting_reason.is_some_and(|it| it.contains("not admitted"));
        has_a_leader || is_refused || !live.is_running(node)
    });
    has_a_leader
}

#[test]
fn a_data_folder_from_a_drill_is_refused_by_the_live_cluster() {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut copy = copy_of(&live);
    copy.start_all().unwrap();
    copy.settle();
    copy.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();

    live.wipe(2);
    std::fs::rename(copy.data_dir(2), live.data_dir(2)).unwrap();
    assert!(!is_taken_in(&mut live, 2), "the drill's node has joined the live Raft group");

    // With no leader to ask, its log would be the newest.
    live.kill_all().unwrap();
    std::fs::write(live.folder().log_path(2), "").unwrap();
    live.start_all().unwrap();
    live.wait_for_log(2, "either node 2 has a data folder from a copy");
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.await_seats(2);
}

/// Gives `to` a copy of the data that `node` has in `from`, in place of its own.
pub fn carry(from: &Site, to: &Site, node: u32) {
    std::fs::remove_dir_all(to.data_dir(node)).unwrap();
    let mut cp = Command::new("cp");
    assert!(
        cp.arg("-r").args([from.data_dir(node), to.data_dir(node)]).status().unwrap().success()
    );
}

/// A stopped cluster whose nodes 0 and 1 have sold a seat at other addresses, while node 2 was dead.
fn moved_away_and_back() -> Site {
    let mut home = Site::running(3, 0);
    home.run(0, "verify");
    home.kill(2).unwrap();
    let has_two_voters = |id, it: &ClusterStatus| it.node(id).unwrap().raft_voters == [0, 1];
    home.wait_until(PATIENCE, |it| has_two_voters(0, it) && has_two_voters(1, it)).unwrap();
    // If they stopped during the elections, they would wait for its copies.
    let has_elected = |it: &ClusterStatus| it.map.partitions().all(|(_, it)| it.active().is_some());
    home.wait_until(PATIENCE, |it| !it.map.is_alive(2) && has_elected(it)).unwrap();
    home.kill_all().unwrap();
    let mut away = copy_of(&home);
    away.start_each(0..2);
    eventually("both answer", || (0..2).all(|node| away.attempt(node, "status").0));
    away.wait_until(PATIENCE, |it| it.raft_leader.is_some() && it.without_active == 0).unwrap();
    eventually("it is sold", || away.call(0, &["SET", "away", "1"]).as_str() == Some("OK"));
    away.kill_all().unwrap();

    (0..2).for_each(|node| carry(&away, &home, node));
    home
}

#[test]
fn a_cluster_moves_back_beside_a_node_that_missed_the_move() {
    let mut home = moved_away_and_back();
    home.start_all().unwrap();
    (0..2).for_each(|node| home.wait_for_log(node, "has moved, and has no vote"));
    let dry_run = force(&home, 0);
    assert!(!dry_run.contains("given up"), "{dry_run}");
    home.settle();
    home.await_seats(2);
    assert_eq!(home.call(2, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
fn a_cluster_that_moves_back_without_one_disk_gives_up_the_node_that_missed_the_move() {
    let mut home = moved_away_and_back();
    home.wipe(1);
    home.start_all().unwrap();
    home.wait_for_log(0, "has a data folder from a copy");
    home.kill(2).unwrap();
    eventually("both answer", || (0..2).all(|node| home.attempt(node, "status").0));
    let dry_run = force(&home, 0);
    assert!(dry_run.contains("given up for good: node 2"), "{dry_run}");
    await_members(&mut home, 2);
    home.await_seats(0);
    assert_eq!(home.call(0, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
fn a_cluster_that_moves_back_without_one_disk_keeps_the_node_that_missed_the_move_once_emptied() {
    let mut home = moved_away_and_back();
    home.wipe(1);
    home.start_all().unwrap();
    home.wait_for_log(0, "with its `data_dir` set aside");
    home.wipe(2);
    home.start(2).unwrap();
    eventually("all three take over", || {
        home.attempt(0, "force-election").1.contains("nodes 0, 1, 2 must take over")
    });
    force(&home, 0);
    await_members(&mut home, 3);
    home.await_seats(2);
    assert_eq!(home.call(2, &["GET", "away"]).as_str(), Some("1"));
}

/// Moves a cluster, runs a drill where it was, and brings one of the drill's folders back.
fn assert_drill_at_former_addresses_is_refused(prepare_drill: impl FnOnce(&Site, &Site)) {
    let mut old = Site::running(3, 0);
    old.kill_all().unwrap();
    let mut live = copy_of(&old);
    live.start_all().unwrap();
    live.settle();
    live.kill_all().unwrap();
    prepare_drill(&live, &old);
    old.start_all().unwrap();
    old.settle();
    old.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();

    live.kill(2).unwrap();
    carry(&old, &live, 2);
    assert!(!is_taken_in(&mut live, 2), "the drill's node has joined the live Raft group");
    live.wait_for_log(2, "either node 2 has a data folder from a copy");
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.await_seats(2);
}

#[test]
fn a_data_folder_from_a_drill_at_the_clusters_former_addresses_is_refused() {
    assert_drill_at_former_addresses_is_refused(|live, old| {
        (0..3).for_each(|node| carry(live, old, node))
    });
}

#[test]
fn a_data_folder_that_a_move_left_behind_is_refused_once_it_has_run_again() {
    assert_drill_at_former_addresses_is_refused(|_, _| {});
}

#[test]
fn a_drill_does_not_take_the_name_of_a_live_node_that_is_down() {
    let mut live = Site::running(3, 2);
    let mut copy = copy_of(&live);
    live.kill(0).unwrap();
    copy.start(0).unwrap();
    copy.wait_for_log(0, "one is a copy of the other's cluster");
    // The live node 4 must stay out of the copy's links, status and redirections.
    (1..4).for_each(|id| copy.start(id).unwrap());
    let status = copy.wait_until(PATIENCE, |it| it.links == 6).unwrap();
    assert_eq!(status.node(4).unwrap().incarnation, 0);
    assert!(!status.map.is_alive(4));
    copy.start(4).unwrap();
    copy.settle();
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
        let mut copy = copy_of(&live);
        keep_addresses(&mut copy, &live, moved);
        assert_unnoticed(&mut live, |_| {
            moved.iter().for_each(|&id| copy.start(id).unwrap());
            moved.iter().for_each(|&id| copy.wait_for_log(id, IN_USE));
            assert_eq!(copy.hold_seats(0, "second"), 0);
        });
    }
}

#[test]
fn a_paused_node_keeps_its_name_and_a_dead_one_may_move() {
    let mut live = Site::running(3, 0);
    let mut copy = copy_of(&live);
    keep_addresses(&mut copy, &live, &[2]);
    let holder = |live: &Site| live.admin().status().unwrap().map.member(2).unwrap().clone();
    let before = holder(&live);

    live.pause(2).unwrap();
    eventually("node 2 is declared dead", || !holder(&live).state.is_alive());
    copy.start(2).unwrap();
    copy.wait_for_log(2, IN_USE);
    live.resume(2).unwrap();
    live.settle();
    assert_eq!((holder(&live).info, holder(&live).incarnation), (before.info, before.incarnation));

    live.kill(2).unwrap();
    eventually("node 2 has moved", || holder(&live).info.client_address == copy.client_address(2));
    live.settle();
    live.run(0, "verify");

    // Now the old address is the one that must wait, also after the others have restarted.
    live.kill_all().unwrap();
    (0..2).for_each(|id| live.start(id).unwrap());
    live.settle();
    live.start(2).unwrap();
    live.wait_for_log(2, IN_USE);
}

#[test]
fn a_moved_voter_that_the_others_need_waits_for_the_operators_word() {
    let mut live = Site::running(2, 0);
    live.kill(1).unwrap();
    let mut copy = copy_of(&live);
    keep_addresses(&mut copy, &live, &[1]);
    copy.start(1).unwrap();
    copy.wait_for_log(1, "has moved, and has no vote");
    // The original could start again at any time.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(live.admin().status().unwrap().raft_leader, None);

    let dry_run = force(&live, 0);
    assert!(dry_run.contains("node 1 has moved") && !dry_run.contains("given up"), "{dry_run}");
    assert_eq!(live.settle().address_of(1), Some(copy.client_address(1)));
    live.run(0, "verify");
    let status = live.admin().status().unwrap();
    assert!(status.nodes.iter().all(|node| node.actives > 0));
}

/// A stopped cluster, and a paused copy of its node 2 that has been forced.
fn beside_a_forced_copy(use_copy: impl FnOnce(&Site)) -> (Site, Site) {
    let mut live = Site::running(3, 0);
    live.run(0, "verify");
    live.kill_all().unwrap();
    let mut copy = copy_of(&live);
    keep_addresses(&mut copy, &live, &[2]);
    copy.start(2).unwrap();
    force(&copy, 2);
    copy.settle();
    copy.assert_seats_are_held(2);
    use_copy(&copy);
    copy.pause(2).unwrap();
    (live, copy)
}

#[test]
fn a_forced_copy_of_a_node_does_not_stop_the_cluster_of_the_original() {
    for is_original_running in [true, false] {
        let (mut live, mut copy) = beside_a_forced_copy(|_| {});
        live.start_each(0..3);
        live.settle();
        if !is_original_running {
            live.wipe(2);
        }
        copy.resume(2).unwrap();
        eventually("a side stops", || !copy.is_running(2) || !live.is_running(0));
        assert!(live.is_running(0) && live.is_running(1));
        assert_eq!(live.is_running(2), is_original_running);
        if !is_original_running {
            live.start(2).unwrap();
        }
        live.settle();
        live.await_seats(0);
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_forced_copy_that_was_written_to_does_not_stop_a_cluster_that_never_went_down() {
    let mut live = Site::running(3, 0);
    live.run(0, "verify");
    (0..3).for_each(|node| live.pause(node).unwrap());
    let mut copy = copy_of(&live);
    keep_addresses(&mut copy, &live, &[2]);
    copy.start(2).unwrap();
    copy.wait_for_log(2, "this node ");
    copy.run(2, "force-election --accept-data-loss");
    write_after_takeover(&copy, 2);
    (0..3).for_each(|node| live.resume(node).unwrap());
    eventually("a side stops", || !copy.is_running(2) || !live.is_running(0));
    assert!(live.is_running(0), "known bug: a healthy node stops");
}

#[test]
fn a_survivor_that_serves_from_a_restored_disk_stops_the_old_site() {
    let (mut old, mut restored) = beside_a_forced_copy(|site| write_after_takeover(site, 2));
    old.start_each(0..3);
    old.settle();
    restored.resume(2).unwrap();
    assert_stays_out(&mut old, 0..2);
    restored.settle();
    restored.await_seats(2);
}

#[test]
fn the_founders_move_in_turn_while_the_later_nodes_keep_their_configs() {
    let mut site = Site::running(3, 2);
    for founder in 0..3 {
        site.stop(founder, PATIENCE).unwrap();
        let mut moved = site.config(founder).me().clone();
        for address in [&mut moved.client, &mut moved.link, &mut moved.control] {
            address.port += 100;
        }
        for id in site.ids() {
            site.edit_config(id, |config| config.members[founder as usize] = moved.clone())
                .unwrap();
        }
        site.edit_config(founder, |config| config.listen = Default::default()).unwrap();
        site.start(founder).unwrap();
        site.settle();
    }
    site.run(3, "status --wait-healthy 60");
    site.assert_seats_are_held(3);
}

#[test]
fn the_last_founder_moves_without_its_data_after_a_removed_ones_address_is_used_again() {
    let mut site = Site::running(2, 2);
    site.run(1, "rebalance --remove 0");
    site.kill(0).unwrap();
    let (id, gone) = (site.add_node().unwrap(), site.config(0).me().clone());
    drop(site.release(0));
    let heir = braidstream_config::Member { id, ..gone };
    site.edit_config(id, |it| (it.join, it.listen) = (Some(heir.clone()), <_>::default())).unwrap();
    site.start(id).unwrap();
    site.run(1, &format!("rebalance --add {}", heir.client));
    site.run(1, "status --wait-healthy 60");

    site.wipe(1);
    let mut moved = site.config(1).me().clone();
    for address in [&mut moved.client, &mut moved.link, &mut moved.control] {
        address.port += 100;
    }
    let members = vec![moved, site.config(2).me().clone(), site.config(3).me().clone(), heir];
    site.edit_config(1, |it| (it.members, it.listen) = (members.clone(), <_>::default())).unwrap();
    site.start(1).unwrap();
    site.settle();
    site.assert_seats_are_held(1);
    site.run(1, "verify");
}

#[test]
fn a_stopped_cluster_restarts_on_all_new_addresses() {
    let mut old = Site::running(3, 3);
    old.kill_all().unwrap();
    let mut new = copy_of(&old);
    new.start_all().unwrap();
    new.settle();
    new.assert_seats_are_held(5);
    new.run(0, "verify");

    // A folder from before the move is no copy's.
    new.wipe(1);
    std::fs::rename(old.data_dir(1), new.data_dir(1)).unwrap();
    new.start(1).unwrap();
    new.settle();
    new.run(0, "verify");
}

#[test]
fn a_cluster_with_no_founder_left_moves_once_its_configs_list_its_nodes() {
    let mut old = Site::running(3, 3);
    old.run(3, "rebalance --remove 0,1,2");
    old.run(3, "verify");
    old.kill_all().unwrap();
    let mut new = copy_of(&old);
    (0..3).for_each(|id| drop(new.release(id)));
    new.start(3).unwrap();
    new.wait_for_log(3, "list the present nodes under `members`");
    new.kill(3).unwrap();

    let members = Vec::from_iter((3..6).map(|id| new.config(id).me().clone()));
    for id in 3..6 {
        new.edit_config(id, |it| (it.members, it.join) = (members.clone(), None)).unwrap();
    }
    new.start_each(3..6);
    new.settle();
    new.assert_seats_are_held(3);

    // A blank node derives its first Raft entry from the new list.
    new.wipe(4);
    new.start(4).unwrap();
    new.settle();
    new.run(3, "verify");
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
        };
        let impostor = Peer::connect(&config.me().link.to_string(), hello);
        assert!(impostor.and_then(|mut peer| peer.round_trip()).is_err());
    });
}

#[test]
fn a_node_that_was_removed_while_it_was_dead_exits_when_it_starts() {
    let mut site = Site::running(4, 0);
    site.remove_while_dead(3);
    site.start(3).unwrap();
    site.wait_for_log(3, "this node has been removed");
    eventually("it exits", || !site.is_running(3));
    site.await_seats(0);
}

pub fn start_new_node_in_place_of(site: &mut Site, gone: u32) -> u32 {
    let (added, founder) = (site.add_node().unwrap(), site.config(gone).me().clone());
    drop(site.release(gone));
    let take_address = |config: &mut braidstream_config::Config| {
        (config.join, config.listen) = (Some(Member { id: added, ..founder }), Default::default());
    };
    site.edit_config(added, take_address).unwrap();
    site.start(added).unwrap();
    added
}

#[test]
fn a_new_node_runs_at_the_address_of_a_removed_founder() {
    let mut site = Site::running(4, 0);
    site.remove_while_dead(3);
    let added = start_new_node_in_place_of(&mut site, 3);
    site.run(0, &format!("rebalance --add {}", site.client_address(added)));
    site.kill_all().unwrap();
    site.start_all().unwrap();
    site.settle();
    site.await_seats(added);
}

/// Stops the cluster, and configures each of `nodes` at the addresses of the next.
fn trade_addresses(site: &mut Site, nodes: &[u32]) {
    site.kill_all().unwrap();
    let mut members = site.config(0).members.clone();
    for (&id, &next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        members[id as usize] = Member { id, ..site.config(next).me().clone() };
    }
    for id in site.ids() {
        let change = |config: &mut braidstream_config::Config| {
            (config.members, config.listen) = (members.clone(), Default::default());
        };
        site.edit_config(id, change).unwrap();
    }
}

#[test]
fn a_survivor_takes_over_at_the_address_of_a_lost_node() {
    let mut site = Site::running(3, 0);
    site.run(0, "verify");
    trade_addresses(&mut site, &[0, 2]);
    site.start(2).unwrap();
    force(&site, 2);
    await_members(&mut site, 1);
    site.await_seats(2);
}

#[test]
fn a_cluster_whose_nodes_have_all_traded_addresses_starts_on_the_operators_word() {
    let mut site = Site::running(3, 0);
    trade_addresses(&mut site, &[0, 1, 2]);
    site.start_all().unwrap();
    site.wait_for_log(0, "has moved, and has no vote");
    force(&site, 0);
    site.settle();
    site.await_seats(0);
}

#[test]
fn two_nodes_of_five_trade_addresses() {
    let mut site = Site::running(5, 0);
    trade_addresses(&mut site, &[3, 4]);
    site.start_all().unwrap();
    let admin = site.admin();
    let is_back = || admin.status().is_ok_and(|status| status.healthy);
    eventually("they register or exit", || is_back() || !site.is_running(3) || !site.is_running(4));
    let is_refused = [3, 4].iter().any(|&id| site.log_tail(id).contains("already belongs to"));
    assert!(!is_refused, "each waits for the other to give up its address");
    let status = site.settle();
    assert!([3, 4].iter().all(|&id| status.address_of(id) == Some(site.client_address(id))));
    site.await_seats(3);
}
