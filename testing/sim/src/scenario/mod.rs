//! Scripted runs: a given cluster, load and faults, timed by the simulator's clock.
//!
//! A scenario has production's settings, and every check of a random seed still runs. Its times do
//! not depend on how busy the real machine is, so a test can bound them tightly.

mod load;
mod outcome;

use anyhow::{Context, Result};
use braidstream_cluster::{Command, Map, PartitionStep, Rebalance, Step, plan_rebalance};
use braidstream_replication::{Millis, NodeId, PartitionId};

use self::load::Connection;
pub use self::load::Load;
pub(crate) use self::outcome::Reply;
pub use self::outcome::{Outcome, Traffic};
use crate::control::Control;
use crate::coverage::Reached;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::hardware::{Handicap, Rates};
use crate::machine::Death;
use crate::shape::Shape;
use crate::sites::Sites;
use crate::world::World;

const FORCING_INTERVAL: Millis = 1_000;

/// Times are in milliseconds from when the new cluster is first healthy, and its load starts.
///
/// ```
/// use braidstream_sim::{Fault, Load, Scenario};
///
/// let outcome = Scenario::new(3, 6)
///     .load(Load::writes(0..6))
///     .fault(500, Fault::Kill, 0, 2_000)
///     .run(1, 2_000)?;
/// assert!(outcome.loads[0].longest_gap() < 1_000);
/// # anyhow::Ok(())
/// ```
#[derive(Clone)]
pub struct Scenario {
    shape: Shape,
    loads: Vec<Load>,
    script: Vec<(Millis, NodeId, Action)>,
    preferred_racks: Option<Vec<String>>,
    forces_from: Millis,
    is_traced: bool,
}

#[derive(Clone, Copy)]
enum Action {
    Strike(Fault, Millis),
    SetRates(Rates),
    SetHandicap(Handicap),
    Cut { to: NodeId, duration: Millis },
    HandOver(PartitionId),
    Destroy,
}

impl Scenario {
    pub fn new(nodes: usize, partitions: usize) -> Self {
        let shape = Shape::production(nodes, partitions);
        Self {
            shape,
            loads: Vec::new(),
            script: Vec::new(),
            preferred_racks: None,
            forces_from: Millis::MAX,
            is_traced: false,
        }
    }

    /// The longest that a frame travels and that a sync takes. Each is 1 ms unless it is set here.
    pub fn delays(mut self, network: Millis, sync: Millis) -> Self {
        (self.shape.network_delay, self.shape.sync_delay) = (network, sync);
        self
    }

    /// Puts the nodes in the racks a, b and c, in turn, with these round trips from a to b, from a
    /// to c, and from b to c.
    pub fn sites(mut self, round_trips: [Millis; 3]) -> Self {
        self.shape.sites = Sites::Three(round_trips);
        self
    }

    /// Moves the actives to the first of these racks before the load starts.
    pub fn prefer_racks(self, racks: &[&str]) -> Self {
        Self { preferred_racks: Some(racks.iter().map(|&it| it.into()).collect()), ..self }
    }

    /// Three unless it is set here.
    pub fn copies(mut self, copies: usize) -> Self {
        self.shape.copies = copies;
        self
    }

    /// A partition's data is one value of its load, so the limit must be small to be reached.
    pub fn memory_limit(mut self, node: NodeId, bytes: u64) -> Self {
        self.shape.memory_limits[node as usize] = bytes;
        self
    }

    /// Adds clients. Each load has its own entry in [`Outcome::loads`].
    pub fn load(mut self, load: Load) -> Self {
        self.loads.push(load);
        self
    }

    /// A fault that needs a partition takes the node's first active. One that needs a second node
    /// takes another copy of that partition.
    pub fn fault(mut self, at: Millis, fault: Fault, node: NodeId, duration: Millis) -> Self {
        self.script.push((at, node, Action::Strike(fault, duration)));
        self
    }

    /// Holds back what one node sends to another on their link.
    pub fn cut(mut self, at: Millis, from: NodeId, to: NodeId, duration: Millis) -> Self {
        self.script.push((at, from, Action::Cut { to, duration }));
        self
    }

    /// Changes a node's bandwidth and disk rate, which are unlimited at first.
    pub fn rates(mut self, at: Millis, node: NodeId, rates: Rates) -> Self {
        self.script.push((at, node, Action::SetRates(rates)));
        self
    }

    pub fn handicap(mut self, at: Millis, node: NodeId, handicap: Handicap) -> Self {
        self.script.push((at, node, Action::SetHandicap(handicap)));
        self
    }

    /// Starts a handover of the partition to the node.
    pub fn hand_over(mut self, at: Millis, partition: PartitionId, node: NodeId) -> Self {
        self.script.push((at, node, Action::HandOver(partition)));
        self
    }

    /// The node comes back with an empty disk, even if that is more than its partitions can bear.
    pub fn destroy(mut self, at: Millis, node: NodeId) -> Self {
        self.script.push((at, node, Action::Destroy));
        self
    }

