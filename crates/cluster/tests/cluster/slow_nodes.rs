//! Which nodes count as slow, and what becomes of their actives (rules H1, H2 and H4).

use braidstream_cluster::{
    Command, Delays, FULL_LOAD, MemberState, Rebalance, Settings, SlowCause, Step,
};
use braidstream_replication::{Millis, NodeId};
use rand::RngExt;

use crate::model::World;

const SICK: NodeId = 0;

fn sicken(world: &mut World, node: NodeId, cause: SlowCause) {
    let mut delays = Delays::default();
    match cause {
        SlowCause::Disk => return world.hang_disk(node),
        SlowCause::Tables => delays.tables_ms = 1000,
        SlowCause::Checkpoints => delays.checkpoints_ms = 5000,
        SlowCause::Network => drop(world.late_ms.insert(node, 50)),
        SlowCause::Process => {
            (delays.process_ms, delays.disk_ms) = (300, 300);
            world.late_ms.insert(node, 150);
        }
    }
    world.delays.insert(node, delays);
}

fn slow_nodes(world: &World) -> Vec<(NodeId, SlowCause)> {
    world.map.members().filter_map(|member| Some((member.info.id, member.slow?.cause))).collect()
}

fn is_evicted(world: &World) -> bool {
    world.actives_on(SICK) == 0 && world.all_serve()
}

fn set_disks(world: &mut World, nodes: impl IntoIterator<Item = NodeId>, disk_ms: Millis) {
    nodes.into_iter().for_each(|node| world.delays.entry(node).or_default().disk_ms = disk_ms);
}

#[test]
fn a_slow_node_is_named_gives_up_its_actives_and_gets_them_back() {
    for (nodes, cause) in [3, 8].into_iter().flat_map(|n| SlowCause::ALL.map(|cause| (n, cause))) {
        let mut world = World::running(nodes, 48);
        sicken(&mut world, SICK, cause);
        world.run_until(1200, is_evicted);
        world.run(200);
        world.applied.clear();
        world.run(20_000);
        assert_eq!(slow_nodes(&world), [(SICK, cause)]);
        assert_eq!(world.applied, []);
        assert!(!world.controller.health().healthy);
        world.end_sickness();
        assert!((9000..10_000).contains(&world.settle()));
    }
}

#[test]
fn a_slow_active_that_takes_no_part_in_its_handover_is_replaced() {
    let mut world = World::running(3, 3);
    sicken(&mut world, SICK, SlowCause::Tables);
    world.run_until(1000, |world| world.map.slowness(SICK).is_some());
    world.frozen.insert(SICK);
    world.run_until(350, is_evicted);
    assert_eq!(world.state(SICK), MemberState::Up);
}

#[test]
fn a_new_controller_finishes_an_eviction() {
    let mut world = World::running(8, 64);
    world.hang_disk(SICK);
    world.run_until(1200, |world| world.map.slowness(SICK).is_some());
    world.change_leader();
    world.run_until(200, is_evicted);
}

#[test]
fn a_leader_that_was_replaced_for_stalling_is_evicted_unless_it_is_heard_to_be_well() {
    for is_heard in [false, true] {
        let mut world = World::running(8, 64);
        if !is_heard {
            world.frozen.insert(3);
        }
        world.change_leader();
        world.controller.handle_earlier_stall(3, 260);
        world.run(500);
        assert_eq!(world.map.slowness(3).is_some(), !is_heard);
        assert_eq!((world.actives_on(3) > 0, world.all_serve()), (is_heard, true));
    }
}

#[test]
fn an_election_neither_waits_for_a_slow_node_nor_picks_it() {
    let mut world = World::running(4, 64);
    sicken(&mut world, SICK, SlowCause::Network);
    world.run_until(1200, is_evicted);
    world.run(200);
    world.applied.clear();
    world.kill(1);
    world.run_until(40, World::all_serve);
    world.run(1000);
    assert!(is_evicted(&world));
}

#[test]
fn a_slow_node_is_elected_when_only_it_has_every_write() {
    let mut world = World::running(3, 1);
    sicken(&mut world, 2, SlowCause::Network);
    world.run(2000);
    world.stalled.insert(1);
    world.run(500);
    world.kill(0);
    world.run_until(100, |world| world.actives_on(2) == 1);
    world.stalled.clear();
    world.run_until(500, |world| world.actives_on(1) == 1 && world.all_serve());
}

