//! What faults and slow machines cost a cluster that has little room to spare (rules H6 and H7).

use braidstream_cluster::{
    CheckpointProgress, Command, Delays, FULL_LOAD, FULL_WEIGHT, Load, NodeInfo, PartitionStep,
    Rebalance, Settings, SlowCause, Step,
};
use braidstream_replication::{Millis, NodeId, PartitionId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{Server, World, info};

const PARTITIONS_PER_NODE: usize = 64;

/// The nodes have these capacities, in percent of their mean load. A few partitions are far busier
/// than the rest.
fn on_servers(capacities: &[Load], seed: u64) -> World {
    let nodes = capacities.len();
    loaded(World::running(nodes as NodeId, (nodes * PARTITIONS_PER_NODE) as u32), capacities, seed)
}

/// The nodes are dealt to three racks in turn.
fn on_racks(capacities: &[Load], seed: u64) -> World {
    let racks = (0..).zip(["a", "b", "c"].into_iter().cycle().take(capacities.len()));
    let nodes = racks.map(|(id, rack)| NodeInfo { rack: Some(rack.into()), ..info(id) }).collect();
    let partitions = (capacities.len() * PARTITIONS_PER_NODE) as u32;
    loaded(World::running_on(nodes, partitions, Settings::default()), capacities, seed)
}

fn loaded(mut world: World, capacities: &[Load], seed: u64) -> World {
    let nodes = capacities.len();
    (world.write_rate, world.rng) = (0.0, ChaCha8Rng::seed_from_u64(seed));
    let ids = 0..world.map.partition_count() as PartitionId;
    let parts = Vec::from_iter(ids.clone().map(|_| 10_000 / world.rng.random_range(10..200)));
    let total: Load = parts.iter().sum();
    world.loads = ids.zip(parts.iter().map(|it| it * nodes as Load * FULL_LOAD / total)).collect();
    for (node, percent) in (0..).zip(capacities) {
        world.servers.insert(node, Server::new(percent * FULL_LOAD / 100, &mut world.rng));
    }
    world
}

/// Runs the cluster. Returns its handovers, and the seconds' worth of its load that were late.
fn cost_of(world: &mut World, duration: Millis) -> (usize, f64) {
    world.applied.clear();
    world.servers.values_mut().for_each(|server| server.late = 0.0);
    world.run(duration);
    let steps = world.applied.iter().flat_map(|command| match command {
        Command::Steps(steps) => &steps[..],
        _ => &[],
    });
    let handovers = steps.filter(|it| matches!(it.step, Step::HandOver(Some(_)))).count();
    let late: f64 = world.servers.values().map(|server| server.late).sum();
    (handovers, late / world.loads.values().sum::<Load>() as f64)
}

fn busiest(world: &World) -> Load {
    world.servers.keys().map(|&node| world.load_on(node)).max().unwrap()
}

fn with_ample_room(seed: u64) -> World {
    let mut world = on_servers(&[900; 4], seed);
    world.run(3_000);
    world
}

#[test]
fn actives_settle_beside_slow_machines() {
    let mut world = on_servers(&[150, 220, 140, 220, 220, 100, 220, 40], 0);
    world.run(60_000);
    let (handovers, late) = cost_of(&mut world, 180_000);
    assert!(handovers < 150 && late < 3.0, "{handovers} handovers, {late} s late");
}

#[test]
fn weights_do_not_all_sink_when_no_node_has_room() {
    let little_room = [120, 190, 110, 190, 190, 80, 190, 30];
    let less_room = [110, 170, 100, 170, 170, 80, 170, 30];
    for (capacities, seed) in [(little_room, 1), (little_room, 7), (less_room, 1)] {
        let mut world = on_servers(&capacities, seed);
        world.run(180_000);
        let weights = [1, 3, 4, 6].map(|strong| world.map.weight(strong));
        assert!(
            weights.iter().all(|&it| it >= FULL_WEIGHT / 2),
            "{capacities:?}, {seed}: {weights:?}"
        );
    }
}

/// Every request takes 40 ms, and some of that in a queue. So all the nodes count as overloaded,
/// though most have room.
fn on_busy_hosts(capacities: &[Load], seed: u64) -> World {
    let mut world = on_servers(capacities, seed);
    for (&node, server) in &mut world.servers {
        server.host_wait_ms = 40;
        world.delays.insert(node, Delays { queue_ms: 10, requests: 10_000, ..Delays::default() });
    }
    world
}

#[test]
fn slow_machines_are_relieved_though_busy_hosts_make_every_request_wait() {
    for seed in 0..3 {
        let mut world = on_busy_hosts(&[80, 190, 100, 190, 190, 190, 190, 190], seed);
        world.run(40_000);
        let (handovers, late) = cost_of(&mut world, 60_000);
        assert!(handovers < 50 && late < 1.5, "seed {seed}: {handovers} handovers, {late} s late");
    }
}

#[test]
fn a_machine_that_is_slow_no_more_gets_its_weight_back_on_busy_hosts() {
    let mut world = on_busy_hosts(&[60, 190, 190, 190], 0);
    world.run_until(60_000, |world| world.map.weight(0) < 60);
    world.servers.get_mut(&0).unwrap().capacity = world.servers[&1].capacity;
    world.run_until(240_000, |world| world.map.weight(0) == FULL_WEIGHT);
}

#[test]
fn equal_machines_on_busy_hosts_keep_their_actives_if_none_has_room() {
    for seed in 0..2 {
        let (handovers, late) = cost_of(&mut on_busy_hosts(&[80; 8], seed), 120_000);
        assert!(handovers == 0 && late > 10.0, "{handovers} handovers, {late} s late");
    }
}

/// Returns the late seconds with the actives pinned, and then with the balancer.
fn late_without_and_with(make: impl Fn() -> World, duration: Millis) -> [f64; 2] {
    [true, false].map(|pin_actives| {
        let mut world = make();
        world.settings.pin_actives = pin_actives;
        world.change_leader();
        cost_of(&mut world, duration).1
    })
}

#[test]
fn the_busiest_of_equal_machines_on_busy_hosts_shed_to_those_with_idle_time() {
    let [pinned, balanced] = late_without_and_with(|| on_busy_hosts(&[150; 8], 0), 60_000);
    assert!(balanced < pinned / 2.0, "{balanced} s late, against {pinned}");
}

/// The small rack's nodes have more replicas' work, and no node's cores are ever far from full.
#[test]
fn the_survivors_of_a_rack_shed_to_those_that_have_room() {
    let survivors = || {
        let mut world = on_racks(&[260, 260, 180, 260, 260, 180, 260, 260], 0);
        world.servers.values_mut().for_each(|server| server.share_of_idle = 0.25);
        world.run(15_000);
        [1, 4, 7].into_iter().for_each(|node| world.kill(node));
        world.run(200);
        world
    };
    let [pinned, balanced] = late_without_and_with(survivors, 30_000);
    assert!(balanced < 2.0 && pinned > 4.0, "{balanced} s late, against {pinned}");
}

#[test]
fn a_weak_node_sheds_to_peers_that_are_never_idle_but_answer_at_once() {
    let mut world = on_servers(&[60, 400, 400, 400], 0);
    world.servers.values_mut().for_each(|server| server.share_of_idle = 0.0);
    world.run_until(10_000, |world| world.load_on(0) < FULL_LOAD * 55 / 100);
}

#[test]
fn a_node_whose_changes_queue_for_lack_of_cpu_sheds_no_more_than_its_peers_can_carry() {
    let mut world = on_servers(&[80, 170, 170, 170, 170], 0);
    world.queueing.insert(0);
    let load = world.load_on(0);
    world.run_until(12_000, |it| it.map.low_weight(0).is_some() && it.wait_on(0) < 10);
    for _ in 0..5 {
        assert!(world.load_on(0) > load / 2);
        assert!(busiest(&world) <= world.servers[&1].capacity);
        world.run(1_000);
    }
}

#[test]
fn a_node_on_a_busy_host_gets_its_actives_back_from_peers_that_wait_longer() {
    let mut world = on_busy_hosts(&[190; 4], 0);
    world.run(3_000);
    world.kill(1);
    world.run(1_000);
    world.start(1);
    world.run_until(10_000, |world| world.actives_on(1) > PARTITIONS_PER_NODE * 3 / 4);
}

#[test]
fn queues_that_equal_machines_have_in_turn_lower_no_weight() {
    let mut world = on_servers(&[130; 4], 1);
    // The first to have a checkpoint cannot be told from a weak machine.
    world.run(15_000);
    for _ in 0..240 {
        let before = [0, 1, 2, 3].map(|node| world.map.weight(node));
        world.run(500);
        assert!((0..).zip(before).all(|(node, it)| world.map.weight(node) >= it), "{}", world.now);
    }
}

#[test]
fn a_node_with_a_little_more_than_its_share_sheds_it_once_its_requests_wait() {
    for (capacity, sheds) in [(900, false), (150, true)] {
        let mut world = on_servers(&[capacity; 4], 0);
        let loads = (0..4).flat_map(|node| {
            let each =
                if node == 0 { 121 } else { 93 } * FULL_LOAD / 100 / PARTITIONS_PER_NODE as Load;
            world.actives_of(node).into_iter().map(move |id| (id, each))
        });
        world.loads = loads.collect();
        world.run(15_000);
        assert_eq!(busiest(&world) < FULL_LOAD * 107 / 100, sheds);
        assert_eq!(world.map.weight(0), FULL_WEIGHT);
        assert_eq!(cost_of(&mut world, 30_000).0, 0);
    }
}

#[test]
fn a_kill_or_a_drain_leaves_the_load_even() {
    for (seed, dies) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut world = with_ample_room(seed);
        match dies {
            true => world.kill(1),
            false => world.apply(Command::SetDrained { node: 1, drained: true }),
        }
        world.run_until(2_500, |world| world.actives_of(1).is_empty() && world.all_serve());
        assert!(busiest(&world) < 4 * FULL_LOAD / 3 * 104 / 100, "seed {seed}");
        let actives = Vec::from_iter(world.map.partitions().map(|(_, it)| it.active()));
        assert!(actives.chunk_by(PartialEq::eq).count() <= 9, "seed {seed}");
    }
}

