//! Paces the search for overdue keys, so that it keeps up with any load and never displaces it.
//! Requests see no overdue key meanwhile.

use std::collections::VecDeque;

use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Millis, Seqno};

use crate::Settings;

/// A node deletes keys at this pace, plus [`EXPIRIES_PER_NEW_KEY`] for each that it has lately
/// gained. So keys go faster than they can come.
const EXPIRIES_PER_MILLI: u64 = 50;
const EXPIRIES_PER_NEW_KEY: u64 = 4;
/// What new keys earn is spread over about this time, so that a burst of them wastes none.
const SPREAD: Millis = 512;
const MAX_BURST: u64 = 512;
/// While memory is short, rounds are this much quicker, and there is no pace to keep (rule D2).
const URGENT_SPEEDUP: u64 = 10;
/// The round goes before unfinished searches, for this many visits in a row. Most find nothing, so
/// together they take about as long as one search that runs out of budget.
const VISITS_IN_A_ROW: u32 = 256;
/// Staged deletions count against the write budget but never wait for it, so they could keep every
/// write out. No search begins while a shard has this many...
const MAX_STAGED: u64 = 4_096;
/// ...and one more for this much credit to come. That is about as many as it has new keys staged.
const CREDIT_PER_STAGED: u64 = 8;

pub(super) struct Expiry {
    slots: u64,
    interval: Millis,
    per_milli: u64,
    /// The time that rounds go by. Each takes `interval`.
    clock: Millis,
    visits: u64,
    /// Since an unfinished search last had a turn.
    visits_in_a_row: u32,
    /// Tables whose search ran out of budget, or could not begin.
    unfinished: VecDeque<usize>,
    /// In keys. It goes below zero by one search's.
    credit: i64,
    credit_to_come: u64,
    credited_at: Millis,
    /// For each slot, the seqnos of its staged expiries, with how many keys each deletes.
    staged: Vec<VecDeque<(Seqno, u64)>>,
    staged_keys: u64,
}

#[derive(PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    /// Much is staged. Writes may keep it so for good, so one search's deletions still join them.
    Crowded,
    Busy,
    NotActive,
}

impl Expiry {
    pub fn new(slots: usize, settings: &Settings) -> Self {
        Self {
            slots: slots as u64,
            interval: settings.expiry_interval,
            per_milli: EXPIRIES_PER_MILLI.div_ceil(settings.shards as u64),
            clock: 0,
            visits: 0,
            visits_in_a_row: 0,
            unfinished: VecDeque::new(),
            credit: 0,
            credit_to_come: 0,
            credited_at: 0,
            staged: vec![VecDeque::new(); slots],
            staged_keys: 0,
        }
    }

    #[inline]
    pub fn note_new_keys(&mut self, keys: u64) {
        self.credit_to_come += keys * EXPIRIES_PER_NEW_KEY;
    }

    pub fn note_expired(&mut self, slot: usize, keys: u64, more: bool) {
        self.credit -= keys as i64;
        if more {
            self.come_back_to(slot);
        }
    }

    pub fn note_staged(&mut self, slot: usize, seqno: Seqno, keys: u64) {
        self.staged[slot].push_back((seqno, keys));
        self.staged_keys += keys;
    }

    /// Starts to load what [`Self::note_ended`] reads.
    #[inline]
    pub fn prefetch(&self, slot: usize) {
        prefetch_all(&self.staged[slot]);
    }

    /// The slot's changes up to `last` have been applied or given up.
    #[inline]
    pub fn note_ended(&mut self, slot: usize, last: Seqno) {
        while let Some((_, keys)) = self.staged[slot].pop_front_if(|(seqno, _)| *seqno <= last) {
            self.staged_keys -= keys;
        }
    }

    pub fn come_back_to(&mut self, slot: usize) {
        if !self.unfinished.contains(&slot) {
            self.unfinished.push_back(slot);
        }
    }

