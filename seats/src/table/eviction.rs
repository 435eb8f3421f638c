//! Chooses what leaves memory, among the items that the runs have too.

use braidstream_node::Eviction;

use crate::table::fingerprints::fingerprinted;
use crate::table::recency::Recency;
use crate::table::slot::{NEVER, Slot};
use crate::table::{Table, UnixMillis};

/// How many pages one step of an eviction goes through.
const PAGES_PER_STEP: usize = 8;

/// Goes round a table's pages, and stops once it has seen them all since anything became evictable.
/// Each pass reads the items that it may evict, which is most of its cost.
#[derive(Clone, Copy, Default)]
pub struct EvictionHand {
    page: usize,
    /// What the pass that is under way evicts, and how many pages it has seen.
    pass: Option<(Eviction, usize)>,
    /// Nothing of this kind is left.
    exhausted: Option<Eviction>,
}

impl EvictionHand {
    /// More may have become evictable.
    pub fn restart(&mut self) {
        (self.pass, self.exhausted) = (None, None);
    }
}

impl Table {
    /// Forgets the uses that are old by now, so that their keys can be evicted.
    #[inline]
    pub fn age_uses(&mut self, now: UnixMillis) {
        self.items.fingerprints.advance(now);
        if self.items.recency.advance(now) {
            self.hand.restart();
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
        match eviction {
            Eviction::Hints => self.evict_items(Eviction::Unused) || self.items.fingerprints.shed(),
            _ => self.evict_items(eviction),
        }
    }

    fn evict_items(&mut self, eviction: Eviction) -> bool {
        if self.hand.exhausted >= Some(eviction) {
            return false;
        }
        let seen = self.hand.pass.filter(|&(it, _)| it >= eviction).map_or(0, |(_, seen)| seen);
        let pages = self.items.pages.len();
        let steps = pages.saturating_sub(seen).min(PAGES_PER_STEP);
        for _ in 0..steps {
            self.hand.page = (self.hand.page + 1) % pages;
            self.items.pages[(self.hand.page + 1) % pages].prefetch_slots();
            self.evict_from(self.hand.page, eviction);
        }
        self.hand.pass = (seen + steps < pages).then_some((eviction, seen + steps));
        if self.hand.pass.is_none() {
            self.hand.exhausted = Some(eviction);
        }
        self.hand.pass.is_some()
    }

    fn evict_from(&mut self, page: usize, eviction: Eviction) {
        let Self { items, pending, search, hand, .. } = self;
        let written = items.residency.written();
        let is_first_pass = hand.exhausted.is_none();
        let is_spare = |recency: &Recency, slot: &Slot| match (eviction, slot.due() != NEVER) {
            (Eviction::All, _) => true,
            (Eviction::WithoutDeadlines, true) => false,
            (_, false) if !is_first_pass => false,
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
            if let Some((value, deadline)) = fingerprinted(item.record()) {
                items.fingerprints.add(key, value, deadline);
            }
        }
    }
}
