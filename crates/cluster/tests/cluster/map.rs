//! Commands that come late, twice, or with bad contents.

use std::collections::BTreeSet;

use braidstream_cluster::{
    Command, CommandError, Lineage, LineageId, Map, MemberState, NodeInfo, PartitionStep,
    Rebalance, Step, voters,
};
use braidstream_replication::{Appointment, NodeId};

use crate::model::{TICK, World, info, new_map};

fn register(node: NodeId, token: u64, replaces: u64) -> Command {
    Command::Register { info: info(node), token, replaces }
}

fn set_state(map: &mut Map, node: NodeId, state: MemberState) {
    let revision = map.member(node).unwrap().revision;
    map.apply(&Command::SetState { node, revision, state }).unwrap();
}

#[test]
fn a_bad_bootstrap_is_refused_with_its_cause() {
    let refusal = |members: &[NodeInfo], partitions| {
        let command = Command::Bootstrap { members: members.to_vec(), partitions };
        Map::default().apply(&command).unwrap_err()
    };
    assert_eq!(refusal(&[], 1), CommandError::NoMembers);
    assert_eq!(refusal(&[info(0)], 0), CommandError::PartitionCount(0));
    assert_eq!(refusal(&[info(0)], 16_385), CommandError::PartitionCount(16_385));
    assert_eq!(refusal(&[info(0), info(0)], 1), CommandError::IdTaken(0));
    let twin = NodeInfo { id: 1, ..info(0) };
    assert!(matches!(refusal(&[info(0), twin], 1), CommandError::AddressTaken { owner: 0, .. }));
}

#[test]
fn a_repeated_registration_keeps_its_incarnation() {
    let mut map = new_map(vec![info(0)], 1);
    map.apply(&register(0, 77, 0)).unwrap();
    let before = map.clone();
    map.apply(&register(0, 77, 0)).unwrap();
    assert_eq!(map.incarnation_of(0, 77), Some(1));
    assert_eq!(map.changed_since(&before).count(), 0);
}

#[test]
fn a_dead_process_cannot_displace_its_successor() {
    let (dead, live) = (1, 2);
    let mut map = new_map(vec![info(0)], 1);
    map.apply(&register(0, dead, 0)).unwrap();
    assert_eq!(
        map.apply(&register(0, live, 0)),
        Err(CommandError::StaleIncarnation { current: 1 })
    );
    map.apply(&register(0, live, 1)).unwrap();
    assert!(map.apply(&register(0, dead, 0)).is_err());
    assert_eq!(map.incarnation_of(0, live), Some(2));
}

#[test]
fn a_late_readmission_does_not_admit_a_copy_that_has_restarted() {
    let mut world = World::running(3, 1);
    world.stalled.insert(2);
    world.start(2);
    world.run(100);
    let copy = Appointment { node: 2, incarnation: world.map.member(2).unwrap().incarnation };
    let epoch = world.partition(0).assignment.epoch;
    world.node(2).disk.clear();
    world.start(2);
    world.run(100);
    world.apply(Command::Steps(vec![PartitionStep {
        partition: 0,
        epoch,
        step: Step::Readmit(copy),
    }]));
    assert_eq!(world.partition(0).assignment.epoch, epoch);
    assert!(!world.partition(0).assignment.counts(2));
}

#[test]
fn the_result_of_one_election_does_not_decide_the_next() {
    let mut world = World::running(3, 1);
    let epoch = world.partition(0).assignment.epoch;
    let active = world.partition(0).assignment.active.unwrap();
    let late = Step::Publish { active, excluded: Default::default() };
    let steps = [Step::Raise, late].map(|step| PartitionStep { partition: 0, epoch, step });
    world.apply(Command::Steps(steps.to_vec()));
    assert_eq!(world.partition(0).active(), None);
}

#[test]
fn replaying_old_commands_moves_nothing() {
    let mut world = World::running(5, 10);
    world.rebalance(Rebalance::Shuffle(4));
    world.run(30);
    world.start(1);
    world.settle();
    let mut map = world.map.clone();
    world.applied.iter().for_each(|command| drop(map.apply(command)));
    for (id, partition) in map.partitions() {
        let (now, before) = (&partition.assignment, &world.partition(id).assignment);
        assert_eq!((now.active, now.holders()), (before.active, before.holders()));
    }
    assert!(!map.members_changed_since(&world.map));
}

#[test]
fn a_death_changes_exactly_the_partitions_of_that_node() {
    let mut world = World::running(8, 200);
    let before = world.map.clone();
    set_state(&mut world.map, 3, MemberState::Down);
    let held = before.partitions().filter(|(_, entry)| entry.assignment.is_held_by(3));
    assert!(world.map.changed_since(&before).map(|(id, _)| id).eq(held.map(|(id, _)| id)));
}

