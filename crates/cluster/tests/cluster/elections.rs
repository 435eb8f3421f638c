//! When an election is decided, for whom, and when it waits.

use braidstream_cluster::{
    Command, Lineage, LineageId, PartitionStep, Rebalance, Settings, Step, WaitReason,
};
use braidstream_replication::NodeId;
use braidstream_replication::wire::LogMark;

use crate::model::{LEADER, TICK, World, info, new_map_of_five_copies};

#[track_caller]
fn assert_waits(world: &mut World, reason: WaitReason, nodes: &[NodeId]) {
    world.run(3000);
    let waiting = world.controller.health().waiting;
    let first = waiting.iter().find(|group| group.partitions.contains(&0)).expect("it is decided");
    assert_eq!((first.reason, &first.nodes[..]), (reason, nodes));
}

/// Nodes 0 and 1 hold committed records that node 2 lacks.
fn with_node_2_behind(nodes: NodeId) -> World {
    let mut world = World::running(nodes, 1);
    world.stalled.insert(2);
    world.run(500);
    world
}

/// Node 2 has died, and missed an election.
fn with_node_2_dead() -> World {
    let mut world = World::running(3, 1);
    world.kill(2);
    world.run(500);
    world
}

fn wipe(world: &mut World, node: NodeId) {
    world.node(node).disk.clear();
    world.start(node);
}

fn force(world: &mut World) -> String {
    let plan = world.controller.plan_force();
    world.committed[0].0.clear();
    world.stalled.clear();
    world.apply(plan.command);
    world.run_until(500, World::all_serve);
    assert_eq!(world.partition(0).assignment.forced_epoch, world.partition(0).assignment.epoch);
    plan.losses[0].to_string()
}

#[test]
fn a_new_cluster_waits_for_all_copies_and_elects_the_homes() {
    let mut world = World::new(3, 3, Settings::default(), 0);
    world.start(0);
    world.start(1);
    assert_waits(&mut world, WaitReason::NodesDown, &[2]);
    world.start(2);
    world.run_until(200, World::all_serve);
    assert_eq!([0, 1, 2].map(|node| world.actives_on(node)), [1, 1, 1]);
}

#[test]
fn clusters_of_one_and_two_nodes_survive_restarts() {
    for nodes in [1, 2] {
        let mut world = World::running(nodes, 2);
        world.start(0);
        assert!(world.settle() > 0);
    }
}

#[test]
fn a_failover_spreads_the_actives_over_all_peers() {
    let mut world = World::running(8, 112);
    world.write_rate = 0.0;
    world.kill(3);
    world.run_until(100, World::all_serve);
    assert!((0..8).filter(|&node| node != 3).all(|node| world.actives_on(node) == 16));
}

#[test]
fn the_copy_with_the_longest_log_wins() {
    let mut world = World::running(3, 1);
    world.stalled.insert(1);
    world.run(500);
    world.kill(0);
    world.run(100);
    assert_eq!(world.partition(0).active(), Some(2));
}

#[test]
fn a_newer_branch_beats_a_longer_log() {
    let mut world = World::running(3, 1);
    world.stalled.extend([1, 2]);
    world.run(3000);
    world.kill(0);
    world.stalled.clear();
    world.run(100);
    assert!(world.node(0).disk[&0].log.len() > world.node(1).disk[&0].log.len());
    (0..3).for_each(|node| world.start(node));
    world.run_until(200, World::all_serve);
    assert_ne!(world.partition(0).active(), Some(0));
}

#[test]
fn a_lone_copy_that_may_lack_writes_is_not_elected() {
    let mut world = with_node_2_behind(3);
    world.kill(0);
    world.kill(1);
    assert_waits(&mut world, WaitReason::NodesDown, &[0, 1]);
    assert!(world.controller.health().waiting[0].to_string().contains("waiting for nodes 0, 1"));
}