    /// From then on, an operator forces the elections that need it. The checks still allow no loss.
    pub fn force_elections(self, from: Millis) -> Self {
        Self { forces_from: from, ..self }
    }

    /// Prints every frame, map and reply.
    pub fn traced(self) -> Self {
        Self { is_traced: true, ..self }
    }

    /// The partitions whose active is on `node` at the start.
    pub fn actives_of(&self, node: NodeId) -> Vec<PartitionId> {
        let map = Control::new(&self.shape).map;
        map.partitions().filter(|(_, it)| it.home == node).map(|(id, _)| id).collect()
    }

    /// The nodes that hold a partition at the start, with its active first.
    pub fn copies_of(&self, partition: PartitionId) -> Vec<NodeId> {
        let map = Control::new(&self.shape).map;
        let entry = map.partition(partition).expect("it is in range");
        let mut copies = entry.assignment.copies.to_vec();
        copies.sort_by_key(|&node| node != entry.home);
        copies
    }

    /// Runs the script for `duration`, and then lifts every fault and lets the cluster come to
    /// rest. The seed picks the delays and the Raft leader. An error names a broken promise.
    pub fn run(&self, seed: u64, duration: Millis) -> Result<Outcome> {
        assert!(self.script.iter().all(|step| step.0 < duration), "the script outlasts the run");
        let mut world = World::new(Dice::new(seed), self.shape.clone(), self.is_traced);
        let outcome = self.run_in(&mut world, duration);
        outcome.with_context(|| format!("seed {seed} at {} ms", world.now))
    }

    fn run_in(&self, world: &mut World<false>, duration: Millis) -> Result<Outcome> {
        world.found();
        world.settle()?;
        if let preferred_racks @ Some(_) = self.preferred_racks.clone() {
            let request = Rebalance::SetPolicy { copies: None, preferred_racks };
            world.propose(plan_rebalance(&world.control.map, &request)?.into());
            world.run_for(1_000)?;
            world.settle()?;
        }
        let first_handovers = world.coverage.total(Reached::Handovers);
        let (start, first_elections) = (world.now, world.coverage.total(Reached::Elections));
        let mut connections = Connection::open_all(&self.loads, world);
        let mut outcome = Outcome::new(&self.loads, duration);
        world.replies = Some(Vec::new());
        for time in 0..duration {
            for &(_, node, action) in self.script.iter().filter(|step| step.0 == time) {
                act(world, node, action)?;
            }
            if time.checked_sub(self.forces_from).is_some_and(|it| it % FORCING_INTERVAL == 0)
                && let Some((_, controller)) = &world.control.leader
            {
                world.propose(controller.plan_force().command);
            }
            connections.iter_mut().try_for_each(|it| it.send_if_due(world))?;
            world.run_for(1)?;
            outcome.note_map(&world.control.map, time);
            let nodes = world.machines.iter().filter_map(|machine| machine.node());
            for node in nodes.filter(|node| node.cut_off_from().next().is_some()) {
                outcome.note_cut_off(node.identity().node, time);
            }
        }
        outcome.elections = world.coverage.total(Reached::Elections) - first_elections;
        outcome.handovers = world.coverage.total(Reached::Handovers) - first_handovers;
        // The faults stay while the last requests finish, or the slowest would go uncounted.
        let give_up_at = world.now + world.shape.node.answer_limit * 2;
        while !world.history.is_idle() && world.now < give_up_at {
            world.run_for(1)?;
        }
        outcome.note_traffic(&connections, world.replies.take().unwrap_or_default(), start);
        world.heal()?;
        world.finish()?;
        Ok(outcome)
    }
}

fn act(world: &mut World<false>, node: NodeId, action: Action) -> Result<()> {
    match action {
        Action::SetRates(rates) => world.machine(node).hardware.rates = rates,
        Action::SetHandicap(handicap) => world.machine(node).hardware.handicap = handicap,
        Action::Cut { to, duration } => world.cut(node, to, world.now + duration),
        Action::Destroy => (world.spoil_disk(node, Fault::EmptyDisk, Death::PowerLoss))
            .expect("any disk can be emptied"),
        Action::HandOver(partition) => {
            let epoch = world.control.map.assignment(partition).expect("it is in range").epoch;
            let step = Step::HandOver(Some(node));
            world.propose(Command::Steps(vec![PartitionStep { partition, epoch, step }]));
        }
        Action::Strike(fault, duration) => {
            let partition = first_active_on(&world.control.map, node).unwrap_or(0);
            let copies = &world.control.map.assignment(partition).expect("it is in range").copies;
            let other = copies.iter().copied().find(|&it| it != node).unwrap_or(node);
            trace!(world, "FAULT {fault} at node {node}, and maybe node {other}");
            (world.strike(fault, partition, [node, other], duration))
                .with_context(|| format!("{fault} cannot strike node {node} now"))?;
        }
    }
    Ok(())
}

fn first_active_on(map: &Map, node: NodeId) -> Option<PartitionId> {
    map.partitions().find(|(_, it)| it.last_active == Some(node)).map(|(id, _)| id)
}
