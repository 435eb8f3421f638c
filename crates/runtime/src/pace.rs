//! Chooses how long a busy node lets work gather between its threads' turns (rule I5).
//!
//! A turn costs a wake-up, and a system call for each socket, however little it finds. That is
//! harmless while cores are free. So only a node that waits for cores keeps a pace.
//! `journal/one-pace.md` has the measurements.

use std::time::{Duration, Instant};

/// A write takes about eight periods, so a longer one would use up a p99 of 20 ms.
const MAX_PERIOD: Duration = Duration::from_millis(1);
/// A busy thread's turn takes about this long, so a shorter period would gather nothing.
const MIN_PERIOD: Duration = Duration::from_micros(250);
/// The period grows by the shortest one while the link thread waits for a core this much...
const SHORT_OF_CORES: f64 = 0.15;
/// ...and shrinks slowly below this, since the pace is what keeps the wait low.
const CORES_TO_SPARE: f64 = 0.04;
const SHRINK_STEP: Duration = Duration::from_micros(50);
/// A few clients that each await their reply send nothing meanwhile, so a pace would only slow them.
const PERIOD_PER_WAITING_REPLY: Duration = Duration::from_micros(12);

/// What a node was like since the last review.
#[derive(Clone, Copy)]
struct Load {
    /// The share of the time in which the link thread waited for a core.
    core_wait: f64,
    /// The mean number of replies that waited for the other copies.
    waiting_replies: f64,
}

/// Zero stands for no pace.
fn next_period(period: Duration, load: Load) -> Duration {
    let wanted = match load.core_wait {
        SHORT_OF_CORES.. => period + MIN_PERIOD,
        ..CORES_TO_SPARE => period.saturating_sub(SHRINK_STEP),
        _ => period,
    };
    let period = wanted.min(MAX_PERIOD).min(PERIOD_PER_WAITING_REPLY * load.waiting_replies as u32);
    if period < MIN_PERIOD { Duration::ZERO } else { period }
}

/// Only the link thread may use it.
pub struct Pace {
    period: Duration,
    reviewed_at: Instant,
    core_wait: Duration,
}

impl Pace {
    pub fn new() -> Self {
        Self { period: Duration::ZERO, reviewed_at: Instant::now(), core_wait: Duration::ZERO }
    }

    /// Takes the number of replies since the last call and their mean wait. Returns the new period.
    pub fn review(&mut self, replies: u64, confirmation_time: Duration) -> Duration {
        let elapsed = std::mem::replace(&mut self.reviewed_at, Instant::now()).elapsed();
        let before = std::mem::replace(&mut self.core_wait, core_wait().unwrap_or_default());
        let load = Load {
            core_wait: self.core_wait.saturating_sub(before).div_duration_f64(elapsed),
            waiting_replies: replies as f64 * confirmation_time.div_duration_f64(elapsed),
        };
        self.period = next_period(self.period, load);
        self.period
    }
}

/// How long this thread has waited for a core, in all.
fn core_wait() -> Option<Duration> {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(stat.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWDED: Load = Load { core_wait: 0.5, waiting_replies: 200.0 };

    fn after(reviews: usize, period: Duration, load: Load) -> Duration {
        (0..reviews).fold(period, |period, _| next_period(period, load))
    }

    #[test]
    fn a_pace_needs_both_many_requests_and_a_lack_of_cores() {
        assert_eq!(after(4, Duration::ZERO, CROWDED), MAX_PERIOD);
        assert_eq!(after(100, Duration::ZERO, CROWDED), MAX_PERIOD);
        assert!(after(100, Duration::ZERO, Load { core_wait: 0.1, ..CROWDED }).is_zero());
        assert!(after(100, Duration::ZERO, Load { waiting_replies: 16.0, ..CROWDED }).is_zero());
    }

    #[test]
    fn a_pace_ends_at_once_with_the_requests_and_slowly_with_the_wait() {
        assert!(after(1, MAX_PERIOD, Load { waiting_replies: 1.0, ..CROWDED }).is_zero());
        let relieved = Load { core_wait: 0.0, ..CROWDED };
        assert!(!after(10, MAX_PERIOD, relieved).is_zero());
        assert!(after(20, MAX_PERIOD, relieved).is_zero());
    }
}
