//! How commands wait, and say what they are waiting for.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use braidstream_runtime::admin::{Admin, ClusterStatus, NodeState, NodeStatus};
use indicatif::ProgressBar;

use crate::terminal::{progress_bar, warn};

/// How long progress may pause before the reason is given.
const EXPLANATION_DELAY: Duration = Duration::from_secs(2);
const REMINDER_INTERVAL: Duration = Duration::from_secs(10);
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_PER_PARTITION: Duration = Duration::from_micros(125);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Several elections, and the start of a voter.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// Waits until it is time for the next status. Each costs every node a look at all its partitions, and
/// one node the whole map, while they are busy with the change that the command waits for.
pub fn pause_after(status: &ClusterStatus) {
    let partitions = status.map.partition_count() as u32;
    sleep((PAUSE_PER_PARTITION * partitions).clamp(POLL_INTERVAL, LONGEST_PAUSE));
}

/// Fails unless the cluster has a Raft leader. Just after a loss, the leader has yet to declare the
/// deaths, or to find that it has no majority, so this waits for either.
pub fn await_leader(admin: &Admin) -> Result<ClusterStatus> {
    let started = Instant::now();
    loop {
        let (status, is_late) = (admin.status()?, started.elapsed() > LEADER_TIMEOUT);
        let is_unnoticed =
            |it: &NodeStatus| it.state == NodeState::Down && status.map.is_alive(it.id);
        // Just after a start of all, a node can know the leader before any has the map.
        match status.raft_leader.filter(|_| status.map.is_bootstrapped()) {
            Some(_) if is_late || !status.nodes.iter().any(is_unnoticed) => return Ok(status),
            None if is_late => bail!("nothing was changed: {}", status.explain_missing_leader()),
            _ => sleep(POLL_INTERVAL),
        }
    }
}

pub struct Progress {
    bar: ProgressBar,
    advanced_at: Instant,
    explain_at: Instant,
}

impl Progress {
    pub fn new(unit: &str) -> Self {
        let now = Instant::now();
        Self { bar: progress_bar(unit), advanced_at: now, explain_at: now + EXPLANATION_DELAY }
    }

    pub fn set(&mut self, done: usize, total: usize) {
        if self.bar.position() != done as u64 {
            self.advanced_at = Instant::now();
            self.explain_at = self.advanced_at + EXPLANATION_DELAY;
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
