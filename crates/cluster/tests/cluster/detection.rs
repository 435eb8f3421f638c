//! Who is declared dead, and how soon.

use braidstream_cluster::{MemberState, Settings};

use crate::model::{LEADER, World};

#[test]
fn a_killed_node_is_replaced_without_waiting_for_a_timeout() {
    let mut world = World::running(8, 64);
    world.kill(3);
    assert!(world.run_until(1000, World::all_serve) <= 30);
}

#[test]
fn a_killed_node_is_replaced_on_its_peers_word_alone() {
    let mut world = World::running(8, 64);
    world.node(3).process = None;
    assert!(world.run_until(1000, World::all_serve) <= 330);
}

#[test]
fn a_killed_leader_is_replaced_as_soon_as_its_successor_is_elected() {
    let mut world = World::running(8, 64);
    world.kill(3);
    world.change_leader();
    world.controller.handle_earlier_silence(3, 400);
    assert!(world.run_until(1000, World::all_serve) <= 130);
}

#[test]
fn a_deposed_leader_that_is_alive_stays_up() {
    let mut world = World::running(8, 64);
    world.change_leader();
    world.controller.handle_earlier_silence(3, 5000);
    world.run(3000);
    assert_eq!(world.applied, []);
}

#[test]
fn a_silent_node_is_replaced_and_comes_back_without_a_restart() {
    let mut world = World::running(8, 64);
    let incarnation = world.map.member(3).unwrap().incarnation;
    world.frozen.insert(3);
    assert!(world.run_until(2000, World::all_serve) <= 1250);
    world.frozen.clear();
    world.settle();
    assert_eq!((world.actives_on(3), world.map.member(3).unwrap().incarnation), (8, incarnation));
}

#[test]
fn late_heartbeats_and_reset_connections_cause_no_failover_while_links_are_up() {
    let mut world = World::running(8, 16);
    for round in 0..8 {
        world.frozen.extend(round..8);
        world.controller.handle_connection_lost(round);
        world.run(1000);
        world.frozen.clear();
        world.run(10);
    }
    assert_eq!(world.applied, []);
}

#[test]
fn a_controller_that_was_paused_declares_nobody_dead() {
    let mut world = World::running(8, 16);
    world.now += 60_000;
    assert_eq!(world.controller.poll(world.now), []);
    world.run(2000);
    assert_eq!(world.applied, []);
}

#[test]
fn a_controller_that_hears_only_its_own_node_declares_nobody_dead() {
    let mut world = World::running(8, 16);
    (1..8).for_each(|node| world.cut(node, LEADER));
    world.run(5000);
    world.cuts.clear();
    world.run(2000);
    assert_eq!(world.applied, []);
}

#[test]
fn an_idle_controller_wakes_only_to_check_for_silence() {
    let world = World::running(8, 64);
    assert_eq!(world.controller.next_poll(), world.now + world.settings.heartbeat_interval / 2);
}

#[test]
fn a_cut_between_two_nodes_causes_no_failover() {
    let mut world = World::running(8, 64);
    world.cut(0, 1);
    world.run(5000);
    assert_eq!(world.applied, []);
}

#[test]
fn an_active_cut_off_from_its_replicas_is_replaced_once() {
    let mut world = World::running(3, 1);
    world.cut(0, 1);
    world.cut(0, 2);
    world.run_until(1000, |world| world.serves(0) && world.actives_on(0) == 0);
    let epoch = world.partition(0).assignment.epoch;
    world.run(20_000);
    assert_eq!(world.partition(0).assignment.epoch, epoch);
    world.cuts.clear();
    world.settle();
}

#[test]
fn an_active_stays_when_no_other_copy_could_do_better() {
    let mut world = World::running(3, 1);
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(a, b)| world.cut(a, b));
    world.run(10_000);
    assert_eq!(world.applied, []);
}

#[test]
fn an_active_that_reaches_only_an_excluded_copy_is_given_that_copy() {
    let mut world = World::running(3, 1);
    world.stalled.insert(2);
    world.start(2);
    world.run(200);
    assert_eq!(world.partition(0).assignment.excluded[..], [2]);
    world.cut(0, 1);
    world.run_until(1000, |world| world.partition(0).assignment.counts(2));
}

#[test]
fn a_node_cut_off_from_the_leader_fails_over_once() {
    let mut world = World::running(3, 3);
    world.cut(0, LEADER);
    world.run(2000);
    assert!(world.all_serve() && world.state(0) == MemberState::Down);
    world.applied.clear();
    world.run(10_000);
    assert_eq!(world.applied, []);
}

#[test]
fn a_flapping_node_waits_ever_longer_for_its_actives() {
    let mut world = World::running(3, 3);
    let waits = [(); 3].map(|()| {
        world.kill(0);
        world.run(100);
        world.start(0);
        world.settle()
    });
    assert!(waits[0] >= 2000 && waits[1] >= 4000 && waits[2] >= 8000, "{waits:?}");
}

#[test]
fn however_often_a_node_has_died_its_actives_are_back_in_33_s() {
    let mut world = World::running(3, 3);
    for _ in 0..12 {
        world.kill(0);
        world.run(100);
        world.start(0);
        world.run(500);
    }
    assert!(world.settle() <= 33_000);
}

#[test]
fn a_returned_node_rests_after_catching_up_before_it_gets_its_actives() {
    let settings = Settings { return_delay: 0, ..Settings::default() };
    let mut world = World::running_with(8, 64, settings);
    world.kill(3);
    world.run(1000);
    world.start(3);
    world.run_until(2000, |world| world.controller.health().healthy);
    world.run(400);
    assert_eq!(world.actives_on(3), 0);
    world.run_until(500, |world| world.actives_on(3) == 8);
}

#[test]
fn a_stopping_node_hands_over_before_it_may_exit() {
    let mut world = World::running(8, 64);
    world.ask_to_stop(3);
    world.run_until(200, |world| world.actives_on(3) == 0 && world.all_serve());
    world.run_until(200, |world| world.process(3).is_none());
    assert_eq!(world.state(3), MemberState::Stopped);
    let stop = world
        .applied
        .iter()
        .rposition(|command| matches!(command, braidstream_cluster::Command::SetState { .. }));
    assert!(stop.unwrap() >= 4, "stopped before the handover: {:?}", world.applied);
}

#[test]
fn a_stopping_node_waits_for_a_copy_that_is_catching_up() {
    let mut world = World::running(3, 1);
    world.start_loading(1, 3000);
    world.run(100);
    world.ask_to_stop(2);
    world.run(2500);
    assert!(world.serves(0) && world.state(2) == MemberState::Stopping);
    world.run_until(1000, |world| world.process(2).is_none() && world.serves(0));
}

#[test]
fn a_whole_cluster_can_stop_at_once_and_start_again() {
    let mut world = World::running(4, 8);
    (0..4).for_each(|node| world.ask_to_stop(node));
    world.run_until(200, |world| (0..4).all(|node| world.process(node).is_none()));
    (0..4).for_each(|node| world.start(node));
    world.settle();
}
