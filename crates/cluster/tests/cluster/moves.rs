//! Moves, their cancellation, and rebuilding.

use std::collections::BTreeSet;

use braidstream_cluster::{
    Command, Delays, MemberState, Placement, Plan, Rebalance, Settings, SlowCause, Slowness,
    plan_rebalance,
};
use braidstream_replication::{Millis, NodeId};

use crate::model::{TICK, World, info};

/// The one partition is moving from nodes 0, 1 and 2 to nodes 3, 1 and 2.
fn moving() -> World {
    let mut world = World::running(4, 1);
    assert_eq!(world.rebalance(Rebalance::Shuffle(1)).moves[0].1, placement([3, 1, 2]));
    world
}

fn in_joint_phase() -> World {
    let mut world = moving();
    world.run_until(500, |world| world.partition(0).active() == Some(3));
    assert!(world.partition(0).is_joint());
    world
}

fn placement(copies: [u32; 3]) -> Placement {
    Placement { home: copies[0], copies: copies.into_iter().collect() }
}

fn most_learners_on_a_node(world: &World) -> usize {
    let learners_on = |node| {
        world
            .map
            .partitions()
            .filter(|(_, entry)| entry.assignment.learners.contains(&node))
            .count()
    };
    (0..8).map(learners_on).max().unwrap()
}

#[test]
fn a_move_ends_with_the_old_copy_dropped() {
    let mut world = moving();
    world.settle();
    world.run(20);
    assert_eq!(world.partition(0).destination(), placement([3, 1, 2]));
    assert!(world.node(0).disk.is_empty());
    assert_eq!(world.map.move_counts().done(), 1);
}

#[test]
fn a_handover_waits_for_no_timer() {
    let mut world = moving();
    world.run_until(500, |world| world.partition(0).assignment.handover_to.is_some());
    assert_eq!(world.run_until(500, |world| world.partition(0).active() == Some(3)), 2 * TICK);
}

#[test]
fn three_hundred_moves_take_few_map_changes() {
    let mut world = World::running(8, 1024);
    world.rebalance(Rebalance::Shuffle(300));
    assert!(world.settle() <= 500);
    assert!(world.applied.len() <= 30, "{} changes", world.applied.len());
    assert!((0..8).all(|node| world.actives_on(node) == 128));
}

#[test]
fn a_node_takes_16_copies_at_once_however_many_are_left() {
    for moves in [300, 2_000] {
        let mut world = World::running(8, 2048);
        world.stalled.extend(0..8);
        world.rebalance(Rebalance::Shuffle(moves));
        world.run(100);
        assert_eq!(most_learners_on_a_node(&world), 16);
    }
}

#[test]
fn fewer_moves_run_at_once_when_lag_is_high() {
    for (lag_ms, limit) in [(0, 16), (250, 4), (60_000, 1)] {
        let mut world = World::running(8, 512);
        world.lag_ms = lag_ms;
        world.stalled.extend(0..8);
        world.run(110);
        world.rebalance(Rebalance::Shuffle(200));
        world.run(100);
        assert_eq!(most_learners_on_a_node(&world), limit);
    }
}

#[test]
fn a_move_survives_a_restart_or_a_new_leader_at_any_moment() {
    for ticks in 0..20 {
        for victim in 0..5 {
            let mut world = moving();
            world.run(ticks * TICK);
            match victim {
                4 => world.change_leader(),
                node => world.start(node),
            }
            world.settle();
            assert_eq!(world.partition(0).active(), Some(3));
        }
    }
}

#[test]
fn a_move_can_be_cancelled_until_the_joint_phase_ends() {
    for ticks in 0.. {
        let mut world = moving();
        world.run(ticks * TICK);
        if world.map.move_counts().remaining() == 0 {
            return assert!(ticks > 5);
        }
        world.cancel_moves();
        world.settle();
        assert_eq!(world.partition(0).assignment.holders()[..], [0, 1, 2]);
        assert_eq!(world.partition(0).active(), Some(0));
    }
}

#[test]
fn the_joint_phase_lasts_until_a_new_majority_holds_the_branch() {
    let mut world = in_joint_phase();
    world.stalled.extend([1, 2]);
    world.run(3000);
    assert!(world.partition(0).is_joint());
    world.stalled.remove(&1);
    world.run_until(100, |world| !world.partition(0).is_joint());
}

#[test]
fn the_old_copy_is_kept_until_its_replacement_holds_the_branch() {
    let mut world = World::running(4, 1);
    world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![2] });
    world.run_until(500, |world| world.partition(0).is_joint());
    world.stalled.insert(3);
    world.run(3000);
    assert!(world.serves(0) && world.partition(0).assignment.counts(2));
    world.stalled.clear();
    world.settle();
}

