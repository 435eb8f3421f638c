//! The whole simulated cluster, and the loop that moves its time forward.

use std::collections::BTreeMap;

use anyhow::Result;
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::aimed::Aim;
use crate::check::{History, Ledger};
use crate::clock_faults::{RightClocks, Slew, WrongClocks};
use crate::control::{Control, ControlEvent};
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::gateway::{Gateway, GatewayEvent};
use crate::healing::NeedsMending;
use crate::machine::{Machine, ProcessEvent, ProcessId};
use crate::memory::MemoryWatch;
use crate::network::Network;
use crate::scenario::Reply;
use crate::shape::Shape;

pub const NEVER: Millis = Millis::MAX;

/// `DURABLE` says whether the tables keep themselves on disk.
pub struct World<const DURABLE: bool> {
    pub now: Millis,
    pub dice: Dice,
    pub shape: Shape,
    /// Indexed by node id.
    pub machines: Vec<Machine<DURABLE>>,
    pub network: Network,
    pub control: Control,
    pub gateway: Option<Gateway>,
    pub wrong_clocks: WrongClocks,
    /// One for each partition.
    pub ledgers: Vec<Ledger>,
    pub history: History,
    pub memory: MemoryWatch,
    /// Kept only while a scenario measures them.
    pub replies: Option<Vec<Reply>>,
    /// Faults and clients are running.
    pub is_storming: bool,
    pub is_traced: bool,
    pub coverage: Coverage,
    pub fingerprint: u64,
    /// By time, and then in the order of scheduling. Nodes' turns are in `Machine::turn_at`.
    agenda: BTreeMap<(Millis, u64), Event>,
    scheduled: u64,
}

pub enum Event {
    Start(NodeId),
    /// Dropped if the process has ended by then.
    Process(ProcessId, ProcessEvent),
    Control(ControlEvent),
    Gateway(GatewayEvent),
    Requests,
    /// Aimed at a node whose clocks have just gone wrong.
    Holds(NodeId),
    /// Aimed at every active, just after most wall clocks have stepped.
    AbsoluteHolds,
    Fault,
    Stutter(NodeId),
    /// The machine's wall clock is set to what most show.
    SetClock(NodeId),
    Slew(Slew),
    /// A fault beside the regular ones, aimed at a partition that has just changed.
    Ambush(PartitionId),
    Aim(Aim),
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn new(dice: Dice, shape: Shape, is_traced: bool) -> Self {
        braidstream_seats::table::set_hash_seed(0);
        let node_count = shape.members + 1;
        Self {
            now: 0,
            dice,
            machines: (0..node_count).map(|_| Machine::new(shape.partitions)).collect(),
            network: Network::new(node_count),
            control: Control::new(&shape),
            gateway: None,
            wrong_clocks: WrongClocks::default(),
            ledgers: (0..shape.partitions).map(|_| Ledger::new(node_count)).collect(),
            history: History::new(shape.first_sequence),
            memory: MemoryWatch::new(node_count, shape.partitions),
            replies: None,
            is_storming: false,
            is_traced,
            coverage: Coverage::default(),
            fingerprint: 0,
            agenda: BTreeMap::new(),
            scheduled: 0,
            shape,
        }
    }

    /// Starts the founders and their controller.
    pub fn found(&mut self) {
        trace!(self, "{:#?}", self.shape);
        self.misset_clocks();
        (0..self.shape.members as NodeId).for_each(|node| self.start(node));
        self.schedule(0, Event::Control(ControlEvent::ElectLeader));
        if self.shape.has_gateway {
            self.start_gateway();
        }
    }

    pub fn run(&mut self) -> Result<()> {
        match self.run_storms() {
            Err(error) if !error.is::<NeedsMending>() => Err(error),
            _ => self.finish(),
        }
    }

