//! A drill's folders are brought back to the real nodes' addresses. They never serve there.

use std::ops::Range;

use braidstream_rig::{PATIENCE, until};
use braidstream_runtime::admin::ClusterStatus;

use crate::site::Site;

/// Runs a drill that ends with these voters, and then sells a seat. Nodes 1 and 2 are stopped, and
/// trade folders with the drill's.
fn with_two_drill_folders(voters: &[u32]) -> (Site, Site) {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    drill.start_all().unwrap();
    drill.recover_copy(drill.ids());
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
    until("it commits", || drill.call(1, &["SET", "{sold}:drill", "1"]).as_str() == Some("OK"));
    drill.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();
    live.sell(0, "sold");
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
    site.status_of(node).raft_leader.is_some()
}

fn assert_real_folders_serve(mut live: Site, drill: &Site, traded: Range<u32>) {
    trade_folders(&mut live, drill, traded);
    live.start_stopped().unwrap();
    live.settle();
    live.assert_is_sold(0, "sold");
}

fn assert_two_drill_folders_are_refused(voters: &[u32]) {
    let (mut live, drill) = with_two_drill_folders(voters);
    until("node 0 has no leader", || !has_leader(&live, 0));
    live.start_each(1..3);
    live.assert_stay_out([1, 2]);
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
fn two_drill_folders_wait_while_the_real_node_is_paused_runs_and_dies() {
    let (mut live, drill) = with_two_drill_folders(&[1, 2]);
    live.pause(0).unwrap();
    live.start_each(1..3);
    live.assert_stay_out([1, 2]);
    live.resume(0).unwrap();
    live.assert_stay_out([1, 2]);
    live.kill(0).unwrap();
    live.assert_stay_out([1, 2]);
    assert_real_folders_serve(live, &drill, 1..3);
}

#[test]
fn drill_folders_for_all_founders_wait_beside_the_real_node_that_was_added() {
    let mut live = Site::running(3, 1);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    drill.start_all().unwrap();
    drill.recover_copy(drill.ids());
    drill.settle();
    drill.kill_all().unwrap();
    live.start_all().unwrap();
    live.settle();
    live.sell(0, "sold");
    // Node 3 stays paused, so that it cannot call them first.
    (0..4).for_each(|node| live.pause(node).unwrap());
    trade_folders(&mut live, &drill, 0..3);
    live.start_each(0..3);
    live.assert_stay_out([0, 1, 2]);
    live.resume(3).unwrap();
    live.assert_stay_out([0, 1, 2]);
    assert_real_folders_serve(live, &drill, 0..3);
}

#[test]
fn two_drill_folders_do_not_serve_while_the_real_node_is_down() {
    let (mut live, drill) = with_two_drill_folders(&[1, 2]);
    live.kill(0).unwrap();
    live.start_each(1..3);
    live.assert_wait_for_a_command(1..3);
    assert_real_folders_serve(live, &drill, 1..3);
}

#[test]
fn two_drill_folders_of_five_are_not_taken_for_a_cluster_that_moved_back() {
    let mut live = Site::running(5, 0);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    drill.start_all().unwrap();
    drill.recover_copy(0..5);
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
    live.sell(0, "sold");
    (0..5).for_each(|node| live.pause(node).unwrap());
    live.kill_all().unwrap();
    trade_folders(&mut live, &drill, 3..5);
    live.start_each(0..3);
    (0..3).for_each(|node| drop(live.status_of(node)));
    live.start_each(3..5);
    live.assert_stay_out(3..5);

    live.kill_all().unwrap();
    assert_real_folders_serve(live, &drill, 3..5);
}

/// The real node 2 is stopped, and has the folder of a drill that has sold a seat.
fn with_one_drill_folder() -> (Site, Site) {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    drill.start_all().unwrap();
    live.start_all().unwrap();
    drill.recover_copy(drill.ids());
    drill.sell(0, "in the drill");
    drill.kill_all().unwrap();
    live.settle();
    live.sell(0, "sold");
    trade_folders(&mut live, &drill, 2..3);
    std::fs::remove_dir_all(live.data_dir(2).join("raft")).unwrap();
    (live, drill)
}

#[test]
fn a_drill_folder_without_its_raft_file_neither_joins_nor_is_recovered() {
    let (mut live, drill) = with_one_drill_folder();
    live.start(2).unwrap();
    live.assert_stay_out([2]);
    live.rig.wait_for_log(2, "different lineages");

    live.kill_all().unwrap();
    live.start_each([0, 2]);
    let line = format!("{} --accept-data-loss --yes", live.replace_line([0, 2]));
    live.refuses(&line, "node 2 does not belong with the others");
    assert_real_folders_serve(live, &drill, 2..3);
}

#[test]
fn data_does_not_start_beside_another_lineages_raft_file_or_with_no_lineage() {
    let (mut live, drill) = with_one_drill_folder();
    let (data, real_raft) = (live.data_dir(2), drill.data_dir(2).join("raft"));
    let mut assert_exits = |reason| {
        live.start(2).unwrap();
        until("the node exits", || !live.is_running(2));
        assert!(live.log_tail(2).contains(reason), "{}", live.log_tail(2));
    };
    std::fs::rename(&real_raft, data.join("raft")).unwrap();
    assert_exits("its `raft` folder is of another");

    std::fs::rename(data.join("raft"), &real_raft).unwrap();
    std::fs::remove_file(data.join("lineage")).unwrap();
    assert_exits("has lost both files that name its lineage");
    assert_real_folders_serve(live, &drill, 2..3);
}
