//! Keeps a thread to its share of the time, by rests between its steps.

use std::time::{Duration, Instant};

/// Each rest costs a timer and two switches of the core.
const MIN_REST: Duration = Duration::from_millis(1);
/// A step that hung must not keep the work waiting for as long again.
const MAX_REST: Duration = Duration::from_millis(50);
/// The most unused time that is saved up, which bounds a burst.
const MAX_SAVED: Duration = Duration::from_millis(1);

/// A step counts by the clock. So work that waits for a busy core or disk leaves more of it to others.
pub struct Pacer {
    /// When the steps so far will have been paid for.
    paid_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { paid_at: now }
    }

    /// How long to rest after a step that has just ended. `share` is above 0. It is over 1 only for
    /// several threads that have this pacer in common.
    pub fn rest_after(&mut self, began: Instant, now: Instant, share: f64) -> Duration {
        let start = self.paid_at.max(began.checked_sub(MAX_SAVED).unwrap_or(began));
        self.paid_at = (start + (now - began).div_f64(share)).min(now + MAX_REST);
        Some(self.paid_at.saturating_duration_since(now))
            .filter(|&rest| rest >= MIN_REST)
            .unwrap_or_default()
    }
}
