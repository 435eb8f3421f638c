//! Overlaps the cache misses of many lookups. Each has three in a row: page, slot and item.
//!
//! Every step has a short loop of its own, since the processor overlaps only the misses that it
//! sees at once. The loops really read, because a hint may be dropped when many are outstanding.

use std::hint::black_box;
use std::ops::ControlFlow;

use arrayvec::ArrayVec;

use crate::table::Table;
use crate::table::item::Item;
use crate::table::page::{Page, ProbePosition};
use crate::table::pending::Pending;
use crate::table::raw::prefetch;
use crate::table::slot::Slot;
use crate::table::state::for_each_effect;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, u32), MAX_KEYS>,
    overlays: ArrayVec<(&'a Pending, u32), MAX_KEYS>,
    /// The effects that are about to be committed.
    staged: ArrayVec<(&'a Table, &'a Slot), MAX_KEYS>,
    /// How many changes of this table have been named.
    changes: Option<(&'a Table, usize)>,
}

impl<'a> Prefetcher<'a> {
    /// Breaks once it has no more room.
    #[inline]
    pub fn add(&mut self, table: &'a Table, key: &[u8]) -> ControlFlow<()> {
        if self.lookups.is_full() {
            return ControlFlow::Break(());
        }
        let hash = table.hasher.key(key).hash;
        self.lookups.push((table.items.page(hash), hash));
        self.overlays.push((&table.pending, hash));
        table.pending.prefetch_end();
        ControlFlow::Continue(())
    }

    /// Names the next committed change of a table. Most have one effect, which an active has staged.
    #[inline]
    pub fn add_change(&mut self, table: &'a Table, change: &[u8]) {
        let earlier = self.changes.filter(|it| std::ptr::eq(it.0, table)).map_or(0, |it| it.1);
        self.changes = Some((table, earlier + 1));
        if let Some(slot) = table.pending.upcoming(earlier) {
            prefetch(slot);
            _ = self.staged.try_push((table, slot));
        } else {
            for_each_effect(change, |effect| {
                let hash = effect.key().map(|key| table.hasher.key(key).hash);
                hash.map(|hash| self.lookups.try_push((table.items.page(hash), hash)));
            });
        }
    }

    #[inline]
    pub fn load(&mut self) {
        for (table, slot) in self.staged.drain(..).filter(|(_, slot)| !slot.is_empty()) {
            slot.item().inspect(|item| item.prefetch());
            _ = self.lookups.try_push((table.items.page(slot.hash()), slot.hash()));
        }
        self.lookups.iter().for_each(|(page, _)| prefetch(*page));
        touch(self.overlays.iter().map(|(overlay, hash)| overlay.touch(*hash)));
        touch(self.lookups.iter().map(|(page, _)| page.newest));
        // A request may compare the value.
        locate_items(&self.lookups, |_| {}).iter().for_each(|item| item.load());
    }
}

/// Starts to load the keys that have these hashes in these pages, and tells each one's place in turn.
#[inline(always)]
pub(super) fn locate_items<'a>(
    lookups: &[(&'a Page, u32)],
    mut found: impl FnMut(ProbePosition),
) -> ArrayVec<&'a Item, MAX_KEYS> {
    touch(lookups.iter().map(|(page, hash)| page.touch(*hash)));
    let mut items = ArrayVec::<_, MAX_KEYS>::new();
    for (page, hash) in lookups {
        let (place, item) = page.locate(*hash);
        found(place);
        items.extend(item.inspect(|item| item.prefetch()));
    }
    items
}

#[inline(always)]
fn touch(reads: impl Iterator<Item = u64>) {
    black_box(reads.fold(0, |all, read| all ^ read));
}
