//! Makes clocks wrong, and tells the checks when too many are for anything to be promised.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Millis, NodeId};

use crate::check::FIRST_UNIX_TIME;
use crate::check::{TOLERANCE, UNSEEN_ERROR};
use crate::dice::Dice;
use crate::faults::Fault;
use crate::world::{Event, World};

/// Most wall clocks take up to this long to make one step.
const STEP_SPREAD: Millis = 300;
/// A slew moves a clock by a millisecond this often, which is chrony's fastest.
const SLEW_INTERVAL: Millis = 12;
/// How far apart right clocks may be. The map need not record a step that is no larger.
const MAX_SPREAD: i64 = 60;
const DAY: i64 = 86_400_000;
/// A step of most wall clocks that is this large may lengthen no hold.
pub const HUGE_STEP: i64 = 2 * DAY;
/// A run lasts seconds, so its oscillators drift this many times as fast as real ones.
pub const DRIFT_SCALE: u32 = 50;

/// How the clocks differ that no fault has struck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RightClocks {
    Equal,
    /// Each wall clock is up to this far from true time.
    Within(i64),
    /// A minority of the wall clocks is always this far off, which is too little to be called skewed.
    FarApart(i64),
    /// The oscillators run fast or slow, by up to this many parts per million.
    Drifting(i64),
}

impl RightClocks {
    /// No others, since clocks that are far apart need all the right ones to answer.
    pub const FAULTS_FAR_APART: [Fault; 3] =
        [Fault::ClockJump, Fault::Freeze, Fault::ClockSetRight];

    pub const THAT_DIFFER: [Self; 3] =
        [Self::Within(MAX_SPREAD / 2), Self::FarApart(-300), Self::FarApart(300)];

    pub fn draw(dice: &mut Dice) -> Self {
        let sign = dice.pick(&[-1, 1]);
        match dice.up_to(9) {
            0..3 => Self::Equal,
            3..7 => Self::Within(dice.pick(&[10, 25, MAX_SPREAD / 2])),
            7..9 => Self::Drifting(sign * 80 * i64::from(DRIFT_SCALE)),
            _ => Self::FarApart(sign * (100 + dice.up_to(300) as i64)),
        }
    }

    /// How far they can take cluster time from true time.
    pub fn error(self) -> i64 {
        match self {
            Self::Equal | Self::FarApart(_) => 0,
            Self::Within(millis) => millis,
            // An answer is kept for under 5 s.
            Self::Drifting(ppm) => ppm.abs() * 5 / 1_000,
        }
    }
}

/// What is left of a slew.
pub struct Slew {
    /// `None` for all machines whose clocks are right.
    node: Option<NodeId>,
    millis: i64,
}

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
        use Fault::*;
        match self {
            Self::Walls => &[
                MostWallsStep,
                MostWallsStep,
                MostWallsStep,
                MostClocksSlew,
                ClockJump,
                ClockSetRight,
                Kill,
                TwoDead,
                PowerLoss,
            ],
            _ => &[
                Freeze,
                Freeze,
                Leap,
                Leap,
                ClockJump,
                Slew,
                Suspend,
                ClockSetRight,
                Kill,
                PowerLoss,
                PowerLossOfAll,
            ],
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
    /// Those that have rebooted while the map lacked a step of most wall clocks.
    restarted: BTreeSet<NodeId>,
    /// For how long each machine was frozen since it booted, less what the checks already allow for.
    frozen: BTreeMap<NodeId, Millis>,
    /// For each machine that freezes have put far behind, the longest that an answer took to reach a guess.
    slowest_answers: BTreeMap<NodeId, Millis>,
    have_most_stepped: bool,
    /// What most wall clocks show, minus true time.
    most_walls: i64,
    /// The part of that which huge steps have made.
    huge_steps: i64,
    /// When the last of them has made its step.
    stepped_by: Millis,
    pub was_outvoted: bool,
    /// The cluster has had a time that all agreed on. Until then, a step only changes its first time.
    pub have_agreed: bool,
    /// Cluster time minus true time, when they last did.
    pub agreed_gain: i64,
}

impl WrongClocks {
    pub fn is_empty(&self) -> bool {
        self.struck.is_empty() && !self.have_most_stepped
    }

    pub fn have_most_gone_wrong(&self) -> bool {
        self.was_outvoted || self.have_most_stepped
    }