#[test]
fn a_blank_copy_does_not_make_a_majority_with_a_lagging_one() {
    let mut world = with_node_2_behind(3);
    world.kill(1);
    wipe(&mut world, 0);
    assert_waits(&mut world, WaitReason::NodesDown, &[1]);
    world.start_loading(1, 4000);
    assert_waits(&mut world, WaitReason::Loading, &[1]);
    world.stalled.clear();
    world.settle();
}

#[test]
fn an_old_disk_does_not_make_a_majority_with_a_lagging_copy() {
    let mut world = with_node_2_behind(3);
    world.node(0).disk = world.node(2).disk.clone();
    world.start(0);
    world.kill(1);
    assert_waits(&mut world, WaitReason::NodesDown, &[1]);
}

#[test]
fn an_active_that_restarts_at_once_with_less_data_is_not_elected_again() {
    let mut world = World::running(3, 1);
    world.node(0).disk.get_mut(&0).unwrap().log.truncate(1);
    world.start(0);
    world.run_until(200, World::all_serve);
    assert_ne!(world.partition(0).active(), Some(0));
}

#[test]
fn a_restarted_copy_counts_only_once_it_is_in_step() {
    let mut world = with_node_2_behind(3);
    world.start(2);
    world.run(2000);
    assert!(world.serves(0) && !world.partition(0).assignment.counts(2));
    world.stalled.clear();
    world.run_until(100, |world| world.partition(0).assignment.counts(2));
}

#[test]
fn a_whole_cluster_restarts_with_one_empty_disk() {
    let mut world = with_node_2_behind(3);
    (1..3).for_each(|node| world.start(node));
    wipe(&mut world, 0);
    world.run_until(200, World::all_serve);
    assert_eq!(world.partition(0).active(), Some(1));
}

#[test]
fn a_restart_while_another_node_is_dead_strands_nothing() {
    for restarted in [0, 1] {
        let mut world = with_node_2_dead();
        wipe(&mut world, restarted);
        world.run_until(200, |world| world.partition(0).active().is_none());
        world.run_until(200, World::all_serve);
    }
}

#[test]
fn both_survivors_of_an_earlier_death_can_restart_together() {
    let mut world = with_node_2_dead();
    world.node(0).disk = world.node(2).disk.clone();
    (0..2).for_each(|node| world.start(node));
    world.run_until(200, World::all_serve);
    assert_eq!(world.partition(0).active(), Some(1));
}

#[test]
fn a_second_death_during_a_repair_strands_nothing() {
    let mut world = with_node_2_behind(3);
    wipe(&mut world, 2);
    world.run(500);
    world.kill(0);
    world.stalled.clear();
    world.run_until(200, World::all_serve);
}

#[test]
fn a_copy_that_never_got_the_last_branch_is_not_enough() {
    let mut world = World::running(3, 1);
    world.stalled.insert(1);
    world.run(500);
    world.kill(2);
    world.run(500);
    wipe(&mut world, 0);
    assert_waits(&mut world, WaitReason::NodesDown, &[2]);
}

#[test]
fn an_epoch_that_could_not_commit_is_not_published() {
    let mut world = with_node_2_dead();
    world.kill(1);
    assert_waits(&mut world, WaitReason::NodesDown, &[1, 2]);
    world.start(2);
    world.run_until(200, World::all_serve);
}

#[test]
fn an_empty_and_a_damaged_copy_wait_for_the_operator() {
    let mut world = with_node_2_behind(3);
    wipe(&mut world, 0);
    let copy = world.node(1).disk.get_mut(&0).unwrap();
    copy.log.truncate(1);
    copy.damaged = true;
    world.start(1);
    assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
    assert!(force(&mut world).contains("the last on node 2, may be lost"));
    world.settle();
}