#[test]
fn cancelling_keeps_the_new_copy_until_an_old_majority_is_in_step() {
    let mut world = in_joint_phase();
    world.stalled.extend([0, 1]);
    world.cancel_moves();
    world.run(3000);
    assert!(world.partition(0).assignment.counts(3));
    world.stalled.clear();
    world.settle();
}

#[test]
fn a_move_turns_back_when_its_target_dies_and_resumes_when_it_returns() {
    let mut world = in_joint_phase();
    world.kill(3);
    world.run(500);
    assert!(world.serves(0));
    assert_eq!(world.partition(0).assignment.holders()[..], [0, 1, 2]);
    world.start(3);
    world.settle();
    assert_eq!(world.partition(0).active(), Some(3));
}

#[test]
fn the_old_copies_go_on_when_the_new_ones_lose_their_majority() {
    let mut world = in_joint_phase();
    world.kill(3);
    world.kill(1);
    world.run_until(200, World::all_serve);
}

#[test]
fn a_handover_that_does_not_drain_is_withdrawn_and_tried_again() {
    let mut world = moving();
    world.write_rate = 1.0;
    world.run_until(500, |world| world.nodes[3].disk.get(&0).is_some_and(|copy| copy.proven));
    world.stalled.insert(3);
    world.run_until(500, |world| world.partition(0).assignment.handover_to.is_some());
    world.run_until(350, |world| world.partition(0).assignment.handover_to.is_none());
    assert_eq!(world.partition(0).active(), Some(0));
    world.stalled.clear();
    world.settle();
}

#[test]
fn a_handover_is_withdrawn_as_soon_as_its_successor_is_called_slow() {
    let mut world = World::running(3, 1);
    world.write_rate = 1.0;
    world.stalled.extend([1, 2]);
    world.run(50);
    world.ask_to_stop(0);
    world.run_until(500, |world| world.partition(0).assignment.handover_to.is_some());
    let node = world.partition(0).assignment.handover_to.unwrap();
    let incarnation = world.map.member(node).unwrap().incarnation;
    let slow = Some(Slowness { cause: SlowCause::Disk, delay_ms: 1000, peers_ms: 1 });
    world.apply(Command::SetSlow { node, incarnation, slow });
    world.run(100);
    assert_eq!(world.partition(0).assignment.handover_to, None);
    assert_eq!(world.partition(0).active(), Some(0));
}

#[test]
fn a_handover_that_drains_while_its_withdrawal_is_on_its_way_starts_no_election() {
    let mut world = World::running(3, 1);
    world.write_rate = 1.0;
    world.stalled.extend([1, 2]);
    world.run(50);
    world.ask_to_stop(0);
    world.run_until(500, |world| world.partition(0).assignment.handover_to.is_some());
    let epoch = world.partition(0).assignment.epoch;
    world.holds_proposals = true;
    world.run(350);
    world.stalled.clear();
    world.run(350);
    world.holds_proposals = false;
    world.tick();
    let assignment = &world.partition(0).assignment;
    assert_eq!((assignment.epoch, assignment.handover_to), (epoch, None));
}

/// How long each of the first six handovers lasts, if the successor never gets the last records.
fn pauses_beside_a_stalled_successor(disk_ms: Millis) -> [Millis; 6] {
    let mut world = moving();
    world.write_rate = 1.0;
    world.delays = (0..4).map(|node| (node, Delays { disk_ms, ..Delays::default() })).collect();
    world.run_until(500, |world| world.nodes[3].disk.get(&0).is_some_and(|copy| copy.proven));
    world.stalled.insert(3);
    [(); 6].map(|()| {
        world.run_until(40_000, |world| world.partition(0).assignment.handover_to.is_some());
        world.run_until(10_000, |world| world.partition(0).assignment.handover_to.is_none()) / 100
            * 100
    })
}

#[test]
fn a_handover_gets_longer_each_time_while_commits_are_slow() {
    assert_eq!(pauses_beside_a_stalled_successor(1500), [300, 600, 1200, 2400, 4000, 4000]);
}

#[test]
fn a_lagging_successor_pauses_quick_commits_for_at_most_a_second() {
    assert_eq!(pauses_beside_a_stalled_successor(0), [300, 600, 1000, 1000, 1000, 1000]);
}

#[test]
fn a_node_is_added_and_another_removed() {
    let mut world = World::running(4, 20);
    world.start(4);
    world.rebalance(Rebalance::EvenOut { add: vec![info(4)], remove: vec![1] });
    world.settle();
    assert!(world.map.member(1).is_none());
    assert_eq!([0, 2, 3, 4].map(|node| world.actives_on(node)), [5; 4]);
}