    pub fn clear(&mut self) {
        *self =
            Self { most_walls: self.most_walls, huge_steps: self.huge_steps, ..Self::default() };
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Some clusters are founded with wrong clocks.
    pub fn misset_clocks(&mut self) {
        self.vary_right_clocks();
        while self.shape.faults.contains(&Fault::ClockJump)
            && self.shape.sickness.is_none()
            && !matches!(self.shape.right_clocks, RightClocks::FarApart(_))
            && self.dice.percent(50)
        {
            let node = self.dice.index(self.shape.members) as NodeId;
            self.jump_clock(node);
        }
    }

    fn vary_right_clocks(&mut self) {
        let (kind, minority) = (self.shape.right_clocks, (self.shape.members - 1) / 2);
        for (index, clock) in self.machines.iter_mut().map(|it| &mut it.clock).enumerate() {
            match kind {
                RightClocks::Within(most) => {
                    clock.right_offset = self.dice.pick(&[-most, -most, 0, most, most]);
                }
                RightClocks::FarApart(millis) if index < minority => clock.right_offset = millis,
                RightClocks::Drifting(ppm) => {
                    clock.drift_ppm = self.dice.pick(&[ppm, ppm, ppm, -ppm])
                }
                _ => {}
            }
            clock.step(clock.right_offset);
        }
        if let RightClocks::Within(_) = kind {
            let offsets = || self.machines.iter().map(|it| it.clock.right_offset);
            let spread = offsets().max().unwrap_or(0) - offsets().min().unwrap_or(0);
            self.history.times.note_spread(spread as Millis);
        }
        if let RightClocks::Drifting(_) = kind {
            self.shape.node.clock_correction_ppm *= DRIFT_SCALE;
        }
        if let RightClocks::FarApart(millis) = kind {
            self.history.times.note_error(millis);
            // If a member were lost, they could be half of those that count.
            self.shape.controller.rebuild_delay = DAY as Millis;
        }
        self.history.times.note_error(kind.error());
        self.history.times.note_error(-kind.error());
    }

    /// Notes that a process starts, and returns its machine's monotonic time.
    pub fn start_clocks(&mut self, node: NodeId) -> Millis {
        let knows_the_time = self.machine(node).clock.knows_the_time();
        if self.wrong_clocks.have_most_stepped && !knows_the_time && !self.is_step_recorded() {
            self.wrong_clocks.restarted.insert(node);
            // After a huge step it may start at the floor, which can be as old as the run.
            let wall = self.machines[node as usize].clock.wall_offset(self.now);
            if wall.abs().max(self.control.map.clock_lag().abs()) >= HUGE_STEP {
                self.history.times.note_error(-(self.now as i64));
            }
            self.count_wrong_clocks();
        }
        if !knows_the_time {
            self.wrong_clocks.frozen.remove(&node);
            self.wrong_clocks.slowest_answers.remove(&node);
            self.allow_for_a_frozen_survivor();
        }
        self.machines[node as usize].clock.monotonic(self.now)
    }

    /// While most machines have only a guess of the time, they yield to one that kept running. Cluster
    /// time may then lose what that one has lost in freezes, and no more.
    pub fn allow_for_a_frozen_survivor(&mut self) {
        let guesses = |node: NodeId| !self.machines[node as usize].clock.knows_the_time();
        if self.control.map.most_members(guesses) {
            let survivors = self.wrong_clocks.frozen.extract_if(.., |&node, _| !guesses(node));
            if let Some(loss) = survivors.map(|(_, frozen_for)| frozen_for).max() {
                self.allow_loss(loss);
            }
        } else if let Some(loss) = self.loss_within_margins() {
            self.wrong_clocks.frozen.values_mut().for_each(|it| *it = it.saturating_sub(loss));
            self.allow_loss(loss);
        }
    }

    /// A guess that yields to a frozen machine goes back to the time in its answer, which is `delay` old.
    pub fn note_time_answer(&mut self, from: NodeId, to: NodeId, delay: Millis) {
        let guesses = |node: NodeId| !self.machines[node as usize].clock.knows_the_time();
        let may_yield = guesses(to) && self.control.map.most_members(guesses);
        let WrongClocks { frozen, slowest_answers, .. } = &mut self.wrong_clocks;
        if let Some(slowest) = slowest_answers.get_mut(&from).filter(|it| may_yield && **it < delay)
        {
            *frozen.entry(from).or_default() += delay - std::mem::replace(slowest, delay);
            self.allow_for_a_frozen_survivor();
        }
    }

    /// A guess that most members have agreed with shows up only a freeze that is beyond its margin.
    fn loss_within_margins(&self) -> Option<Millis> {
        let clock = |node: NodeId| &self.machines[node as usize].clock;
        let margin = |node: NodeId| clock(node).margin_of_guess(self.read_clocks(node));
        let is_guess = |node: NodeId| !clock(node).knows_the_time() || margin(node).is_some();
        self.control.map.most_members(is_guess).then_some(())?;
        let survivors = self.wrong_clocks.frozen.iter().filter(|&(&node, _)| !is_guess(node));
        let frozen_for = survivors.map(|(_, &frozen_for)| frozen_for).max()?;
        self.node_ids().filter_map(margin).chain([frozen_for]).min()
    }

    fn allow_loss(&mut self, loss: Millis) {
        trace!(self, "cluster time may lose {loss}");
        self.history.times.allow_loss(loss);
        self.history.holds.allow_loss(loss, self.now);
    }

    /// Whether the processes whose clocks are right tell the time on most wall clocks.
    fn is_step_recorded(&self) -> bool {
        let WrongClocks { struck, restarted, stepped_by, .. } = &self.wrong_clocks;
        let right = self.node_ids().filter(|it| !struck.contains(it) && !restarted.contains(it));
        let mut errors = right.filter_map(|node| self.time_error(node)).peekable();
        self.now > *stepped_by && errors.peek().is_some() && errors.all(|it| it.abs() <= MAX_SPREAD)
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
        let node = self.pick_wrong_clock(node)?;
        self.stop_machine(node, duration, false)?;
        self.note_error(node, -(duration as i64));
        *self.wrong_clocks.frozen.entry(node).or_default() += duration;
        // Only a guess that is over the tolerance past a running clock goes back by an answer's delay.
        let others = UNSEEN_ERROR + 2 * self.shape.right_clocks.error() as Millis;
        if self.wrong_clocks.behind[&node] + others > TOLERANCE {
            self.wrong_clocks.slowest_answers.entry(node).or_default();
        }
        self.allow_for_a_frozen_survivor();
        Some(())
    }

    pub fn stop_machine(&mut self, node: NodeId, duration: Millis, is_suspend: bool) -> Option<()> {
        let (now, machine) = (self.now, self.machine(node));
        (machine.process.is_some() && machine.paused_until <= now).then_some(())?;
        machine.clock.freeze(now..now + duration, is_suspend);
        self.history.postpone_deadlines(node, duration);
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
        let size = self.wrong_clocks.most_walls + clock.right_offset - clock.wall_offset(self.now);
        clock.step(size);
        self.history.times.note_error(size);
    }

    pub fn step_most_walls(&mut self) -> Option<()> {
        (self.shape.clock_trouble != ClockTrouble::Minority).then_some(())?;
        if self.dice.percent(30) {
            let node = self.dice.index(self.machines.len()) as NodeId;
            self.pick_wrong_clock(node);
        }
        let size = match self.wrong_clocks.have_agreed && self.dice.percent(15) {
            true => self.draw_huge_step()?,
            false => self.draw_error() as i64 * self.dice.pick(&[-1, 1]),
        };
        trace!(self, "most wall clocks step by {size}");
        let spread = self.dice.pick(&[0, 20, STEP_SPREAD]);
        self.note_step_of_most(size, spread);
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

    /// To 1970, to days or decades from true time, or back from there.
    fn draw_huge_step(&mut self) -> Option<i64> {
        let first = FIRST_UNIX_TIME as i64;
        let goal = self.dice.pick(&[
            0,
            0,
            0,
            DAY - first,
            -3 * DAY,
            3 * DAY,
            first / 2,
            2 * first,
            4 * first,
        ]);
        Some(goal - std::mem::replace(&mut self.wrong_clocks.huge_steps, goal))
            .filter(|&it| it != 0)
    }

    /// The last of them will have made it after `spread`.
    fn note_step_of_most(&mut self, size: i64, spread: Millis) {
        let wrong = &mut self.wrong_clocks;
        (wrong.most_walls, wrong.have_most_stepped) = (wrong.most_walls + size, true);
        wrong.stepped_by = wrong.stepped_by.max(self.now + spread);
        self.history.holds.note_walls(wrong.most_walls, self.now, self.now + spread);
        self.history.times.note_outvoted();
    }

    /// Of one machine, or of all whose clocks are right.
    pub fn begin_slew(&mut self, node: Option<NodeId>) -> Option<()> {
        let node = match node {
            Some(node) => Some(self.pick_wrong_clock(node)?),
            None => (self.shape.clock_trouble != ClockTrouble::Minority).then_some(None)?,
        };
        let millis = (1 + self.dice.up_to(400) as i64) * self.dice.pick(&[-1, 1, 1]);
        trace!(self, "a slew of {node:?} by {millis} begins");
        self.go_on_slewing(Slew { node, millis });
        Some(())
    }

    pub fn go_on_slewing(&mut self, Slew { node, millis }: Slew) {
        if millis == 0 || !self.is_storming {
            return;
        }
        let size = millis.signum();
        for (id, machine) in (0..).zip(&mut self.machines) {
            if node.map_or(!self.wrong_clocks.struck.contains(&id), |node| node == id) {
                machine.clock.slew(size);
            }
        }
        self.history.times.note_error(size);
        if node.is_none() {
            self.note_step_of_most(size, 0);
        }
        self.schedule(SLEW_INTERVAL, Event::Slew(Slew { node, millis: millis - size }));
    }

    /// An error of most clocks takes as long to mend as it is large, so those stay small.
    fn draw_error(&mut self) -> Millis {
        if let RightClocks::FarApart(_) = self.shape.right_clocks {
            // A clock that joined those that are apart would make theirs the time of most.
            return 1_000 * (1 + self.dice.up_to(3));
        }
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
