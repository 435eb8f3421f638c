//! Says what a command is waiting for, once it has stopped making progress.

use std::time::{Duration, Instant};

use braidstream_runtime::admin::ClusterStatus;
use indicatif::ProgressBar;

use crate::terminal::{progress_bar, warn};

/// How long progress may pause before the reason is given.
const PATIENCE: Duration = Duration::from_secs(2);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    advanced_at: Instant,
    explain_at: Instant,
}

impl Progress {
    pub fn new(unit: &str) -> Self {
        let now = Instant::now();
        Self { bar: progress_bar(unit), advanced_at: now, explain_at: now + PATIENCE }
    }

    pub fn set(&mut self, done: usize, total: usize) {
        if self.bar.position() != done as u64 {
            self.advanced_at = Instant::now();
            self.explain_at = self.advanced_at + PATIENCE;
        }
        self.bar.set_length(total as u64);
        self.bar.set_position(done as u64);
    }

    pub fn stalled_for(&self) -> Duration {
        self.advanced_at.elapsed()
    }

    /// Prints `reasons` and the cluster's problems, if an explanation is due.
    pub fn explain(&mut self, status: &ClusterStatus, reasons: impl FnOnce() -> Vec<String>) {
        self.bar.set_message(format!("lag {} ms", status.max_lag_ms));
        if Instant::now() >= self.explain_at {
            self.explain_at = Instant::now() + REMINDER_INTERVAL;
            let reasons = [reasons(), status.problems.clone()].concat();
            self.bar.suspend(|| warn(&format!("waiting: {}", reasons.join("; "))));
        }
    }
}