    fn run_storms(&mut self) -> Result<()> {
        self.found();
        // A wrong clock at the founding would decide which of those is the first time.
        let are_clocks_far_apart = matches!(self.shape.right_clocks, RightClocks::FarApart(_));
        if self.shape.is_mild() || are_clocks_far_apart || self.dice.percent(80) {
            self.settle()?;
            self.let_clocks_agree()?;
        }
        if let Some(fault) = self.shape.sickness {
            self.begin_storm();
            let sick = self.run_sick(fault)?;
            self.heal()?;
            self.check_recovered(fault, sick)?;
        } else {
            for _ in 0..self.shape.storms {
                self.begin_storm();
                self.schedule(0, Event::Fault);
                self.run_for(self.shape.duration)?;
                self.heal()?;
            }
        }
        Ok(())
    }

    /// Makes the checks that need the whole history.
    pub fn finish(&mut self) -> Result<()> {
        for id in self.node_ids() {
            if let Some(process) = self.machine(id).process.take() {
                self.count_checkpoints(&process);
            }
        }
        self.history.finish(&self.ledgers, &mut self.coverage, self.now)
    }

    fn begin_storm(&mut self) {
        self.is_storming = true;
        for (machine, &rates) in self.machines.iter_mut().zip(&self.shape.rates) {
            machine.hardware.rates = rates;
        }
        self.schedule(0, Event::Requests);
    }

    pub fn schedule(&mut self, delay: Millis, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((self.now + delay, self.scheduled), event);
    }

    pub fn run_for(&mut self, duration: Millis) -> Result<()> {
        let end = self.now + duration;
        loop {
            let turns = (0..).zip(&self.machines).map(|(id, node)| (node.turn_at, id));
            let (turn_at, node) = turns.min().expect("there are nodes");
            let event_at = self.agenda.first_key_value().map_or(NEVER, |(&(at, _), _)| at);
            self.now = turn_at.min(event_at).min(end);
            if self.now == end {
                return Ok(());
            }
            if turn_at < event_at || (turn_at == event_at && self.dice.percent(30)) {
                self.turn(node)?;
            } else if let Some((_, event)) = self.agenda.pop_first() {
                self.handle(event)?;
            }
        }
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Start(node) => {
                self.check_saved_clock(node)?;
                self.start(node)
            }
            Event::Stutter(node) => self.stutter(node),
            Event::Slew(slew) => self.go_on_slewing(slew),
            Event::SetClock(node) => self.set_clock_right(node),
            Event::Process(process, event) => return self.handle_process_event(process, event),
            Event::Control(event) => return self.handle_control_event(event),
            Event::Gateway(event) => return self.handle_gateway_event(event),
            Event::Requests
            | Event::Holds(_)
            | Event::AbsoluteHolds
            | Event::Fault
            | Event::Ambush(_)
            | Event::Aim(_)
                if !self.is_storming => {}
            Event::Requests => {
                self.send_random_requests()?;
                let gap = self.dice.up_to(self.shape.request_gap);
                self.schedule(gap, Event::Requests);
            }
            Event::Holds(node) => self.send_holds_to(node, false)?,
            Event::AbsoluteHolds => {
                self.node_ids().try_for_each(|it| self.send_holds_to(it, true))?
            }
            Event::Fault => {
                let partition = self.dice.index(self.shape.partitions) as PartitionId;
                self.inject_fault(partition);
                let gap = self.dice.up_to(2 * self.shape.fault_gap);
                self.schedule(gap, Event::Fault);
            }
            Event::Aim(aim) => self.follow_aim(aim)?,
            Event::Ambush(partition) => self.inject_fault(partition),
        }
        Ok(())
    }

    pub fn node_ids(&self) -> std::ops::Range<NodeId> {
        0..self.machines.len() as NodeId
    }

    pub fn partition_ids(&self) -> std::ops::Range<PartitionId> {
        0..self.shape.partitions as PartitionId
    }

    pub fn machine(&mut self, node: NodeId) -> &mut Machine<DURABLE> {
        &mut self.machines[node as usize]
    }

    pub fn add_to_fingerprint(&mut self, bytes: &[u8]) {
        let step = u64::from(crc_fast::crc32_iscsi(bytes)) << 32 | self.now;
        self.fingerprint = (self.fingerprint.rotate_left(5) ^ step).wrapping_mul(0x100_0000_01b3);
    }
}
