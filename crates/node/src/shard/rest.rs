//! Keeps one kind of a shard's work to a part of the time, by rests between its steps.

use braidstream_replication::Millis;

use super::{NANOS_PER_MILLI, Nanos};

/// A shard sleeps for whole milliseconds, so the work may make up for this much time afterwards.
const MAX_SAVED_TIME: Nanos = 2 * NANOS_PER_MILLI;
/// A step that took longer has probably lost its core.
const MAX_CHARGE: Nanos = NANOS_PER_MILLI;

#[derive(Default)]
pub(super) struct Rest {
    ends_at: Nanos,
    /// A further step waits for that.
    is_awaited: bool,
}

impl Rest {
    /// Takes the time of a step that has just ended. The rest is `factor` times as long.
    pub fn begin(&mut self, time: Nanos, factor: u8, now: Nanos) {
        let began = self.ends_at.clamp(now.saturating_sub(MAX_SAVED_TIME), now);
        self.ends_at = began + (1 + Nanos::from(factor)) * time.min(MAX_CHARGE);
    }

    /// Whether the next step must wait. Call it whenever there might be one.
    pub fn holds_back(&mut self, applies: bool, now: Nanos) -> bool {
        self.is_awaited = applies && now < self.ends_at;
        self.is_awaited
    }

    pub fn next_deadline(&self) -> Millis {
        if self.is_awaited { self.ends_at.div_ceil(NANOS_PER_MILLI) } else { Millis::MAX }
    }
}
