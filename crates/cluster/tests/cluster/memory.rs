//! Plans put copies where there is room for them.

use braidstream_cluster::{
    Capacity, Command, MemberState, NodeInfo, Partition, PartitionStep, RackRisk, Rebalance, Room,
    Settings, SizeChanges, Space, Step, rack_risks,
};
use braidstream_replication::NodeId;
use rand::RngExt;

use crate::model::{World, info};

fn even_out(add: &[NodeId], remove: &[NodeId]) -> Rebalance {
    Rebalance::EvenOut { add: add.iter().copied().map(info).collect(), remove: remove.to_vec() }
}

fn soon_rebuilding(nodes: NodeId, partitions: u32) -> World {
    World::running_with(nodes, partitions, Settings { rebuild_delay: 1000, ..Settings::default() })
}

/// One letter for each node's rack.
fn in_racks(racks: &str, partitions: u32) -> World {
    let node = |(id, rack): (_, char)| NodeInfo { rack: Some(rack.into()), ..info(id) };
    let settings = Settings { rebuild_delay: 1000, ..Settings::default() };
    World::running_on((0..).zip(racks.chars()).map(node).collect(), partitions, settings)
}

fn plans(world: &World) -> usize {
    world.applied.iter().filter(|it| matches!(it, Command::Rebalance(_))).count()
}

#[test]
fn a_rebuild_goes_to_the_nodes_that_have_room() {
    let mut world = soon_rebuilding(5, 40);
    world.full.extend([4]);
    world.kill(0);
    world.run_until(2000, |world| world.state(0) == MemberState::Lost);
    world.run(10_000);
    assert!(world.map.move_counts().remaining() == 0 && !world.map.uses(0));
    assert_eq!(world.copies_on(4), 24);
    world.start(0);
    world.run_until(10_000, |world| world.actives_on(0) == 8);
    world.settle();
}

#[test]
fn a_rebuild_or_a_removal_goes_elsewhere_once_its_target_has_filled() {
    for is_dead in [true, false] {
        let mut world = soon_rebuilding(5, 40);
        world.limits.insert(4, 30);
        world.run(200);
        match is_dead {
            true => world.kill(0),
            false => drop(world.rebalance(even_out(&[], &[0]))),
        }
        world.run_until(10_000, |world| !world.map.uses(0));
        assert_eq!(world.copies_on(4), 27);
    }
}

#[test]
fn a_new_copy_keeps_its_room_until_its_node_reports_it() {
    for reported_after in [500, 5000] {
        let mut world = soon_rebuilding(4, 40);
        world.limits.extend((1..4).map(|node| (node, 40)));
        world.run(200);
        world.stale_spaces = (1..4).map(|node| (node, world.space(node))).collect();
        world.kill(0);
        world.run_until(2000, |world| world.map.move_counts().running > 0);
        // An election that outlasts a batch leaves a move with no active to ask for its size.
        world.run_until(100, |world| world.map.partitions().any(|(_, it)| it.is_joint()));
        world.hung.extend(1..4);
        world.run(100);
        world.hung.clear();
        world.run(reported_after);
        world.stale_spaces.clear();
        world.run(3000);
        assert_eq!([1, 2, 3].map(|node| world.copies_on(node)), [36; 3], "{reported_after}");
    }
}

#[test]
fn a_rebuild_that_fits_nowhere_is_planned_once_and_goes_on_when_any_node_has_room() {
    let mut world = soon_rebuilding(5, 40);
    world.full.extend(1..5);
    world.kill(0);
    world.run(5000);
    assert_eq!((plans(&world), world.map.move_counts().queued), (1, 24));
    world.full.remove(&2);
    world.run(5000);
    let mut waiting = world.map.partitions().filter(|(_, it)| it.assignment.is_held_by(0));
    assert!(waiting.all(|(_, it)| it.assignment.is_held_by(2)));
    assert_eq!(plans(&world), 2);
}

