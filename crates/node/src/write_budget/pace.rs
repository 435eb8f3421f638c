//! How much may be uncommitted: what the links and the copies' disks take in a short time.

use braidstream_replication::Millis;

/// A write that is admitted waits for about this long behind the others.
const PERIOD: Millis = 250;
/// The limit loses this fraction in a period, so that a disk's hiccup leaves most of it.
const DECAY: u64 = 8;
/// The most that it may be is this many times the least.
const RANGE: u64 = 32;

#[derive(Debug)]
pub(super) struct Pace {
    limit: u64,
    most: u64,
    period_began: Millis,
    committed: u64,
    /// A period in which no write waited says nothing of how much could have been committed.
    has_held_back: bool,
}

impl Pace {
    pub fn new(most: u64) -> Self {
        let limit = most.div_ceil(RANGE);
        Self { limit, most, period_began: 0, committed: 0, has_held_back: false }
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    pub fn least(&self) -> u64 {
        self.most.div_ceil(RANGE)
    }

    pub fn note_committed(&mut self, bytes: u64, now: Millis) {
        self.advance(now);
        self.committed += bytes;
        self.limit = self.limit.max(self.committed).min(self.most);
    }

    pub fn note_held_back(&mut self, now: Millis) {
        self.advance(now);
        self.has_held_back = true;
    }

    fn advance(&mut self, now: Millis) {
        if now >= self.period_began + PERIOD {
            if self.has_held_back {
                let decayed = self.limit - self.limit / DECAY;
                self.limit = decayed.max(self.committed).clamp(self.least(), self.most);
            }
            (self.period_began, self.committed, self.has_held_back) = (now, 0, false);
        }
    }
}