#[test]
fn a_node_gets_its_actives_back_in_steps_and_hardly_any_while_its_checkpoints_are_behind() {
    let time_to_return = |debt_percent| {
        let mut world = with_ample_room(0);
        world.kill(1);
        world.run(1_000);
        world.servers.get_mut(&1).unwrap().debt_percent = debt_percent;
        world.start(1);
        world.run_until(5_000, |world| world.load_on(1) > 0);
        world.run_until(60_000, |world| world.actives_on(1) == PARTITIONS_PER_NODE)
    };
    assert!((2_000..5_000).contains(&time_to_return(99)));
    assert!(time_to_return(100) > 15_000);
}

#[test]
fn a_short_queue_that_its_peers_have_too_does_not_slow_a_nodes_return() {
    let mut world = with_ample_room(0);
    for node in 0..4 {
        world.delays.insert(node, Delays { queue_ms: 6, requests: 10_000, ..Delays::default() });
    }
    world.kill(1);
    world.run(1_000);
    world.start(1);
    world.run_until(8_000, |world| world.actives_on(1) == PARTITIONS_PER_NODE);
}

#[test]
fn a_busy_node_gets_each_step_of_its_actives_in_one_pause() {
    let mut world = World::running(3, 3_072);
    world.loads = (0..3_072).map(|id| (id, FULL_LOAD / 1_024)).collect();
    world.write_rate = 0.0;
    world.run(2_000);
    world.kill(1);
    world.run(1_000);
    world.start(1);
    world.applied.clear();
    world.run_until(10_000, |world| world.actives_on(1) == 1_024);
    let pauses = world.applied.iter().filter(|command| {
        let is_handover = |it: &PartitionStep| matches!(it.step, Step::HandOver(Some(_)));
        matches!(command, Command::Steps(steps) if steps.iter().any(is_handover))
    });
    let pauses = pauses.count();
    assert!((8..=10).contains(&pauses), "{pauses} pauses");
}

