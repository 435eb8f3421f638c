//! Sets the pace of upkeep by how far it is behind (rule D1). It does no I/O and reads no clock.
//!
//! Each kind of work has a [`Debt`]. A small debt gets a small share of a thread's time, so the work
//! is spread evenly and leaves the cores and the disk to requests. A growing debt gets more, and the
//! share settles at what the load needs, on any hardware. Only when all of the time is not enough are
//! writers slowed. `journal/upkeep.md` has the measurements.

mod brake;
mod log_bounds;
mod pacer;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use self::brake::Brake;
pub(crate) use self::log_bounds::LogBounds;
pub use self::pacer::Pacer;
use crate::{Options, Stats};

/// A node is quiet once rounds or merges have found nothing to do for this many steps: half a minute.
/// They then free all the memory that they can, however little.
pub(crate) const QUIET_STEPS: u32 = 150;
/// What work gets that is not behind at all.
const LEAST_SHARE: f64 = 0.125;
/// What it gets while it gives way to requests, which it does up to this debt.
const YIELDING_SHARE: f64 = 0.02;
const MAX_YIELDING_DEBT: Debt = Debt(0.9);
/// From this debt on, it has the priority of requests.
const PRESSING_DEBT: Debt = Debt(0.7);
/// What writing one floor of log takes under the full brake. For a real node that is 16 MiB/s.
const SLOWEST_FLOOR_TIME: Duration = Duration::from_secs(16);
/// A longer pause would make the node look stuck.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// Merges fall behind from the first of these depths of a stack, and get all their time at the second.
const STACK_RUNS: [u64; 2] = [8, 28];
/// A frozen image keeps in memory whatever is overwritten before it is read. So it gets all the time
/// if its copy has this part of the data, and this size.
const DATA_PER_LARGE_COPY: u64 = 16;
const MIN_LARGE_COPY_BYTES: u64 = 8 << 20;

/// How far some work is behind. Up to 1 it gets more and more time. From 1 to 2 writers are slowed
/// more and more. Just past that lies a bound on memory or the disk, where they wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Debt(f64);

impl Debt {
    /// The work gets all the time, and nobody is slowed.
    pub const URGENT: Self = Self(1.0);

    /// The debt is 0 at the first of the amounts, 1 at the second, and 2 at the third, if there is one.
    pub fn of(amount: u64, marks: &[u64]) -> Self {
        let part = |&[from, to]: &[u64; 2]| match amount >= to {
            true => 1.0,
            false => amount.saturating_sub(from) as f64 / to.saturating_sub(from).max(1) as f64,
        };
        Self(marks.array_windows().map(part).sum())
    }

    pub fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }

    pub fn value(self) -> f64 {
        self.0
    }

    /// From 0 to 1.
    pub(crate) fn urgency(self) -> f64 {
        self.0.min(1.0)
    }

    pub(crate) fn is_pressing(self) -> bool {
        self >= PRESSING_DEBT
    }

    /// The part of the time in which the work may run.
    pub fn share(self) -> f64 {
        LEAST_SHARE + (1.0 - LEAST_SHARE) * self.urgency()
    }

    /// The same while [requests are queued](crate::Store::set_yielding).
    pub(crate) fn yielding_share(self) -> f64 {
        if self < MAX_YIELDING_DEBT { YIELDING_SHARE } else { self.share() }
    }

    fn urgent_if(is_urgent: bool) -> Self {
        if is_urgent { Self::URGENT } else { Self::default() }
    }
}

/// Which work all but stops, unless it is far behind. That is for a passing backlog of requests, since
/// the work is only put off.
#[derive(Clone, Copy, Debug, Default)]
pub struct Yielding {
    pub rounds: bool,
    pub merges: bool,
}

/// The debts of a store's two threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Debts {
    pub checkpoints: Debt,
    pub merges: Debt,
}

impl Debts {
    pub(crate) fn of(stats: &Stats, options: &Options) -> Self {
        let Stats { log_bytes, checkpoint_bytes, data_bytes, .. } = *stats;
        let floor_bytes = options.log_floor_bytes;
        let bounds = LogBounds::new(stats, data_bytes, options);
        let log = Debt::of(log_bytes, &[bounds.short, bounds.long, bounds.slowest]);
        let large_bytes = MIN_LARGE_COPY_BYTES.max(data_bytes / DATA_PER_LARGE_COPY);
        let image = Debt::of(stats.frozen_bytes, &[large_bytes / 2, large_bytes]);
        let depth = Debt::of(stats.deepest_stack, &STACK_RUNS);
        // Without runs, it is whole images that free the waste in the files.
        let lean_bytes = data_bytes + data_bytes / 4;
        let waste = match stats.runs {
            0 => Debt::of(checkpoint_bytes, &[lean_bytes, lean_bytes + 2 * floor_bytes]),
            _ => Debt::default(),
        };
        // On a tight disk, each of the two may be waiting for the room that the other frees.
        let disk = Debt::urgent_if(stats.is_log_full || stats.is_disk_tight);
        Self {
            checkpoints: log.max(stats.memory_debt).max(image).max(waste).max(disk),
            merges: depth.max(stats.waste_debt).max(stats.index_debt).max(disk),
        }
    }

    /// How hard writers are slowed, from 0 to 1.
    pub fn brake(self) -> f64 {
        (self.checkpoints.max(self.merges).0 - 1.0).max(0.0)
    }

    /// How long the log rests after it has written this much. To the node that is a slower disk, so
    /// it holds back its peers' changes too, and it is the heavy writers that wait.
    pub(crate) fn log_pause(self, written_bytes: u64, options: &Options) -> Duration {
        let floors = written_bytes as f64 / options.log_floor_bytes as f64;
        SLOWEST_FLOOR_TIME.mul_f64(floors * self.brake().powi(2)).min(MAX_PAUSE)
    }
}
