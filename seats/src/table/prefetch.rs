//! Hints that overlap cache misses. A lookup has three in a row: page, slot and item.

use arrayvec::ArrayVec;

use crate::table::Table;
use crate::table::page::Page;
use crate::table::pending::Pending;
use crate::table::raw::prefetch;
use crate::table::state::for_each_effect;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, &'a Pending, u32), MAX_KEYS>,
}

impl<'a> Prefetcher<'a> {
    #[inline]
    pub fn add(&mut self, table: &'a Table, key: &[u8]) {
        if !self.lookups.is_full() {
            let hash = table.hasher.key(key).hash;
            let page = table.items.page(hash);
            prefetch(page);
            self.lookups.push((page, &table.pending, hash));
        }
    }

    /// Names the keys of a change that will be applied.
    #[inline]
    pub fn add_change(&mut self, table: &'a Table, change: &[u8]) {
        for_each_effect(change, |effect| {
            effect.key().inspect(|key| self.add(table, key));
        });
    }

    #[inline]
    pub fn load(self) {
        self.lookups.iter().for_each(|(page, _, hash)| page.prefetch_probe(*hash));
        self.lookups.iter().for_each(|(_, pending, hash)| pending.prefetch_item(*hash));
        self.lookups.iter().for_each(|(page, _, hash)| page.prefetch_item(*hash));
    }
}