    /// The next table to search, if one is due.
    pub fn next(
        &mut self,
        now: Millis,
        is_urgent: bool,
        readiness: impl Fn(usize) -> Readiness,
    ) -> Option<usize> {
        let elapsed = now - std::mem::replace(&mut self.credited_at, now);
        self.clock += elapsed * if is_urgent { URGENT_SPEEDUP } else { 1 };
        let share = (self.credit_to_come * elapsed.min(SPREAD)).div_ceil(SPREAD);
        self.credit_to_come -= share;
        let earned = (elapsed * self.per_milli + share) as i64;
        self.credit = if is_urgent { 1 } else { (self.credit + earned).min(MAX_BURST as i64) };
        let max_staged = MAX_STAGED + self.credit_to_come / CREDIT_PER_STAGED;
        if self.credit <= 0 || self.staged_keys >= max_staged {
            return None;
        }
        let due = self.clock * self.slots / self.interval;
        // Whole rounds are skipped, so that no table loses its turn.
        self.visits += (due - self.visits) / self.slots.max(1) / 2 * self.slots;
        loop {
            let readiness = |slot: usize| match readiness(slot) {
                Readiness::Crowded if !self.staged[slot].is_empty() => Readiness::Busy,
                other => other,
            };
            let is_free = |&slot: &usize| readiness(slot) != Readiness::Busy;
            let is_rounds_turn = self.visits < due && self.visits_in_a_row < VISITS_IN_A_ROW;
            let unfinished = (!is_rounds_turn).then(|| {
                self.visits_in_a_row = 0;
                self.unfinished.iter().position(is_free)
            });
            let slot = match unfinished.flatten() {
                Some(place) => self.unfinished.remove(place)?,
                None if self.visits < due => {
                    self.visits += 1;
                    self.visits_in_a_row += 1;
                    (self.visits % self.slots) as usize
                }
                None => return None,
            };
            match readiness(slot) {
                Readiness::Ready | Readiness::Crowded => return Some(slot),
                Readiness::Busy => self.come_back_to(slot),
                Readiness::NotActive => {}
            }
        }
    }

    /// When to come back. A round that is on time goes on whenever the shard is next awake.
    pub fn next_deadline(&self) -> Millis {
        let is_behind = self.credit <= 0 || !self.unfinished.is_empty();
        if is_behind { self.credited_at + 1 } else { Millis::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOTS: usize = 4_096;
    const CROWDED: usize = 7;
    const KEYS_PER_SEARCH: u64 = 256;

    /// How often each table is searched in ten seconds, if one never runs out of overdue keys.
    fn searches(is_urgent: bool, jobs_per_milli: usize) -> Vec<u64> {
        let mut expiry = Expiry::new(SLOTS, &Settings { shards: 4, ..Settings::default() });
        let mut searches = vec![0; SLOTS];
        for now in (0..10_000).flat_map(|now| std::iter::repeat_n(now, jobs_per_milli)) {
            let Some(slot) = expiry.next(now, is_urgent, |_| Readiness::Ready) else { continue };
            searches[slot] += 1;
            let is_crowded = slot == CROWDED;
            expiry.note_expired(slot, KEYS_PER_SEARCH * u64::from(is_crowded), is_crowded);
        }
        searches
    }

    #[test]
    fn a_table_with_many_overdue_keys_does_not_delay_the_others() {
        for is_urgent in [false, true] {
            let searches = searches(is_urgent, 100);
            assert!(searches.iter().all(|&count| count >= 9), "a table missed its turns");
            let pace = 10_000 * EXPIRIES_PER_MILLI / 4;
            assert!(searches[CROWDED] * KEYS_PER_SEARCH >= pace, "{}", searches[CROWDED]);
        }
    }

    #[test]
    fn deletions_that_are_not_applied_stop_the_search() {
        let mut expiry = Expiry::new(SLOTS, &Settings::default());
        let search = |expiry: &mut Expiry, seqno: Seqno| {
            expiry.come_back_to(CROWDED);
            let slot = expiry.next(0, true, |_| Readiness::Ready);
            slot.inspect(|&slot| expiry.note_staged(slot, seqno, KEYS_PER_SEARCH)).is_some()
        };
        let searches = (1..1_000).take_while(|&seqno| search(&mut expiry, seqno)).count();
        assert_eq!(searches as u64, MAX_STAGED / KEYS_PER_SEARCH);
        expiry.note_ended(CROWDED, 1);
        assert_eq!([1_000, 1_001].map(|seqno| search(&mut expiry, seqno)), [true, false]);
    }

    #[test]
    fn a_table_that_writes_keep_full_has_one_search_staged_at_a_time() {
        let mut expiry = Expiry::new(SLOTS, &Settings::default());
        for seqno in 1..10 {
            expiry.come_back_to(CROWDED);
            assert_eq!(expiry.next(0, true, |_| Readiness::Crowded), Some(CROWDED));
            expiry.note_staged(CROWDED, seqno, KEYS_PER_SEARCH);
            expiry.come_back_to(CROWDED);
            assert_eq!(expiry.next(0, true, |_| Readiness::Crowded), None);
            expiry.note_ended(CROWDED, seqno);
        }
    }

    #[test]
    fn rounds_that_are_always_behind_leave_turns_to_an_unfinished_search() {
        assert!(searches(true, 10)[CROWDED] > 300);
    }
}