#[test]
fn a_node_with_an_empty_disk_keeps_the_room_for_its_own_copies() {
    let copies_after_restart = |is_emptied: bool| {
        let mut world = World::running(5, 40);
        world.limits.extend((0..5).map(|node| (node, 27)));
        world.run(200);
        world.rebalance(even_out(&[], &[4]));
        world.run(2000);
        assert_eq!((world.copies_on(0), world.map.move_counts().queued), (24, 24));
        world.kill(0);
        if is_emptied {
            world.node(0).disk.clear();
        }
        // The model would otherwise refill every copy in one tick.
        world.stalled.insert(0);
        world.start(0);
        world.run(1000);
        world.stalled.clear();
        world.run(5000);
        assert!(world.all_serve() && world.copies_on(0) >= 24);
        world.copies_on(0)
    };
    assert_eq!(copies_after_restart(false), 24);
    assert_eq!(copies_after_restart(true), 24, "moves took the room of its own copies");
}

/// How many copies node 0 has in the end, if it restarts while moves wait and nodes 1 and 2 load.
fn copies_after_restart_beside_loading(mut world: World, is_emptied: bool) -> u64 {
    world.run(200);
    world.rebalance(even_out(&[], &[7]));
    world.run(2000);
    (0..3).for_each(|node| world.kill(node));
    if is_emptied {
        world.node(0).disk.clear();
    }
    world.stalled.insert(0);
    world.start(0);
    [1, 2].into_iter().for_each(|node| world.start_loading(node, 3000));
    world.run(4000);
    world.stalled.clear();
    world.run(5000);
    assert!(world.all_serve());
    world.copies_on(0)
}

fn eight_full_nodes() -> World {
    let mut world = World::running(8, 64);
    world.limits.extend((0..8).map(|node| (node, 27)));
    world
}

#[test]
fn a_node_with_an_empty_disk_keeps_its_room_while_the_other_copies_load() {
    for is_emptied in [false, true] {
        let world = eight_full_nodes();
        let copies = copies_after_restart_beside_loading(world, is_emptied);
        assert_eq!(copies, 24, "moves took the room of its own copies");
    }
}

#[test]
fn a_node_with_an_empty_disk_keeps_the_room_for_a_large_copy_while_the_others_load() {
    let copies_after_restart = |is_emptied| {
        let mut world = eight_full_nodes();
        let is_shared = |it: &Partition| (0..3).all(|node| it.assignment.is_held_by(node));
        let (id, _) = world.map.partitions().find(|(_, it)| is_shared(it)).unwrap();
        world.weights.insert(id, 4);
        world.limits.extend((0..3).map(|node| (node, 30)));
        copies_after_restart_beside_loading(world, is_emptied)
    };
    assert_eq!(copies_after_restart(false), 24);
    assert_eq!(copies_after_restart(true), 24, "moves took the room of its large copy");
}

#[test]
fn rebuilds_go_on_beside_an_empty_copy_whose_size_no_node_knows() {
    let mut world = soon_rebuilding(8, 64);
    world.limits.extend((0..8).map(|node| (node, 70)));
    world.run(200);
    (0..3).for_each(|node| world.kill(node));
    world.node(0).disk.clear();
    world.start(0);
    world.run(10_000);
    assert!(!world.all_serve() && world.controller.health().lacking_room.is_empty());
    let mut not_rebuilt = Vec::from_iter((1..3).flat_map(|node| world.map.partitions_using(node)));
    not_rebuilt.retain(|&id| world.serves(id));
    assert!(not_rebuilt.is_empty(), "{not_rebuilt:?}");
    assert!(world.map.partitions_using(0).count() > 24);
    (1..3).for_each(|node| world.start(node));
    world.run_until(5000, World::all_serve);
}

