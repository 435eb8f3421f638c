//! Overlaps the cache misses of many lookups. Each has three in a row: page, slot and item.
//!
//! Every step has a short loop of its own, since the processor overlaps only the misses that it
//! sees at once. The loops really read, because a hint may be dropped when many are outstanding.

use std::hint::black_box;
use std::ops::ControlFlow;

use arrayvec::ArrayVec;

use crate::table::Table;
use crate::table::page::{Page, ProbePosition};
use crate::table::pending::Pending;

/// Keys beyond this many are ignored: their lines would be evicted before they are used.
const MAX_KEYS: usize = 128;

/// Name the keys of the next 32 or so requests, in any tables; [`Self::load`]; then run them.
#[derive(Default)]
pub struct Prefetcher<'a> {
    lookups: ArrayVec<(&'a Page, u32), MAX_KEYS>,
    overlays: ArrayVec<&'a Pending, MAX_KEYS>,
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
        self.overlays.push(&table.pending);
        ControlFlow::Continue(())
    }

    #[inline]
    pub fn load(&self) {
        let both = self.lookups.iter().zip(&self.overlays);
        touch(both.map(|((page, hash), overlay)| page.newest ^ overlay.touch(*hash)));
        load_items(&self.lookups, |_| {});
    }
}

/// Loads the items that have these hashes in these pages, and tells each one's place in turn.
#[inline(always)]
pub(super) fn load_items(lookups: &[(&Page, u32)], mut found: impl FnMut(ProbePosition)) {
    touch(lookups.iter().map(|(page, hash)| page.touch(*hash)));
    let mut items = ArrayVec::<_, MAX_KEYS>::new();
    for (page, hash) in lookups {
        let (place, item) = page.locate(*hash);
        found(place);
        items.extend(item.inspect(|item| item.prefetch()));
    }
    items.iter().for_each(|item| item.load());
}

#[inline(always)]
fn touch(reads: impl Iterator<Item = u64>) {
    black_box(reads.fold(0, |all, read| all ^ read));
}