#[test]
fn two_slow_nodes_of_eight_both_give_up_their_actives() {
    let mut world = World::running(8, 64);
    [0, 4].into_iter().for_each(|node| sicken(&mut world, node, SlowCause::Network));
    world.run_until(1500, |world| is_evicted(world) && world.actives_on(4) == 0);
}

#[test]
fn a_node_that_is_sick_every_other_5_s_gives_up_its_actives_once() {
    for cause in SlowCause::ALL {
        let mut world = World::running(4, 16);
        sicken(&mut world, SICK, cause);
        world.run_until(1200, is_evicted);
        for tick in 0..600 {
            match tick % 100 {
                0 => sicken(&mut world, SICK, cause),
                50 => world.end_sickness(),
                _ => {}
            }
            world.run(100);
            assert!(is_evicted(&world) && slow_nodes(&world) == [(SICK, cause)], "{tick}");
        }
    }
}

#[test]
fn each_relapse_doubles_the_wait_for_the_actives_up_to_32_s() {
    let mut world = World::running(3, 3);
    let waits = [(); 6].map(|()| {
        world.hang_disk(SICK);
        world.run_until(1200, is_evicted);
        world.end_sickness();
        world.settle() / 1000
    });
    assert_eq!(waits, [7 + 2, 7 + 4, 7 + 8, 7 + 16, 7 + 32, 7 + 32]);
}

#[test]
fn a_recovered_node_gets_a_few_actives_at_a_time() {
    let mut world = World::running(3, 120);
    world.hang_disk(SICK);
    world.run_until(1200, is_evicted);
    world.end_sickness();
    world.applied.clear();
    world.settle();
    let handovers = world.applied.iter().map(|command| match command {
        Command::Steps(steps) => {
            steps.iter().filter(|it| it.step == Step::HandOver(Some(SICK))).count()
        }
        _ => 0,
    });
    assert_eq!(handovers.max(), Some(world.settings.returns_per_node));
}

#[test]
fn ten_minutes_of_overload_move_nothing() {
    let mut world = World::running(8, 4);
    world.write_rate = 0.001;
    for _ in 0..600 {
        for node in 0..8 {
            // Each second, some nodes are five times worse off than others.
            let mut delay = || world.rng.random_range(60..300);
            let (disk_ms, tables_ms, process_ms, late_ms) = (delay(), delay(), delay(), delay());
            world
                .delays
                .insert(node, Delays { disk_ms, tables_ms, process_ms, ..Delays::default() });
            world.late_ms.insert(node, late_ms);
        }
        world.run(1000);
    }
    assert_eq!(world.applied, []);
}

#[test]
fn slow_disks_move_nothing_if_they_are_all_slow_or_share_a_partition() {
    for (nodes, slow) in [(8, 0..8), (8, 0..3), (3, 0..2), (4, 0..2)] {
        let mut world = World::running(nodes, 8);
        set_disks(&mut world, slow, 3000);
        world.run(10_000);
        assert_eq!(world.applied, []);
    }
}

#[test]
fn a_node_with_the_hot_partition_may_be_slower_but_not_stuck() {
    let mut world = World::running(8, 8);
    world.delays.insert(SICK, Delays { tables_ms: 600, ..Delays::default() });
    world.loads.insert(world.actives_of(SICK)[0], FULL_LOAD);
    world.late_ms.insert(SICK, 60);
    world.run(10_000);
    assert_eq!(world.applied, []);
    world.hang_disk(SICK);
    world.run_until(1200, is_evicted);
}

/// The nodes' pings wait for `queue_ms` behind what a hot partition sends between two vitals.
fn send_bulk(nodes: NodeId, senders: &[NodeId], sent_bytes: u64, queue_ms: Millis) -> World {
    let mut world = World::running(nodes, 16);
    for &sender in senders {
        world.loads.insert(world.actives_of(sender)[0], sent_bytes * FULL_LOAD / 12_500_000);
        world.late_ms.insert(sender, queue_ms);
    }
    world.run(10_000);
    world
}