#[test]
fn a_node_that_is_behind_is_given_the_moves_that_fit_beside_its_own_copies() {
    for is_emptied in [false, true] {
        let mut world = World::running(5, 40);
        world.limits.insert(0, 34);
        world.run(200);
        world.kill(0);
        if is_emptied {
            world.node(0).disk.clear();
        }
        world.stalled.insert(0);
        world.start(0);
        world.run(1000);
        world.rebalance(even_out(&[], &[4]));
        world.run(2000);
        assert!(world.map.partitions().any(|(_, it)| it.assignment.learners.contains(&0)));
        assert!(world.controller.health().lacking_room.is_empty());
        world.stalled.clear();
        world.run_until(10_000, |world| !world.map.uses(4));
        assert_eq!(world.copies_on(0), 30);
    }
}

#[test]
fn only_a_lost_copy_is_rebuilt_in_a_rack_that_has_one() {
    let mut world = in_racks("aabbcc", 24);
    world.full.insert(5);
    world.run(200);
    world.rebalance(even_out(&[], &[4]));
    world.run(5000);
    assert_eq!((world.copies_on(4), world.copies_on(5)), (12, 12));
    world.kill(4);
    world.run_until(5000, |world| !world.map.uses(4));
}

#[test]
fn a_rebalance_gives_a_full_node_no_copy() {
    let mut world = soon_rebuilding(5, 40);
    world.full.extend([4]);
    world.kill(0);
    world.run_until(10_000, |world| !world.map.uses(0));
    world.rebalance(even_out(&[], &[0]));
    world.settle();
    world.full.clear();
    world.run(200);
    world.rebalance(even_out(&[], &[]));
    world.settle();
    assert_eq!(world.copies_on(4), 30);
}

#[test]
fn a_rebalance_moves_a_declined_copy_for_good_if_a_node_has_room() {
    let held = Vec::from_iter(World::running(5, 20).map.partitions_using(4));
    for id in held {
        let mut world = World::running(5, 20);
        world.kill(4);
        world.full.extend(0..5);
        world.run(500);
        world.declined.insert((id, 4));
        world.start(4);
        world.run(500);
        assert_eq!(world.rebalance(even_out(&[], &[])).moves, []);
        world.start(5);
        world.rebalance(even_out(&[5], &[]));
        world.settle();
        world.rebalance(even_out(&[], &[]));
        world.settle();
        assert!(!world.partition(id).assignment.is_held_by(4));
    }
}

#[test]
fn a_declined_copy_goes_elsewhere_once_its_target_has_filled() {
    let held = Vec::from_iter(World::running(5, 20).map.partitions_using(4));
    for id in held {
        let mut world = World::running(5, 20);
        world.kill(4);
        world.run(500);
        world.full.extend(0..6);
        world.declined.insert((id, 4));
        world.start(4);
        world.run(500);
        world.start(5);
        world.rebalance(even_out(&[5], &[]));
        world.run(2000);
        assert!(world.partition(id).assignment.is_held_by(4));
        world.full.retain(|&node| node >= 4);
        world.run_until(10_000, |world| !world.partition(id).assignment.is_held_by(4));
    }
}

#[test]
fn a_rebalance_ends_when_the_added_node_has_filled() {
    let mut world = World::running(5, 20);
    world.limits.insert(5, 5);
    world.start(5);
    world.rebalance(even_out(&[5], &[]));
    world.run(20_000);
    assert!(world.copies_on(5) == 4 && world.all_serve());
    assert_eq!(world.map.move_counts().remaining(), 0, "moves wait for good");
}

#[test]
fn a_rack_is_called_full_while_a_rebalance_can_give_it_no_copy() {
    let mut world = in_racks("aabbcc", 24);
    world.full.insert(5);
    world.run(200);
    assert!(world.controller.health().full_racks.is_empty());
    world.kill(4);
    world.run_until(5000, |world| !world.map.uses(4));
    world.rebalance(even_out(&[], &[4]));
    world.settle();
    let full_racks = world.controller.health().full_racks;
    let advice = RackRisk { full_racks, ..rack_risks(&world.map, &[]).remove(0) }.to_string();
    assert!(advice.contains("add a node or memory to rack c, then"), "{advice}");
    world.full.clear();
    world.run(200);
    assert!(world.controller.health().full_racks.is_empty());
    world.rebalance(even_out(&[], &[]));
    world.settle();
    assert_eq!(world.copies_on(5), 24);
}

