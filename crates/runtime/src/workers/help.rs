//! A worker with time to spare takes turns of a shard whose own worker is behind (`journal/backlogs.md`).
//!
//! Stages are too coarse to share two cores evenly, and a loop fills its core at any rate. The helper's
//! loops then have fewer and larger turns, so a node that is behind spends less on each write.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_node::Nanos;

use super::job_watch::SLOW_JOB;

/// A worker that has had no break for this long is behind. Help delays the helper's links, which a
/// shorter burst does not repay.
const PATIENCE: Nanos = 8_000_000;
/// After a request that took this much CPU time, the next could keep the helper's links waiting...
const COSTLY_REQUEST: Nanos = 1_000_000;
/// ...so its shard gets no help for this long.
const BARRED_FOR: Nanos = 1_000_000_000;

/// Whether a worker keeps up with its stages.
pub struct Backlog {
    /// From when it counts as behind, unless it has a break first.
    behind_from: AtomicU64,
}

impl Backlog {
    pub fn new() -> Self {
        Self { behind_from: AtomicU64::new(Nanos::MAX) }
    }

    pub fn note_break(&self) {
        self.behind_from.store(Nanos::MAX, Relaxed);
    }

    pub fn note_cycle(&self, now: Nanos) {
        self.behind_from.fetch_min(now + PATIENCE, Relaxed);
    }

    pub fn is_behind(&self, now: Nanos) -> bool {
        now >= self.behind_from.load(Relaxed)
    }
}

/// Who may take a shard's turns. It only spares waits: the shard's lock keeps any two apart.
#[derive(Default)]
pub struct Help {
    helped_until: AtomicU64,
    barred_until: AtomicU64,
}

impl Help {
    pub fn is_welcome(&self, now: Nanos) -> bool {
        now >= self.barred_until.load(Relaxed)
    }

    pub fn note_request(&self, cpu_time: Nanos, now: Nanos) {
        if cpu_time >= COSTLY_REQUEST {
            self.barred_until.store(now + BARRED_FOR, Relaxed);
        }
    }

    /// False if another helps. A helper that meets a slow job must not keep the shard's other tables
    /// waiting (rule I3), so its claim lapses.
    pub fn begin(&self, (now, end): (Nanos, Nanos)) -> bool {
        let claim = |until| (until <= now).then_some(end + SLOW_JOB);
        self.helped_until.try_update(Relaxed, Relaxed, claim).is_ok()
    }

    pub fn end(&self) {
        self.helped_until.store(0, Relaxed);
    }

    /// Until then, the shard's own worker leaves it alone.
    pub fn helped_until(&self) -> Nanos {
        self.helped_until.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_is_behind_after_cycles_without_a_break() {
        let backlog = Backlog::new();
        assert!(!backlog.is_behind(10 * PATIENCE));
        [0, PATIENCE / 2].into_iter().for_each(|now| backlog.note_cycle(now));
        assert_eq!([PATIENCE - 1, PATIENCE].map(|now| backlog.is_behind(now)), [false, true]);
        backlog.note_break();
        backlog.note_cycle(PATIENCE);
        assert!(!backlog.is_behind(PATIENCE));
    }

    #[test]
    fn a_shard_has_one_helper_at_a_time_and_is_not_kept_by_one_that_is_stuck() {
        let help = Help::default();
        assert_eq!([(10, 20), (15, 25)].map(|span| help.begin(span)), [true, false]);
        assert_eq!(help.helped_until(), 20 + SLOW_JOB);
        assert!(help.begin((20 + SLOW_JOB, 30 + SLOW_JOB)));
        help.end();
        assert_eq!(help.helped_until(), 0);
    }

    #[test]
    fn a_shard_with_costly_requests_gets_no_help() {
        let help = Help::default();
        help.note_request(COSTLY_REQUEST - 1, 0);
        assert!(help.is_welcome(0));
        help.note_request(COSTLY_REQUEST, 0);
        assert_eq!([BARRED_FOR - 1, BARRED_FOR].map(|now| help.is_welcome(now)), [false, true]);
    }
}
