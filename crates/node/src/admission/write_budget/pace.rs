//! How much may be uncommitted: what the links and the copies' disks take in a short time.
//!
//! A commit that is late looks like one that has queued. But a change that has crossed the lines
//! waits only for disks, which may be late without being full. So those changes get more time.

use std::ops::RangeInclusive;

use braidstream_replication::Millis;

/// A write that is admitted waits for about this long behind the others.
const PERIOD: Millis = 250;
/// The limit loses this fraction in a period, so that a disk's hiccup leaves most of it.
const DECAY: u64 = 8;
/// The most that it may be is this many times the least.
const RANGE: u64 = 32;
/// The same for changes that wait for disks. Two such periods still end before a write is given up.
const DISK_PERIOD: Millis = 750;
const DISK_DECAY: u64 = 3;
/// That time goes to this fraction of the budget, as much as a link lets wait for its peer's disk.
/// Disks that commit so much in a [`PERIOD`] therefore have no longer a queue for it.
const DISK_PART: u64 = 4;

#[derive(Debug)]
pub(super) struct Pace {
    usual: Window,
    at_disks: Window,
}

impl Pace {
    pub fn new(most: u64) -> Self {
        let (least, at_disks) = (most.div_ceil(RANGE), most.div_ceil(DISK_PART));
        Self {
            usual: Window::new(PERIOD, DECAY, least, least..=most),
            // Late commits raise it slowly, but full disks must take all nodes' first writes in time.
            at_disks: Window::new(DISK_PERIOD, DISK_DECAY, least * 5 / 2, least..=at_disks),
        }
    }

    pub fn limit(&self) -> u64 {
        self.usual.limit
    }

    /// The limit while so many bytes wait only for disks.
    pub fn limit_with(&self, bytes_at_disks: u64) -> u64 {
        self.at_disks.limit.clamp(self.limit(), self.limit() + bytes_at_disks)
    }

    pub fn least(&self) -> u64 {
        *self.usual.range.start()
    }

    pub fn note_committed(&mut self, bytes: u64, now: Millis) {
        for window in [&mut self.usual, &mut self.at_disks] {
            window.advance(now);
            window.committed += bytes;
            window.limit = window.limit.max(window.committed).min(*window.range.end());
        }
    }

    pub fn note_held_back(&mut self, bytes_at_disks: u64, now: Millis) {
        self.usual.advance(now);
        self.usual.has_held_back = true;
        self.at_disks.advance(now);
        // One that waits for the lines says nothing of the disks.
        self.at_disks.has_held_back |= self.at_disks.limit <= self.limit() + bytes_at_disks;
    }
}

/// Leaves out what makes little difference to a budget of `most`, since shards are told of each change.
pub(crate) fn round_bytes_at_disks(bytes: u64, most: u64) -> u64 {
    let bytes = bytes.min(most.div_ceil(DISK_PART));
    bytes - bytes % most.div_ceil(4 * RANGE)
}

/// A limit that follows what is committed in a period.
#[derive(Debug)]
struct Window {
    period: Millis,
    decay: u64,
    range: RangeInclusive<u64>,
    limit: u64,
    period_began: Millis,
    committed: u64,
    /// A period in which no write waited says nothing of how much could have been committed.
    has_held_back: bool,
}

impl Window {
    fn new(period: Millis, decay: u64, limit: u64, range: RangeInclusive<u64>) -> Self {
        Self { period, decay, range, limit, period_began: 0, committed: 0, has_held_back: false }
    }

    fn advance(&mut self, now: Millis) {
        if now >= self.period_began + self.period {
            if self.has_held_back {
                let decayed = self.limit - self.limit / self.decay;
                let (least, most) = (*self.range.start(), *self.range.end());
                self.limit = decayed.max(self.committed).clamp(least, most);
            }
            (self.period_began, self.committed, self.has_held_back) = (now, 0, false);
        }
    }
}
