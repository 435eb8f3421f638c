//! An ideal log in place of Raft. Its leader runs the real controller, and every message to or
//! from it may be late, lost or repeated.

use anyhow::Result;
use braidstream_cluster::{
    CLUSTER_VERSION, Command, Controller, Heartbeat, HeartbeatReply, Map, Partition, first_layout,
};
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::coverage::Reached;
use crate::machine::{Process, ProcessEvent, ProcessId};
use crate::shape::Shape;
use crate::world::{Event, NEVER, World};

pub struct Control {
    /// With every committed command applied.
    pub map: Map,
    /// When the last proposal to change the time base arrives.
    pub time_base_is_set_by: Millis,
    pub leader: Option<(NodeId, Controller)>,
    poll_at: Millis,
}

#[derive(Clone)]
pub enum ControlEvent {
    Proposal(Command),
    Heartbeat(ProcessId, Box<Heartbeat>),
    /// The leader's own state machine has got this far.
    Applied(Map),
    ConnectionLost(NodeId),
    Poll,
    ElectLeader,
}

impl Control {
    pub fn new(shape: &Shape) -> Self {
        let members =
            Vec::from_iter((0..shape.members as NodeId).map(|it| shape.sites.node_info(it)));
        let mut map = Map::default();
        let layout = first_layout(&members, shape.partitions, shape.copies);
        map.apply(&Command::Found { members, layout }).expect("the shape is a valid cluster");
        let version = CLUSTER_VERSION - u32::from(shape.starts_upgrading);
        map.apply(&Command::RaiseClusterVersion(version)).expect("it cannot fail");
        Self { time_base_is_set_by: 0, map, leader: None, poll_at: NEVER }
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// The delay of each time that a message arrives.
    fn draw_deliveries(&mut self) -> impl Iterator<Item = Millis> + use<DURABLE> {
        let usual = self.dice.up_to(self.shape.control_delay);
        let mut deliveries = [Some(usual), None];
        if self.is_storming && self.dice.percent(self.shape.control_trouble_percent) {
            let late = Some(self.dice.spread(&[100, 400, 2_000]) / self.shape.pace);
            deliveries = self.dice.pick(&[[None, None], [late, None], [Some(usual), late]]);
        }
        deliveries.into_iter().flatten()
    }

    fn send_to_leader(&mut self, event: &ControlEvent, distance: Millis) {
        for delay in self.draw_deliveries().map(|it| it + distance) {
            if let ControlEvent::Proposal(Command::SetTimeBase { .. }) = event {
                self.control.time_base_is_set_by =
                    self.control.time_base_is_set_by.max(self.now + delay);
            }
            self.schedule(delay, Event::Control(event.clone()));
        }
    }

    pub fn propose(&mut self, command: Command) {
        // A commit needs another site, which may have to be the farthest.
        self.send_to_leader(
            &ControlEvent::Proposal(command),
            self.shape.sites.longest_round_trip(),
        );
    }

    fn distance_to_leader(&self, node: NodeId) -> Millis {
        self.control
            .leader
            .as_ref()
            .map_or(0, |&(leader, _)| self.shape.sites.one_way(node, leader))
    }

    fn reaches_leader(&self, node: NodeId) -> bool {
        self.control.leader.is_some()
            && self.now >= self.machines[node as usize].control_is_cut_until
    }

    fn offer_map(&mut self, id: ProcessId) {
        for delay in self.draw_deliveries() {
            let delay = delay + self.distance_to_leader(id.node);
            self.schedule(delay, Event::Process(id, ProcessEvent::Map(self.control.map.clone())));
        }
    }

    pub fn register(&mut self, process: &Process<DURABLE>) {
        let ProcessId { node, token } = process.id;
        if !self.reaches_leader(node) {
            return;
        }
        if process.map.version() < self.control.map.version() {
            self.offer_map(process.id);
        }
        if let Some(member) = process.map.member(node) {
            let replaces = member.incarnation;
            if process.map.incarnation_of(node, token).is_none() {
                self.machine(node).predecessor = replaces;
            }
            self.machine(node).boot_record.succession.prepare(&process.map, node, token);
            self.propose(Command::Register {
                info: self.shape.sites.node_info(node),
                token,
                replaces,
            });
        }
    }

    pub fn send_heartbeat(&mut self, process: &Process<DURABLE>, heartbeat: Heartbeat) {
        if self.reaches_leader(process.id.node) {
            let distance = self.distance_to_leader(process.id.node);
            self.send_to_leader(&ControlEvent::Heartbeat(process.id, heartbeat.into()), distance);
            if process.map.version() < self.control.map.version() {
                self.offer_map(process.id);
            }
        }
    }

    pub fn depose_leader_on(&mut self, node: NodeId) {
        if self.control.leader.as_ref().is_some_and(|&(leader, _)| leader == node) {
            let interregnum = self.dice.spread(&[20, 300]) / self.shape.pace;
            self.depose_leader(interregnum);
        }
    }

    pub fn depose_leader(&mut self, interregnum: Millis) {
        self.control.leader = None;
        self.schedule(interregnum, Event::Control(ControlEvent::ElectLeader));
    }

    pub fn handle_control_event(&mut self, event: ControlEvent) -> Result<()> {
        let Some((leader, controller)) = &mut self.control.leader else {
            if matches!(event, ControlEvent::ElectLeader) {
                self.elect_leader();
            }
            return Ok(());
        };
        let now = self.machines[*leader as usize].clock.monotonic(self.now);
        match event {
            ControlEvent::Proposal(command) => return self.apply(&command),
            ControlEvent::Heartbeat(from, heartbeat) => {
                let reply = controller.handle_heartbeat(*heartbeat, now);
                if reply != HeartbeatReply::default() {
                    for delay in self.draw_deliveries() {
                        let event = ProcessEvent::HeartbeatReply(reply.clone());
                        self.schedule(delay, Event::Process(from, event));
                    }
                }
            }
            ControlEvent::Applied(map) => controller.handle_map(map, now),
            ControlEvent::ConnectionLost(node) => controller.handle_connection_lost(node),
            ControlEvent::Poll if self.now == self.control.poll_at => self.control.poll_at = NEVER,
            ControlEvent::Poll | ControlEvent::ElectLeader => return Ok(()),
        }
        self.poll_controller();
        Ok(())
    }

    fn elect_leader(&mut self) {
        let node = self.dice.index(self.machines.len()) as NodeId;
        let machine = &self.machines[node as usize];
        if machine.process.is_none() || machine.paused_until > self.now {
            return self.depose_leader(2);
        }
        trace!(self, "node {node} leads");
        let (settings, map) = (self.shape.controller.clone(), self.control.map.clone());
        let now = machine.clock.monotonic(self.now);
        self.control.leader = Some((node, Controller::new(settings, map, now)));
        self.control.poll_at = NEVER;
        self.poll_controller();
    }

    fn poll_controller(&mut self) {
        let Some((leader, controller)) = &mut self.control.leader else { return };
        let now = self.machines[*leader as usize].clock.monotonic(self.now);
        let mut commands = controller.poll(now);
        if self.control.map.cluster_version() < CLUSTER_VERSION
            && self.now > self.shape.duration / 2
        {
            commands.push(Command::RaiseClusterVersion(CLUSTER_VERSION));
        }
        let poll_at = self.now.saturating_add(controller.next_poll().saturating_sub(now).max(1));
        if poll_at < self.control.poll_at {
            self.control.poll_at = poll_at;
            self.schedule(poll_at - self.now, Event::Control(ControlEvent::Poll));
        }
        commands.into_iter().for_each(|command| self.propose(command));
    }

    fn apply(&mut self, command: &Command) -> Result<()> {
        let older = self.control.map.clone();
        if self.control.map.apply(command).is_err() {
            return Ok(());
        }
        let map = self.control.map.clone();
        trace!(self, "map {}: {command:?}", map.version());
        self.coverage.count_if(matches!(command, Command::Forget { .. }), Reached::NodesRemoved);
        let is_slow = matches!(command, Command::SetSlow { slow: Some(_), .. });
        self.coverage.count_if(is_slow, Reached::NodesCalledSlow);
        self.coverage.count_if(map.clock_lag() > older.clock_lag(), Reached::LagsRaised);
        self.history.times.check_lag(map.clock_lag(), map.counted().count())?;
        self.count_wrong_clocks();
        // Members that are lost can leave the rebooted ones a majority.
        if older.counted().any(|it| !map.counts(it.info.id)) {
            self.allow_for_a_frozen_survivor();
        }
        self.note_full_holders();
        for (id, after) in map.changed_since(&older) {
            let before = older.partition(id).expect("partitions stay");
            self.note_change(id, before, after);
            self.ledgers[usize::from(id)].check_decision(&before.assignment, &after.assignment)?;
        }
        for node in self.node_ids() {
            if let Some(process) = &self.machines[node as usize].process
                && self.reaches_leader(node)
            {
                self.offer_map(process.id);
            }
        }
        let delay = self.dice.up_to(self.shape.control_delay);
        self.schedule(delay, Event::Control(ControlEvent::Applied(map)));
        Ok(())
    }

    fn note_change(&mut self, id: PartitionId, before: &Partition, after: &Partition) {
        trace!(self, "p{id} is {:?}", after.assignment);
        let (old, new) = (&before.assignment, &after.assignment);
        let is_election = old.active.is_none() && new.active.is_some();
        let has_moved = before.is_joint() && new.copies == old.next_copies;
        let is_readmission = old.active == new.active
            && old.copies == new.copies
            && new.excluded.len() < old.excluded.len();
        let is_unproven = is_election && !self.ledgers[usize::from(id)].had_proven_majority(new);
        for (happened, kind) in [
            (is_election, Reached::Elections),
            (is_election && new.copies.len() == 5, Reached::ElectionsOfFiveCopies),
            (is_election && self.shape.members > 9, Reached::ElectionsAmongTenNodesOrMore),
            (is_unproven && new.epoch > 1, Reached::ElectionsWithoutAProvenMajority),
            (is_readmission, Reached::Readmissions),
            (old.handover_to.is_none() && new.handover_to.is_some(), Reached::Handovers),
            (has_moved, Reached::Moves),
            (before.is_joint() && !after.is_joint() && !has_moved, Reached::MovesUndone),
        ] {
            self.coverage.count_if(happened, kind);
        }
        if self.dice.percent(self.shape.ambush_percent) {
            let delay = self.dice.spread(&[3, 15, 50]);
            self.schedule(delay, Event::Ambush(id));
        }
    }
}
