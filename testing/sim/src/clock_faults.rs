//! Makes clocks wrong, and tells the checks when too many are for anything to be promised.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Millis, NodeId};

use crate::calm::MAX_LEAD;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::world::{Event, World};

/// Most wall clocks take up to this long to make one step.
const STEP_SPREAD: Millis = 300;

/// Which clocks a seed makes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockTrouble {
    /// Any fault, of fewer than half of the machines (rule T2).
    Minority,
    /// Steps of any wall clock, or of most together (rule T3).
    Walls,
    /// Any fault of any machine. Holds may end early, but every other promise stands.
    Anything,
}

impl ClockTrouble {
    pub fn draw(dice: &mut Dice) -> Self {
        dice.pick(&[Self::Minority, Self::Minority, Self::Minority, Self::Walls, Self::Anything])
    }

    /// The mix of a seed that is about clocks.
    pub fn faults(self) -> &'static [Fault] {
        use Fault::{ClockJump, ClockSetRight, Freeze, Kill, Leap, MostWallsStep, PowerLossOfAll};
        match self {
            Self::Walls => &[MostWallsStep, MostWallsStep, ClockJump, ClockSetRight, Kill],
            _ => {
                &[Freeze, Freeze, Leap, Leap, ClockJump, ClockSetRight, Kill, Kill, PowerLossOfAll]
            }
        }
    }
}

/// What has gone wrong since the last calm.
#[derive(Default)]
pub struct WrongClocks {
    /// The machines that a fault has struck. Each counts as wrong until the next calm.
    struck: BTreeSet<NodeId>,
    /// How far behind each machine's process may be.
    behind: BTreeMap<NodeId, Millis>,
    /// Those that have started a process while the map lacked a step of most wall clocks.
    restarted: BTreeSet<NodeId>,
    have_most_stepped: bool,
    /// What most wall clocks show, minus true time.
    most_walls: i64,
    /// When the last of them has made its step.
    stepped_by: Millis,
    pub was_outvoted: bool,
}

impl WrongClocks {
    pub fn is_empty(&self) -> bool {
        self.struck.is_empty() && !self.have_most_stepped
    }

    pub fn have_most_gone_wrong(&self) -> bool {
        self.was_outvoted || self.have_most_stepped
    }