#[test]
fn a_map_survives_serialisation() {
    let mut world = World::running(5, 100);
    world.rebalance(Rebalance::Shuffle(10));
    world.run(30);
    let json = serde_json::to_string(&world.map).unwrap();
    assert_eq!(serde_json::to_string(&serde_json::from_str::<Map>(&json).unwrap()).unwrap(), json);
    let copy: Map = rmp_serde::from_slice(&rmp_serde::to_vec_named(&world.map).unwrap()).unwrap();
    assert_eq!(copy, world.map);
    assert_eq!(copy.changed_since(&world.map).count(), 0);
}

#[test]
fn only_a_live_node_replaces_a_lost_voter() {
    let mut map = World::running(6, 1).map;
    let first = voters(&map, &BTreeSet::new());
    assert_eq!(first, (0..5).collect());
    set_state(&mut map, 2, MemberState::Down);
    assert_eq!(voters(&map, &first), first);
    set_state(&mut map, 2, MemberState::Lost);
    assert_eq!(voters(&map, &first), [0, 1, 3, 4, 5].into());
    set_state(&mut map, 5, MemberState::Down);
    assert_eq!(voters(&map, &first), first);
}

#[test]
fn a_share_is_not_planned_while_every_member_is_lost_or_leaving() {
    let mut world = World::running(3, 4);
    set_state(&mut world.map, 0, MemberState::Lost);
    set_state(&mut world.map, 0, MemberState::Up);
    (0..3).for_each(|node| set_state(&mut world.map, node, MemberState::Lost));
    assert!(world.map.is_share_owed());
    world.change_leader();
    world.run(TICK);
    assert_eq!(world.map.move_counts().remaining(), 0);
    (0..3).for_each(|node| world.start(node));
    world.settle();
    assert!(world.all_serve());
}

#[test]
fn voters_are_spread_over_racks() {
    let racked = |id| NodeInfo { rack: Some(format!("rack{}", id / 4)), ..info(id) };
    let map = new_map((0..12).map(racked).collect(), 1);
    assert_eq!(voters(&map, &BTreeSet::new()), [0, 1, 4, 5, 8].into());
}

#[test]
fn a_late_stop_does_not_stop_a_node_that_was_removed_and_added_again() {
    let mut world = World::running(4, 1);
    let revision = world.map.member(3).unwrap().revision;
    world.rebalance(Rebalance::EvenOut { add: vec![], remove: vec![3] });
    world.run_until(5_000, |world| world.map.member(3).is_none());
    world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![] });
    world.start(3);
    world.settle();
    let late = Command::SetState { node: 3, revision, state: MemberState::Stopped };
    assert_eq!(world.map.apply(&late), Err(CommandError::Stale));
}

#[test]
fn only_a_move_changes_an_address_and_only_that_of_a_stopped_node() {
    let mut map = World::running(3, 1).map;
    let at = |host| NodeInfo { id: 0, ..info(host) };
    let replaces = map.member(0).unwrap().incarnation;
    let register_at = |host| Command::Register { info: at(host), token: 99, replaces };
    assert_eq!(map.apply(&register_at(7)), Err(CommandError::WrongAddress(0)));
    assert_eq!(map.apply(&Command::Move(at(7))), Err(CommandError::StillUp(0)));

    set_state(&mut map, 0, MemberState::Down);
    let onto_a_peer = map.apply(&Command::Move(at(1)));
    assert!(matches!(onto_a_peer, Err(CommandError::AddressTaken { owner: 1, .. })));
    map.apply(&Command::Move(at(7))).unwrap();
    assert_eq!(map.apply(&register_at(0)), Err(CommandError::WrongAddress(0)));
    map.apply(&register_at(7)).unwrap();
}

#[test]
fn a_heartbeat_from_before_a_move_does_not_bring_the_node_back() {
    let mut world = World::running(3, 1);
    world.apply(Command::RaiseClusterVersion(2));
    world.frozen.insert(0);
    world.run_until(3000, |world| !world.map.is_alive(0));
    world.run(500);
    world.holds_proposals = true;
    world.frozen.clear();
    world.run(100);
    world.frozen.insert(0);
    world.apply(Command::Move(NodeInfo { id: 0, ..info(7) }));
    world.holds_proposals = false;
    for _ in 0..100 {
        world.tick();
        assert!(!world.map.is_alive(0));
    }
}

/// Three members, of which nodes 0 and 1 are dead, and so can be moved.
fn with_movable_members(version: u32) -> Map {
    let mut map = World::running(3, 1).map;
    map.apply(&Command::RaiseClusterVersion(version)).unwrap();
    (0..2).for_each(|node| set_state(&mut map, node, MemberState::Down));
    map
}

fn move_in_turn(map: &mut Map, id: NodeId, hosts: std::ops::Range<NodeId>) {
    hosts.for_each(|host| map.apply(&Command::Move(NodeInfo { id, ..info(host) })).unwrap());
}

/// What these members call in these rounds.
fn called(map: &Map, callers: &[NodeId], rounds: std::ops::Range<usize>) -> usize {
    let calls = rounds.flat_map(|round| callers.iter().map(move |&caller| (caller, round)));
    let mut addresses = map.abandoned_addresses();
    addresses.extend(calls.flat_map(|(caller, round)| map.older_addresses(caller, round)));
    addresses.len()
}

