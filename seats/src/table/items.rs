//! The committed items and tombstones, spread over pages by linear hashing.
//!
//! The table grows by splitting one page at a time, in a fixed order, and shrinks by undoing that.

use std::hint::select_unpredictable;

use braidstream_log::run::Run;
use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::Row;
use crate::table::fingerprints::Fingerprints;
use crate::table::hasher::{Key, OwnedKey};
use crate::table::item::Item;
use crate::table::large::{Body, Large, Rows};
use crate::table::metadata::RecordedSize;
use crate::table::page::{Page, ProbePosition};
use crate::table::recency::Recency;
use crate::table::residency::Residency;
use crate::table::slot::{NEVER, Slot, Tick};
use crate::table::watch::Youth;

/// The average of items per page above which a page is split. Below a quarter, two are merged.
const ITEMS_PER_PAGE: usize = 128;
/// Bits in a page's number.
pub const PAGE_BITS: u32 = 22;
/// What an item costs beside its own bytes: its slot, its header and the allocator's rounding.
pub const ITEM_OVERHEAD_BYTES: usize = 42;
/// Tombstones may always take this much, and otherwise as much as the live items.
const TOMBSTONE_ALLOWANCE_BYTES: usize = 64 << 10;
/// While they are spared, they may take this many times as much. By then, the live items are less
/// to send than the deletions.
const SPARED_TOMBSTONE_FACTOR: usize = 8;
/// New tombstones pay for sweeping old ones, so that the sweep keeps up with any churn.
const TOMBSTONES_PER_SWEEP_STEP: usize = 8;
/// A step of a compaction takes pages until they weigh this much.
const COMPACTION_STEP_BYTES: usize = 128 << 10;
/// How many of a collection's leaves a step of a sweep purges, and a step of a compaction moves.
const LEAVES_PER_SWEEP_STEP: usize = 32;
const LEAVES_PER_COMPACTION_STEP: usize = 128;

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub count: usize,
    pub bytes: usize,
}

impl Tally {
    /// About what these keys take in a snapshot.
    pub fn encoded_bytes(self) -> u64 {
        self.bytes.saturating_sub(self.count * (ITEM_OVERHEAD_BYTES - 1)) as u64
    }
}

#[derive(Clone)]
pub struct Items {
    /// Never empty.
    pub pages: Vec<Page>,
    /// The live keys in memory, with what they take there.
    pub live: Tally,
    /// Their [size as data](super::size).
    live_data_bytes: usize,
    /// That has counted a collection whose head has no size, which can only be estimated.
    has_estimates: bool,
    /// Deleted rows count among its bytes, but not in its number.
    pub tombstones: Tally,
    /// The seqno of the last change.
    pub seqno: Seqno,
    /// Tombstones up to here count as gone, whether or not they have been swept.
    pub purged: Seqno,
    pub residency: Residency,
    pub recency: Recency,
    pub fingerprints: Fingerprints,
    /// What has changed since the last image, and what that image has if it is not yet on disk.
    unimaged_bytes: usize,
    imaged_bytes: usize,
    pub spares_tombstones: bool,
    /// Young tombstones are never purged for their weight, only when memory is short.
    pub(super) youth: Youth,
    /// The next page to sweep, while some may hold purged tombstones.
    sweep_at: Option<usize>,
    /// The purge point when the latest sweep began.
    swept: Seqno,
    unpaid_tombstones: usize,
    /// The next page of the search for overdue keys, or 0 between searches.
    pub expiry_at: usize,
    /// No item is due earlier, apart from those that the search has yet to reach.
    pub first_due: Tick,
    /// The next page to compact.
    compaction_at: usize,
    /// The collections in compacted pages whose rows have yet to move, each from a subkey on.
    uncompacted: Vec<(OwnedKey, Vec<u8>)>,
}