#[test]
fn a_forced_election_goes_to_the_copy_that_keeps_the_most_writes() {
    for (left, more, winner) in [(1, 0, 2), (1, 1, 1), (0, 100, 2)] {
        let mut world = World::running(3, 1);
        world.run(500);
        world.stalled.insert(2);
        world.run(500);
        wipe(&mut world, 0);
        let stale = world.node(2).disk[&0].log.len() as u64;
        let copy = world.node(1).disk.get_mut(&0).unwrap();
        copy.log.truncate(left);
        (copy.damaged, copy.committed, copy.salvaged) = (true, 0, stale + more);
        world.start(1);
        assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
        let plan = world.controller.plan_force();
        assert_eq!(plan.losses[0].survivor.unwrap().0, winner);
        world.committed[0].0.clear();
        world.apply(plan.command);
        world.run_until(500, |world| world.partition(0).active().is_some());
        assert_eq!(world.partition(0).active(), Some(winner));
    }
}

/// A new cluster has elected an active, and has not filled node 1's copy.
fn with_an_unfilled_copy(nodes: NodeId) -> World {
    let mut world = World::new(nodes, 1, Settings::default(), 0);
    world.stalled.insert(1);
    (0..nodes).for_each(|node| world.start(node));
    world.run(500);
    assert!(world.partition(0).active().is_some());
    world
}

#[test]
fn a_new_partition_serves_once_all_its_copies_exist() {
    let mut world = with_an_unfilled_copy(3);
    assert!(!world.serves(0) && !world.controller.health().healthy);
    world.stalled.clear();
    world.run_until(100, World::all_serve);
}

#[test]
fn one_wiped_disk_beside_a_copy_that_was_never_filled_needs_no_operator() {
    for wiped in [0, 2] {
        let mut world = with_an_unfilled_copy(3);
        wipe(&mut world, wiped);
        world.run(100);
        world.stalled.clear();
        world.run(3000);
        assert!(world.all_serve());
    }
}

#[test]
fn a_founder_that_dies_before_its_copy_is_filled_can_be_removed() {
    let mut world = with_an_unfilled_copy(4);
    world.kill(1);
    world.run(500);
    assert!(!world.serves(0));
    world.rebalance(Rebalance::EvenOut { add: Vec::new(), remove: vec![1] });
    world.settle();
}

#[test]
fn a_move_does_not_open_a_new_partition_that_keeps_an_unfilled_copy() {
    let mut world = with_an_unfilled_copy(4);
    world.rebalance(Rebalance::EvenOut { add: Vec::new(), remove: vec![2] });
    world.run(2000);
    assert!(!world.serves(0));
    world.stalled.clear();
    world.settle();
}

#[test]
fn two_wiped_copies_that_had_the_last_writes_of_the_first_epoch_wait_for_the_operator() {
    let mut world = with_node_2_behind(3);
    assert_eq!(world.partition(0).assignment.epoch, 1);
    (0..2).for_each(|node| wipe(&mut world, node));
    assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
}

#[test]
fn copies_that_are_all_behind_a_committed_epoch_wait_for_the_operator() {
    let gone_back = || {
        let mut world = World::running(3, 1);
        let old = world.node(0).disk.clone();
        world.kill(0);
        world.run(500);
        let latest = world.node(1).disk.clone();
        (1..3).for_each(|node| world.node(node).disk = old.clone());
        (0..3).for_each(|node| world.start(node));
        assert_waits(&mut world, WaitReason::CopiesLost, &[1, 2]);
        (world, latest)
    };
    let (mut world, latest) = gone_back();
    world.node(1).disk = latest;
    world.start(1);
    world.settle();

    let (mut world, _) = gone_back();
    assert!(force(&mut world).contains("without nodes 1, 2: writes after seqno"));
    world.settle();
}

#[test]
fn an_epoch_that_was_published_and_never_logged_strands_nothing() {
    let mut world = World::running(3, 1);
    world.kill(0);
    world.run_until(500, |world| world.partition(0).active().is_some_and(|node| node != 0));
    (0..3).for_each(|node| world.start(node));
    world.run_until(500, World::all_serve);
}

