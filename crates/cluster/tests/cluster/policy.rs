//! Five copies, changes of their number, and preferred racks.

use std::collections::BTreeSet;

use braidstream_cluster::{
    Command, FULL_LOAD, Map, NodeInfo, PlanError, Rebalance, Settings, Tolerance, WeightCause,
    forecast, plan_rebalance, voters,
};
use braidstream_replication::NodeId;

use crate::model::{World, info};
use crate::placement::{carry_out, start_all};
use crate::racks::{EVEN_OUT, in_rack, nodes, rebuild};

fn copies(count: usize) -> Rebalance {
    Rebalance::SetPolicy { copies: Some(count), preferred_racks: None }
}

/// One letter for each rack.
fn prefer(racks: &str) -> Rebalance {
    let preferred_racks = Some(racks.chars().map(String::from).collect());
    Rebalance::SetPolicy { copies: None, preferred_racks }
}

fn founded(members: Vec<NodeInfo>, partitions: u32, copies: usize) -> Map {
    let mut map = Map::default();
    map.apply(&Command::found_with_copies(members, partitions, copies)).unwrap();
    start_all(&mut map);
    map
}

fn tolerance(map: &Map) -> (usize, bool) {
    let voters = Vec::from_iter(voters(map, &BTreeSet::new()));
    let tolerance = Tolerance::of(map, &voters, |node| map.is_alive(node)).unwrap();
    (tolerance.nodes, tolerance.any_rack)
}

fn all_have(map: &Map, copies: usize) -> bool {
    map.partitions().all(|(_, it)| it.assignment.copies.len() == copies && !it.is_moving())
}

fn racks_of(map: &Map, nodes: impl IntoIterator<Item = NodeId>) -> String {
    let rack = |node| map.member(node).unwrap().info.rack.clone().unwrap();
    BTreeSet::from_iter(nodes.into_iter().map(rack)).into_iter().collect()
}

fn racks_of_homes(map: &Map) -> String {
    racks_of(map, map.partitions().map(|(_, it)| it.home))
}

/// The actives must get there, and then stay as they are.
#[track_caller]
fn assert_actives_settle_in(world: &mut World, racks: &str) {
    world.run_until(10_000, |it| {
        it.all_serve()
            && racks_of(&it.map, it.map.partitions().filter_map(|(_, it)| it.active())) == racks
    });
    world.run(3000);
    let before = world.map.clone();
    world.run(3000);
    assert_eq!(world.map.changed_since(&before).count(), 0);
}

#[test]
fn five_copies_outlast_two_nodes_or_a_rack_whether_founded_or_grown() {
    for layout in ["aabbc", "abcabc", "aaabbbcc", "aaabbbccc", "aabbccd", &"abc".repeat(8)] {
        assert_eq!(tolerance(&founded(nodes(layout), 256, 5)), (2, true), "{layout}");
        let mut map = founded(nodes(layout), 256, 3);
        for count in [5, 3] {
            let plan = carry_out(&mut map, copies(count));
            assert!(all_have(&map, count), "{layout}");
            assert_eq!(tolerance(&map), (count / 2, true), "{layout}");
            assert!(plan.copies_to_build <= (count - 3) * 256 + 64, "{layout}: {plan:?}");
        }
    }
}

#[test]
fn five_copies_keep_five_voters_where_no_placement_outlasts_a_rack() {
    let foreseen = forecast(nodes("aaaabc"), 16, 5).unwrap();
    assert_eq!(foreseen.tolerance, Some(Tolerance { nodes: 2, any_rack: false }));
    let [risk] = &foreseen.rack_risks[..] else { panic!("{:?}", foreseen.rack_risks) };
    assert!(!risk.is_passing() && risk.to_string().ends_with("at most two to a rack"), "{risk}");
}

#[test]
fn the_tolerance_falls_with_each_death() {
    let mut world = World::with_five_copies(5, 4);
    for (node, left) in [(0, Some(1)), (1, Some(0)), (2, None)] {
        world.kill(node);
        world.run(500);
        let tolerance = Tolerance::of(&world.map, &[0, 1, 2, 3, 4], |it| world.map.is_alive(it));
        assert_eq!(tolerance.map(|it| it.nodes), left);
    }
}

