//! Any layout outlasts the loss of any one rack, or says that it would not.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{
    Command, Controller, Map, MemberState, NodeInfo, Rebalance, Settings, forecast, plan_rebalance,
    rack_risks, voters,
};
use braidstream_replication::NodeId;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::info;
use crate::placement::{carry_out, cluster, take_steps};

pub const EVEN_OUT: Rebalance = Rebalance::EvenOut { add: Vec::new(), remove: Vec::new() };

pub fn in_rack(id: NodeId, rack: char) -> NodeInfo {
    NodeInfo { rack: Some(rack.into()), ..info(id) }
}

/// One letter for each node's rack.
pub fn nodes(racks: &str) -> Vec<NodeInfo> {
    (0..).zip(racks.chars()).map(|(id, rack)| in_rack(id, rack)).collect()
}

fn set_state(map: &mut Map, node: NodeId, state: MemberState) {
    let revision = map.member(node).unwrap().revision;
    map.apply(&Command::SetState { node, revision, state }).unwrap();
}

/// A new Raft group begins with the first five founders.
fn first_voters(map: &Map) -> BTreeSet<NodeId> {
    map.members().map(|member| member.info.id).take(5).collect()
}

fn copies_on_nodes(map: &Map) -> Vec<usize> {
    let on = |node| map.partitions().filter(|(_, it)| it.assignment.is_held_by(node)).count();
    map.members().map(|member| on(member.info.id)).collect()
}

/// Lets the leader choose its voters, and then tries out the loss of each rack.
fn check(map: &Map, group: &mut BTreeSet<NodeId>, case: &str) {
    *group = voters(map, group);
    assert_eq!(voters(map, group), *group, "{case}: the voters keep changing");
    let mut racks: BTreeMap<String, Vec<NodeId>> = BTreeMap::new();
    for member in map.members().filter(|member| member.state == MemberState::Up) {
        racks.entry(member.info.rack.clone().unwrap()).or_default().push(member.info.id);
    }
    let (members, group) = (racks.values().flatten().count(), Vec::from_iter(group.clone()));
    let risks = rack_risks(map, &group);
    for (rack, lost) in &racks {
        let stops =
            |all: &[NodeId]| all.iter().filter(|id| lost.contains(id)).count() * 2 >= all.len();
        let is_served =
            !stops(&group) && !map.partitions().any(|(_, it)| stops(&it.assignment.copies));
        assert!(is_served || racks.len() < 3, "{case}: rack {rack}, voters {group:?}");
        let has_time = lost.len() * 2 < members;
        let is_named = risks.iter().any(|risk| risk.rack == *rack);
        assert_eq!(is_named, !(is_served && has_time), "{case}: rack {rack}");
    }
}

/// Loses a node for so long that its copies are rebuilt.
pub fn rebuild(map: &mut Map, node: NodeId) {
    set_state(map, node, MemberState::Lost);
    for command in Controller::new(Settings::default(), map.clone(), 0).poll(0) {
        if let Command::Rebalance(plan) = command {
            take_steps(map, &plan);
        }
    }
}

#[test]
fn any_layout_outlasts_any_rack_through_any_change_of_members() {
    for seed in 0..138 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (size, rack_count) = (3 + seed as NodeId % 46, rng.random_range(3..=7));
        // The lower of two draws makes the racks unequal.
        let rack = |rng: &mut ChaCha8Rng| {
            let draws = [0; 2].map(|_| rng.random_range(0..rack_count));
            char::from(b'a' + if seed % 2 == 0 { draws[0] } else { draws[0].min(draws[1]) })
        };
        let layout = String::from_iter((3..size).map(|_| rack(&mut rng))) + "abc";
        let mut map = cluster(nodes(&layout), 200);
        let mut group = first_voters(&map);
        check(&map, &mut group, &layout);
        assert_eq!(plan_rebalance(&map, &EVEN_OUT).unwrap().moves, [], "{layout}");
        let foreseen = forecast(nodes(&layout), 200, 3).unwrap().rack_risks;
        assert_eq!(foreseen, rack_risks(&map, &Vec::from_iter(group.clone())), "{layout}");
        for change in 0..6 {
            let case = format!("seed {seed}, change {change}");
            let ids: Vec<NodeId> = map.members().map(|member| member.info.id).collect();
            if ids.len() > 3 && rng.random_ratio(1, 3) {
                let node = ids[rng.random_range(0..ids.len())];
                rebuild(&mut map, node);
                group.remove(&node);
                check(&map, &mut group, &case);
                set_state(&mut map, node, MemberState::Up);
                carry_out(&mut map, EVEN_OUT);
            } else {
                let new_ids = (0..rng.random_range(0..4)).map(|it| 100 + change * 4 + it);
                let add: Vec<_> = new_ids.map(|id| in_rack(id, rack(&mut rng))).collect();
                let leaving = rng.random_range(0..4).min(ids.len() + add.len() - 3);
                let remove = ids.into_iter().sample(&mut rng, leaving);
                carry_out(&mut map, Rebalance::EvenOut { add, remove });
            }
            check(&map, &mut group, &case);
        }
    }
}

#[test]
fn a_first_layout_is_as_even_as_its_racks_allow() {
    for (layout, fewest, most) in [
        ("abcabcab", 1365, 2048),
        ("aaabbbcc", 1365, 2048),
        ("abcab", 2048, 4096),
        ("aabbccd", 1755, 1756),
        ("aaabbb", 2048, 2048),
        (&("a".repeat(20) + &"b".repeat(20) + &"c".repeat(8)), 200, 520),
    ] {
        let map = cluster(nodes(layout), 4096);
        let copies = copies_on_nodes(&map);
        assert!(copies.iter().all(|it| (fewest..=most).contains(it)), "{layout}: {copies:?}");
        assert_eq!(plan_rebalance(&map, &EVEN_OUT).unwrap().moves, [], "{layout}");
    }
}

#[test]
fn no_live_voter_is_dropped_while_another_is_dead() {
    let mut map = cluster(nodes("aaabc"), 1);
    let all = first_voters(&map);
    assert_eq!(voters(&map, &all), [0, 3, 4].into());
    [3, 4].into_iter().for_each(|node| set_state(&mut map, node, MemberState::Down));
    assert_eq!(voters(&map, &all), all);
}
