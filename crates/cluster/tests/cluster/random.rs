//! Random faults, moves and cancellations. The model checks every commit and every new active.

use std::collections::BTreeSet;

use braidstream_cluster::{
    Command, Rebalance, Settings, SlowCause, Slowness, Step, plan_rebalance,
};
use braidstream_replication::NodeId;
use rand::RngExt;

use crate::model::{Disk, LEADER, World, info};

/// Set `CONTROLLER_SEEDS` for a longer search.
const SEEDS: u64 = 150;

fn seeds() -> u64 {
    std::env::var("CONTROLLER_SEEDS").map_or(SEEDS, |count| count.parse().unwrap())
}

struct Schedule {
    world: World,
    backups: Vec<Disk>,
    /// The node whose disk last forgot. No other may, until it has caught up.
    forgetful: Option<NodeId>,
}

impl Schedule {
    fn run(seed: u64) -> World {
        Self::run_with(seed, |_| {})
    }

    fn run_with(seed: u64, also: fn(&mut World)) -> World {
        let settings = Settings {
            return_delay: 50,
            catch_up_cooldown: 20,
            handover_damping: 50,
            rebuild_delay: if seed.is_multiple_of(3) { 800 } else { 600_000 },
            ..Settings::default()
        };
        let nodes = 3 + (seed % 4) as NodeId;
        let mut world = World::new(nodes, 4, settings, seed);
        world.trouble = [0.02, 0.2, 0.45][world.rng.random_range(0..3)];
        (0..nodes).for_each(|node| world.start(node));
        let backups = vec![Disk::default(); world.nodes.len()];
        let mut schedule = Self { world, backups, forgetful: None };
        for _ in 0..120 {
            schedule.disturb();
            also(&mut schedule.world);
            let longest = [15, 100, 500][schedule.world.rng.random_range(0..3)];
            let pause = schedule.world.rng.random_range(0..longest);
            schedule.world.run(pause);
        }
        schedule.heal()
    }

    fn disturb(&mut self) {
        let world = &mut self.world;
        let count = world.nodes.len() as NodeId;
        let (node, other) = (world.rng.random_range(0..count), world.rng.random_range(0..count));
        match world.rng.random_range(0..24) {
            0..2 => world.kill(node),
            2 => world.ask_to_stop(node),
            3..5 => world.start(node),
            5..8 => start_the_dead(world),
            8 => world.cut(node, other),
            9 => world.cut(node, LEADER),
            10 => drop(world.frozen.insert(node)),
            11..13 => drop(world.stalled.insert(node)),
            13..15 => end_cuts_and_stalls(world),
            15 => world.change_leader(),
            16 => world.cancel_moves(),
            17 => request(world, Rebalance::Shuffle(1 + other as usize % 4)),
            18 => request(world, Rebalance::EvenOut { add: vec![info(node)], remove: vec![] }),
            19 => request(world, Rebalance::EvenOut { add: vec![], remove: vec![node] }),
            20 => self.backups[node as usize] = world.node(node).disk.clone(),
            21 => (0..count).for_each(|node| world.start(node)),
            _ => self.forget(node, other.is_multiple_of(3)),
        }
    }

    fn forget(&mut self, node: NodeId, everything: bool) {
        if self.forgetful.is_none_or(|last| last == node || has_caught_up(&self.world, last)) {
            let backup = &self.backups[node as usize];
            self.world.node(node).disk = if everything { Disk::default() } else { backup.clone() };
            self.world.start(node);
            self.forgetful = Some(node);
        }
    }

    fn heal(mut self) -> World {
        let world = &mut self.world;
        end_cuts_and_stalls(world);
        world.end_sickness();
        let drained = world.map.members().filter(|member| member.drained);
        for node in Vec::from_iter(drained.map(|member| member.info.id)) {
            world.apply(Command::SetDrained { node, drained: false });
        }
        world.trouble = 0.0;
        world.write_rate = 0.01;
        for node in 0..world.nodes.len() as NodeId {
            let is_member = world.map.member(node).is_some();
            if is_member && world.process(node).is_none_or(|process| process.stopping) {
                world.start(node);
            }
        }
        world.run(1500);
        // Removing a node and adding it again takes a restart.
        start_the_superseded(world);
        world.run(500);
        world.settle();
        self.world
    }
}

