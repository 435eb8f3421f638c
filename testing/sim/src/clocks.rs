//! A machine's clocks. The simulation's own time is the true one.

use std::ops::Range;

use braidstream_node::{Absence, Clocks, KernelClocks, SavedClock};
use braidstream_replication::{Millis, NodeId};

use crate::check::FIRST_UNIX_TIME;
use crate::machine::Process;
use crate::world::World;

const NANOS_PER_MILLI: i64 = 1_000_000;

#[derive(Default)]
pub struct MachineClock {
    /// What the monotonic clock has gained on true time, apart from the latest freeze.
    gain: i64,
    frozen: Range<Millis>,
    /// The latest freeze is a suspend, whose length the kernel learns.
    is_suspend: bool,
    /// The sum of the suspends before that.
    suspended: Millis,
    /// The sum of the wall clock's steps.
    steps: i64,
    /// The sum of NTP's slews.
    slewed: i64,
    /// How fast the oscillator runs. NTP makes up for it in every clock but the raw one.
    pub drift_ppm: i64,
    /// How far the wall clock is off even when it is right.
    pub right_offset: i64,
    /// It has been part of a cluster at rest since it booted, so a new process must know the time.
    pub must_remember: bool,
    pub saved: Option<SavedClock>,
    /// It outlasts a reboot.
    pub absence: Absence,
}

impl MachineClock {
    /// For timeouts, which are too short for a slew to matter.
    pub fn monotonic(&self, now: Millis) -> Millis {
        (now - self.time_frozen(now)).strict_add_signed(self.gain)
    }

    fn time_frozen(&self, now: Millis) -> Millis {
        now.clamp(self.frozen.start, self.frozen.end) - self.frozen.start
    }

    fn time_suspended(&self, now: Millis) -> Millis {
        self.suspended + if self.is_suspend { self.time_frozen(now) } else { 0 }
    }

    /// The wall clock minus true time.
    pub fn wall_offset(&self, now: Millis) -> i64 {
        let counted = self.monotonic(now) + self.time_suspended(now);
        counted as i64 - now as i64 + self.slewed + self.steps
    }

    fn read(&self, now: Millis) -> KernelClocks {
        let awake = self.monotonic(now) as i64;
        let monotonic = awake + self.slewed;
        KernelClocks {
            raw: awake * (NANOS_PER_MILLI + self.drift_ppm),
            monotonic: monotonic * NANOS_PER_MILLI,
            boot: (monotonic + self.time_suspended(now) as i64) * NANOS_PER_MILLI,
            wall: ((FIRST_UNIX_TIME + now) as i64 + self.wall_offset(now)) * NANOS_PER_MILLI,
        }
    }

    pub fn knows_the_time(&self) -> bool {
        self.must_remember || self.saved.is_some()
    }

    /// How far the saved clock may be ahead of the time that most agreed on, while it is still a guess.
    pub fn margin_of_guess(&self, now: Clocks) -> Option<Millis> {
        let saved = self.saved.filter(|it| it.guess_ends_at > Some(now.monotonic))?;
        let [least, _] = saved.agreed_offsets?;
        Some((saved.offset - least).max(0) as Millis)
    }

    pub fn reboot(&mut self) {
        (self.must_remember, self.saved) = (false, None);
    }

    pub fn slew(&mut self, size: i64) {
        self.slewed += size;
    }

    pub fn step(&mut self, size: i64) {
        self.steps += size;
    }

    pub fn leap(&mut self, size: Millis) {
        self.gain += size as i64;
    }

    /// An earlier freeze must be over.
    pub fn freeze(&mut self, during: Range<Millis>, is_suspend: bool) {
        (self.suspended, self.is_suspend) = (self.time_suspended(during.start), is_suspend);
        let earlier = std::mem::replace(&mut self.frozen, during);
        self.gain -= (earlier.end - earlier.start) as i64;
    }

    pub fn thaw(&mut self, now: Millis) {
        self.frozen.end = self.frozen.end.min(now);
    }

    pub fn frozen_until(&self) -> Millis {
        self.frozen.end
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn read_clocks(&self, node: NodeId) -> Clocks {
        self.machines[node as usize].clock.read(self.now).into()
    }

    /// The time that the process's timeouts go by.
    pub fn uptime(&self, process: &Process<DURABLE>) -> Millis {
        self.machines[process.id.node as usize].clock.monotonic(self.now) - process.started_at
    }

    /// When the process reaches `uptime`, if its clocks run true from now on.
    pub fn time_of(&self, process: &Process<DURABLE>, uptime: Millis) -> Millis {
        self.now.saturating_add(uptime.saturating_sub(self.uptime(process)))
    }
}
