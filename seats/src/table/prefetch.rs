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

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, u32), MAX_KEYS>,
    /// One for each lookup.
    keys: ArrayVec<(&'a Table, Key<'a>), MAX_KEYS>,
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
            cold(table).inspect(|disk| disk.prefetch_for_lookups());
        }
        self.keys.push((table, key));
        ControlFlow::Continue(())
    }

    /// For a table that is about to apply changes. Those overlap their own lookups.
    #[inline]
    pub fn add_changes(&self, table: &Table) {
        table.pending.prefetch_start();
        cold(table).inspect(|disk| disk.prefetch());
    }

    #[inline]
    pub fn load(&mut self) {
        self.lookups.iter().for_each(|(page, _)| prefetch(*page));
        touch(self.keys.iter().map(|(table, key)| table.pending.touch(key.hash)));
        self.keys.iter().for_each(|(table, key)| table.items.fingerprints.prefetch(key.hash));
        touch(self.lookups.iter().map(|(page, _)| page.newest));
        let (mut keys, mut items) = (self.keys.iter(), ArrayVec::<_, MAX_KEYS>::new());
        locate_items(&self.lookups, |_, item| {
            let (table, key) = keys.next().expect("each lookup has one");
            items.extend(item);
            let is_unknown = item.is_none() && !table.items.fingerprints.has(key.hash);
            cold(table).filter(|_| is_unknown).inspect(|it| it.prefetch_filters(key.bytes));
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