#[test]
fn a_forced_election_replaces_dead_copies_with_live_nodes() {
    let mut world = with_node_2_behind(5);
    world.kill(0);
    world.kill(1);
    world.run(100);
    assert!(force(&mut world).contains("without nodes 0, 1"));
    assert_eq!(world.partition(0).assignment.copies[..], [2, 3, 0]);
    assert_eq!(world.partition(0).active(), Some(2));
    world.run_until(2 * Settings::default().rebuild_delay, |world| {
        world.partition(0).assignment.copies.iter().all(|node| (2..5).contains(node))
    });
    assert_eq!(world.partition(0).assignment.copies.len(), 3);
}

#[test]
fn a_forced_election_with_no_spare_node_regains_its_copies_later() {
    let mut world = World::running(3, 1);
    world.kill(0);
    world.kill(1);
    world.run(100);
    force(&mut world);
    assert_eq!(world.partition(0).assignment.copies[..], [2]);
    (0..2).for_each(|node| world.start(node));
    world.run_until(2000, |world| world.partition(0).assignment.copies.len() == 3);
}

#[test]
fn a_dry_run_tells_a_doubted_disk_from_a_real_loss() {
    let dry_run_without = |dead: &[NodeId]| {
        let mut world = World::running(5, 1);
        (0..5).for_each(|node| world.kill(node));
        (0..5).filter(|node| !dead.contains(node)).for_each(|node| world.start(node));
        world.run(1500);
        world.controller.plan_force().losses.remove(0)
    };
    let words = "nothing is lost unless a disk of nodes 1, 2 was replaced or restored, \
        or `force-election` has been run on the missing nodes' side";
    assert!(dry_run_without(&[0]).to_string().ends_with(words));
    assert_eq!(dry_run_without(&[0, 1]).safe_unless, None);
}

#[test]
fn forcing_says_so_when_no_copy_is_left() {
    let mut world = World::running(6, 1);
    (0..3).for_each(|node| world.kill(node));
    world.run(1500);
    assert!(force(&mut world).contains("all its keys are lost"));
}

#[test]
fn forcing_leaves_alone_what_will_be_decided_anyway() {
    let mut world = World::running(3, 1);
    (0..3).for_each(|node| world.start_loading(node, 5000));
    world.run(1000);
    assert_eq!(world.controller.plan_force().losses, []);
}

#[test]
fn a_dry_run_counts_the_partitions_that_it_cannot_judge_yet() {
    let mut world = World::running(5, 1);
    (0..2).for_each(|node| world.kill(node));
    world.start_loading(2, 5000);
    world.run(1500);
    assert_eq!(world.controller.plan_force().undecided, 1);
    world.run(5000);
    let plan = world.controller.plan_force();
    assert_eq!((plan.undecided, plan.losses.len()), (0, 1));
}

#[test]
fn five_copies_need_three_that_are_proven_or_all_five() {
    let mut world = World::with_five_copies(5, 1);
    [0, 1].into_iter().for_each(|node| world.kill(node));
    world.run_until(500, World::all_serve);

    let mut world = World::with_five_copies(5, 1);
    (0..5).for_each(|node| world.kill(node));
    (2..5).for_each(|node| world.start(node));
    assert_waits(&mut world, WaitReason::NodesDown, &[0, 1]);
    world.start(1);
    assert_waits(&mut world, WaitReason::NodesDown, &[0]);
    world.start(0);
    world.run_until(500, World::all_serve);
}

/// Only nodes 0, 1 and 4 had the last commits. All three are dead, and 0 and 1 now have old disks.
fn with_two_old_disks_of_five() -> World {
    let mut world = World::with_five_copies(5, 1);
    assert_eq!(world.partition(0).active(), Some(0));
    world.stalled.extend([2, 3]);
    world.run(500);
    [0, 1, 4].into_iter().for_each(|node| world.kill(node));
    (0..2).for_each(|node| world.node(node).disk = world.node(2).disk.clone());
    world.stalled.clear();
    world
}