#[test]
fn an_address_that_a_node_left_is_watched_however_many_moves_follow() {
    let mut map = with_movable_members(3);
    move_in_turn(&mut map, 1, 10..266);
    for round in 0..3 {
        assert_eq!(called(&map, &[0, 1, 2], round..round + 1), 256);
    }
    move_in_turn(&mut map, 1, 266..650);
    assert_eq!(called(&map, &[2], 0..1), 3 * 64);
    assert_eq!(called(&map, &[2], 5..14), 640);

    let survivors = Vec::from_iter(map.members().map(|it| it.info.clone()));
    let recovered = |replaces: &[u64]| {
        let replaces = replaces.iter().copied().map(LineageId).collect();
        let mut map = map.clone();
        map.recover(Lineage { replaces, ..Lineage::new(LineageId(2)) }, &survivors, 1 << 40);
        called(&map, &[2], 0..9)
    };
    assert_eq!((recovered(&[1]), recovered(&[])), (640, 0));
}

#[test]
fn a_map_that_nodes_of_0_7_0_share_keeps_what_theirs_does() {
    let mut map = with_movable_members(2);
    move_in_turn(&mut map, 1, 10..80);
    restart(&mut map, 2, 1..3);
    assert_eq!(called(&map, &[2], 0..9), 64);
    assert!(map.registrations().is_empty() && map.provenance(2).is_none());
}

fn restart(map: &mut Map, node: NodeId, tokens: std::ops::Range<u64>) {
    for token in tokens {
        let member = map.member(node).unwrap();
        let (info, replaces) = (member.info.clone(), member.incarnation);
        map.apply(&Command::Register { info, token: 1000 + token, replaces }).unwrap();
    }
}

/// Whether `cluster` disowns the folder of node 2, which last served in `served`.
fn disowns(cluster: &Map, served: &Map) -> bool {
    cluster.registrations().disown(&served.provenance(2).unwrap(), cluster.departures())
}

#[test]
fn a_folder_is_disowned_if_it_or_a_peer_registered_apart_from_the_cluster() {
    let snapshot = with_movable_members(3);
    let mut real = snapshot.clone();
    move_in_turn(&mut real, 1, 10..11);
    for restarts in [0, 1, 3] {
        let mut real = real.clone();
        [0, 2].into_iter().for_each(|node| restart(&mut real, node, 0..restarts));
        assert!(!disowns(&real, &snapshot));
        for node in [0, 2] {
            let mut fork = snapshot.clone();
            restart(&mut fork, node, 50..51);
            assert!(disowns(&real, &fork) && !disowns(&fork, &real));
        }
    }
}

#[test]
fn a_folder_is_known_until_its_node_or_the_newest_member_has_started_16_times() {
    let mut old = with_movable_members(3);
    restart(&mut old, 0, 0..1);
    let moved = |map: &Map| {
        let mut map = map.clone();
        move_in_turn(&mut map, 1, 10..11);
        map
    };
    for node in [0, 2] {
        let mut real = old.clone();
        restart(&mut real, 0, 1..16);
        restart(&mut real, 2, 0..15);
        assert!(!disowns(&moved(&real), &old));
        restart(&mut real, node, 16..17);
        assert!(disowns(&moved(&real), &old) && !disowns(&real, &old));
    }
}

#[test]
fn a_folder_is_known_until_16_nodes_that_started_after_its_newest_are_removed_too() {
    let mut real = crate::placement::cluster((0..20).map(info).collect(), 1);
    real.apply(&Command::RaiseClusterVersion(3)).unwrap();
    restart(&mut real, 2, 0..1);
    restart(&mut real, 3, 0..1);
    let old = real.clone();
    for node in 3..20 {
        restart(&mut real, node, 1..2);
        let (add, remove) = (Vec::new(), vec![node]);
        crate::placement::carry_out(
            &mut real,
            braidstream_cluster::Rebalance::EvenOut { add, remove },
        );
        assert_eq!(disowns(&real, &old), node == 19, "{node}");
    }
}

#[test]
fn a_foreign_registration_is_noticed_however_often_its_node_has_started_since() {
    let (mut real, mut fork) = (with_movable_members(3), with_movable_members(3));
    restart(&mut fork, 0, 500..501);
    restart(&mut real, 0, 0..100);
    move_in_turn(&mut real, 1, 10..11);
    assert!(disowns(&real, &fork));
}

#[test]
#[should_panic(expected = "known limit:")]
fn an_address_that_a_node_left_under_0_6_0_is_watched_after_the_upgrade() {
    let mut map = World::running(3, 1).map;
    assert!(map.cluster_version() < 2);
    set_state(&mut map, 0, MemberState::Down);
    map.apply(&Command::Move(NodeInfo { id: 0, ..info(7) })).unwrap();
    map.apply(&Command::RaiseClusterVersion(2)).unwrap();
    let is_watched = map.abandoned_addresses().contains(&(0, info(0).control_address));
    assert!(is_watched, "known limit: nobody would fence an old machine there");
}