#[test]
fn a_policy_that_cannot_be_met_is_refused() {
    let refusal = |map: &Map, request| plan_rebalance(map, &request).unwrap_err();
    let map = founded(nodes("abca"), 4, 3);
    assert_eq!(refusal(&map, copies(4)), PlanError::CopyCount(4));
    assert_eq!(refusal(&map, copies(5)), PlanError::TooFewNodes { left: 4, copies: 5 });
    assert_eq!(refusal(&map, prefer("ax")), PlanError::UnknownRack("x".into()));
    assert_eq!(refusal(&map, prefer("aba")), PlanError::RepeatedRack("a".into()));
    let removal = Rebalance::EvenOut { add: Vec::new(), remove: vec![0] };
    let map = founded((0..5).map(info).collect(), 4, 5);
    assert_eq!(refusal(&map, removal), PlanError::TooFewNodes { left: 4, copies: 5 });
}

#[test]
fn cancelling_a_change_half_way_brings_back_the_former_number_of_copies() {
    for (mut world, from, to) in
        [(World::running(8, 16), 3, 5), (World::with_five_copies(8, 16), 5, 3)]
    {
        world.rebalance(copies(to));
        world.kill(7);
        world.run(2000);
        assert!(!all_have(&world.map, from) && !all_have(&world.map, to));
        world.cancel_moves();
        world.start(7);
        world.run_until(10_000, |it| all_have(&it.map, from));
        world.settle();

        world.rebalance(copies(to));
        world.settle();
        world.cancel_moves();
        world.run(1000);
        assert!(all_have(&world.map, to), "a finished change stays");
    }
}

#[test]
fn no_copy_is_dropped_while_one_that_stays_is_behind() {
    let mut world = World::with_five_copies(5, 1);
    let behind = plan_rebalance(&world.map, &copies(3)).unwrap().moves[0].1.copies[1];
    world.stalled.insert(behind);
    world.node(behind).disk.clear();
    world.start(behind);
    world.run(500);
    world.rebalance(copies(3));
    world.run(2000);
    assert!(all_have(&world.map, 5));
    world.stalled.clear();
    world.run_until(1000, |it| all_have(&it.map, 3));
}

#[test]
fn a_forced_election_among_five_copies_ends_with_five_again() {
    let mut world = World::with_five_copies(5, 2);
    (0..3).for_each(|node| world.kill(node));
    world.run(1500);
    world.apply(world.controller.plan_force().command);
    world.run_until(500, |it| it.all_serve() && all_have(&it.map, 2));
    (0..3).for_each(|node| world.start(node));
    world.run_until(5000, |it| all_have(&it.map, 5));
}

#[test]
fn homes_stay_in_the_preferred_rack_through_changes_of_members() {
    for (layout, count) in [("abcabcabc", 3), ("abcabcabc", 5), ("abcdeabcde", 3), ("ababab", 3)] {
        let mut map = founded(nodes(layout), 240, count);
        let check = |map: &Map| {
            assert_eq!(racks_of_homes(map), "b", "{layout}");
            for (_, partition) in map.partitions() {
                assert!(racks_of(map, partition.all_copies()).starts_with("ab"), "{layout}");
            }
        };
        carry_out(&mut map, prefer("ba"));
        check(&map);
        assert_eq!(plan_rebalance(&map, &EVEN_OUT).unwrap().moves, [], "{layout}");
        let add = vec![in_rack(20, 'b'), in_rack(21, 'a')];
        carry_out(&mut map, Rebalance::EvenOut { add, remove: vec![0] });
        check(&map);
        let share = 240 / (layout.matches('b').count() + 1);
        assert_eq!(map.partitions().filter(|(_, it)| it.home == 20).count(), share, "{layout}");
        carry_out(&mut map, Rebalance::Shuffle(10));
        check(&map);
        rebuild(&mut map, 1);
        check(&map);
        carry_out(&mut map, prefer(""));
        assert_eq!(racks_of_homes(&map), racks_of(&map, map.members().map(|it| it.info.id)));
    }
}

