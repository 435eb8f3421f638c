//! A cluster moves away and back, and its node 2 is as it was before it left.

use braidstream_rig::{PATIENCE, until};
use braidstream_runtime::admin::ClusterStatus;

use crate::site::Site;

/// Away, the cluster adds so many nodes, removes these, and sells a seat. All are then started.
fn moved_back(founders: u32, added: u32, removed: &[u32]) -> Site {
    let mut home = Site::running(founders, 0);
    home.kill_all().unwrap();
    let mut away = home.copy();
    away.start_all().unwrap();
    away.recover_whole(away.ids());
    away.settle();
    for _ in 0..added {
        away.grow::<1>(0, "");
        home.add_node().unwrap();
    }
    for &id in removed {
        away.run(0, &format!("rebalance --remove {id}"));
        away.kill(id).unwrap();
        drop((away.release(id), home.release(id)));
    }
    away.settle();
    away.sell(0, "away");
    away.run(0, "verify");
    away.kill_all().unwrap();
    home.ids().into_iter().filter(|&id| id != 2).for_each(|id| home.take_data_from(&away, id));
    // The others could otherwise elect before it listens.
    home.start(2).unwrap();
    home.status_of(2);
    home.start_each(home.ids().into_iter().filter(|&id| id != 2));
    home
}

#[test]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_one_founder_of_three() {
    assert_elects(moved_back(3, 1, &[1]));
}

#[test]
fn an_old_disk_does_not_hold_back_a_cluster_that_replaced_two_founders_of_five() {
    assert_elects(moved_back(5, 2, &[3, 4]));
}

#[test]
fn an_old_disk_does_not_hold_back_a_cluster_that_shrank() {
    assert_elects(moved_back(5, 0, &[3, 4]));
}

/// The old disk runs throughout, and nobody has to set it aside.
fn assert_elects(mut home: Site) {
    let others = Vec::from_iter(home.ids().into_iter().filter(|&id| id != 2));
    home.recover_survivors(others.clone());
    assert_go_on_without(&mut home, 2, others.len());
}

fn assert_go_on_without(home: &mut Site, left_behind: u32, members: usize) {
    home.await_members(members);
    home.await_seats(0);
    home.assert_is_sold(0, "away");
    home.await_fencing([left_behind]);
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
    let mut away = home.copy();
    away.start_each(0..2);
    away.recover_survivors(0..2);
    away.await_members(2);
    away.sell(0, "away");
    away.kill_all().unwrap();

    (0..2).for_each(|node| home.take_data_from(&away, node));
    home
}

#[test]
fn a_cluster_moves_back_beside_a_node_that_missed_the_move() {
    let mut home = moved_away_and_back();
    home.start_all().unwrap();
    home.assert_wait_for_a_command(0..2);
    home.recover_whole(0..2);
    assert_go_on_without(&mut home, 2, 2);
}

#[test]
fn a_cluster_moves_back_without_one_disk_and_adds_the_machine_that_missed_the_move() {
    let mut home = moved_away_and_back();
    home.wipe(1);
    home.start_all().unwrap();
    let plan = home.recover_survivors(0..2);
    assert!(plan.contains("with an empty data folder: node 1"), "{plan}");
    assert_go_on_without(&mut home, 2, 2);

    let added = home.start_new_node_in_place_of(2);
    home.insist(0, &format!("rebalance --add {}", home.client_address(added)));
    home.await_members(3);
    home.await_seats(added);
    home.assert_is_sold(added, "away");
}

#[test]
fn a_node_that_ran_on_through_a_move_and_back_is_fenced() {
    let mut home = Site::running(3, 0);
    home.run(0, "verify");
    home.pause(2).unwrap();
    let pair = [0, 1].map(|id| home.client_address(id));
    let admin = home.admin();
    until("the others do without it", || {
        pair.iter().all(|at| admin.node_status(at, false).is_ok_and(|it| it.raft_voters == [0, 1]))
    });
    let has_elected = |it: &ClusterStatus| it.map.partitions().all(|(_, it)| it.active().is_some());
    home.wait_until(PATIENCE, |it| !it.map.is_alive(2) && has_elected(it)).unwrap();
    (0..2).for_each(|node| home.kill(node).unwrap());
    let mut away = home.copy();
    away.start_each(0..2);
    away.recover_survivors(0..2);
    away.await_members(2);
    away.sell(0, "away");
    away.kill_all().unwrap();
    (0..2).for_each(|node| home.take_data_from(&away, node));
    home.resume(2).unwrap();
    home.start_each(0..2);
    home.recover_whole(0..2);
    assert_go_on_without(&mut home, 2, 2);
}

fn assert_founders_move_back_without_an_added_node(is_lost: bool) {
    let mut home = Site::running(3, 1);
    home.run(0, "verify");
    (0..4).for_each(|node| home.pause(node).unwrap());
    (0..3).for_each(|node| home.kill(node).unwrap());
    let mut away = home.copy();
    away.start_each(0..3);
    away.recover_survivors(0..3);
    away.await_members(3);
    away.sell(0, "away");
    away.kill_all().unwrap();
    (0..3).for_each(|node| home.take_data_from(&away, node));
    home.resume(3).unwrap();
    home.start_each(0..3);
    if is_lost {
        home.assert_wait_for_a_command(0..3);
        home.kill(3).unwrap();
    }
    home.recover_whole(0..3);
    home.start_stopped().unwrap();
    assert_go_on_without(&mut home, 3, 3);
}

#[test]
fn the_founders_move_back_beside_an_added_node_that_ran_on() {
    assert_founders_move_back_without_an_added_node(false);
}

#[test]
fn the_founders_move_back_although_a_node_that_refused_them_is_lost() {
    assert_founders_move_back_without_an_added_node(true);
}