#[test]
fn the_room_for_second_copies_is_kept_while_a_survivor_restarts() {
    for node in [1, 4] {
        let mut world = in_racks("aaaaabbbbb", 100);
        world.limits.extend((0..10).map(|node| (node, 45)));
        world.run(200);
        give_up(&mut world, 5..10);
        world.run(5000);
        let copies = |world: &World| [0, 1, 2, 3, 4].map(|node| world.copies_on(node));
        let before = copies(&world);
        world.kill(node);
        world.run(700);
        world.start_loading(node, 3000);
        world.run(8000);
        assert_eq!(copies(&world), before, "node {node}");
        let plan = world.controller.plan_force();
        assert_eq!(plan.without_room, 0);
        world.apply(plan.command);
        world.run_until(5000, World::all_serve);
    }
}

#[test]
fn the_room_for_a_large_second_copy_is_kept_while_its_survivor_restarts() {
    let built_over_restart = |weight| {
        let mut world = in_racks("aaaaabbbbb", 100);
        let survivors =
            |it: &Partition| Vec::from_iter((0..5).filter(|&n| it.assignment.is_held_by(n)));
        let (id, node) = (world.map.partitions())
            .find_map(|(id, it)| (survivors(it).len() == 1).then(|| (id, survivors(it)[0])))
            .unwrap();
        world.weights.insert(id, weight);
        world.limits.extend((0..10).map(|node| (node, 55)));
        world.run(200);
        give_up(&mut world, 5..10);
        world.run(5000);
        let copies = |world: &World| (0..5).map(|node| world.copies_on(node)).sum::<u64>();
        let before = copies(&world);
        world.run(5000);
        assert!(copies(&world) == before && !world.controller.health().lacking_room.is_empty());
        assert_eq!(world.controller.plan_force().without_room, 0);
        world.kill(node);
        world.run(700);
        world.start_loading(node, 3000);
        world.run(8000);
        copies(&world) - before
    };
    assert_eq!(built_over_restart(1), 0);
    assert_eq!(built_over_restart(10), 0, "third copies took the room that was kept");
}

/// Two copies of everything take 43 of the 48 that a survivor has memory for.
fn rack_lost_when_two_thirds_full() -> World {
    let mut world = in_racks("aaabbb", 64);
    world.limits.extend((0..6).map(|node| (node, 48)));
    world.run(200);
    give_up(&mut world, 3..6);
    world
}

/// Half of the members are lost only on an operator's word.
fn give_up(world: &mut World, nodes: std::ops::Range<NodeId>) {
    nodes.clone().for_each(|node| world.kill(node));
    world.run_until(2000, |world| !nodes.clone().any(|node| world.map.is_alive(node)));
    for node in nodes {
        let revision = world.map.member(node).unwrap().revision;
        world.apply(Command::SetState { node, revision, state: MemberState::Lost });
    }
}

#[test]
fn third_copies_leave_room_for_second_copies_under_any_leader() {
    let mut world = rack_lost_when_two_thirds_full();
    for _ in 0..10 {
        world.run(1500);
        world.change_leader();
    }
    world.run(500);
    let plan = world.controller.plan_force();
    assert_eq!((plan.without_room, plan.losses.len()), (0, 32));
    world.apply(plan.command);
    world.run(5000);
    let copies = [0, 1, 2].map(|node| world.copies_on(node));
    assert!(world.all_serve() && copies.iter().all(|&it| it <= 48), "{copies:?}");
}

#[test]
fn third_copies_take_the_room_that_second_copies_do_not_need() {
    let mut world = rack_lost_when_two_thirds_full();
    world.run(3000);
    assert!(!world.controller.health().lacking_room.is_empty());
    world.limits.extend((0..3).map(|node| (node, 75)));
    world.run(5000);
    let mut serving = world.map.partitions().filter(|(_, it)| it.active().is_some());
    assert!(serving.all(|(_, it)| it.movement.is_none()));
    assert_eq!(world.controller.plan_force().without_room, 0);
}