#[test]
fn two_old_disks_of_five_wait_for_a_copy_that_is_loading() {
    let mut world = with_two_old_disks_of_five();
    (0..4).for_each(|node| world.start(node));
    world.start_loading(4, 5000);
    assert_waits(&mut world, WaitReason::Loading, &[4]);
    world.settle();
}

#[test]
fn two_old_disks_of_five_wait_for_a_copy_whose_disk_is_slow() {
    let mut world = with_two_old_disks_of_five();
    world.hang_disk(4);
    (0..5).for_each(|node| world.start(node));
    assert_waits(&mut world, WaitReason::Electing, &[4]);
    world.end_sickness();
    world.settle();
}

#[test]
fn four_copies_go_on_after_a_power_loss_only_on_an_operators_word() {
    let mut world = World::with_five_copies(5, 1);
    (0..5).for_each(|node| world.kill(node));
    (0..4).for_each(|node| world.start(node));
    world.run(Settings::default().rebuild_delay);
    world.change_leader();
    assert_waits(&mut world, WaitReason::NodesDown, &[4]);
    assert!(force(&mut world).contains("nothing is lost unless a disk"));
}

#[test]
fn two_old_disks_of_five_wait_for_a_copy_that_only_the_leader_does_not_hear() {
    let mut world = with_two_old_disks_of_five();
    world.start(4);
    world.run(100);
    world.cut(4, LEADER);
    (0..4).for_each(|node| world.start(node));
    assert_waits(&mut world, WaitReason::NodesDown, &[4]);
    world.cuts.clear();
    world.settle();
}

#[test]
fn two_old_disks_of_five_wait_for_a_dead_copy() {
    for (rebooted, wiped) in [(0..2, None), (0..3, None), (0..4, None), (0..4, Some(0))] {
        let mut world = with_two_old_disks_of_five();
        wiped.into_iter().for_each(|node| wipe(&mut world, node));
        rebooted.for_each(|node| world.start(node));
        assert_waits(&mut world, WaitReason::NodesDown, &[4]);
        world.start(4);
        world.settle();
    }
}

#[test]
fn two_folders_of_five_that_have_gone_back_wait_for_a_dead_copy_even_in_a_new_partition() {
    let mut world = World::on(new_map_of_five_copies(5, 1), Settings::default(), 1);
    world.stalled.extend([2, 3]);
    (0..5).for_each(|node| world.start(node));
    world.run(500);
    assert!(world.partition(0).is_new() && !world.committed[0].0.is_empty());
    (0..5).for_each(|node| world.kill(node));
    for node in 0..2 {
        let copy = world.node(node).disk.get_mut(&0).unwrap();
        (copy.log, copy.gone_back) = (Vec::new(), true);
    }
    world.stalled.clear();
    (0..4).for_each(|node| world.start(node));
    assert_waits(&mut world, WaitReason::NodesDown, &[4]);
    world.start(4);
    world.settle();
}

/// Five nodes with all the copies are gone, and the operator has just forced the election.
fn forced_among(nodes: NodeId) -> World {
    let mut world = World::running(nodes, 1);
    (0..5).for_each(|node| world.kill(node));
    world.run(10_000);
    world.committed[0].0.clear();
    world.apply(world.controller.plan_force().command);
    world
}

#[test]
fn a_forced_election_waits_until_the_last_live_member_has_the_map() {
    forced_among(11).run_until(500, World::all_serve);
    let mut world = forced_among(11);
    world.frozen.insert(10);
    world.run(600);
    assert!(!world.serves(0));
    world.frozen.clear();
    world.run_until(500, World::all_serve);
}

