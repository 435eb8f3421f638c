//! How long a node may go by a few witnesses after most members have answered it (rule T4).
//!
//! It counts in witnessed time. By the node's own clock, a lease would still be fresh after a freeze.

use super::{Bounds, Round, Time};

pub(super) struct Lease {
    length: Time,
    expires_at: Time,
    /// Answers up to this round are from before the lease last ended.
    void_through: Round,
    /// A time that other members have shown to have come.
    reached: Option<Time>,
    /// A round to all that is under way, and a time that had come when it was asked.
    renewal: Option<(Round, Time)>,
}

impl Lease {
    pub fn new(length: Time) -> Self {
        Self { length, expires_at: Time::MIN, void_through: 0, reached: None, renewal: None }
    }

    pub fn covers(&self, time: Time) -> bool {
        time < self.expires_at
    }

    pub fn end(&mut self, last_round: Round) {
        *self = Self { void_through: last_round, ..Self::new(self.length) };
    }

    pub fn note_bounds(&mut self, bounds: &Bounds) {
        if bounds.round > self.void_through {
            self.reached = Some(bounds.reached);
        }
    }

    /// A renewal that is under way stays, or rounds that overlap would never finish one.
    pub fn note_asked_all(&mut self, round: Round) {
        self.renewal = self.renewal.or(self.reached.map(|time| (round, time)));
    }

    pub fn note_answered_by_most(&mut self, round: Round) {
        if let Some((_, since)) = self.renewal.take_if(|it| it.0 <= round) {
            self.expires_at = since + self.length;
        }
    }
}