#[test]
fn with_any_limits_plans_come_to_rest_and_leave_no_rebuild_that_fits() {
    for seed in 0..30 {
        let nodes = 4 + seed % 4;
        let mut world = soon_rebuilding(nodes, 24);
        world.rng = rand::SeedableRng::seed_from_u64(seed.into());
        for node in 0..nodes {
            let limit = world.copies_on(node) + world.rng.random_range(0..12);
            world.limits.insert(node, limit);
        }
        world.kill(0);
        world.run(8000);
        let made = plans(&world);
        world.change_leader();
        world.run(2000);
        assert!(plans(&world) == made && made <= 8, "seed {seed}: {made} plans");
        let is_full = |node| (world.copies_on(node) + 1) * 10 > world.limits[&node] * 9;
        for id in world.map.partitions_using(0) {
            let holds = |node| world.partition(id).assignment.is_held_by(node);
            assert!((1..nodes).all(|node| holds(node) || is_full(node)), "seed {seed}: {id} waits");
        }
    }
}

#[test]
fn a_copy_that_was_last_reported_empty_does_not_move_to_a_full_node() {
    for is_removal in [true, false] {
        let mut world = World::running(5, 40);
        for node in 0..5 {
            let capacity = Capacity::of_disk(if node == 4 { 0 } else { 1_000 });
            world
                .stale_spaces
                .insert(node, Space { capacity, sizes: vec![0; 40], ..Space::default() });
        }
        world.run(200);
        // A removal may choose other targets. A shuffle keeps its own, and those moves are dropped.
        world.rebalance(if is_removal { even_out(&[], &[0]) } else { Rebalance::Shuffle(40) });
        world.run(4_000);
        assert_eq!(world.map.move_counts().remaining() == 0, is_removal);
        world.run(6_000);
        assert!(world.copies_on(4) <= 24);
        assert_eq!(world.map.move_counts().remaining(), 0);
    }
}

#[test]
fn running_moves_that_have_outgrown_their_target_are_stopped_and_dropped() {
    let mut world = World::running(5, 20);
    world.limits.insert(5, 20);
    world.stalled.insert(5);
    world.start(5);
    world.rebalance(even_out(&[5], &[]));
    world.run(1000);
    assert_eq!(world.map.assigned_bytes()[&5], 10_000);
    world.weights.extend((0..20).map(|id| (id, 4)));
    world.run(1000);
    world.stalled.clear();
    world.run_until(10_000, |world| world.map.move_counts().remaining() == 0);
    assert_eq!(world.copies_on(5), 5);
}

#[test]
fn a_declined_copy_is_rebuilt_with_no_command_where_there_is_room() {
    let mut world = World::running(5, 20);
    let id = world.map.partitions_using(4).next().unwrap();
    world.kill(4);
    world.run(500);
    world.declined.insert((id, 4));
    world.start(4);
    world.run_until(2000, |world| !world.partition(id).assignment.is_held_by(4));
    world.settle();
}

#[test]
fn the_limit_of_a_node_that_is_away_counts_until_it_has_caught_up_or_is_lost() {
    let mut world = World::running(3, 10);
    world.limits.insert(2, 15);
    world.run(500);
    world.kill(2);
    world.weights.insert(0, 5);
    world.run(2000);
    assert_eq!(world.map.outgrown(), [] as [NodeId; 0]);
    world.change_leader();
    world.weights.insert(0, 6);
    world.run_until(500, |world| world.map.outgrown() == [2]);
    world.stalled.insert(2);
    world.start(2);
    world.run(1000);
    assert_eq!(world.map.outgrown(), [2]);
    world.stalled.clear();
    world.run_until(500, |world| world.map.outgrown().is_empty());

    world.settings.rebuild_delay = 3000;
    world.change_leader();
    world.kill(2);
    world.run_until(2000, |world| world.map.outgrown() == [2]);
    world.run_until(4000, |world| world.map.outgrown().is_empty());
}