/// The survivors cannot carry the load, and so send the returned node what it missed only slowly.
#[test]
#[should_panic(expected = "known bug:")]
fn a_backlog_stops_growing_soon_after_a_restart() {
    let mut world = on_servers(&[125; 3], 0);
    world.run(3_000);
    let own = world.actives_of(1);
    let others = Vec::from_iter(world.map.partitions_using(1).filter(|it| !own.contains(it)));
    world.kill(1);
    world.run(3_000);
    world.write_rate = 0.001;
    world.lagging.extend(others.iter().map(|&id| (id, 1)));
    world.start(1);
    for id in others.into_iter().take(40) {
        world.run(250);
        world.lagging.remove(&(id, 1));
    }
    let (most, capacity) = (busiest(&world), world.servers[&0].capacity);
    assert!(most <= capacity, "known bug: 10 s after the start, a survivor still has {most}");
}

#[test]
fn a_node_whose_checkpoints_are_behind_still_relieves_overloaded_peers() {
    let mut world = on_servers(&[115; 4], 0);
    world.run(3_000);
    world.kill(1);
    world.run(3_000);
    world.servers.get_mut(&1).unwrap().debt_percent = 100;
    world.start(1);
    world.run_until(6_000, |world| world.load_on(1) > FULL_LOAD / 2);
}

