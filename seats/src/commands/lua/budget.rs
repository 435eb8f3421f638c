//! How much work one script may do. Other requests on its thread wait for it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A step is one Lua instruction, or about as much work in a library function.
const MAX_SCRIPT_STEPS: usize = 2_000_000;
/// One instruction can copy or compare a huge string, so steps alone do not bound the time.
const MAX_CPU_TIME: Duration = Duration::from_millis(50);
/// The CPU clock takes a system call, so it is only read for scripts that last this long.
const SLOW_SCRIPT: Duration = Duration::from_millis(1);
pub(super) const INSTRUCTIONS_PER_TICK: u8 = 50;
const BYTES_PER_STEP: usize = 32;

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "ERR Script exceeded its limit of {MAX_SCRIPT_STEPS} steps or {MAX_CPU_TIME:?}, and had no effect"
)]
pub(super) struct Exhausted;

impl From<Exhausted> for mlua::Error {
    fn from(exhausted: Exhausted) -> Self {
        Self::runtime(exhausted)
    }
}

impl From<Exhausted> for Vec<u8> {
    fn from(exhausted: Exhausted) -> Self {
        exhausted.to_string().into()
    }
}

#[derive(Default)]
pub(super) struct Budget {
    steps: Cell<usize>,
    first_tick: Cell<Option<Instant>>,
    cpu_when_slow: Cell<Option<Duration>>,
}

impl Budget {
    pub fn reset(&self) {
        self.steps.set(0);
        self.first_tick.set(None);
        self.cpu_when_slow.set(None);
    }

    pub fn steps(&self) -> usize {
        self.steps.get().min(MAX_SCRIPT_STEPS)
    }

    /// Once this has failed, it fails until the next script.
    #[inline]
    pub fn charge(&self, steps: usize) -> Result<(), Exhausted> {
        self.steps.set(self.steps.get().saturating_add(steps));
        if self.steps.get() <= MAX_SCRIPT_STEPS { Ok(()) } else { Err(Exhausted) }
    }

    /// Charges for copying or searching.
    #[inline]
    pub fn charge_bytes(&self, bytes: usize) -> Result<(), Exhausted> {
        self.charge(bytes / BYTES_PER_STEP)
    }

    /// Charges for [`INSTRUCTIONS_PER_TICK`], and checks the time.
    pub fn tick(&self) -> Result<(), Exhausted> {
        self.charge(if self.is_overdue() { usize::MAX } else { INSTRUCTIONS_PER_TICK.into() })
    }

    fn is_overdue(&self) -> bool {
        let now = Instant::now();
        if now - first_value(&self.first_tick, now) < SLOW_SCRIPT {
            return false;
        }
        // CPU time, so that a paused or starved process does not fail a harmless script.
        let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        cpu.saturating_sub(first_value(&self.cpu_when_slow, cpu)) > MAX_CPU_TIME
    }
}

fn first_value<T: Copy>(cell: &Cell<Option<T>>, value: T) -> T {
    let first = cell.get().unwrap_or(value);
    cell.set(Some(first));
    first
}
