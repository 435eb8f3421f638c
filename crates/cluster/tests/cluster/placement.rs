//! The shape of first layouts and of plans.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use braidstream_cluster::{
    Command, CommandError, Map, NodeInfo, PartitionStep, Placement, Plan, PlanError, Rebalance,
    Step, plan_rebalance,
};
use braidstream_replication::{Appointment, NodeId, NodeList};

use crate::model::{World, info, new_map};

fn racked(id: NodeId) -> NodeInfo {
    NodeInfo { rack: Some(format!("rack{}", id % 3)), ..info(id) }
}

pub fn cluster(members: Vec<NodeInfo>, partitions: u32) -> Map {
    let mut map = new_map(members, partitions);
    start_all(&mut map);
    map
}

pub fn start_all(map: &mut Map) {
    for member in map.clone().members().filter(|member| member.incarnation == 0) {
        map.apply(&Command::Register { info: member.info.clone(), token: 1, replaces: 0 }).unwrap();
    }
}

/// Takes the steps that a controller would, with no nodes to wait for.
pub fn carry_out(map: &mut Map, request: Rebalance) -> Plan {
    let plan = plan_rebalance(map, &request).unwrap();
    take_steps(map, &plan);
    plan
}

pub fn take_steps(map: &mut Map, plan: &Plan) {
    map.apply(&plan.clone().into()).unwrap();
    start_all(map);
    for (id, to) in &plan.moves {
        let excluded: NodeList = (map.assignment(*id).unwrap().copies.iter().copied())
            .filter(|&node| !map.is_alive(node))
            .collect();
        let first_active = map.assignment(*id).unwrap().copies.iter().find(|&&it| map.is_alive(it));
        let publish = |node| {
            let active = Appointment { node, incarnation: map.member(node).unwrap().incarnation };
            Step::Publish { active, excluded: excluded.clone() }
        };
        let (first, second) = (publish(*first_active.unwrap()), publish(to.home));
        for step in
            [first, Step::StartMove, Step::EnterJoint, second, Step::EndJoint, Step::FinishMove]
        {
            let epoch = map.assignment(*id).unwrap().epoch;
            map.apply(&Command::Steps(vec![PartitionStep { partition: *id, epoch, step }]))
                .unwrap();
        }
    }
    for &node in &plan.removed {
        map.apply(&Command::Forget { node }).unwrap();
    }
}

fn adding(nodes: Range<NodeId>, info: fn(NodeId) -> NodeInfo) -> Rebalance {
    Rebalance::EvenOut { add: nodes.map(info).collect(), remove: vec![] }
}

fn removing(nodes: Range<NodeId>) -> Rebalance {
    Rebalance::EvenOut { add: vec![], remove: nodes.collect() }
}

#[derive(Debug)]
struct Shape {
    home_spread: usize,
    copy_spread: usize,
    runs: usize,
    most_peers: usize,
    rack_clashes: usize,
}

fn shape(map: &Map) -> Shape {
    let layout: Vec<Placement> = map.partitions().map(|(_, entry)| entry.destination()).collect();
    let spread = |holds: fn(&Placement, NodeId) -> bool| {
        let count = |id| layout.iter().filter(|placement| holds(placement, id)).count();
        let counts: Vec<usize> = map.members().map(|member| count(member.info.id)).collect();
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    };
    let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    let mut rack_clashes = 0;
    for Placement { copies, .. } in &layout {
        copies.iter().for_each(|&node| peers.entry(node).or_default().extend(copies));
        let racks = copies.iter().map(|&node| map.member(node).unwrap().info.rack.clone());
        rack_clashes += copies.len() - racks.collect::<BTreeSet<_>>().len();
        assert_eq!(copies.iter().collect::<BTreeSet<_>>().len(), map.members().count().min(3));
    }
    let shape = Shape {
        home_spread: spread(|placement, node| placement.home == node),
        copy_spread: spread(|placement, node| placement.copies.contains(&node)),
        runs: layout.chunk_by(|a, b| a.home == b.home).count(),
        most_peers: peers.values().map(|peers| peers.len() - 1).max().unwrap(),
        rack_clashes,
    };
    println!("{shape:?}");
    shape
}

/// How many replicas of the partitions of `home` each of its peers holds, fewest first.
fn replica_counts(map: &Map, home: NodeId) -> Vec<usize> {
    let mut counts: BTreeMap<NodeId, usize> = BTreeMap::new();
    for (_, partition) in map.partitions().filter(|(_, partition)| partition.home == home) {
        let replicas = partition.assignment.copies.iter().filter(|&&node| node != home);
        replicas.for_each(|&node| *counts.entry(node).or_default() += 1);
    }
    let mut counts: Vec<usize> = counts.into_values().collect();
    counts.sort_unstable();
    println!("{home}: {counts:?}");
    counts
}

#[test]
fn a_first_layout_is_even_contiguous_and_has_at_most_eight_peers() {
    for (nodes, partitions) in [(1, 1), (2, 5), (3, 64), (8, 4096), (12, 4096), (48, 16_384)] {
        let map = new_map((0..nodes).map(info).collect(), partitions);
        let shape = shape(&map);
        assert!(shape.home_spread <= 1 && shape.copy_spread <= 4);
        assert_eq!((shape.runs, shape.most_peers), (nodes as usize, (nodes as usize - 1).min(8)));
        let counts = replica_counts(&map, 0);
        assert_eq!(counts.len(), shape.most_peers);
        assert!(counts.iter().all(|count| count - counts[0] <= 2));
    }
}

