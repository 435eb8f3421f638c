//! Most of the voters start with a drill's folders, and so look like a cluster that has moved.

use std::ops::Range;
use std::time::Duration;

use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::OwnedReply;

use crate::copies::{carry, copy_of};
use crate::site::{PATIENCE, Site, eventually};

const REFUSED: &str = "has a data folder from a copy";

/// Runs a drill that ends with these voters, and then sells a seat. Nodes 1 and 2 are stopped, and
/// trade folders with the drill's.
fn with_two_drill_folders(voters: &[u32]) -> (Site, Site) {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut drill = copy_of(&live);
    drill.start_all().unwrap();
    drill.settle();
    if !voters.contains(&0) {
        drill.kill(0).unwrap();
    }
    let has_voters =
        |it: &ClusterStatus| (1..3).all(|id| it.node(id).unwrap().raft_voters == voters);
    let is_noticed = |it: &ClusterStatus| {
        it.map.is_alive(0) == voters.contains(&0)
            && (1..3).all(|id| it.node(id).unwrap().map_version == it.map_version)
    };
    drill.wait_until(PATIENCE, |it| has_voters(it) && is_noticed(it) && has_elected(it)).unwrap();
    // The seat's partition would otherwise wait for node 0.
    eventually("it commits", || {
        drill.call(1, &["SET", "{sold}:drill", "1"]).as_str() == Some("OK")
    });
    drill.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();
    eventually("it is sold", || live.call(0, &["SET", "sold", "1"]).as_str() == Some("OK"));
    // Otherwise the first death would cost a vote.
    (1..3).for_each(|node| live.pause(node).unwrap());
    trade_folders(&mut live, &drill, 1..3);
    (live, drill)
}

fn trade_folders(live: &mut Site, drill: &Site, nodes: Range<u32>) {
    for node in nodes {
        live.kill(node).unwrap();
        let (own, other) = (live.data_dir(node), drill.data_dir(node));
        let aside = own.with_extension("aside");
        for (from, to) in [(&own, &aside), (&other, &own), (&aside, &other)] {
            std::fs::rename(from, to).unwrap();
        }
    }
}

fn has_elected(status: &ClusterStatus) -> bool {
    status.map.partitions().all(|(_, it)| it.active().is_some())
}

fn has_leader(site: &Site, node: u32) -> bool {
    let status = site.admin().node_status(&site.client_address(node), false);
    status.is_ok_and(|it| it.raft_leader.is_some())
}

/// Each of `nodes` must log `reason`, and stay without a leader.
fn assert_held_back(site: &mut Site, nodes: &[u32], reason: &str) {
    let is_logged = |node| site.log(node).contains(reason);
    eventually("they wait or elect", || {
        nodes.iter().all(|&it| is_logged(it) || has_leader(site, it))
    });
    // Several times what they would need to elect one.
    std::thread::sleep(Duration::from_secs(3));
    assert!(nodes.iter().all(|&id| site.is_running(id) && !has_leader(site, id)), "they elect");
}

fn assert_real_folders_serve(mut live: Site, drill: &Site, traded: Range<u32>) {
    trade_folders(&mut live, drill, traded);
    live.start_stopped().unwrap();
    live.settle();
    assert_eq!(live.call(0, &["GET", "sold"]).as_str(), Some("1"));
}

fn assert_two_drill_folders_are_refused(voters: &[u32]) {
    let (mut live, drill) = with_two_drill_folders(voters);
    eventually("node 0 has no leader", || !has_leader(&live, 0));
    live.start_each(1..3);
    assert_held_back(&mut live, &[1, 2], REFUSED);
    assert!(live.is_running(0) && !has_leader(&live, 0));
    assert_real_folders_serve(live, &drill, 1..3);
}

#[test]
fn a_running_node_does_not_give_way_to_two_drill_folders() {
    assert_two_drill_folders_are_refused(&[0, 1, 2]);
}

#[test]
fn two_drill_folders_elect_no_leader_beside_a_node_that_refuses_them() {
    assert_two_drill_folders_are_refused(&[1, 2]);
}

