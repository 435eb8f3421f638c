//! Paces the search for overdue keys, so that it keeps up with any load and never displaces it.
//! Requests see no overdue key meanwhile.

use std::collections::VecDeque;

use braidstream_replication::Millis;

use crate::Settings;

/// A node deletes keys at this pace, plus one for each [`BYTES_PER_EXPIRY`] that it writes. That is
/// less than any key takes, so keys go as fast as they can come.
const EXPIRIES_PER_MILLI: u64 = 50;
const BYTES_PER_EXPIRY: u64 = 16;
const MAX_BURST: u64 = 512;

pub(super) struct Expiry {
    slots: u64,
    interval: Millis,
    per_milli: u64,
    /// The visits so far, in a round that takes `interval`.
    visits: u64,
    /// Tables whose search ran out of budget.
    unfinished: VecDeque<usize>,
    /// In bytes of writes. It goes below zero by one search's keys.
    credit: i64,
    credited_at: Millis,
}

impl Expiry {
    pub fn new(slots: usize, settings: &Settings) -> Self {
        Self {
            slots: slots as u64,
            interval: settings.expiry_interval,
            per_milli: EXPIRIES_PER_MILLI.div_ceil(settings.shards as u64),
            visits: 0,
            unfinished: VecDeque::new(),
            credit: 0,
            credited_at: 0,
        }
    }

    #[inline]
    pub fn note_written(&mut self, bytes: usize) {
        self.credit += bytes as i64;
    }

    pub fn note_expired(&mut self, slot: usize, keys: u64, more: bool) {
        self.credit -= (keys * BYTES_PER_EXPIRY) as i64;
        if more && !self.unfinished.contains(&slot) {
            self.unfinished.push_back(slot);
        }
    }

    /// The next table to search, if one is due.
    pub fn next(&mut self, now: Millis) -> Option<usize> {
        let elapsed = now - std::mem::replace(&mut self.credited_at, now);
        let earned = (elapsed * self.per_milli * BYTES_PER_EXPIRY) as i64;
        self.credit = (self.credit + earned).min((MAX_BURST * BYTES_PER_EXPIRY) as i64);
        if self.credit <= 0 {
            return None;
        }
        let due = now * self.slots / self.interval;
        // Whole rounds are skipped, so that no table loses its turn.
        self.visits += (due - self.visits) / self.slots.max(1) / 2 * self.slots;
        self.unfinished.pop_front().or_else(|| {
            (self.visits < due).then(|| {
                self.visits += 1;
                (self.visits % self.slots) as usize
            })
        })
    }

    /// When to come back. A round that is on time goes on whenever the shard is next awake.
    pub fn next_deadline(&self) -> Millis {
        let is_behind = self.credit <= 0 || !self.unfinished.is_empty();
        if is_behind { self.credited_at + 1 } else { Millis::MAX }
    }
}
