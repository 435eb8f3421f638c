//! The CPU time of the calling thread.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Unlike the wall clock, it blames nobody for a paused or starved process. A reading is a system call.
#[derive(Clone, Copy)]
pub(crate) struct CpuTimer(Duration);

impl CpuTimer {
    pub fn start() -> Self {
        Self(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default())
    }

    pub fn elapsed(self) -> Duration {
        Self::start().0.saturating_sub(self.0)
    }
}
