//! Where actives go when load is uneven or a node is weak, and when they come back (rule H6).

use braidstream_cluster::{
    Command, FULL_LOAD, FULL_WEIGHT, Load, Loads, PartitionLoad, Rebalance, Shedding, WeightCause,
};
use braidstream_replication::{Millis, NodeId, PartitionId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{Server, World, info, new_map};

const WEAK: NodeId = 0;
const BUSY: Load = FULL_LOAD / 2;

/// Each node has `load`, spread evenly over its partitions.
fn evenly_loaded(nodes: NodeId, partitions: PartitionId, load: Load) -> World {
    let mut world = World::running(nodes, partitions.into());
    load_evenly(&mut world, load * Load::from(nodes));
    world
}

fn load_evenly(world: &mut World, total: Load) {
    let partitions = world.map.partition_count() as PartitionId;
    world.write_rate = 0.001;
    world.loads = (0..partitions).map(|id| (id, total / Load::from(partitions))).collect();
    world.run(3_000);
}

fn lent(world: &World) -> usize {
    world.map.partitions().filter(|(_, it)| it.lent_to.is_some()).count()
}

fn is_all_home(world: &World) -> bool {
    lent(world) == 0 && world.map.partitions().all(|(_, it)| it.active() == Some(it.home))
}

#[track_caller]
fn assert_nothing_moves(world: &mut World, duration: Millis) {
    world.applied.clear();
    world.run(duration);
    assert_eq!(world.applied.iter().find(|it| matches!(it, Command::Steps(_))), None);
}

/// Its network carries a third of its load.
fn with_a_narrow_node(nodes: NodeId, partitions: PartitionId) -> World {
    let mut world = evenly_loaded(nodes, partitions, 3_000);
    world.capacities.insert(WEAK, (1_000, WeightCause::Network));
    world.run_until(3_000, |world| world.load_on(WEAK) < 1_000 && world.all_serve());
    world
}

#[test]
fn even_load_moves_nothing_and_nor_does_uneven_load_with_room_to_spare() {
    let mut world = evenly_loaded(4, 32, BUSY);
    assert_nothing_moves(&mut world, 10_000);
    world.loads = world.actives_of(0).into_iter().map(|id| (id, FULL_LOAD / 50)).collect();
    assert_nothing_moves(&mut world, 10_000);
}

#[test]
fn waits_under_a_light_load_move_nothing_and_nor_do_waits_that_all_nodes_have() {
    let mut world = evenly_loaded(4, 32, FULL_LOAD / 200);
    world.capacities.insert(WEAK, (1_000, WeightCause::Requests));
    assert_nothing_moves(&mut world, 10_000);
    for cause in [WeightCause::Requests, WeightCause::Network] {
        let mut world = evenly_loaded(4, 32, BUSY);
        // Waits of 200 ms, and of 42 ms on the peers.
        world.capacities = (0..4).map(|node| (node, (BUSY + BUSY / 20, cause))).collect();
        world.capacities.insert(WEAK, (BUSY, cause));
        assert_nothing_moves(&mut world, 10_000);
    }
}

#[test]
fn a_narrow_node_sheds_to_peers_that_have_room_though_their_requests_wait_too() {
    let sheds_beside_waits_of = |wait: Millis| {
        let mut world = evenly_loaded(4, 256, BUSY);
        let capacity = (BUSY + 2 * BUSY / (wait - 2), WeightCause::Network);
        world.capacities = (0..4).map(|node| (node, capacity)).collect();
        world.capacities.insert(WEAK, (BUSY - BUSY / 64, WeightCause::Network));
        assert!(world.wait_on(WEAK) > 5 * world.wait_on(1));
        world.run(5_000);
        lent(&world) > 0
    };
    assert!(sheds_beside_waits_of(18));
    assert!(sheds_beside_waits_of(34));
}

#[test]
fn a_loader_that_fills_one_of_equal_networks_lowers_no_weight() {
    let mut world = evenly_loaded(3, 24, 800);
    world.loads.extend(world.actives_of(0).into_iter().map(|id| (id, 10_000)));
    world.run(3_000);
    world.capacities = (0..3).map(|node| (node, (84_000, WeightCause::Network))).collect();
    assert_nothing_moves(&mut world, 10_000);
    assert!(world.wait_on(0) > 30 && world.map.weight(0) == FULL_WEIGHT);
}

#[test]
fn a_loader_whose_changes_queue_is_spread_only_once_it_has_a_backlog() {
    let mut world = evenly_loaded(3, 24, 800);
    world.loads.extend(world.actives_of(0).into_iter().map(|id| (id, 10_000)));
    world.queueing.insert(0);
    world.capacities.insert(0, (84_000, WeightCause::Network));
    assert_nothing_moves(&mut world, 10_000);
    world.capacities.insert(0, (80_000, WeightCause::Network));
    world.run_until(2_000, |world| world.load_on(0) < 40_000);
    assert_eq!(world.map.weight(0), FULL_WEIGHT);
}

#[test]
fn a_node_whose_requests_wait_keeps_its_actives_while_it_has_idle_time() {
    let mut world = evenly_loaded(4, 128, BUSY);
    world.capacities.insert(WEAK, (BUSY + BUSY / 20, WeightCause::Network));
    assert!(world.wait_on(WEAK) > 30);
    assert_nothing_moves(&mut world, 20_000);
}

#[test]
fn a_scan_moves_nothing_though_it_makes_its_node_busy_or_its_own_requests_wait() {
    for (other_load, capacity) in [(0, 9 * BUSY), (BUSY, 9 * BUSY), (0, BUSY)] {
        let mut world = evenly_loaded(3, 60, other_load);
        world.loads.retain(|_, load| *load > 0);
        let usual = world.loads.clone();
        world.capacities.insert(0, (capacity, WeightCause::Requests));
        world.scanned = Some(0);
        for reached in world.actives_of(0).windows(3) {
            world.loads.clone_from(&usual);
            world.loads.extend(reached.iter().map(|&id| (id, BUSY / 2)));
            assert_nothing_moves(&mut world, 500);
        }
        assert_eq!(world.map.weight(0), FULL_WEIGHT);
    }
}

#[test]
fn a_scan_that_fills_its_nodes_network_moves_nothing() {
    let mut world = evenly_loaded(3, 60, 0);
    world.capacities = (0..3).map(|node| (node, (BUSY, WeightCause::Network))).collect();
    world.scanned = Some(0);
    for reached in world.actives_of(0).windows(3) {
        world.loads = reached.iter().map(|&id| (id, BUSY / 2)).collect();
        world.run(500);
        assert!(is_all_home(&world), "its own load has caused a move, which ends it");
    }
}

#[test]
fn scans_that_never_end_do_not_keep_load_uneven() {
    for scanned in [None, Some(1)] {
        let mut world = evenly_loaded(3, 60, FULL_LOAD / 10);
        world.scanned = scanned;
        world.capacities = (0..3).map(|node| (node, (FULL_LOAD, WeightCause::Requests))).collect();
        world.loads.extend(world.actives_of(0).into_iter().take(8).map(|id| (id, FULL_LOAD / 10)));
        world.run(30_000);
        assert!(world.load_on(0) < BUSY, "{scanned:?}");
    }
}

#[test]
fn a_scan_does_not_keep_hot_partitions_where_requests_wait_but_delays_their_return() {
    let mut world = evenly_loaded(3, 60, FULL_LOAD / 10);
    let usual = world.loads.clone();
    world.scanned = Some(1);
    world.capacities.insert(0, (FULL_LOAD, WeightCause::Requests));
    world.loads.extend(world.actives_of(0).into_iter().take(8).map(|id| (id, FULL_LOAD / 10)));
    world.run_until(5_000, |world| world.load_on(0) < BUSY && world.all_serve());
    world.loads = usual;
    world.run(1_000);
    assert_nothing_moves(&mut world, 20_000);
    world.scanned = None;
    world.run_until(5_000, is_all_home);
}

#[test]
fn a_scan_does_not_keep_load_on_a_weak_node() {
    for (cause, in_use) in [(WeightCause::Requests, 20), (WeightCause::Network, 8)] {
        let mut world = evenly_loaded(3, 60, BUSY);
        let idle = world.actives_of(WEAK).split_off(in_use);
        world.loads.retain(|id, _| !idle.contains(id));
        world.scanned = Some(WEAK);
        world.capacities.insert(WEAK, (world.load_on(WEAK) / 2, cause));
        world.run_until(6_000, |world| world.wait_on(WEAK) < 10);
    }
}

#[test]
fn a_weak_node_comes_to_rest_with_the_load_that_it_can_carry() {
    let mut world = evenly_loaded(4, 128, BUSY);
    world.capacities.insert(WEAK, (BUSY / 2, WeightCause::Requests));
    world.run_until(5_000, |world| world.wait_on(WEAK) < 10);
    world.run(30_000);
    assert_nothing_moves(&mut world, 90_000);
    assert!(world.wait_on(WEAK) < 10 && world.load_on(WEAK) > BUSY / 4);
    world.capacities.clear();
    world.run_until(25_000, is_all_home);
    assert_eq!(world.map.weight(WEAK), FULL_WEIGHT);
}

#[test]
fn a_weak_node_is_relieved_once_and_for_all() {
    let mut world = evenly_loaded(4, 128, BUSY);
    world.capacities.insert(WEAK, (BUSY / 2, WeightCause::Requests));
    world.run_until(5_000, |world| world.wait_on(WEAK) < 10);
    world.run(2_000);
    assert_nothing_moves(&mut world, 5_000);
    let kept = world.actives_of(WEAK);
    world.run(30_000);
    assert!(world.all_serve());
    assert_eq!(world.actives_of(WEAK), kept, "its weight has fallen too far, and risen again");
}

#[test]
fn a_node_that_is_a_little_short_of_cpu_keeps_half_of_its_load() {
    let mut world = evenly_loaded(4, 128, BUSY);
    world.capacities.insert(WEAK, (BUSY - BUSY / 20, WeightCause::Requests));
    for _ in 0..100 {
        world.run(100);
        assert!(world.load_on(WEAK) >= BUSY / 2, "at {} ms", world.now);
    }
    assert!(world.wait_on(WEAK) < 20);
}

#[test]
fn a_node_that_is_working_off_a_backlog_keeps_its_actives() {
    let mut world = evenly_loaded(4, 32, BUSY);
    for wait in [200, 200, 200, 160, 130, 100, 80, 60, 45, 35, 2] {
        world.capacities.insert(WEAK, (BUSY + 2 * BUSY / (wait - 1), WeightCause::Requests));
        assert_nothing_moves(&mut world, 500);
    }
}

#[test]
fn in_an_overload_a_node_that_stays_far_behind_sheds_only_once_a_peer_has_room() {
    let mut world = evenly_loaded(5, 160, BUSY);
    // Waits of 200 ms, and of 42 ms on the peers.
    world.capacities =
        (0..5).map(|node| (node, (BUSY + BUSY / 20, WeightCause::Requests))).collect();
    world.capacities.insert(WEAK, (BUSY, WeightCause::Requests));
    assert_nothing_moves(&mut world, 36_000);
    let had = [1, 2, 3, 4].map(|node| world.load_on(node));
    world.capacities.remove(&1);
    world.run_until(12_000, |world| world.wait_on(WEAK) < 10);
    assert!(world.load_on(1) > had[0]);
    assert_eq!([2, 3, 4].map(|node| world.load_on(node)), had[1..]);
}

#[test]
fn in_an_overload_a_node_that_is_far_behind_with_half_of_its_peers_load_is_relieved() {
    let mut world = evenly_loaded(5, 160, BUSY);
    world.loads.extend(world.actives_of(WEAK).into_iter().map(|id| (id, BUSY / 64)));
    for node in 0..5 {
        let delays = world.delays.entry(node).or_default();
        (delays.queue_ms, delays.requests) = (10, 10_000);
    }
    world.capacities = [(WEAK, (world.load_on(WEAK), WeightCause::Requests))].into();
    world.run_until(12_000, |world| world.wait_on(WEAK) < 10);
}

#[test]
fn in_an_overload_a_queue_that_favours_one_node_but_visits_all_moves_nothing() {
    for (usual, favoured, longest) in [(50, 180, 120), (20, 50, 70)] {
        let mut world = evenly_loaded(5, 160, BUSY);
        world.loads.extend(world.actives_of(WEAK).into_iter().map(|id| (id, BUSY / 40)));
        for node in 0..5 {
            let delays = world.delays.entry(node).or_default();
            (delays.queue_ms, delays.requests) = (10, 10_000);
        }
        for visited in (1..5).cycle().take(30) {
            for node in 0..5 {
                let wait = if node == visited { longest } else { usual };
                let (wait, load) =
                    (if node == WEAK { favoured } else { wait }, world.load_on(node));
                let capacity = load + 2 * load / (wait - 2);
                world.capacities.insert(node, (capacity, WeightCause::Requests));
            }
            assert_nothing_moves(&mut world, 1_000);
        }
    }
}

#[test]
fn a_narrow_node_is_relieved_whether_it_has_less_load_than_its_peers_or_more() {
    for own_load in [300, 3_000] {
        let mut world = evenly_loaded(3, 24, 8_000);
        world.loads.extend(world.actives_of(WEAK).into_iter().map(|id| (id, own_load)));
        world.run(3_000);
        world.capacities.insert(WEAK, (4 * own_load, WeightCause::Network));
        world.run_until(2_000, |world| world.wait_on(WEAK) < 10);
        assert_eq!(world.map.low_weight(WEAK).unwrap().cause, WeightCause::Network);
    }
}

#[test]
fn hot_partitions_on_two_nodes_are_spread_and_come_home_when_they_cool() {
    let mut world = evenly_loaded(8, 256, FULL_LOAD / 10);
    let usual = world.loads.clone();
    for (node, count) in [(0, 10), (1, 10), (2, 2), (3, 2)] {
        let hot = world.actives_of(node).into_iter().step_by(3).take(count);
        world.loads.extend(hot.map(|id| (id, FULL_LOAD / 10)));
    }
    world.capacities = (0..8).map(|node| (node, (FULL_LOAD, WeightCause::Requests))).collect();
    world.run(5_000);
    let loads = Vec::from_iter((0..8).map(|node| world.load_on(node)));
    assert!(loads.iter().all(|load| 80 * load < 13 * loads.iter().sum::<Load>()), "{loads:?}");
    assert_nothing_moves(&mut world, 15_000);
    world.loads = usual;
    world.run_until(10_000, is_all_home);
}

/// Other programs take whatever the peers leave of their cores, so only their quick answers show room.
#[test]
fn a_few_equally_busy_partitions_are_spread_over_peers_that_answer_at_once() {
    for count in [2, 3, 6] {
        let mut world = evenly_loaded(3, 60, 0);
        for node in 0..3 {
            let mut server = Server::new(FULL_LOAD, &mut world.rng);
            server.share_of_idle = 0.0;
            world.servers.insert(node, server);
        }
        let busy = world.actives_of(0).into_iter().take(count);
        world.loads = busy.map(|id| (id, FULL_LOAD * 12 / 10 / count as Load)).collect();
        world.run_until(10_000, |world| world.wait_on(0) < 20);
        world.run(5_000);
        assert!((0..3).all(|node| world.load_on(node) < FULL_LOAD), "{count} partitions");
        assert_nothing_moves(&mut world, 30_000);
    }
}

#[test]
fn a_hot_partition_stays_and_its_neighbours_leave_once() {
    let mut world = evenly_loaded(3, 12, FULL_LOAD / 100);
    let hot = world.actives_of(0)[1];
    let epoch = world.partition(hot).assignment.epoch;
    world.capacities = (0..3).map(|node| (node, (BUSY, WeightCause::Network))).collect();
    world.loads.insert(hot, BUSY);
    world.run(5_000);
    assert_nothing_moves(&mut world, 60_000);
    assert_eq!((world.actives_of(0), world.partition(hot).assignment.epoch), (vec![hot], epoch));
}

#[test]
fn a_node_that_cannot_carry_one_partition_is_tried_ever_more_rarely() {
    let mut world = evenly_loaded(3, 12, BUSY);
    world.capacities.insert(WEAK, (BUSY / 8, WeightCause::Network));
    let pauses = [(); 6].map(|()| {
        world.run_until(10_000, |world| world.actives_of(WEAK).is_empty());
        world.run_until(60_000, |world| !world.actives_of(WEAK).is_empty()) / 1000
    });
    assert!(pauses[..5].is_sorted() && pauses[0] < 16 && pauses[5] >= 39, "{pauses:?}");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_node_that_cannot_carry_one_partition_is_in_the_end_left_without() {
    let mut world = evenly_loaded(3, 12, BUSY);
    world.capacities.insert(WEAK, (BUSY / 8, WeightCause::Network));
    world.run(180_000);
    world.run_until(10_000, |world| world.actives_of(WEAK).is_empty());
    for _ in 0..600 {
        world.run(100);
        assert!(world.actives_of(WEAK).is_empty(), "known bug: idle, it passes for recovered");
    }
}

#[test]
fn a_new_controller_keeps_the_weights_and_the_loans() {
    let mut world = evenly_loaded(4, 64, BUSY);
    world.capacities.insert(WEAK, (BUSY / 2, WeightCause::Requests));
    world.run(30_000);
    world.change_leader();
    assert_nothing_moves(&mut world, 10_000);
    assert!(lent(&world) > 0);
}

#[test]
fn a_borrower_that_dies_or_is_drained_passes_nothing_to_the_weak_home() {
    for dies in [false, true] {
        let mut world = with_a_narrow_node(3, 24);
        let own = |world: &World| {
            let actives = world.actives_of(WEAK).into_iter();
            actives.filter(|&id| world.partition(id).home == WEAK).count()
        };
        let before = own(&world);
        match dies {
            true => world.kill(1),
            false => world.apply(Command::SetDrained { node: 1, drained: true }),
        }
        world.run(4_000);
        assert!(world.actives_of(1).is_empty() && world.all_serve() && own(&world) <= before);
    }
}

#[test]
fn a_weak_node_and_a_borrower_can_each_be_removed() {
    for node in [WEAK, 1] {
        let mut world = with_a_narrow_node(5, 40);
        world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![node] });
        world.settle();
        assert!(world.map.member(node).is_none());
        world.capacities.clear();
        world.run_until(60_000, is_all_home);
    }
}

