//! Slows writers by resting the log after each commit.
//!
//! A round can publish only what the log has synced, and only rounds take the brake off. So the log
//! commits for a round even while it rests. Such a commit does not count for the host until its turn
//! has come, so it brings in no further changes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub(crate) struct Brake {
    rests_until: Instant,
    /// The token of the last commit that counts.
    counted: u64,
    /// The token and size of each later one.
    early: VecDeque<(u64, u64)>,
}

impl Brake {
    pub fn new(now: Instant) -> Self {
        Self { rests_until: now, counted: 0, early: VecDeque::new() }
    }

    pub fn note_commit(&mut self, token: u64, written_bytes: u64) {
        self.early.push_back((token, written_bytes));
    }

    /// Lets the commits count whose turn has come. `pause` gives the rest that follows so many bytes.
    /// Returns whether there were any.
    pub fn release(&mut self, now: Instant, mut pause: impl FnMut(u64) -> Duration) -> bool {
        let before = self.early.len();
        while let Some((token, bytes)) = self.early.pop_front_if(|_| self.rests_until <= now) {
            (self.counted, self.rests_until) = (token, now + pause(bytes));
        }
        self.early.len() < before
    }

    /// See [`Store::last_counted`](crate::Store::last_counted).
    pub fn last_counted(&self) -> u64 {
        if self.early.is_empty() { u64::MAX } else { self.counted }
    }

    pub fn rest_left(&self, now: Instant) -> Duration {
        self.rests_until.saturating_duration_since(now)
    }
}
