//! Which keys in memory have been used lately, so that eviction can leave them for last.
//!
//! Slots are shared with snapshots, and cannot be marked. So a use sets a bit that the key's hash chooses.
//! A key that shares its bit with a used one only stays in memory for longer.

use std::cell::RefCell;
use std::mem::{replace, take};

use crate::table::UnixMillis;
use crate::table::hasher::spread;

/// A use is remembered for one to two of these.
const PERIOD_MS: UnixMillis = 30_000;
const BITS_PER_KEY: usize = 8;
const MIN_BITS: usize = 512;
/// A period ends early once this fraction of its bits are set, as when the table has grown since it began.
const BITS_PER_USE: usize = 8;

#[derive(Clone, Default)]
pub struct Recency {
    /// This period's, and the one's before.
    periods: RefCell<[Uses; 2]>,
    period_began_at: UnixMillis,
}

#[derive(Clone, Default)]
struct Uses {
    /// Empty until the first use, since most of an on-sale's tables have none.
    words: Vec<u64>,
    count: usize,
}

impl Uses {
    #[inline]
    fn place(&self, hash: u32) -> (usize, u64) {
        let bit = ((spread(hash) >> 32) * (64 * self.words.len()) as u64) >> 32;
        (bit as usize / 64, 1 << (bit % 64))
    }

    #[inline]
    fn has(&self, hash: u32) -> bool {
        let (word, bit) = self.place(hash);
        self.words.get(word).is_some_and(|word| word & bit != 0)
    }
}

impl Recency {
    /// `keys` is the number in memory.
    #[inline]
    pub fn note_use(&self, hash: u32, keys: usize) {
        let [current, previous] = &mut *self.periods.borrow_mut();
        if current.has(hash) {
            return;
        }
        if current.count * BITS_PER_USE > current.words.len() * 64 {
            *previous = take(current);
        }
        if current.words.is_empty() {
            current.words = vec![0; (keys * BITS_PER_KEY).max(MIN_BITS) / 64];
        }
        let (word, bit) = current.place(hash);
        current.words[word] |= bit;
        current.count += 1;
    }

    #[inline]
    pub fn is_used(&self, hash: u32) -> bool {
        self.periods.borrow().iter().any(|uses| uses.has(hash))
    }

    /// Takes the time of a change or an eviction. Returns whether any use was forgotten.
    ///
    /// Reads bring no time, so a period may have uses from just now, however long ago it began.
    #[inline]
    pub fn advance(&mut self, now: UnixMillis) -> bool {
        // Cluster time may also be set back.
        if self.period_began_at.abs_diff(now) < PERIOD_MS {
            return false;
        }
        self.period_began_at = now;
        let [current, previous] = self.periods.get_mut();
        replace(previous, take(current)).count > 0
    }
}