#[test]
fn a_mild_wait_moves_actives_only_if_it_outlasts_a_checkpoint() {
    let mut world = evenly_loaded(4, 128, BUSY);
    world.capacities.insert(WEAK, (BUSY + BUSY / 10, WeightCause::Requests));
    assert_nothing_moves(&mut world, 8_000);
    world.run_until(4_000, |world| world.wait_on(WEAK) < 10);
}

/// 8 nodes and 4,096 partitions with Zipf-like loads.
fn full_size(seed: u64, tier_of: fn(NodeId) -> usize) -> Loads {
    let (map, mut rng) =
        (new_map((0..8).map(info).collect(), 4096), ChaCha8Rng::seed_from_u64(seed));
    let partitions = map.partitions().map(|(_, it)| PartitionLoad {
        load: FULL_LOAD / rng.random_range(50..4096),
        home: it.home,
        active: it.home,
        candidates: it.assignment.copies.clone(),
    });
    Loads { tiers: (0..8).map(|id| (id, tier_of(id))).collect(), partitions: partitions.collect() }
}

/// Node 0 sheds what it has beyond `weight`, and all the others have room.
fn shed(loads: &Loads, weight: u8) -> Vec<(PartitionId, NodeId)> {
    let total = loads.partitions.iter().map(|it| it.load as f64).sum::<f64>();
    let sharing = loads.tiers.values().filter(|&&it| it == 0).count();
    let shedding = Shedding {
        from: WEAK,
        keeps: total / sharing as f64 * f64::from(weight) / 100.0,
        is_weak: weight < FULL_WEIGHT,
        takers: (1..8).map(|node| (node, total)).collect(),
    };
    loads.balance(&[shedding], &[])
}