#[test]
fn a_dead_node_can_be_removed() {
    let mut world = World::running(4, 20);
    world.kill(1);
    world.run(100);
    world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![1] });
    world.settle();
    assert!(world.map.member(1).is_none());
}

#[test]
fn a_long_dead_node_is_rebuilt_elsewhere_and_gets_a_share_when_it_returns() {
    let mut world = World::running(5, 20);
    world.settings.rebuild_delay = 3000;
    world.change_leader();
    world.kill(1);
    world.run(2900);
    assert_eq!(world.map.move_counts().total, 0);
    world.run_until(1000, |world| !world.map.uses(1) && world.controller.health().healthy);
    assert_eq!(world.state(1), MemberState::Lost);
    world.start(1);
    world.run_until(5000, |world| world.actives_on(1) == 4);
}

#[test]
fn a_lost_node_that_returns_keeps_the_copies_for_which_no_other_had_room() {
    for (rebuilt_for, other_is_down) in [(0, false), (15, false), (0, true)] {
        let mut world = World::running(5, 200);
        world.settings.rebuild_delay = 3000;
        world.change_leader();
        world.kill(1);
        world.run_until(4000, |world| world.state(1) == MemberState::Lost);
        world.run(rebuilt_for);
        world.full.extend([0, 2, 3, 4]);
        world.run(1000);
        assert!(world.map.move_counts().queued > 0);
        world.start(1);
        if other_is_down {
            world.run(200);
            world.kill(4);
        }
        world.run(2800);
        assert_eq!(world.map.move_counts().remaining(), 0);
        assert!(world.actives_on(1) >= 40, "{} actives", world.actives_on(1));
    }
}

#[test]
fn a_node_that_keeps_dying_before_it_has_caught_up_does_not_undo_its_rebuild() {
    let mut world = World::running(4, 20);
    world.settings.rebuild_delay = 1000;
    world.change_leader();
    world.full.extend([0, 2, 3]);
    world.kill(1);
    world.run(2000);
    let queued = world.map.move_counts().queued;
    assert!(queued > 0);
    world.stalled.insert(1);
    for _ in 0..3 {
        world.start(1);
        world.run(1000);
        assert_eq!(world.map.move_counts().queued, queued);
        world.kill(1);
        world.run(500);
    }
    world.start(1);
    world.full.clear();
    world.run_until(1500, |world| !world.map.uses(1));
}

#[test]
fn a_new_node_that_has_died_can_be_removed_while_moves_wait_for_it() {
    for new in [2, 3] {
        let mut world = World::running(new, 20);
        world.rebalance(Rebalance::EvenOut { add: vec![info(new)], remove: vec![] });
        world.run(1000);
        world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![new] });
        world.settle();
        assert!(world.map.member(new).is_none());
    }
}

/// A cluster of two has added the nodes `new`, which have not started, and plans to remove them.
fn withdrawing(new: &[NodeId]) -> (World, Plan) {
    let mut world = World::running(2, 4);
    world.run(2000);
    let add = new.iter().copied().map(info).collect();
    world.rebalance(Rebalance::EvenOut { add, remove: vec![] });
    world.run(TICK);
    let removal = Rebalance::EvenOut { add: vec![], remove: new.to_vec() };
    let plan = plan_rebalance(&world.map, &removal).unwrap();
    (world, plan)
}

#[test]
fn the_removal_of_a_new_third_node_ends_though_the_node_starts() {
    for (new, delay) in [(&[2][..], 0), (&[2], 2000), (&[2, 3], 0)] {
        let (mut world, plan) = withdrawing(new);
        world.apply(plan.into());
        world.run(delay);
        new.iter().for_each(|&node| world.start(node));
        world.settle();
        assert!(new.iter().all(|&node| world.map.was_removed(node)));
        assert_eq!([0, 1].map(|node| world.copies_on(node)), [4; 2]);
    }
}

#[test]
fn the_removal_of_a_new_third_node_ends_though_another_node_is_replaced_at_once() {
    for replaced in [0, 1] {
        let (mut world, plan) = withdrawing(&[2]);
        world.kill(replaced);
        world.run_until(2000, |world| !world.map.is_alive(replaced));
        world.apply(plan.into());
        world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![replaced] });
        [replaced, 2, 3].into_iter().for_each(|node| world.start(node));
        world.settle();
        assert!(world.map.was_removed(2) && world.map.was_removed(replaced));
    }
}

