//! Hints that overlap cache misses. A lookup has three in a row: page, slot and item.

use arrayvec::ArrayVec;

use crate::Table;
use crate::raw::prefetch;
use crate::table::for_each_effect;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_GROUP_KEYS: usize = 128;

impl Table {
    /// Starts to load what a transaction on this key will read. Call it a few requests ahead.
    #[inline]
    pub fn prefetch_key(&self, key: &[u8]) {
        let hash = self.hasher.key(key).hash;
        self.items.page(hash).prefetch_probe(hash);
    }

    /// Loads what applying these changes will touch. About 32 make a good group.
    pub fn prefetch_changes<'a>(changes: impl Iterator<Item = (&'a Self, &'a [u8])>) {
        let mut lookups = ArrayVec::<_, MAX_GROUP_KEYS>::new();
        for (table, change) in changes {
            for_each_effect(change, |effect| {
                if let Some(key) = effect.key().filter(|_| !lookups.is_full()) {
                    let hash = table.hasher.key(key).hash;
                    let page = table.items.page(hash);
                    prefetch(page);
                    lookups.push((page, hash));
                }
            });
        }
        lookups.iter().for_each(|(page, hash)| page.prefetch_probe(*hash));
        lookups.iter().for_each(|(page, hash)| page.prefetch_item(*hash));
    }
}