#[test]
fn a_node_that_was_slow_gets_its_actives_back_at_the_same_pace() {
    let mut world = World::running(3, 768);
    world.loads = (0..768).map(|id| (id, FULL_LOAD / 256)).collect();
    world.write_rate = 0.0;
    world.hang_disk(1);
    world.run_until(3_000, |world| world.actives_of(1).is_empty());
    world.end_sickness();
    world.run_until(12_000, |world| world.actives_on(1) > 0);
    world.run_until(4_500, |world| world.actives_on(1) == 256);
}

#[test]
fn a_node_that_stops_hands_over_at_once_however_busy_its_peers_are() {
    let mut world = with_ample_room(0);
    world.servers.values_mut().for_each(|server| server.debt_percent = 100);
    world.run(1_000);
    world.ask_to_stop(1);
    world.run_until(500, |world| world.process(1).is_none());
}

#[test]
fn large_moves_go_slowly_between_nodes_whose_requests_wait_and_still_end() {
    let time_to_move = |capacity| {
        let mut world = on_servers(&[capacity; 4], 0);
        // Copies of 4 MiB.
        world.weights = world.loads.keys().map(|&id| (id, 4_200)).collect();
        world.run(3_000);
        world.rebalance(Rebalance::Shuffle(40));
        world.run_until(60_000, |world| world.map.move_counts().remaining() == 0)
    };
    assert!(time_to_move(900) < 2_000);
    assert!(time_to_move(90) > 8_000);
}

#[test]
fn two_overloaded_survivors_shed_to_the_third() {
    let mut world = on_servers(&[170; 4], 1);
    world.run(3_000);
    world.kill(1);
    world.run(200);
    // Other sections become hot.
    for (node, percent) in [(0, 150), (2, 150), (3, 90)] {
        let own = world.actives_of(node);
        let each = percent * FULL_LOAD / 100 / own.len() as Load;
        world.loads.extend(own.into_iter().map(|id| (id, each)));
    }
    world.run_until(8_000, |world| busiest(world) < FULL_LOAD * 138 / 100);
}

/// Three equal nodes are filled flat out, and node 0's writes wait for its checkpoints.
fn with_late_checkpoints(capacity: Load, wait_ms: Millis, progress: CheckpointProgress) -> World {
    let mut world = on_servers(&[capacity; 3], 0);
    world.run(3_000);
    let delays = world.delays.entry(0).or_default();
    (delays.checkpoints_ms, delays.checkpoints) = (wait_ms, progress);
    world
}

#[test]
fn a_slow_verdict_moves_no_more_than_the_other_nodes_can_carry() {
    for duration in [1_000, 20_000] {
        let mut world = with_late_checkpoints(120, 1_000, CheckpointProgress::Moving);
        world.run(duration);
        assert_eq!(world.map.slowness(0), None);
        world.end_sickness();
        world.run(5_000);
        assert!(busiest(&world) <= world.servers[&0].capacity, "a peer has {}", busiest(&world));
    }
}

#[test]
fn checkpoints_that_hang_or_never_catch_up_cost_a_node_its_actives_whatever_the_room() {
    let cases = [(100, CheckpointProgress::Hung), (3_000, CheckpointProgress::Moving)];
    for (capacity, (wait_ms, progress)) in
        [900, 110].into_iter().flat_map(|n| cases.map(|it| (n, it)))
    {
        let mut world = with_late_checkpoints(capacity, wait_ms, progress);
        world.run_until(900, |world| world.actives_on(0) == 0 && world.all_serve());
    }
}

#[test]
fn working_checkpoints_that_are_late_beside_idle_cores_cost_a_node_its_actives() {
    let mut world = with_late_checkpoints(900, 1_000, CheckpointProgress::Moving);
    world.run_until(900, |world| world.actives_on(0) == 0 && world.all_serve());
}

#[test]
fn a_hung_disk_costs_a_node_its_actives_in_time_though_its_peers_have_no_room() {
    let mut world = on_servers(&[110; 3], 0);
    world.run(3_000);
    world.hang_disk(0);
    world.run_until(1_400, |world| world.actives_on(0) == 0 && world.all_serve());
}

/// Returns the handovers, the late seconds and the refused ones, with the actives pinned and then not.
fn near_capacity(capacity: Load, seed: u64) -> [(usize, f64, f64); 2] {
    [true, false].map(|pin_actives| {
        let mut world = on_busy_hosts(&[capacity; 8], seed);
        world.settings.pin_actives = pin_actives;
        world.change_leader();
        let (handovers, late) = cost_of(&mut world, 120_000);
        let refused: f64 = world.servers.values().map(|server| server.refused).sum();
        (handovers, late, refused / world.loads.values().sum::<Load>() as f64)
    })
}