#[test]
#[should_panic(expected = "known bug:")]
fn steady_growth_stops_at_the_limit_of_a_node_that_is_away() {
    let mut world = World::running(3, 1);
    world.limits.insert(2, 1000);
    world.run(500);
    world.kill(2);
    world.run(2000);
    let stopped_at = (1..2000).find(|&weight| {
        world.weights.insert(0, weight);
        world.run(10);
        world.map.outgrown() == [2]
    });
    let weight = stopped_at.expect("growth is stopped");
    assert!(weight <= 1000, "known bug: the map's sizes lag, so it grew to {weight}");
}

/// It left with no limit, so nothing kept its partitions from growing.
#[test]
#[should_panic(expected = "known bug:")]
fn a_node_that_has_yet_to_decline_a_copy_stops_no_growth() {
    let mut world = World::running(3, 10);
    world.kill(2);
    world.weights.insert(0, 10);
    world.run(2000);
    assert!(world.map.outgrown().is_empty());
    world.limits.insert(2, 15);
    world.stalled.insert(2);
    world.start(2);
    world.run(1000);
    let before_declining = world.map.outgrown();
    world.declined.insert((0, 2));
    world.run_until(1000, |world| world.map.outgrown().is_empty());
    assert!(before_declining.is_empty(), "known bug: its limit counts until it has had an offer");
}

