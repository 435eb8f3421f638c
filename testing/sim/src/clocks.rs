//! A machine's clocks. The simulation's own time is the true one.

use std::ops::Range;

use braidstream_node::Clocks;
use braidstream_replication::{Millis, NodeId};

use crate::check::FIRST_UNIX_TIME;
use crate::machine::Process;
use crate::world::World;

#[derive(Default)]
pub struct MachineClock {
    /// What the monotonic clock has gained on true time, apart from the latest freeze.
    gain: i64,
    frozen: Range<Millis>,
    /// The sum of the wall clock's steps.
    steps: i64,
}

impl MachineClock {
    pub fn monotonic(&self, now: Millis) -> Millis {
        let lost = now.clamp(self.frozen.start, self.frozen.end) - self.frozen.start;
        (now - lost).strict_add_signed(self.gain)
    }

    /// The wall clock minus true time.
    pub fn wall_offset(&self, now: Millis) -> i64 {
        self.monotonic(now) as i64 - now as i64 + self.steps
    }

    pub fn step(&mut self, size: i64) {
        self.steps += size;
    }

    pub fn leap(&mut self, size: Millis) {
        self.gain += size as i64;
    }

    /// An earlier freeze must be over.
    pub fn freeze(&mut self, during: Range<Millis>) {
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
        let clock = &self.machines[node as usize].clock;
        let wall = (FIRST_UNIX_TIME + self.now) as i64 + clock.wall_offset(self.now);
        Clocks { monotonic: clock.monotonic(self.now) as i64, wall }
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
