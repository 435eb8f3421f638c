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
    home.start_each(home.ids());
    home
}

fn assert_serves(home: &mut Site) {
    home.settle();
    home.await_seats(2);
    assert_eq!(home.call(2, &["GET", "away"]).as_str(), Some("1"));
}

#[test]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_one_founder_of_three() {
    assert_serves(&mut moved_back(3, 1, &[1]));
}

#[test]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_two_founders_of_five() {
    assert_serves(&mut moved_back(5, 2, &[3, 4]));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_old_disk_does_not_hold_back_a_cluster_that_shrank() {
    let mut home = moved_back(5, 0, &[3, 4]);
    eventually("all answer", || (0..3).all(|node| home.attempt(node, "status").0));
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