#[test]
fn the_removal_of_a_new_third_node_is_refused_or_ends_however_late_it_commits() {
    let mut outcomes = BTreeSet::new();
    for ticks in 0..40 {
        let (mut world, plan) = withdrawing(&[2]);
        world.start(2);
        world.run(ticks * TICK);
        let had_copies = !world.map.member(2).unwrap().is_new;
        world.apply(plan.into());
        let is_accepted = world.map.member(2).unwrap().removing;
        world.settle();
        assert_eq!(world.map.was_removed(2), is_accepted);
        outcomes.insert((had_copies, is_accepted));
    }
    assert_eq!(outcomes, [(false, true), (true, false), (true, true)].into());
}

#[test]
fn a_removal_that_too_few_nodes_hold_up_ends_with_a_cancel_or_another_node() {
    let held_up = || {
        let (mut world, mut plan) = withdrawing(&[2]);
        // As a leader of 0.4.0 plans it.
        plan.moves.clear();
        world.apply(plan.into());
        world.start(2);
        world.run(30_000);
        assert!(world.map.member(2).unwrap().removing && world.copies_on(2) == 4);
        assert!(world.all_serve() && world.map.move_counts().remaining() == 0);
        world
    };
    let mut world = held_up();
    world.cancel_moves();
    world.settle();
    assert_eq!(world.map.members().count(), 3);

    let mut world = held_up();
    world.start(3);
    world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![] });
    world.settle();
    assert!(world.map.was_removed(2));
}

#[test]
fn moves_to_a_new_node_end_when_it_is_lost_and_begin_again_when_it_starts() {
    for new in [2, 3] {
        let settings = Settings { rebuild_delay: 2000, ..Settings::default() };
        let mut world = World::running_with(new, 20, settings);
        world.rebalance(Rebalance::EvenOut { add: vec![info(new)], remove: vec![] });
        world.run(4000);
        assert_eq!(world.map.move_counts().remaining(), 0);
        world.start(new);
        world.run_until(5000, |world| world.actives_on(new) >= 5);
    }
}

#[test]
fn a_node_keeps_its_copies_when_its_replacement_is_lost() {
    let settings = Settings { rebuild_delay: 2000, ..Settings::default() };
    let mut world = World::running_with(3, 20, settings);
    world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![0] });
    world.run(5000);
    assert!(world.map.partitions().all(|(_, it)| it.assignment.copies.contains(&0)));
}

#[test]
fn the_rebuild_delay_goes_on_across_leaders_and_starts_again_after_a_return() {
    let settings = Settings { rebuild_delay: 20_000, ..Settings::default() };
    let mut world = World::running_with(4, 4, settings);
    let run_under_leaders = |world: &mut World, leaders| {
        for _ in 0..leaders {
            world.change_leader();
            world.run(4500);
        }
    };
    world.kill(3);
    run_under_leaders(&mut world, 4);
    assert_eq!(world.state(3), MemberState::Down);
    world.start(3);
    world.settle();
    world.kill(3);
    run_under_leaders(&mut world, 4);
    assert_eq!(world.state(3), MemberState::Down);
    run_under_leaders(&mut world, 1);
    assert_eq!(world.state(3), MemberState::Lost);
}

#[test]
fn a_long_dead_node_keeps_its_copies_when_no_other_can_take_them() {
    let mut world = World::running(3, 6);
    world.settings.rebuild_delay = 500;
    world.change_leader();
    world.kill(1);
    world.run(2000);
    assert!(world.all_serve() && world.map.move_counts().total == 0);
    world.start(1);
    world.settle();
}

#[test]
fn the_rebuild_delay_starts_again_however_briefly_a_node_was_back() {
    for away in (15_000..15_250).step_by(50) {
        let settings = Settings { rebuild_delay: 20_000, ..Settings::default() };
        let mut world = World::running_with(4, 4, settings);
        world.kill(3);
        world.run(away);
        world.start(3);
        world.run_until(4_000, |it| {
            it.state(3) == MemberState::Up && it.controller.health().healthy
        });
        world.kill(3);
        world.change_leader();
        world.run(15_000);
        assert_eq!(world.state(3), MemberState::Down, "its last absence counted too");
    }
}

#[test]
fn an_absence_is_cleared_as_soon_as_its_node_has_caught_up() {
    for away in (15_000..15_250).step_by(50) {
        let settings = Settings { rebuild_delay: 20_000, ..Settings::default() };
        let mut world = World::running_with(4, 4, settings);
        world.kill(3);
        world.run(away);
        world.start(3);
        world.run_until(4_000, |it| {
            let mut partitions = it.map.partitions();
            it.state(3) == MemberState::Up
                && partitions
                    .all(|(_, it)| it.active().is_some() && it.assignment.excluded.is_empty())
        });
        world.run_until(50, |it| it.map.absence(3) == 0);
    }
}
