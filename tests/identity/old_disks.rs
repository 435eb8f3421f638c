//! A cluster moves away and back, and its node 2 is as it was before it left.

use std::time::Duration;

use braidstream_runtime::admin::ClusterStatus;

use crate::copies::{carry, copy_of};
use crate::lost_site::force;
use crate::site::{PATIENCE, Site, eventually};

/// Away, the cluster adds so many nodes, removes these, and sells a seat. All are then started.
fn moved_back(founders: u32, added: u32, removed: &[u32]) -> Site {
    let mut home = Site::running(founders, 0);
    home.kill_all().unwrap();
    let mut away = copy_of(&home);
    away.start_all().unwrap();
    away.settle();
    for _ in 0..added {
        let id = away.add_node().unwrap();
        away.start(id).unwrap();
        away.run(0, &format!("rebalance --add {}", away.client_address(id)));
        home.add_node().unwrap();
        std::fs::create_dir_all(home.data_dir(id)).unwrap();
    }
    for &id in removed {
        away.run(0, &format!("rebalance --remove {id}"));
        away.kill(id).unwrap();
        drop((away.release(id), home.release(id)));
    }
    away.settle();
    eventually("it is sold", || away.call(0, &["SET", "away", "1"]).as_str() == Some("OK"));
    away.run(0, "verify");
    away.kill_all().unwrap();
    home.ids().into_iter().filter(|&id| id != 2).for_each(|id| carry(&away, &home, id));
    // The others could otherwise elect before it listens.
    home.start(2).unwrap();
    eventually("node 2 answers", || {
        home.admin().node_status(&home.client_address(2), false).is_ok()
    });
    home.start_each(home.ids().into_iter().filter(|&id| id != 2));
    home
}

fn assert_serves(home: &mut Site) {
    home.settle();
    home.await_seats(2);
    assert_eq!(home.call(2, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_one_founder_of_three() {
    assert_elects(moved_back(3, 1, &[1]));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_two_founders_of_five() {
    assert_elects(moved_back(5, 2, &[3, 4]));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_old_disk_does_not_hold_back_a_cluster_that_shrank() {
    assert_elects(moved_back(5, 0, &[3, 4]));
}

fn assert_elects(mut home: Site) {
    eventually("all answer", || home.ids().into_iter().all(|node| home.attempt(node, "status").0));
    // Several times what they would need to elect one.
    std::thread::sleep(Duration::from_secs(3));
    let has_leader = home.admin().status().unwrap().raft_leader.is_some();
    // The manual's way out.
    home.wipe(2);
    home.start(2).unwrap();
    assert_serves(&mut home);
    assert!(has_leader, "known bug: one old disk keeps the cluster from electing");
}

#[test]
fn a_node_that_ran_on_through_a_move_and_back_is_restarted_as_its_refusal_says() {
    let mut home = Site::running(3, 0);
    home.run(0, "verify");
    home.pause(2).unwrap();
    let pair = [0, 1].map(|id| home.client_address(id));
    let admin = home.admin();
    eventually("the others do without it", || {
        pair.iter().all(|at| admin.node_status(at, false).is_ok_and(|it| it.raft_voters == [0, 1]))
    });
    let has_elected = |it: &ClusterStatus| it.map.partitions().all(|(_, it)| it.active().is_some());
    home.wait_until(PATIENCE, |it| !it.map.is_alive(2) && has_elected(it)).unwrap();
    (0..2).for_each(|node| home.kill(node).unwrap());
    let mut away = copy_of(&home);
    away.start_each(0..2);
    eventually("both answer", || (0..2).all(|node| away.attempt(node, "status").0));
    away.wait_until(PATIENCE, |it| it.raft_leader.is_some() && it.without_active == 0).unwrap();
    eventually("it is sold", || away.call(0, &["SET", "away", "1"]).as_str() == Some("OK"));
    away.kill_all().unwrap();
    (0..2).for_each(|node| carry(&away, &home, node));
    home.resume(2).unwrap();
    home.start_each(0..2);

    home.wait_for_log(0, "restart the other node only if the cluster did move away and back");
    (0..2).for_each(|node| std::fs::write(home.folder().log_path(node), "").unwrap());
    home.kill(2).unwrap();
    home.start(2).unwrap();
    (0..2).for_each(|node| home.wait_for_log(node, "has moved, and has no vote"));
    let dry_run = force(&home, 0);
    assert!(!dry_run.contains("given up"), "{dry_run}");
    assert_serves(&mut home);
}

/// The three cannot register without the two, so a rule that heeds only registered nodes lets them in.
#[test]
fn two_drill_folders_of_five_are_not_taken_for_a_cluster_that_moved_back() {
    let mut live = Site::running(5, 0);
    live.kill_all().unwrap();
    let (mut drill, leader_of) = (copy_of(&live), |site: &Site, node| {
        site.admin().node_status(&site.client_address(node), false).map(|it| it.raft_leader)
    });
    drill.start_all().unwrap();
    drill.settle();
    for node in 0..3 {
        drill.kill(node).unwrap();
        let votes = |it: &ClusterStatus, id| it.node(id).unwrap().raft_voters.contains(&node);
        let is_replaced = |it: &ClusterStatus| {
            let voters = it.node(4).unwrap().raft_voters.len();
            (node + 1..5).all(|id| !votes(it, id)) && voters >= 3.min(4 - node as usize)
        };
        drill.wait_until(PATIENCE, |it| is_replaced(it) && !it.map.is_alive(node)).unwrap();
    }
    drill.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();
    eventually("it is sold", || live.call(0, &["SET", "sold", "1"]).as_str() == Some("OK"));
    (0..5).for_each(|node| live.pause(node).unwrap());
    live.kill_all().unwrap();
    let trade_folders = |live: &Site| {
        for [real, other] in [3, 4].map(|id| [live.data_dir(id), drill.data_dir(id)]) {
            let aside = real.with_extension("aside");
            for (from, to) in [(&real, &aside), (&other, &real), (&aside, &other)] {
                std::fs::rename(from, to).unwrap();
            }
        }
    };
    trade_folders(&live);
    live.start_each(0..3);
    eventually("the real nodes answer", || (0..3).all(|node| leader_of(&live, node).is_ok()));
    live.start_each(3..5);
    (3..5).for_each(|node| live.wait_for_log(node, "has a data folder from a copy"));
    // Several times what they would need to elect one.
    std::thread::sleep(Duration::from_secs(3));
    assert!((3..5).all(|node| leader_of(&live, node).unwrap().is_none()));

    live.kill_all().unwrap();
    trade_folders(&live);
    live.start_each(0..5);
    live.settle();
    assert_eq!(live.call(0, &["GET", "sold"]).as_str(), Some("1"));
}