fn has_caught_up(world: &World, node: NodeId) -> bool {
    let disk = &world.nodes[node as usize].disk;
    let mut held = world.map.partitions().filter(|(_, entry)| entry.assignment.is_held_by(node));
    held.all(|(id, _)| disk.get(&id).is_some_and(|copy| copy.proven))
}

fn start_the_dead(world: &mut World) {
    for node in 0..world.nodes.len() as NodeId {
        if world.process(node).is_none() {
            world.start(node);
        }
    }
}

fn start_the_superseded(world: &mut World) {
    for node in 0..world.nodes.len() as NodeId {
        let registered = world.map.member(node).map(|member| member.incarnation);
        if registered != world.process(node).map(|process| process.incarnation) {
            world.start(node);
        }
    }
}

fn end_cuts_and_stalls(world: &mut World) {
    world.cuts.clear();
    world.frozen.clear();
    world.stalled.clear();
}

fn request(world: &mut World, request: Rebalance) {
    if let Ok(plan) = plan_rebalance(&world.map, &request) {
        world.apply(plan.into());
    }
}

#[test]
fn random_faults_lose_no_committed_record_and_heal_by_themselves() {
    let mut reached = BTreeSet::new();
    for seed in 0..seeds() {
        println!("seed {seed}");
        for command in Schedule::run(seed).applied {
            let Command::Steps(steps) = command else { continue };
            reached.extend(steps.iter().map(|step| match step.step {
                Step::Raise => "raise",
                Step::Readmit(_) => "readmit",
                Step::HandOver(Some(_)) => "handover",
                Step::HandOver(None) => "withdrawal",
                Step::EndJoint => "end of joint phase",
                Step::UndoJoint => "return from joint phase",
                _ => "other",
            }));
        }
    }
    assert_eq!(reached.len(), 7, "only reached {reached:?}");
}

/// Marks are also set and cleared for no reason, since a wrong suspicion may cost only time (F6).
fn suspect_or_drain(world: &mut World) {
    let node = world.rng.random_range(0..world.nodes.len() as NodeId);
    let incarnation = world.map.member(node).map_or(0, |member| member.incarnation);
    let slowness = Slowness { cause: SlowCause::Disk, delay_ms: 1000, peers_ms: 1 };
    match world.rng.random_range(0..12) {
        0..2 => world.apply(Command::SetSlow { node, incarnation, slow: Some(slowness) }),
        2..4 => world.apply(Command::SetSlow { node, incarnation, slow: None }),
        4 => world.hang_disk(node),
        5..7 => world.end_sickness(),
        7 => world.apply(Command::SetDrained { node, drained: true }),
        8 => world.apply(Command::SetDrained { node, drained: false }),
        _ => {}
    }
}

#[test]
fn suspicions_and_drains_among_random_faults_lose_no_committed_record() {
    for seed in 0..seeds() {
        println!("seed {seed}");
        Schedule::run_with(seed, suspect_or_drain);
    }
}

fn change_copies(world: &mut World) {
    if world.rng.random_ratio(1, 3) {
        let copies = Some(if world.map.policy().copies == 3 { 5 } else { 3 });
        request(world, Rebalance::SetPolicy { copies, preferred_racks: None });
    }
}

#[test]
fn changes_of_the_copy_count_among_random_faults_lose_no_committed_record() {
    let mut reached = BTreeSet::new();
    // These seeds have five or six nodes.
    for seed in (0..seeds()).filter(|seed| seed % 4 >= 2) {
        println!("seed {seed}");
        let mut world = Schedule::run_with(seed, change_copies);
        let copies = world.map.policy().copies.min(world.map.members().count());
        world.run_until(10_000, |world| {
            world.map.partitions().all(|(_, it)| it.assignment.holders().len() == copies)
        });
        reached.insert(copies);
    }
    assert!(reached.is_superset(&[3, 5].into()), "only reached {reached:?}");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Schedule::run(7).applied, Schedule::run(7).applied);
}

#[test]
#[should_panic(expected = "lost a committed record")]
fn the_model_notices_when_two_disks_forget_at_once() {
    let mut world = World::running(3, 1);
    let backups = [world.node(0).disk.clone(), world.node(1).disk.clone()];
    world.stalled.insert(2);
    world.run(500);
    for (node, backup) in (0..).zip(backups) {
        world.node(node).disk = backup;
        world.start(node);
    }
    world.run(500);
}