    pub fn clear(&mut self) {
        *self = Self { most_walls: self.most_walls, ..Self::default() };
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Some clusters are founded with wrong clocks.
    pub fn misset_clocks(&mut self) {
        while self.shape.faults.contains(&Fault::ClockJump)
            && self.shape.sickness.is_none()
            && self.dice.percent(50)
        {
            let node = self.dice.index(self.shape.members) as NodeId;
            self.jump_clock(node);
        }
    }

    /// Notes that a process starts, and returns its machine's monotonic time.
    pub fn start_clocks(&mut self, node: NodeId) -> Millis {
        if self.wrong_clocks.have_most_stepped && !self.is_step_recorded() {
            self.wrong_clocks.restarted.insert(node);
            self.count_wrong_clocks();
        }
        self.machines[node as usize].clock.monotonic(self.now)
    }

    /// Whether the processes whose clocks are right tell the time on most wall clocks.
    fn is_step_recorded(&self) -> bool {
        let WrongClocks { struck, restarted, stepped_by, .. } = &self.wrong_clocks;
        let right = self.node_ids().filter(|it| !struck.contains(it) && !restarted.contains(it));
        let mut errors = right.filter_map(|node| self.time_error(node)).peekable();
        self.now > *stepped_by && errors.peek().is_some() && errors.all(|it| it.abs() <= MAX_LEAD)
    }

    pub fn jump_clock(&mut self, node: NodeId) -> Option<()> {
        let node = self.pick_wrong_clock(node)?;
        let size = self.draw_error() as i64 * self.dice.pick(&[-1, 1]);
        self.machine(node).clock.step(size);
        self.note_error(node, size);
        Some(())
    }

    pub fn leap(&mut self, node: NodeId) -> Option<()> {
        let node = self.pick_wrong_clock(node)?;
        let behind = self.wrong_clocks.behind.get(&node).copied().unwrap_or(0);
        // A machine that is thawed is often told what it has missed.
        let size = if behind > 0 && self.dice.percent(50) { behind } else { self.draw_error() };
        let (now, machine) = (self.now, self.machine(node));
        machine.clock.leap(size);
        // To its process this is the end of a pause, after which it gives its peers time again.
        machine.paused_until = machine.paused_until.max(now);
        self.note_error(node, size as i64);
        self.wake(node, self.now);
        self.schedule(0, Event::Holds(node));
        Some(())
    }

    pub fn freeze(&mut self, node: NodeId, duration: Millis) -> Option<()> {
        let (node, now) = (self.pick_wrong_clock(node)?, self.now);
        let machine = self.machine(node);
        (machine.process.is_some() && machine.paused_until <= now).then_some(())?;
        machine.clock.freeze(now..now + duration);
        self.history.postpone_deadlines(node, duration);
        self.note_error(node, -(duration as i64));
        let delay = duration.saturating_sub(self.dice.up_to(20));
        self.schedule(delay, Event::Holds(node));
        self.pause(node, now + duration)
    }

    pub fn set_a_clock_right(&mut self) -> Option<()> {
        let struck = &self.wrong_clocks.struck;
        let node = *struck.iter().nth(self.dice.index(struck.len().max(1)))?;
        self.set_clock_right(node);
        Some(())
    }

    pub fn set_clock_right(&mut self, node: NodeId) {
        let clock = &mut self.machines[node as usize].clock;
        let size = self.wrong_clocks.most_walls - clock.wall_offset(self.now);
        clock.step(size);
        self.history.times.note_error(size);
    }

    pub fn step_most_walls(&mut self) -> Option<()> {
        (self.shape.clock_trouble != ClockTrouble::Minority).then_some(())?;
        if self.dice.percent(30) {
            let node = self.dice.index(self.machines.len()) as NodeId;
            self.pick_wrong_clock(node);
        }
        let size = self.draw_error() as i64 * self.dice.pick(&[-1, 1]);
        trace!(self, "most wall clocks step by {size}");
        let wrong = &mut self.wrong_clocks;
        (wrong.most_walls, wrong.have_most_stepped) = (wrong.most_walls + size, true);
        let spread = self.dice.pick(&[0, 20, STEP_SPREAD]);
        wrong.stepped_by = wrong.stepped_by.max(self.now + spread);
        self.history.holds.note_walls(wrong.most_walls, self.now, self.now + spread);
        self.history.times.note_outvoted();
        for node in self.node_ids() {
            if !self.wrong_clocks.struck.contains(&node) {
                let delay = self.dice.up_to(spread);
                self.schedule(delay, Event::SetClock(node));
            }
        }
        let delay = spread + 1 + self.dice.spread(&[5, 200]);
        self.schedule(delay, Event::AbsoluteHolds);
        Some(())
    }

    /// An error of most clocks takes as long to mend as it is large, so those stay small.
    fn draw_error(&mut self) -> Millis {
        let are_few = self.shape.clock_trouble == ClockTrouble::Minority;
        self.dice.spread(&[100, 400, 3_000, if are_few { 600_000 } else { 400 }])
    }

    /// `node`, or else one that is wrong already, if no more may be.
    fn pick_wrong_clock(&mut self, node: NodeId) -> Option<NodeId> {
        let mut struck = self.wrong_clocks.struck.clone();
        struck.insert(node);
        if self.shape.clock_trouble != ClockTrouble::Anything && !self.are_a_minority(&struck) {
            let struck = &self.wrong_clocks.struck;
            return struck.iter().nth(self.dice.index(struck.len().max(1))).copied();
        }
        self.wrong_clocks.struck = struck;
        self.count_wrong_clocks();
        Some(node)
    }

    fn note_error(&mut self, node: NodeId, error: i64) {
        trace!(self, "a clock of node {node} moves by {error}");
        self.history.times.note_error(error);
        *self.wrong_clocks.behind.entry(node).or_default() += error.min(0).unsigned_abs();
    }

    /// Call it when the members or the wrong clocks change.
    pub fn count_wrong_clocks(&mut self) {
        let WrongClocks { struck, restarted, .. } = &self.wrong_clocks;
        if !self.are_a_minority(&(struck | restarted)) {
            self.wrong_clocks.was_outvoted = true;
            self.history.times.note_outvoted();
            self.history.holds.note_outvoted(self.now);
        }
    }

    fn are_a_minority(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let members = self.control.map.counted();
        let (wrong, right): (Vec<_>, Vec<_>) = members.partition(|it| nodes.contains(&it.info.id));
        wrong.is_empty() || wrong.len() < right.len()
    }
}