impl Items {
    pub fn new(residency: Residency) -> Self {
        Self {
            pages: vec![Page::holding(Vec::new(), 0)],
            live: Tally::default(),
            live_data_bytes: 0,
            has_estimates: false,
            tombstones: Tally::default(),
            seqno: 0,
            purged: 0,
            residency,
            recency: Recency::default(),
            fingerprints: Fingerprints::default(),
            unimaged_bytes: 0,
            imaged_bytes: 0,
            spares_tombstones: false,
            youth: Youth::default(),
            sweep_at: None,
            swept: 0,
            unpaid_tombstones: 0,
            expiry_at: 0,
            first_due: NEVER,
            compaction_at: 0,
            uncompacted: Vec::new(),
        }
    }

    /// All the live keys, with their [size as data](super::size).
    #[inline]
    pub fn total(&self) -> Tally {
        if self.residency.is_cold { self.residency.ledger.total() } else { self.in_memory() }
    }

    #[inline]
    pub fn in_memory(&self) -> Tally {
        Tally { count: self.live.count, bytes: self.live_data_bytes }
    }

    pub fn size(&self) -> RecordedSize {
        let Residency { is_cold, ledger, .. } = &self.residency;
        let is_guess = if *is_cold { ledger.is_guess() } else { self.has_estimates };
        RecordedSize { total: self.total(), is_guess }
    }

    /// The low bits that choose the page for a hash.
    #[inline]
    pub fn page_mask(&self, hash: u32) -> u32 {
        let mask = self.pages.len().next_power_of_two() as u32 - 1;
        let is_split = (hash & mask >> 1 | mask ^ mask >> 1) < self.pages.len() as u32;
        if is_split { mask } else { mask >> 1 }
    }

    #[inline]
    fn page_index(&self, hash: u32) -> usize {
        let mask = usize::MAX >> (self.pages.len() | 1).leading_zeros();
        let index = hash as usize & mask;
        // The page that would have it may not be split off yet.
        select_unpredictable(index < self.pages.len(), index, index & mask >> 1)
    }

    #[inline]
    pub fn page(&self, hash: u32) -> &Page {
        &self.pages[self.page_index(hash)]
    }

    #[inline(always)]
    pub fn get(&self, key: Key) -> Option<&Item> {
        self.page(key.hash).get(key)?.item()
    }

    #[inline]
    pub fn note_use(&self, key: Key) {
        self.recency.note_use(key.hash, self.live.count);
    }

    /// Call [`Self::rearrange`] after a few of these. That voids every place.
    #[inline(always)]
    pub fn put(&mut self, seqno: Seqno, slot: Slot, place: ProbePosition) {
        let (tally, item) = (self.tally_of(&slot), slot.item().expect("a full slot"));
        tally.count += 1;
        tally.bytes += weight(item);
        let (size, unimaged_bytes) = item.sizes(self.residency.imaged);
        self.unimaged_bytes += unimaged_bytes;
        if !slot.is_tombstone() {
            self.live_data_bytes += size;
        }
        if let Some(large) = item.as_large() {
            self.tombstones.bytes += large.tombstone_bytes();
            self.has_estimates |= large.recorded_bytes().is_none();
        }
        self.unpaid_tombstones += usize::from(slot.is_tombstone());
        self.first_due = self.first_due.min(slot.due());
        let index = self.page_index(slot.hash());
        let old = self.pages[index].put(seqno, slot, place);
        self.forget(&old);
    }

    /// Has deleted rows pay for their sweeping, as deleted keys do.
    pub fn note_tombstones(&mut self, count: usize) {
        self.unpaid_tombstones += count;
    }

    /// Splits and sweeps as many pages as the latest puts call for.
    #[inline]
    pub fn rearrange(&mut self) {
        while self.is_crowded() {
            self.split();
        }
        while let Some(left) = self.unpaid_tombstones.checked_sub(TOMBSTONES_PER_SWEEP_STEP) {
            self.unpaid_tombstones = left;
            self.sweep_step();
        }
    }