/// Evening out an overload makes more requests late, and spares most of those that would be refused.
#[test]
fn equal_machines_near_their_capacity_move_few_actives_and_refuse_less_for_it() {
    for (seed, capacity) in (0..).zip([90, 110, 120, 130]) {
        let [(_, pinned_late, pinned_refused), (handovers, late, refused)] =
            near_capacity(capacity, seed);
        let (most_late, most_refused) = match capacity {
            ..100 => (pinned_late, pinned_refused),
            100..120 => (1.2 * pinned_late, pinned_refused / 10.0),
            120.. => (0.8 * pinned_late, 0.0),
        };
        assert!(
            handovers <= 60 && late <= most_late && refused <= most_refused,
            "{capacity}: {handovers} handovers, {late} s late, {refused} s refused"
        );
    }
}

/// Their idle time is within the noise of the kernel's ticks, so it shows no room.
#[test]
fn a_node_sheds_nothing_to_peers_with_a_trace_of_idle_time() {
    let mut world = on_busy_hosts(&[100, 130, 130, 130], 0);
    world.servers.values_mut().for_each(|it| (it.share_of_idle, it.host_wait_ms) = (0.1, 400));
    assert_eq!(cost_of(&mut world, 30_000).0, 0);
}

/// A node reports only the load that it has served. Its takers get all that is asked for.
#[test]
fn a_node_whose_backlog_has_slowed_it_overfills_no_taker() {
    for seed in 0..3 {
        let mut world = on_servers(&[140; 3], seed);
        world.run(5_000);
        world.servers.get_mut(&0).unwrap().capacity = FULL_LOAD / 10;
        for _ in 0..150 {
            world.run(100);
            assert!(busiest(&world) <= world.servers[&1].capacity, "seed {seed}");
        }
        assert!(world.load_on(0) < FULL_LOAD * 9 / 10, "seed {seed}");
    }
}

#[test]
fn quick_answers_are_no_room_while_checkpoints_are_behind() {
    for (debt_percent, sheds) in [(0, true), (100, false)] {
        let mut world = on_servers(&[60, 400, 400, 400], 0);
        for server in world.servers.values_mut() {
            (server.share_of_idle, server.debt_percent) = (0.0, debt_percent);
        }
        let load = world.load_on(0);
        world.run(10_000);
        let (kept, capacity) = (world.load_on(0), world.servers[&0].capacity);
        assert!(if sheds { (capacity / 2..capacity).contains(&kept) } else { kept == load });
    }
}

/// Each delay is little over the least that counts.
#[test]
fn a_slow_node_loses_its_actives_in_time_whatever_room_its_peers_have() {
    for (capacity, cause) in [900, 110].into_iter().flat_map(|n| SlowCause::ALL.map(|it| (n, it))) {
        let mut world = on_servers(&[capacity; 3], 0);
        world.run(3_000);
        let delays = world.delays.entry(0).or_default();
        match cause {
            SlowCause::Process => delays.process_ms = 200,
            SlowCause::Disk => delays.disk_ms = 400,
            SlowCause::Tables => delays.tables_ms = 400,
            SlowCause::Network => drop(world.late_ms.insert(0, 50)),
            SlowCause::Checkpoints => delays.checkpoints_ms = 1_000,
        }
        world.run(1_200);
        assert_eq!(world.map.slowness(0).map(|it| it.cause), Some(cause), "at {capacity}%");
        world.run_until(200, |world| world.actives_on(0) == 0 && world.all_serve());
    }
}

#[test]
fn small_moves_between_nodes_without_room_take_at_most_five_times_as_long() {
    let [with_room, without] = [900, 90].map(|capacity| {
        let mut world = on_servers(&[capacity; 4], 0);
        world.run(3_000);
        world.rebalance(Rebalance::Shuffle(60));
        world.run_until(120_000, |world| world.map.move_counts().remaining() == 0)
    });
    let allowed = 5 * with_room.max(1_000);
    assert!(without <= allowed, "they took {without} ms, against {with_room} ms");
    assert!(without >= 3 * with_room, "even a small copy costs changes of the map");
}

#[test]
#[should_panic(expected = "known bug:")]
fn moves_of_a_few_megabytes_without_room_take_at_most_five_times_as_long() {
    let [with_room, without] = [900, 90].map(|capacity| {
        let mut world = on_servers(&[capacity; 4], 0);
        world.weights = world.loads.keys().map(|&id| (id, 3_000)).collect();
        world.run(3_000);
        world.rebalance(Rebalance::Shuffle(60));
        world.run_until(120_000, |world| world.map.move_counts().remaining() == 0)
    });
    let allowed = 5 * with_room.max(1_000);
    assert!(without <= allowed, "known bug: they took {without} ms, against {with_room} ms");
}
