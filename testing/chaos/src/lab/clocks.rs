//! What NTP does to a node's clocks, and what a virtual machine that is frozen or moved does.

use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};

use super::knobs::SLEW_DURATION_FACTOR;
use super::{Knob, Lab};

impl Lab {
    /// Begins to move the clocks as NTP does, and returns how long that takes. An earlier slew must
    /// be over. No repair takes it back.
    pub fn slew(&self, node: u32, millis: i64) -> Result<Duration> {
        let from = self.setting(node, Knob::SlewToMicros)?;
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic))?;
        self.turn(node, Knob::SlewFromMicros, from)?;
        self.turn(node, Knob::SlewStartMicros, now.as_micros() as i64)?;
        self.turn(node, Knob::SlewToMicros, from + millis * 1_000)?;
        Ok(Duration::from_millis((millis * SLEW_DURATION_FACTOR).unsigned_abs()))
    }

    /// Gives a node that has never run the time that slews have brought another to.
    pub fn copy_slews(&self, from: u32, to: u32) -> Result<()> {
        self.set_slewed(to, self.setting(from, Knob::SlewToMicros)?)
    }

    /// Moves a stopped node's clocks as a slew does, but at once.
    pub fn step_for_good(&self, node: u32, by: Duration) -> Result<()> {
        self.set_slewed(node, self.setting(node, Knob::SlewToMicros)? + by.as_micros() as i64)
    }

    fn set_slewed(&self, node: u32, micros: i64) -> Result<()> {
        self.turn(node, Knob::SlewFromMicros, micros)?;
        self.turn(node, Knob::SlewToMicros, micros)
    }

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

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::{env, fs, thread};

    use super::super::{KNOBS_BYTES, KNOBS_VARIABLE, SHIM, place};
    use super::*;

    /// Runs the calling test again in a process under the shim.
    fn rerun_in_a_slew_back() {
        let folder = tempfile::tempdir().unwrap();
        let [shim, knobs] = ["shim.so", "knobs"].map(|name| folder.path().join(name));
        let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap().as_micros() as i64;
        let mut bytes = [0; KNOBS_BYTES];
        for (knob, value) in [(Knob::SlewStartMicros, now), (Knob::SlewToMicros, -10_000_000)] {
            bytes[place(knob)].copy_from_slice(&value.to_ne_bytes());
        }
        fs::write(&shim, SHIM).unwrap();
        fs::write(&knobs, bytes).unwrap();
        let output = Command::new(env::current_exe().unwrap())
            .args(["--exact", thread::current().name().unwrap()])
            .envs([("LD_PRELOAD", shim), (KNOBS_VARIABLE, knobs)])
            .output();
        let report = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(report.contains("1 passed"), "{report}");
    }

    #[test]
    fn a_slew_never_sets_the_monotonic_clock_back() {
        if env::var_os(KNOBS_VARIABLE).is_none() {
            return rerun_in_a_slew_back();
        }
        let readings = Vec::from_iter((0..100_000).map(|_| Instant::now()));
        assert_eq!(readings.windows(2).filter(|pair| pair[1] < pair[0]).count(), 0);
    }
}