    /// Takes a large item out, so that it can be changed in place unless a snapshot shares it.
    /// The key has an empty value until its next [`Self::put`].
    pub fn take_large(&mut self, key: Key) -> Option<Arc<Large>> {
        let item = self.get(key).filter(|item| item.as_large().is_some())?.clone();
        self.put(
            0,
            Slot::new(key.hash, Item::small(item.head().clone())),
            ProbePosition::default(),
        );
        item.into_large()
    }

    /// Adds rows from a run to the collection whose head came before them. `None` if there is none.
    pub fn add_rows<'a>(&mut self, key: Key, added: impl Iterator<Item = Row<'a>>) -> Option<()> {
        let (seqno, imaged) = (self.get(key)?.record().seqno, self.residency.imaged);
        self.edit_rows(key, |rows| rows.commit(seqno, added, imaged))
    }

    /// Changes the rows of a key, if it has any, and leaves its head as it is.
    fn edit_rows<T>(&mut self, key: Key, edit: impl FnOnce(&mut Rows) -> T) -> Option<T> {
        let mut large = self.take_large(key)?;
        let result = match &mut Arc::make_mut(&mut large).body {
            Body::Committed(rows) => Some(edit(rows)),
            _ => None,
        };
        self.put(0, Slot::new(key.hash, Item::large(large)), ProbePosition::default());
        result
    }

    #[inline]
    fn tally_of(&mut self, slot: &Slot) -> &mut Tally {
        if slot.is_tombstone() { &mut self.tombstones } else { &mut self.live }
    }

    #[inline]
    fn forget(&mut self, slot: &Slot) {
        if let Some(item) = slot.item() {
            self.fingerprints.remove(slot.hash());
            let tally = self.tally_of(slot);
            tally.count -= 1;
            tally.bytes -= weight(item);
            let (size, unimaged_bytes) = item.sizes(self.residency.imaged);
            if !slot.is_tombstone() {
                self.live_data_bytes -= size;
            }
            self.unimaged_bytes = self.unimaged_bytes.saturating_sub(unimaged_bytes);
            if let Some(large) = item.as_large() {
                self.tombstones.bytes -= large.tombstone_bytes();
            }
        }
    }

    #[inline]
    fn is_crowded(&self) -> bool {
        self.live.count + self.tombstones.count > self.pages.len() * ITEMS_PER_PAGE
            && self.pages.len() < 1 << PAGE_BITS
    }

    fn is_sparse(&self) -> bool {
        self.live.count + self.tombstones.count < (self.pages.len() - 1) * ITEMS_PER_PAGE / 4
    }

    #[cold]
    fn split(&mut self) {
        let bit = 1 << self.pages.len().ilog2();
        let index = self.pages.len() - bit;
        let page = &mut self.pages[index];
        let (newest, mut moved) = (page.newest, Vec::with_capacity(2 * ITEMS_PER_PAGE));
        let mut kept = Vec::with_capacity(2 * ITEMS_PER_PAGE);
        let halves = [&mut kept, &mut moved];
        page.drain()
            .for_each(|slot| halves[usize::from(slot.hash() as usize & bit != 0)].push(slot));
        *page = Page::growing(kept, newest);
        self.pages.push(Page::growing(moved, newest));
    }

    fn merge(&mut self) {
        let mut high = self.pages.pop().expect("a sparse table has several pages");
        let index = self.pages.len() - (1 << self.pages.len().ilog2());
        let low = &mut self.pages[index];
        let newest = low.newest.max(high.newest);
        *low = Page::holding(low.drain().chain(high.drain()).collect(), newest);
        self.first_due = self.first_due.min(low.first_due);
    }

    /// About what the live keys take in a snapshot.
    pub fn live_encoded_bytes(&self) -> u64 {
        self.total().encoded_bytes()
    }

    /// About what the changes that the runs lack would take in one more.
    #[inline]
    pub fn unwritten_bytes(&self) -> usize {
        let is_image_written = self.residency.imaged <= Some(self.residency.written());
        let bytes = self.unimaged_bytes + if is_image_written { 0 } else { self.imaged_bytes };
        // A key that is in several lost images was counted for each.
        bytes.min(self.unimaged_bytes + self.live.bytes + self.tombstones.bytes)
    }

    /// Call it just before [`Residency::imaged`] rises past every item.
    pub fn count_as_imaged(&mut self) {
        (self.imaged_bytes, self.unimaged_bytes) = (self.unwritten_bytes(), 0);
    }

    /// Forgets the runs and the images. Every key must be in memory.
    pub fn disown_runs(&mut self) {
        self.residency = self.residency.of_replacement();
        let items = self.pages.iter().flat_map(Page::slots).filter_map(Slot::item);
        self.unimaged_bytes = items.map(|item| item.sizes(None).1).sum();
    }

    /// Tombstones up to here can be freed.
    pub fn sweepable(&self) -> Seqno {
        self.purged.min(self.residency.tombstones_kept_after)
    }

    /// Raises the purge point, but never past the last change.
    pub fn purge(&mut self, up_to: Seqno) {
        self.purged = self.purged.max(up_to.min(self.seqno));
    }

    /// Frees one page's purged tombstones, or merges two pages. Returns whether it found work.
    pub fn sweep_step(&mut self) -> bool {
        let Some(index) = self.sweep_at.or_else(|| self.start_sweep()) else { return false };
        self.sweep_at = if index < self.pages.len() {
            Some(index + usize::from(self.sweep_page(index)))
        } else if self.is_sparse() {
            self.merge();
            Some(index)
        } else {
            None
        };
        true
    }

    fn tombstone_allowance(&self, usual_bytes: usize) -> usize {
        let factor = if self.spares_tombstones { SPARED_TOMBSTONE_FACTOR } else { 1 };
        (factor * usual_bytes).max(TOMBSTONE_ALLOWANCE_BYTES)
    }

    /// Evicted tombstones weigh nothing in memory, so those in the runs are weighed too. They may take
    /// half as much as the data, which leaves the rest of the disk's bound to the waste of merges.
    pub fn purge_heavy_runs(&mut self, runs: &[std::sync::Arc<Run>]) {
        let allowance = self.tombstone_allowance(self.live_encoded_bytes() as usize / 2) as u64;
        while self.purged < self.youth.after()
            && runs.iter().map(|it| it.tombstone_bytes_after(self.purged)).sum::<u64>() > allowance
        {
            let half = self.purged.midpoint(runs[0].footer().seqno) + 1;
            self.purged = half.min(self.youth.after());
        }
    }

    fn start_sweep(&mut self) -> Option<usize> {
        let too_heavy = self.tombstones.bytes > self.tombstone_allowance(self.total().bytes);
        if too_heavy && self.swept == self.purged {
            let half = self.purged.midpoint(self.seqno).saturating_add(1);
            self.purge(half.min(self.residency.tombstones_kept_after).min(self.youth.after()));
        }
        let sweepable = self.sweepable();
        let has_moved = std::mem::replace(&mut self.swept, sweepable) < sweepable;
        (has_moved && self.tombstones.bytes > 0).then_some(0)
    }

    /// Returns whether the page is done. Each of its collections takes steps of its own.
    fn sweep_page(&mut self, index: usize) -> bool {
        let purged = self.sweepable();
        self.pages[index].prefetch_slots();
        let has_purged_rows = |slot: &Slot| {
            let rows = slot.item().and_then(Item::rows).filter(|rows| rows.is_one_tree());
            rows.is_some_and(|rows| rows.tree.may_have_tombstones_up_to(purged))
        };
        let collection = self.pages[index].select(has_purged_rows).next().and_then(Slot::key);
        if let Some(key) = collection.map(OwnedKey::from) {
            self.edit_rows(key.as_key(), |Rows { tree, .. }| {
                tree.purge(purged, LEAVES_PER_SWEEP_STEP)
            });
            return false;
        }
        let page = &mut self.pages[index];
        let old = page.select(|slot| slot.may_be_purged(purged));
        let old = old.inspect(|it| self.fingerprints.prefetch(it.hash())).filter_map(Slot::item);
        if old.inspect(|item| item.prefetch()).count() > 0 {
            page.remove(|slot| slot.is_purged(purged)).iter().for_each(|slot| self.forget(slot));
        }
        true
    }

    /// Drops the page's spare items. Of a collection that is needed, it drops the rows that are on disk.
    ///
    /// `is_spare` must go by the slot alone, so that the other items are not read. Returns the slots.
    pub fn evict_from(
        &mut self,
        page: usize,
        is_spare: impl Fn(&Recency, &Slot) -> bool,
        mut is_needed: impl FnMut(&Slot) -> bool,
    ) -> Vec<Slot> {
        let spare = self.pages[page].prefetched(|slot| is_spare(&self.recency, slot));
        if spare.is_empty() {
            return Vec::new();
        }
        spare.iter().for_each(|slot| self.fingerprints.prefetch(slot.hash()));
        let collections =
            spare.iter().filter_map(|slot| slot.item()?.rows().and_then(|_| slot.key()));
        for key in Vec::from_iter(collections.map(OwnedKey::from)) {
            let (imaged, written) = (self.residency.imaged, self.residency.written());
            self.edit_rows(key.as_key(), |rows| rows.shed(imaged, written));
        }
        let evicted =
            self.pages[page].remove(|slot| is_spare(&self.recency, slot) && !is_needed(slot));
        evicted.iter().for_each(|slot| self.forget(slot));
        evicted
    }

    /// Leaves out the page's purged tombstones.
    fn rebuild_page(
        &mut self,
        index: usize,
        mut keep: impl FnMut(&mut Self, Slot) -> Option<Slot>,
    ) {
        let slots = Vec::from_iter(self.pages[index].drain()).into_iter().filter_map(|slot| {
            if !slot.is_purged(self.sweepable()) {
                return keep(self, slot);
            }
            self.forget(&slot);
            None
        });
        self.pages[index] = Page::holding(slots.collect(), self.pages[index].newest);
    }

    /// Returns whether pages are left. What a snapshot shares stays, since a copy would free nothing.
    pub fn compact_step(&mut self) -> bool {
        if let Some((key, from)) = self.uncompacted.pop() {
            let purged = self.sweepable();
            let rest = self.edit_rows(key.as_key(), |rows| {
                if !(rows.is_one_tree() && rows.tree.may_have_tombstones_up_to(purged)) {
                    return rows.tree.relocate(from, LEAVES_PER_COMPACTION_STEP);
                }
                rows.tree.purge(purged, LEAVES_PER_COMPACTION_STEP);
                Some(from)
            });
            self.uncompacted.extend(rest.flatten().map(|from| (key, from)));
            return true;
        }
        let mut done = 0;
        while let Some(page) = self.pages.get(self.compaction_at) {
            if done >= COMPACTION_STEP_BYTES {
                return true;
            }
            done += ITEM_OVERHEAD_BYTES;
            if !page.is_shared() {
                page.prefetch_items();
                self.rebuild_page(self.compaction_at, |items, slot| {
                    let old = slot.item().expect("a full slot");
                    done += weight(old);
                    if let Some(key) = old.rows().and_then(|_| slot.key()) {
                        items.uncompacted.push((key.into(), Vec::new()));
                    }
                    let Some(new) = old.relocated() else { return Some(slot) };
                    Some(Slot::new(slot.hash(), new))
                });
            }
            self.compaction_at += 1;
        }
        if self.uncompacted.is_empty() {
            self.compaction_at = 0;
        }
        self.compaction_at > 0
    }
}

#[inline]
pub fn weight(item: &Item) -> usize {
    item.allocated_bytes() + ITEM_OVERHEAD_BYTES
}