#[test]
fn a_recovery_waits_until_the_last_survivor_has_the_map() {
    let mut world = World::running(10, 1);
    (5..10).for_each(|node| world.kill(node));
    let lineage = Lineage { id: LineageId(2), replaces: [LineageId(1)].into(), origin: None };
    world.frozen.insert(4);
    world.map.recover(lineage, &Vec::from_iter((0..5).map(info)), 1 << 32);
    world.change_leader();
    world.run(600);
    assert!(!world.serves(0));
    world.frozen.clear();
    world.run_until(500, World::all_serve);
}

#[test]
fn only_a_recovery_that_leaves_a_member_out_lets_copies_discard_their_commits() {
    let forced_epoch = |survivors| {
        let mut world = World::running(3, 1);
        world.apply(Command::RaiseClusterVersion(2));
        (survivors..3).for_each(|node| world.kill(node));
        let lineage = braidstream_cluster::Lineage::new(braidstream_cluster::LineageId(2));
        world.map.recover(lineage, &Vec::from_iter((0..survivors).map(info)), 1 << 32);
        world.change_leader();
        world.run_until(10_000, World::all_serve);
        world.partition(0).assignment.forced_epoch
    };
    assert_eq!(forced_epoch(3), 0);
    assert!(forced_epoch(2) >= 1 << 32);
}

#[test]
fn a_failed_active_that_has_no_majority_in_step_gives_way_to_a_good_copy() {
    let mut world = World::with_five_copies(5, 1);
    let active = world.partition(0).active().unwrap();
    let good = (active + 1) % 5;
    world.stalled.extend((0..5).filter(|node| ![active, good].contains(node)));
    world.run(500);
    let epoch = world.partition(0).assignment.epoch;
    world.apply(Command::Steps(vec![PartitionStep { partition: 0, epoch, step: Step::Raise }]));
    world.run(500);
    assert!(world.partition(0).active() == Some(active) && !world.serves(0));
    world.node(active).disk.get_mut(&0).unwrap().state_failed = true;
    world.run_until(3_000, |world| world.partition(0).active() == Some(good));
}

#[test]
fn a_failed_copy_loses_a_tie_though_it_was_the_active() {
    let mut world = World::running(3, 1);
    let (active, epoch) =
        (world.partition(0).active().unwrap(), world.partition(0).assignment.epoch);
    world.node(active).disk.get_mut(&0).unwrap().state_failed = true;
    world.apply(Command::Steps(vec![PartitionStep { partition: 0, epoch, step: Step::Raise }]));
    world.run_until(500, |world| world.partition(0).active().is_some());
    assert_ne!(world.partition(0).active(), Some(active));
}

#[test]
fn status_does_not_say_to_start_nodes_that_were_given_up() {
    let mut world = World::running(3, 1);
    (0..2).for_each(|node| world.kill(node));
    let lineage = Lineage { id: LineageId(2), replaces: [LineageId(1)].into(), origin: None };
    world.map.recover(lineage, &[info(2)], 1 << 32);
    world.change_leader();
    assert_waits(&mut world, WaitReason::NodesDown, &[0, 1]);
    let said = world.controller.health().waiting[0].to_string();
    assert!(said.contains("must stay off") && !said.contains("Starting"), "{said}");
}

#[test]
fn a_reverted_machine_that_no_peer_heard_from_is_noticed() {
    let mut world = with_node_2_behind(3);
    world.kill(0);
    world.node(1).disk = world.node(2).disk.clone();
    world.start(1);
    world.stalled.clear();
    world.run(10_000);
    assert_waits(&mut world, WaitReason::NodesDown, &[0]);
}

#[test]
fn a_copy_with_a_proof_from_before_a_restart_needs_no_link_to_an_active_that_is_cut_off() {
    let mut world = World::running(3, 1);
    world.write_rate = 1.0;
    (1..3).for_each(|peer| world.cut(0, peer));
    world.run(100);
    let incarnation = world.map.member(1).unwrap().incarnation;
    world.node(0).marks.insert(1, LogMark { incarnation, position: 0 });
    world.start(1);
    world.node(1).disk.get_mut(&0).unwrap().proven = true;
    world.run(15_000);
    assert!(world.serves(0) && world.partition(0).active() != Some(0));
}

