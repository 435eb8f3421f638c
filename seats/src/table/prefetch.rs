//! Hints that overlap cache misses. A lookup has three in a row: page, slot and item.

use std::ops::ControlFlow;

use arrayvec::ArrayVec;

use crate::table::Table;
use crate::table::page::Page;
use crate::table::raw::prefetch;
use crate::table::state::for_each_effect;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, u32), MAX_KEYS>,
}

impl<'a> Prefetcher<'a> {
    /// Breaks once it has no more room.
    #[inline]
    pub fn add(&mut self, table: &'a Table, key: &[u8]) -> ControlFlow<()> {
        if self.lookups.is_full() {
            return ControlFlow::Break(());
        }
        let hash = table.hasher.key(key).hash;
        let page = table.items.page(hash);
        prefetch(page);
        table.pending.prefetch_chain(hash);
        self.lookups.push((page, hash));
        ControlFlow::Continue(())
    }

    /// Names the keys of a change that will be applied.
    #[inline]
    pub fn add_change(&mut self, table: &'a Table, change: &[u8]) {
        for_each_effect(change, |effect| {
            effect.key().inspect(|key| _ = self.add(table, key));
        });
    }

    #[inline]
    pub fn load(self) {
        load_items(&self.lookups);
    }
}

/// Starts to load the items that have these hashes in these pages.
///
/// A prefetch does not retire until its address is translated, and in a virtual machine that is the
/// slowest part. Translations overlap only in a short loop with no hard branch, so each step has
/// its own.
#[inline]
pub(super) fn load_items(lookups: &[(&Page, u32)]) {
    lookups.iter().for_each(|(page, hash)| page.prefetch_probe(*hash));
    let items: ArrayVec<_, MAX_KEYS> =
        lookups.iter().filter_map(|(page, hash)| page.likely_item(*hash)).collect();
    items.iter().for_each(|item| item.prefetch());
    items.iter().for_each(|item| item.prefetch_rest());
}