#[test]
fn copies_are_in_different_racks_through_every_kind_of_plan() {
    let mut map = cluster((0..8).map(racked).collect(), 1024);
    assert_eq!(shape(&map).rack_clashes, 0);
    for request in [Rebalance::Shuffle(100), adding(8..12, racked), removing(0..3)] {
        carry_out(&mut map, request);
        assert_eq!(shape(&map).rack_clashes, 0);
    }
    assert!(shape(&map).copy_spread <= 1);
    assert!(shape(&new_map((0..48).map(racked).collect(), 4096)).most_peers <= 8);
}

#[test]
fn growing_from_eight_to_twelve_and_back_moves_little() {
    let mut map = cluster((0..8).map(info).collect(), 4096);
    for (request, most_runs) in [(adding(8..12, info), 20), (removing(8..12), 8)] {
        let plan = carry_out(&mut map, request);
        let shape = shape(&map);
        println!("{} copies, {} actives", plan.copies_to_build, plan.actives_to_move);
        // A third of all copies and actives has to move.
        assert!(plan.copies_to_build <= 4096 * 105 / 100 && plan.actives_to_move <= 1366);
        assert!(shape.home_spread <= 1 && shape.copy_spread <= 1 && shape.runs <= most_runs);
        for member in map.members() {
            let counts = replica_counts(&map, member.info.id);
            assert!(counts[counts.len() - 1] * 4 <= counts.iter().sum());
        }
        assert_eq!(plan_rebalance(&map, &removing(0..0)).unwrap().moves, []);
    }
}

#[test]
fn growing_to_a_large_cluster_keeps_the_peers_few() {
    let mut map = cluster((0..8).map(info).collect(), 4096);
    carry_out(&mut map, adding(8..48, info));
    let shape = shape(&map);
    assert!(shape.most_peers <= 16 && shape.home_spread <= 1);
}

#[test]
fn small_changes_to_a_large_cluster_keep_the_peers_few() {
    for (info, partitions) in [(info as fn(NodeId) -> NodeInfo, 16_384), (racked, 4096)] {
        let mut map = cluster((0..48).map(info).collect(), partitions);
        let changes = [
            adding(48..49, info),
            removing(20..21),
            adding(49..50, info),
            adding(50..54, info),
            removing(0..3),
        ];
        for request in changes {
            let plan = carry_out(&mut map, request);
            let (shape, share) = (shape(&map), partitions as usize / map.members().count());
            let changed = plan.added.len() + plan.removed.len();
            println!("{} copies, {} actives", plan.copies_to_build, plan.actives_to_move);
            assert!(shape.most_peers <= 20 && (shape.rack_clashes == 0 || info(0).rack.is_none()));
            assert!(shape.home_spread <= share / 6 && shape.copy_spread <= 3 * share / 4);
            assert!(plan.copies_to_build <= 3 * changed * 3 * share);
        }
    }
}

#[test]
fn a_cluster_of_one_gains_copies_as_it_grows() {
    let mut map = cluster(vec![info(0)], 10);
    for node in 1..4 {
        carry_out(&mut map, adding(node..node + 1, info));
        assert!(shape(&map).home_spread <= 1);
    }
}

#[test]
fn a_shuffle_moves_actives_to_outsiders_in_runs_and_keeps_the_balance() {
    for (nodes, count) in [(8, 300), (8, 301), (4, 300), (5, 1000), (48, 300)] {
        let mut map = cluster((0..nodes).map(info).collect(), 4096);
        let (before, first) = (map.clone(), shape(&map));
        let plan = carry_out(&mut map, Rebalance::Shuffle(count));
        assert_eq!((plan.moves.len(), plan.copies_to_build), (count, count));
        for (id, to) in &plan.moves {
            let from = before.partition(*id).unwrap();
            assert!(!from.assignment.is_held_by(to.home) && !to.copies.contains(&from.home));
        }
        let shape = shape(&map);
        assert!(shape.home_spread <= first.home_spread + 2 * (count % 2));
        assert!(shape.runs <= 4 * nodes as usize);
    }
}

#[test]
fn impossible_requests_say_why() {
    let error = |world: &World, request| plan_rebalance(&world.map, &request).unwrap_err();
    let small = World::running(3, 8);
    assert_eq!(
        error(&small, Rebalance::Shuffle(1)),
        PlanError::CannotShuffle { asked: 1, possible: 0 }
    );
    assert_eq!(error(&small, removing(0..1)), PlanError::TooFewNodes { left: 2, copies: 3 });
    assert_eq!(error(&small, removing(9..10)), CommandError::UnknownNode(9).into());
    assert_eq!(error(&small, adding(0..1, racked)), CommandError::IdTaken(0).into());

    let mut world = World::running(5, 8);
    assert_eq!(
        error(&world, Rebalance::Shuffle(9)),
        PlanError::CannotShuffle { asked: 9, possible: 8 }
    );
    world.rebalance(Rebalance::Shuffle(2));
    assert_eq!(error(&world, Rebalance::Shuffle(2)), PlanError::Busy(2));
    world.settle();
    world.kill(4);
    world.run(100);
    assert_eq!(error(&world, removing(0..1)), PlanError::NotUp(4));
}

#[test]
fn a_cluster_founded_with_five_copies_keeps_them() {
    let mut world = World::with_five_copies(6, 30);
    world.rebalance(removing(5..6));
    world.settle();
    for (_, partition) in world.map.partitions() {
        assert_eq!(BTreeSet::from_iter(partition.assignment.copies.clone()), (0..5).collect());
    }
    let refusal = plan_rebalance(&world.map, &removing(4..5));
    assert_eq!(refusal, Err(PlanError::TooFewNodes { left: 4, copies: 5 }));
}