#[test]
fn a_mark_refutes_a_proof_that_version_0_7_0_has_handed_on() {
    let serves = |earlier_incarnations, position| {
        let mut world = with_node_2_behind(3);
        world.committed[0].0.clear();
        world.kill(0);
        let incarnation = world.map.member(1).unwrap().incarnation;
        let mark = LogMark { incarnation: incarnation - earlier_incarnations, position };
        world.node(2).marks.insert(1, mark);
        world.node(1).disk = world.node(2).disk.clone();
        world.start(1);
        world.stalled.clear();
        let copy = world.node(1).disk.get_mut(&0).unwrap();
        (copy.proven, copy.inherited) = (true, Some(LogMark { incarnation, position: 100 }));
        world.run(10_000);
        world.serves(0)
    };
    assert!(!serves(0, 101));
    assert!(serves(0, 100), "nothing was forgotten");
    assert!(serves(1, 101), "the mark is of a former disk");
}

/// All restart, and nodes 0 and 1 are as far behind as node 2. That one has no links, and has heard
/// their logs get to `position`. They are yet to check that.
fn with_two_old_disks_and_an_unlinked_witness(position: u64) -> World {
    let mut world = with_node_2_behind(3);
    world.committed[0].0.clear();
    for node in 0..2 {
        let incarnation = world.map.member(node).unwrap().incarnation;
        world.node(2).marks.insert(node, LogMark { incarnation, position });
        world.node(node).disk = world.node(2).disk.clone();
        world.node(node).is_behind_on_marks = true;
        world.cut(node, 2);
    }
    (0..3).for_each(|node| world.start(node));
    world.stalled.clear();
    world.run(10_000);
    assert_eq!(world.partition(0).active(), None, "it was elected before the marks were checked");
    world
}

fn check_marks(world: &mut World) {
    (0..2).for_each(|node| world.node(node).is_behind_on_marks = false);
    world.run(1000);
}

#[test]
fn a_mark_shows_two_old_disks_however_long_its_holder_has_no_link() {
    let mut world = with_two_old_disks_and_an_unlinked_witness(1);
    check_marks(&mut world);
    assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
}

#[test]
fn restarted_copies_elect_once_each_has_checked_its_marks() {
    let mut world = with_two_old_disks_and_an_unlinked_witness(0);
    check_marks(&mut world);
    assert!(world.serves(0));
}

#[test]
fn a_mark_outlasts_a_restart_of_the_node_that_heard_it() {
    let mut world = with_two_old_disks_and_an_unlinked_witness(1);
    // Its new process has yet to report it.
    world.node(2).marks.clear();
    world.start(2);
    world.run(1000);
    check_marks(&mut world);
    assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
}

#[test]
fn a_mark_outlasts_a_restart_of_the_node_that_heard_it_and_a_change_of_leader() {
    let mut world = with_two_old_disks_and_an_unlinked_witness(1);
    check_marks(&mut world);
    world.node(2).marks.clear();
    world.start(2);
    world.change_leader();
    world.run(10_000);
    assert_waits(&mut world, WaitReason::CopiesLost, &[0, 1]);
}

#[test]
fn an_active_that_is_cut_off_is_not_left_out_if_the_others_lack_its_commits() {
    let mut world = with_node_2_behind(3);
    (1..3).for_each(|peer| world.cut(0, peer));
    // Node 1 is reverted as it runs.
    world.node(1).disk = world.node(2).disk.clone();
    world.stalled.clear();
    world.run(15_000);
    assert!(world.partition(0).active().is_none_or(|it| it == 0));
    world.cuts.clear();
    world.run_until(5000, World::all_serve);
}