#[test]
fn half_of_a_nodes_load_leaves_in_a_few_ranges_of_slots() {
    for seed in 0..5 {
        let mut loads = full_size(seed, |_| 0);
        for (id, to) in shed(&loads, 45) {
            loads.partitions[usize::from(id)].active = to;
        }
        let on = |node| loads.partitions.iter().filter(move |it| it.active == node);
        let totals = Vec::from_iter((0..8).map(|node| on(node).map(|it| it.load).sum::<Load>()));
        assert!(totals[0] * 15 < totals.iter().sum(), "{totals:?}");
        let ranges = loads.partitions.chunk_by(|a, b| a.active == b.active).count();
        assert!(ranges <= 24, "{ranges} ranges");
        assert_eq!(shed(&loads, 45), []);
    }
}

#[test]
fn a_busy_node_sheds_its_heavy_partitions_and_few_others() {
    for seed in 0..5 {
        let mut loads = full_size(seed, |_| 0);
        loads.partitions.iter_mut().step_by(50).take(10).for_each(|it| it.load = FULL_LOAD / 8);
        let moved = shed(&loads, FULL_WEIGHT).len();
        assert!((7..50).contains(&moved), "{moved} of 512 moved");
    }
}

#[test]
fn only_a_node_that_cannot_keep_up_sheds_to_a_rack_that_is_not_preferred() {
    let takers = |weight, tier_of| {
        let mut loads = full_size(0, tier_of);
        loads.partitions.iter_mut().filter(|it| it.home != WEAK).for_each(|it| it.load = 0);
        std::collections::BTreeSet::from_iter(shed(&loads, weight).into_iter().map(|(_, to)| to))
    };
    assert_eq!(takers(FULL_WEIGHT, |node| usize::from(node > 2)), [1, 2].into());
    assert_eq!(takers(FULL_WEIGHT, |node| usize::from(node > 0)), [].into());
    assert!(!takers(30, |node| usize::from(node > 0)).is_empty());
}