/// `recover` asks this of a survivor's map, which no longer changes.
#[test]
#[should_panic(expected = "known bug:")]
fn a_recovery_just_after_a_quick_fill_foresees_a_lack_of_room() {
    let is_foreseen_after = |delay| {
        let mut world = in_racks("eeewww", 24);
        world.limits.extend((0..6).map(|node| (node, 140)));
        world.run(3000);
        let fits = |world: &World| Room::has_majorities_on(&world.map, |node| node >= 3);
        assert!(fits(&world));
        world.weights.extend((0..24).map(|id| (id, 10)));
        world.run(delay);
        !fits(&world)
    };
    assert!(is_foreseen_after(3000));
    assert!(is_foreseen_after(0), "known bug: it goes by the map's sizes, which lag");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_rebalance_just_after_deletions_uses_the_room_that_they_made() {
    let copies_after = |delay| {
        let mut world = World::running(3, 40);
        world.weights.extend((0..40).map(|id| (id, 10)));
        world.limits.insert(3, 100);
        world.run(1000);
        world.start(3);
        world.rebalance(even_out(&[3], &[]));
        world.run(20_000);
        assert!(world.copies_on(3) <= 10 && world.map.move_counts().remaining() == 0);
        world.weights.clear();
        world.run(delay);
        world.rebalance(even_out(&[], &[]));
        world.run(20_000);
        world.copies_on(3)
    };
    assert_eq!(copies_after(3000), 30);
    assert_eq!(copies_after(0), 30, "known bug: it goes by the map's sizes, which lag");
}

#[test]
fn a_node_that_dies_of_a_full_disk_holds_no_write_back() {
    let mut world = World::running(3, 10);
    world.full.insert(2);
    world.run(500);
    world.kill(2);
    world.weights.insert(0, 5);
    world.run(2000);
    assert!(world.map.size(0) == 5000 && world.map.outgrown().is_empty());
}

#[test]
fn the_map_starts_no_move_that_does_not_fit_whatever_is_proposed() {
    let mut world = World::running(4, 40);
    world.limits.extend((1..4).map(|node| (node, 40)));
    world.run(500);
    let late = SizeChanges { sizes: (0..40).map(|id| (id, 0)).collect(), ..SizeChanges::default() };
    world.apply(Command::SetSizes(late));
    world.rebalance(even_out(&[], &[0]));
    let start = |(partition, it): (_, &Partition)| PartitionStep {
        partition,
        epoch: it.assignment.epoch,
        step: Step::StartMove,
    };
    world.apply(Command::Steps(world.map.partitions().map(start).collect()));
    assert_eq!([1, 2, 3].map(|node| world.map.assigned_bytes()[&node]), [36_000; 3]);
}

#[test]
fn sizes_and_disks_that_change_a_little_leave_the_map_alone() {
    let mut world = World::running(4, 40);
    world.run(500);
    world.applied.clear();
    world.weights.extend((0..40).map(|id| (id, 100)));
    let capacity = Capacity::of_disk(900 << 20);
    world.stale_spaces.insert(0, Space { capacity, ..world.space(0) });
    world.run(2000);
    assert_eq!(world.applied, []);
    world.weights.insert(0, 10_000);
    world.run(2000);
    assert!(world.applied.len() == 1 && world.map.size(1) == 100_000);
}

#[test]
fn an_emptied_copy_does_not_lower_the_size_of_a_partition_that_waits() {
    let mut world = World::running(3, 10);
    world.limits.insert(0, 20);
    world.run(500);
    (0..3).for_each(|node| world.kill(node));
    world.change_leader();
    for node in 0..2 {
        world.node(node).disk.clear();
        world.start(node);
    }
    world.run(3000);
    assert_eq!(world.partition(0).phase(), braidstream_cluster::Phase::Stopped);
    assert_eq!(world.map.size(0), 1000);
}

fn prefer(world: &mut World, rack: &str) {
    let request = Rebalance::SetPolicy { copies: None, preferred_racks: Some(vec![rack.into()]) };
    let plan = braidstream_cluster::plan_rebalance(&world.map, &request).unwrap();
    world.map.apply(&plan.into()).unwrap();
}

#[test]
fn cancelling_brings_back_the_last_preference_but_one() {
    let mut world = in_racks("abcabc", 16);
    world.apply(braidstream_cluster::Command::RaiseClusterVersion(2));
    world.full.extend(1..6);
    world.kill(0);
    world.run(5000);
    ["c", "b"].iter().for_each(|rack| prefer(&mut world, rack));
    world.apply(braidstream_cluster::Command::CancelMoves { plan_id: world.map.plan_id() });
    assert_eq!(world.map.policy().preferred_racks, ["c"]);
}

#[test]
fn the_preferred_racks_can_change_while_a_rebuild_waits_for_room() {
    let mut world = in_racks("abcabc", 16);
    world.full.extend(1..6);
    world.kill(0);
    world.run(5000);
    assert!(world.map.move_counts().queued > 0);
    prefer(&mut world, "c");
    assert_eq!(world.map.policy().preferred_racks, ["c"]);
    assert!(world.map.partitions().all(|(_, it)| !it.destination().copies.contains(&0)));
}

#[test]
fn fewer_copies_end_a_rebuild_that_waits_for_room() {
    let copies = |count| Rebalance::SetPolicy { copies: Some(count), preferred_racks: None };
    let mut world = soon_rebuilding(6, 16);
    world.rebalance(copies(5));
    world.settle();
    world.full.extend(1..6);
    world.kill(0);
    world.run(5000);
    assert!(world.map.move_counts().queued > 0);
    world.rebalance(copies(3));
    world.run_until(20_000, |world| world.map.move_counts().remaining() == 0);
    assert!(world.map.partitions().all(|(_, it)| it.assignment.copies.len() == 3));
    assert!(!world.map.uses(0));
}

#[test]
fn more_copies_cannot_take_the_room_that_a_rebuild_waits_for() {
    let mut world = soon_rebuilding(6, 16);
    world.full.extend(1..6);
    world.kill(0);
    world.run(5000);
    assert!(world.map.move_counts().queued > 0);
    let request = Rebalance::SetPolicy { copies: Some(5), preferred_racks: None };
    assert!(braidstream_cluster::plan_rebalance(&world.map, &request).is_err());
}
