//! What a virtual machine that is frozen or moved does to all of a node's clocks.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::{Knob, Lab};

impl Lab {
    pub fn leap(&self, node: u32, by: Duration) -> Result<()> {
        self.shift_all_clocks(node, by.as_micros() as i64)
    }

    /// Stops the process and its clocks, until [`Self::thaw`].
    pub fn freeze(&mut self, node: u32) -> Result<()> {
        // The count starts once no thread can read a clock, or one would see it go backwards.
        self.cluster.pause(node)?;
        self.frozen_since.entry(node).or_insert_with(Instant::now);
        Ok(())
    }

    /// A frozen node goes on, with its clocks where they stopped.
    pub fn thaw(&mut self, node: u32) -> Result<()> {
        let Some(since) = self.frozen_since.remove(&node) else { return Ok(()) };
        self.shift_all_clocks(node, -(since.elapsed().as_micros() as i64))?;
        if self.cluster.is_running(node) { self.cluster.resume(node) } else { Ok(()) }
    }

    /// As NTP does, this leaves the monotonic clocks alone.
    pub fn set_clock_right(&self, node: u32) -> Result<()> {
        self.turn(node, Knob::ClockSeconds, 0)?;
        self.turn(node, Knob::WallMicros, 0)
    }

    fn shift_all_clocks(&self, node: u32, micros: i64) -> Result<()> {
        let shifted = |knob| self.setting(node, knob).map(|it| (it + micros).to_ne_bytes());
        // In one write, or a node could see only its wall clock or only the others move.
        const { assert!(Knob::WallMicros as usize == Knob::MonotonicMicros as usize + 1) };
        let both = [shifted(Knob::MonotonicMicros)?, shifted(Knob::WallMicros)?];
        self.write_knobs(node, both.as_flattened(), super::place(Knob::MonotonicMicros).start)
    }
}