#[test]
fn a_node_whose_pings_wait_behind_its_own_bulk_is_not_slow_unless_it_is_stuck() {
    // A hot tag on 1 Gbit/s, and a snapshot on 50 Mbit/s.
    for (sent_bytes, queue_ms) in [(12_500_000, 70), (625_000, 83)] {
        for (nodes, senders) in [(3, &[SICK][..]), (8, &[SICK]), (8, &[SICK, 1])] {
            let mut world = send_bulk(nodes, senders, sent_bytes, queue_ms);
            assert_eq!(world.applied, []);
            world.late_ms.insert(SICK, 500);
            world.run_until(1500, is_evicted);
        }
    }
}

#[test]
fn a_late_node_that_sends_as_much_as_its_peers_is_slow() {
    let mut world = send_bulk(3, &[0, 1, 2], 12_500_000, 0);
    world.late_ms.insert(SICK, 50);
    world.run_until(1200, is_evicted);
}

#[test]
fn hiccups_add_up_to_nothing() {
    let mut world = World::running(8, 8);
    for _ in 0..30 {
        sicken(&mut world, SICK, SlowCause::Network);
        world.hang_disk(SICK);
        world.run(400);
        world.end_sickness();
        world.run(400);
    }
    assert_eq!(world.applied, []);
}

/// The process stops, and says so in the one vitals that it sets when it wakes.
fn stall(world: &mut World, stop: Millis, run: Millis) {
    world.frozen.insert(SICK);
    world.run(stop);
    world.frozen.clear();
    world.delays.insert(SICK, Delays { process_ms: stop, disk_ms: stop, ..Delays::default() });
    world.run(run.min(100));
    world.delays.clear();
    world.run(run.saturating_sub(100));
}

#[test]
fn stalls_with_time_between_them_move_nothing_and_two_in_a_row_do() {
    let mut world = World::running(8, 8);
    for stop in [400, 1000].repeat(15) {
        stall(&mut world, stop, 400);
    }
    assert_eq!(world.applied, []);
    stall(&mut world, 300, 20);
    stall(&mut world, 300, 20);
    world.frozen.insert(SICK);
    world.run_until(100, is_evicted);
}

#[test]
fn a_node_that_keeps_dying_while_it_loads_has_its_copies_rebuilt() {
    let settings = Settings { rebuild_delay: 10_000, ..Settings::default() };
    let mut world = World::running_with(4, 16, settings);
    for restart in 0..10 {
        assert_eq!(world.map.uses(SICK), restart <= 5, "after {restart} restarts");
        world.kill(SICK);
        world.run(1500);
        world.start_loading(SICK, 5000);
        world.run(450);
    }
    world.run_until(120_000, |world| world.actives_on(SICK) == 4 && world.all_serve());
}

#[test]
fn a_node_that_catches_up_between_its_deaths_keeps_its_copies() {
    let settings = Settings { rebuild_delay: 3000, ..Settings::default() };
    let mut world = World::running_with(4, 16, settings);
    for _ in 0..10 {
        world.kill(SICK);
        world.run(1500);
        world.start(SICK);
        world.run(500);
    }
    assert_eq!(world.map.plan_id(), 0);
}

#[test]
fn a_node_whose_disk_hangs_can_be_removed() {
    let mut world = World::running(5, 20);
    world.hang_disk(SICK);
    world.run_until(1200, is_evicted);
    world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![SICK] });
    world.run_until(10_000, |world| world.map.member(SICK).is_none() && world.all_serve());
}

#[test]
fn a_node_whose_links_keep_failing_gets_its_actives_back_later_each_time() {
    let mut world = World::running(3, 6);
    let waits = [(); 6].map(|()| {
        world.cuts.extend([(SICK, 1), (SICK, 2)]);
        world.run(3000);
        assert!(is_evicted(&world));
        world.cuts.clear();
        world.settle() / 1000
    });
    assert_eq!(waits, [2, 4, 8, 16, 32, 32]);
}

/// A majority commits without a slow sync, but every request that needs a block waits for a slow read.
#[test]
fn a_node_whose_reads_take_90_ms_gives_up_its_actives() {
    let is_relieved = |reads_ms: [Millis; 3]| {
        let mut world = World::running(3, 48);
        let delays = reads_ms.map(|reads_ms| Delays { reads_ms, disk_ms: 20, ..Delays::default() });
        world.delays.extend((SICK..).zip(delays));
        world.run(20_000);
        is_evicted(&world)
    };
    assert!(is_relieved([110, 1, 1]) && is_relieved([90, 1, 1]));
    assert!(!is_relieved([40, 0, 0]) && !is_relieved([90, 20, 20]));
}