#[test]
fn a_preference_keeps_the_slot_map_short_with_more_racks_than_copies() {
    for (layout, count) in [("abcde".repeat(2), 3), ("abcd".repeat(3), 3), ("abcdefg".repeat(2), 5)]
    {
        let mut map = founded(nodes(&layout), 4096, count);
        for racks in ["ab", ""] {
            carry_out(&mut map, prefer(racks));
            let homes = Vec::from_iter(map.partitions().map(|(_, it)| it.home));
            let ranges = homes.chunk_by(|one, other| one == other).count();
            assert!(ranges <= 16 * layout.len(), "{layout} preferring {racks:?}: {ranges}");
        }
    }
}

fn preferring(racks: &str) -> World {
    let mut world = World::running_on(nodes("abcabc"), 8, Settings::default());
    world.rebalance(prefer(racks));
    assert_actives_settle_in(&mut world, &racks[..1]);
    world
}

#[test]
fn actives_go_to_the_second_rack_even_if_the_third_wins_the_election_and_then_return() {
    let mut world = preferring("ac");
    world.stalled.extend([2, 5]);
    world.run(300);
    [0, 3].into_iter().for_each(|node| world.kill(node));
    world.stalled.clear();
    world.run_until(500, World::all_serve);
    assert_eq!(world.actives_on(1) + world.actives_on(4), 8);
    assert_actives_settle_in(&mut world, "c");
    [0, 3].into_iter().for_each(|node| world.start(node));
    assert_actives_settle_in(&mut world, "a");
}

#[test]
fn a_rack_that_takes_over_is_not_compared_with_one_that_has_no_actives() {
    let mut world = World::running_on(nodes("abcabcabc"), 36, Settings::default());
    world.rebalance(prefer("ab"));
    assert_actives_settle_in(&mut world, "a");
    [0, 3, 6].into_iter().for_each(|node| world.kill(node));
    assert_actives_settle_in(&mut world, "b");
    world.loads = (0..36).map(|id| (id, FULL_LOAD / 100)).collect();
    let with_wait = |world: &World, node, ms| {
        (node, (world.load_on(node) * ms / (ms - 2), WeightCause::Requests))
    };
    world.capacities = [1, 4, 7].map(|node| with_wait(&world, node, 20)).into();
    world.applied.clear();
    world.run(10_000);
    assert_eq!(world.applied.iter().find(|it| matches!(it, Command::SetWeight { .. })), None);

    world.capacities.extend([with_wait(&world, 1, 150)]);
    world.run_until(5_000, |world| world.map.low_weight(1).is_some());
}

#[test]
fn a_tied_election_and_a_drain_go_straight_to_the_second_rack() {
    for (racks, second) in [("ab", [1, 4]), ("ac", [2, 5])] {
        let mut world = preferring(racks);
        world.write_rate = 0.0;
        // A new leader calls no node stable yet, so no later handover can hide a wrong choice.
        world.change_leader();
        world.run(200);
        world.kill(0);
        world.apply(Command::SetDrained { node: 3, drained: true });
        world.run(500);
        assert_eq!(second.map(|node| world.actives_on(node)).iter().sum::<usize>(), 8);
    }
}

#[test]
fn the_preference_can_change_while_a_rack_is_down() {
    let mut world = preferring("ab");
    [0, 3].into_iter().for_each(|node| world.kill(node));
    assert_actives_settle_in(&mut world, "b");
    assert_eq!(plan_rebalance(&world.map, &copies(5)), Err(PlanError::NotUp(0)));
    assert_eq!(world.rebalance(prefer("c")).copies_to_build, 0);
    assert_actives_settle_in(&mut world, "c");
}

#[test]
fn five_copies_on_48_nodes_are_even_with_few_peers_and_a_short_slot_map() {
    let mut map = founded(nodes(&"abc".repeat(16)), 4096, 5);
    for node in 0..48 {
        let teams = map.partitions_using(node).map(|id| map.partition(id).unwrap().all_copies());
        let teams = Vec::from_iter(teams);
        let peers = BTreeSet::from_iter(teams.iter().flatten()).len() - 1;
        assert!(teams.len() <= 450 && peers <= 16, "{} copies, {peers} peers", teams.len());
    }
    carry_out(&mut map, prefer("a"));
    let homes = Vec::from_iter(map.partitions().map(|(_, it)| it.home));
    assert!(homes.chunk_by(|a, b| a == b).count() <= 200);
}