#[test]
fn two_drill_folders_wait_for_a_paused_node_and_remember_its_refusal_once_it_has_died() {
    let (mut live, drill) = with_two_drill_folders(&[1, 2]);
    live.pause(0).unwrap();
    live.start_each(1..3);
    assert_held_back(&mut live, &[1, 2], "waits for node 0 to say");
    live.resume(0).unwrap();
    (1..3).for_each(|node| live.wait_for_log(node, REFUSED));
    live.kill(0).unwrap();
    assert_held_back(&mut live, &[1, 2], REFUSED);
    assert_real_folders_serve(live, &drill, 1..3);
}

#[test]
fn drill_folders_for_all_founders_find_the_real_node_that_was_added() {
    let mut live = Site::running(3, 1);
    live.kill_all().unwrap();
    let mut drill = copy_of(&live);
    drill.start_all().unwrap();
    drill.settle();
    drill.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();
    eventually("it is sold", || live.call(0, &["SET", "sold", "1"]).as_str() == Some("OK"));
    // Node 3 stays paused, so that it cannot call them first.
    (0..4).for_each(|node| live.pause(node).unwrap());
    trade_folders(&mut live, &drill, 0..3);
    live.start_each(0..3);
    assert_held_back(&mut live, &[0, 1, 2], "waits for node 3 to say");
    live.resume(3).unwrap();
    assert_held_back(&mut live, &[0, 1, 2], REFUSED);
    assert_real_folders_serve(live, &drill, 0..3);
}

/// The founders have sold a seat at other addresses, and are back. Node 3 has run on at home.
fn back_beside_an_added_node() -> Site {
    let mut home = Site::running(3, 1);
    home.run(0, "verify");
    home.pause(3).unwrap();
    // If they stopped during the elections, they would wait for its copies.
    home.wait_until(PATIENCE, |it| !it.map.is_alive(3) && has_elected(it)).unwrap();
    home.await_seats(0);
    (0..3).for_each(|node| home.pause(node).unwrap());
    (0..3).for_each(|node| home.kill(node).unwrap());
    let mut away = copy_of(&home);
    away.start_each(0..3);
    // As a drill must, they start beside a paused original.
    await_founders(&away);
    eventually("it is sold", || away.call(0, &["SET", "away", "1"]).as_str() == Some("OK"));
    away.kill_all().unwrap();
    (0..3).for_each(|node| carry(&away, &home, node));
    home.resume(3).unwrap();
    eventually("node 3 answers", || home.attempt(3, "status").0);
    home.start_each(0..3);
    (0..3).for_each(|node| home.wait_for_log(node, "node 3 will not run again, restart this node"));
    home
}

fn await_founders(site: &Site) {
    eventually("they elect", || (0..3).all(|node| has_leader(site, node)));
    site.await_seats(0);
}

#[test]
fn a_cluster_moves_back_once_the_added_node_that_ran_on_is_restarted() {
    let mut home = back_beside_an_added_node();
    home.kill(3).unwrap();
    home.start(3).unwrap();
    home.settle();
    home.await_seats(3);
    assert_eq!(home.call(3, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
fn a_cluster_that_a_lost_node_had_refused_moves_back_once_it_is_restarted() {
    let mut home = back_beside_an_added_node();
    home.kill_all().unwrap();
    home.start_each(0..3);
    await_founders(&home);
    assert_eq!(home.call(0, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
#[should_panic(expected = "known bug:")]
fn two_drill_folders_do_not_serve_while_the_real_node_is_down() {
    let (mut live, _drill) = with_two_drill_folders(&[1, 2]);
    live.kill(0).unwrap();
    live.start_each(1..3);
    eventually("both answer", || (1..3).all(|node| live.attempt(node, "status").0));
    let mut reply = OwnedReply::Error(Vec::new());
    eventually("it is read", || {
        reply = live.call(1, &["EXISTS", "sold"]);
        !matches!(reply, OwnedReply::Error(_))
    });
    assert!(matches!(reply, OwnedReply::Integer(1)), "known bug: a sold seat is free");
}