#[test]
fn a_process_that_was_reverted_as_it_ran_is_noticed_beside_an_unlinked_active_that_hangs() {
    let mut world = with_node_2_behind(3);
    (1..3).for_each(|peer| world.cut(0, peer));
    world.hung.insert(0);
    let incarnation = world.map.member(1).unwrap().incarnation;
    world.node(0).marks.insert(1, LogMark { incarnation, position: u64::MAX });
    world.node(1).disk = world.node(2).disk.clone();
    world.node(1).is_behind_on_marks = true;
    world.stalled.clear();
    for _ in 0..15_000 / TICK {
        world.tick();
        let has_the_commits = world.partition(0).active().is_none_or(|it| it == 0);
        assert!(has_the_commits, "the election does not wait until the process has its mark");
    }
}

#[test]
fn rebooted_copies_elect_only_once_some_have_links() {
    let mut world = World::running(3, 1);
    world.write_rate = 0.0;
    world.run(100);
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(a, b)| world.cut(a, b));
    (0..3).for_each(|node| world.start(node));
    world.run(10_000);
    assert_eq!(world.partition(0).active(), None);
    world.cuts.remove(&(1, 2));
    world.run_until(2000, World::all_serve);
}

/// This is a limit. The same bytes follow a power cut in which nothing was lost.
#[test]
fn two_old_disks_of_three_that_no_peer_heard_from_pass_for_current() {
    let mut world = with_node_2_behind(3);
    let committed = std::mem::take(&mut world.committed[0].0);
    for node in 0..2 {
        world.node(node).disk = world.node(2).disk.clone();
        world.start(node);
    }
    assert!(world.node(2).disk[&0].log.len() < committed.len());
    world.run(3000);
    assert!(world.serves(0));
}

#[test]
fn two_of_five_copies_that_are_cut_off_do_not_keep_winning() {
    let mut world = World::with_five_copies(5, 1);
    world.write_rate = 1.0;
    (0..2).for_each(|node| (2..5).for_each(|peer| world.cut(node, peer)));
    world.run(30_000);
    let has_moved = world.partition(0).active().is_some_and(|node| node >= 2);
    assert!(has_moved && world.serves(0), "nodes 0 and 1 take turns");
}

#[test]
fn a_node_without_links_does_not_keep_its_partition_after_a_reboot_of_all() {
    let mut world = World::running(3, 1);
    world.write_rate = 0.0;
    world.run(100);
    (1..3).for_each(|peer| world.cut(0, peer));
    (0..3).for_each(|node| world.start(node));
    world.run(30_000);
    assert!(world.serves(0), "node 0 wins every election");
}

#[test]
fn nodes_that_return_do_not_undo_a_forced_election() {
    let mut world = forced_among(12);
    world.apply(Command::RaiseClusterVersion(2));
    (0..5).for_each(|node| world.start(node));
    world.run(30_000);
    assert!(world.serves(0), "it waits, with every node up");
}

/// Every member must make the same map of a registration, and 0.6.0 ends the force.
#[test]
fn before_cluster_version_2_nodes_that_return_call_for_a_second_forced_election() {
    let mut world = forced_among(12);
    assert!(world.map.cluster_version() < 2);
    (0..5).for_each(|node| world.start(node));
    world.run(30_000);
    assert!(world.controller.health().waiting[0].reason.needs_operator());
    world.apply(world.controller.plan_force().command);
    world.run_until(500, World::all_serve);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_node_without_links_does_not_win_by_its_longer_log_after_a_reboot_of_all() {
    let mut world = World::running(3, 1);
    world.stalled.extend([1, 2]);
    world.write_rate = 1.0;
    world.run(100);
    (1..3).for_each(|peer| world.cut(0, peer));
    (0..3).for_each(|node| world.start(node));
    world.stalled.clear();
    world.run(30_000);
    assert!(world.serves(0), "known bug: node 0 wins every election");
}
