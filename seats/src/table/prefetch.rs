//! Overlaps the cache misses of many lookups. Each has three in a row: page, slot and item.
//! For a key that is not in memory, the runs' filters take the item's place.
//!
//! Every step has a short loop of its own, since the processor overlaps only the misses that it
//! sees at once. The loops really read, because a hint may be dropped when many are outstanding.

use std::hint::black_box;
use std::ops::ControlFlow;

use arrayvec::ArrayVec;

use crate::table::Table;
use crate::table::disk::Disk;
use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::page::{Page, ProbePosition};
use crate::table::raw::prefetch;
use crate::table::slot::Slot;
use crate::table::state::for_each_effect;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, u32), MAX_KEYS>,
    /// For each of the first lookups, which are requests'.
    keys: ArrayVec<(&'a Table, Key<'a>), MAX_KEYS>,
    /// The effects that are about to be committed.
    staged: ArrayVec<(&'a Table, &'a Slot), MAX_KEYS>,
    /// How many changes of this table have been named.
    changes: Option<(&'a Table, usize)>,
}

impl<'a> Prefetcher<'a> {
    /// Breaks once it has no more room.
    #[inline]
    pub fn add(&mut self, table: &'a Table, key: &'a [u8]) -> ControlFlow<()> {
        if self.lookups.is_full() {
            return ControlFlow::Break(());
        }
        let key = table.hasher.key(key);
        self.lookups.push((table.items.page(key.hash), key.hash));
        if self.keys.last().is_none_or(|(last, _)| !std::ptr::eq(*last, table)) {
            table.pending.prefetch_end();
            cold(table).inspect(|disk| disk.prefetch());
        }
        self.keys.push((table, key));
        ControlFlow::Continue(())
    }

    /// Names the next committed change of a table. Most have one effect, which an active has staged.
    #[inline]
    pub fn add_change(&mut self, table: &'a Table, change: &[u8]) {
        let earlier = self.changes.filter(|it| std::ptr::eq(it.0, table)).map_or(0, |it| it.1);
        self.changes = Some((table, earlier + 1));
        cold(table).filter(|_| earlier == 0).inspect(|disk| disk.prefetch());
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
        touch(self.keys.iter().map(|(table, key)| table.pending.touch(key.hash)));
        touch(self.lookups.iter().map(|(page, _)| page.newest));
        self.keys
            .iter()
            .filter_map(|(table, _)| cold(table))
            .for_each(Disk::prefetch_list_of_filters);
        let (mut keys, mut items) = (self.keys.iter(), ArrayVec::<_, MAX_KEYS>::new());
        locate_items(&self.lookups, |_, item| match (keys.next(), item) {
            (Some(_), Some(item)) => items.push(item),
            (Some((table, key)), None) => {
                _ = cold(table).inspect(|it| it.prefetch_filters(key.bytes))
            }
            (None, _) => {}
        });
        // A request may compare the value.
        items.iter().for_each(|item| item.load());
    }
}

#[inline]
fn cold(table: &Table) -> Option<&Disk> {
    table.items.residency.cold()
}

/// Starts to load the keys that have these hashes in these pages, and tells each one's place in turn.
#[inline(always)]
pub(super) fn locate_items<'a>(
    lookups: &[(&'a Page, u32)],
    mut found: impl FnMut(ProbePosition, Option<&'a Item>),
) {
    touch(lookups.iter().map(|(page, hash)| page.touch(*hash)));
    for (page, hash) in lookups {
        let (place, item) = page.locate(*hash);
        found(place, item.inspect(|item| item.prefetch()));
    }
}

#[inline(always)]
fn touch(reads: impl Iterator<Item = u64>) {
    black_box(reads.fold(0, |all, read| all ^ read));
}
