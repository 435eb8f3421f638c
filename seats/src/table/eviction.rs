//! Chooses what leaves memory, among the items that the runs have too.

use braidstream_node::Eviction;

use crate::table::fingerprints::MAX_FINGERPRINTED_BYTES;
use crate::table::recency::Recency;
use crate::table::slot::{NEVER, Slot};
use crate::table::{Entry, Table, UnixMillis, Value};

/// How many pages one step of an eviction goes through.
const PAGES_PER_STEP: usize = 8;

/// Goes round a table's pages, and stops once it has seen them all since anything became evictable.
#[derive(Clone, Copy, Default)]
pub struct EvictionHand {
    page: usize,
    pub pages_seen: usize,
    eviction: Option<Eviction>,
}

impl Table {
    /// Forgets the uses that are old by now, so that their keys can be evicted.
    #[inline]
    pub fn age_uses(&mut self, now: UnixMillis) {
        self.items.fingerprints.advance(now);
        if self.items.recency.advance(now) {
            self.hand.pages_seen = 0;
        }
    }

    /// Drops a few of the items that the runs have too. Returns whether others may be left.
    pub fn evict(&mut self, eviction: Eviction) -> bool {
        if self.items.residency.written() == 0 {
            return false;
        }
        if !self.is_cold() {
            self.items.turn_cold();
        }
        self.items.residency.evicts_used_keys |= eviction == Eviction::All;
        let fingerprints = &mut self.items.fingerprints;
        if eviction == Eviction::All || (eviction >= Eviction::Unused && !fingerprints.are_wanted())
        {
            fingerprints.clear();
        }
        // Hints leave the same keys in memory, so those need no second pass.
        let sheds = eviction == Eviction::Hints;
        let eviction = if sheds { Eviction::Unused } else { eviction };
        if self.hand.eviction.replace(eviction) < Some(eviction) {
            self.hand.pages_seen = 0;
        }
        let pages = self.items.pages.len();
        for _ in 0..pages.saturating_sub(self.hand.pages_seen).min(PAGES_PER_STEP) {
            self.hand.page = (self.hand.page + 1) % pages;
            self.hand.pages_seen += 1;
            self.items.pages[(self.hand.page + 1) % pages].prefetch_slots();
            self.evict_from(self.hand.page, eviction);
        }
        self.hand.pages_seen < pages || (sheds && self.items.fingerprints.shed())
    }

    fn evict_from(&mut self, page: usize, eviction: Eviction) {
        let Self { items, pending, search, .. } = self;
        let written = items.residency.written();
        let is_spare = |recency: &Recency, slot: &Slot| match eviction {
            Eviction::WithoutDeadlines if slot.due() != NEVER => false,
            Eviction::All => true,
            _ => slot.is_tombstone() || !recency.is_used(slot.hash()),
        };
        let evicted = items.evict_from(page, is_spare, |slot| {
            // Staged rows lie on the committed item.
            let seqno = slot.item().expect("a full slot").raw().seqno;
            let is_needed = seqno > written || slot.key().and_then(|it| pending.get(it)).is_some();
            if slot.due() != NEVER && !is_needed {
                search.deadlines.note_evicted(seqno);
            }
            is_needed
        });
        if eviction == Eviction::All || !items.fingerprints.are_wanted() {
            return;
        }
        let holds = evicted.iter().filter(|slot| slot.due() != NEVER);
        holds.clone().filter_map(Slot::item).for_each(|item| item.load());
        for (key, item) in holds.filter_map(|slot| slot.key().zip(slot.item())) {
            if let Some(Entry { value: Value::String(value), expires_at: Some(deadline) }) =
                item.record().entry
                && value.len() <= MAX_FINGERPRINTED_BYTES
            {
                items.fingerprints.add(key, value, deadline);
            }
        }
    }
}
