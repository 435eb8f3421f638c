//! The search for overdue keys in memory. Each page knows its first deadline, and each slot its own.

use arrayvec::ArrayVec;

use crate::table::expiry::Step;
use crate::table::items::Items;
use crate::table::slot::{NEVER, Tick, start_of, tick};
use crate::table::{UnixMillis, Value};

/// Looking at this many pages' summaries costs about as much as expiring one key.
const SUMMARIES_PER_WORK_UNIT: usize = 64;
/// Reading one page's slots costs about as much as expiring one key. The cache misses of this many overlap.
const PAGES_PER_BATCH: usize = 8;

/// What a step has learnt. It is recorded afterwards, since the step's change borrows the keys.
pub(super) struct Searched {
    /// `None` if it has passed the last page.
    next_page: Option<usize>,
    /// Of all the pages that the search has passed.
    first_due: Tick,
    /// Each page that it has read, with its first deadline.
    refreshed: Vec<(usize, Tick)>,
}

impl Items {
    /// Between searches, no item has an earlier deadline.
    pub(super) fn first_deadline(&self) -> UnixMillis {
        start_of(self.first_due)
    }

    /// Goes on with the search. A key stays overdue, and is offered again, until its deletion is committed.
    pub(super) fn search_overdue<'k>(
        &'k self,
        now: UnixMillis,
        step: &mut Step<'k, '_, '_>,
    ) -> Searched {
        let (now, mut at) = (tick(now), self.expiry_at);
        let mut searched =
            Searched { next_page: None, first_due: self.first_due, refreshed: Vec::new() };
        if at == 0 && self.first_due >= now {
            return searched;
        } else if at == 0 {
            searched.first_due = NEVER;
        }
        let mut overdue = Vec::new();
        while at < self.pages.len() && step.work > 0 {
            let (first, mut batch) = (at, ArrayVec::<_, PAGES_PER_BATCH>::new());
            for page in self.pages[at..].iter().take(SUMMARIES_PER_WORK_UNIT * step.work) {
                if page.first_due >= now {
                    searched.first_due = searched.first_due.min(page.first_due);
                } else if batch.try_push(at).is_ok() {
                    page.prefetch_slots();
                } else {
                    break;
                }
                at += 1;
            }
            let cost = batch.len() + (at - first).div_ceil(SUMMARIES_PER_WORK_UNIT);
            for index in batch {
                let first_due = self.pages[index].find_overdue(now, |slot| {
                    slot.item().inspect(|item| item.prefetch());
                    overdue.push((index, slot));
                });
                searched.first_due = searched.first_due.min(first_due);
                searched.refreshed.push((index, first_due));
            }
            for (index, slot) in overdue.drain(..) {
                let (key, item) = slot.key().zip(slot.item()).expect("an empty slot is never due");
                let entry = item.record().entry.expect("a tombstone is never due");
                if !step.offer(key, entry.expires_at, Value::size(entry.value)) {
                    return Searched { next_page: Some(index), ..searched };
                }
            }
            step.work = step.work.saturating_sub(cost);
        }
        Searched { next_page: (at < self.pages.len()).then_some(at), ..searched }
    }

    /// Returns whether the search is unfinished.
    pub(super) fn record_search(&mut self, searched: Searched) -> bool {
        let Searched { next_page, first_due, refreshed } = searched;
        refreshed.into_iter().for_each(|(index, due)| self.pages[index].first_due = due);
        self.expiry_at = next_page.unwrap_or(0);
        // A search that starts at the first page again must not take itself for done.
        if next_page != Some(0) {
            self.first_due = first_due;
        }
        next_page.is_some()
    }
}
