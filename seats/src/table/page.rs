//! A small open-addressed hash table, which is the unit of copy-on-write and of growth.
//!
//! Copying a page touches every item's count of owners. So while a snapshot shares the slots,
//! writes wait in a short list beside them, and most pages are never copied.

use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::raw::{SharedSlice, prefetch};
use crate::table::slot::{NEVER, Slot, Tick};

/// With this many deferred writes, a shared page is copied after all.
const MAX_DEFERRED: usize = 48;

/// It fills one cache line.
#[derive(Clone)]
#[repr(align(64))]
pub struct Page {
    /// At least one is empty, which ends every probe.
    slots: SharedSlice<Slot>,
    /// How many of `slots` are full.
    len: usize,
    /// Written while `slots` was shared. Each hides the slot with its key.
    deferred: Option<Arc<Vec<Slot>>>,
    /// No item has a higher seqno.
    pub newest: Seqno,
    /// No item is due earlier.
    pub first_due: Tick,
}

/// Slots for `len` items at a load of at most 4/5, rounded up to fill an allocator's size class.
fn capacity_for(len: usize) -> usize {
    let with_header = (len + len.div_ceil(4) + 1).max(4);
    with_header.next_multiple_of(1 << (with_header.ilog2() - 2)) - 1
}

/// Where the probe for a hash starts. Its low bits chose the page, so they are mixed away.
#[inline]
fn home(hash: u32, capacity: usize) -> usize {
    ((u64::from(hash.wrapping_mul(0x9e37_79b9)) * capacity as u64) >> 32) as usize
}

/// The first slot on the probe for `hash` that is empty or `wanted`.
#[inline]
fn probe(slots: &[Slot], hash: u32, wanted: impl Fn(&Slot) -> bool) -> usize {
    let mut index = home(hash, slots.len());
    while !slots[index].is_empty() && !wanted(&slots[index]) {
        index = if index + 1 == slots.len() { 0 } else { index + 1 };
    }
    index
}

impl Page {
    /// An empty page with room for `len` items.
    pub fn with_room(len: usize, newest: Seqno) -> Self {
        let slots = (0..capacity_for(len)).map(|_| Slot::default()).collect();
        Self { slots, len: 0, deferred: None, newest, first_due: NEVER }
    }

    #[inline]
    fn deferred(&self) -> &[Slot] {
        self.deferred.as_ref().map_or(&[], |deferred| deferred)
    }

    /// Whether a snapshot or a fork has its slots too.
    pub fn is_shared(&self) -> bool {
        !self.slots.is_unique()
    }

    /// The full slots that are `wanted`.
    #[inline]
    pub fn select(&self, wanted: impl Fn(&Slot) -> bool + Copy) -> impl Iterator<Item = &Slot> {
        let deferred = self.deferred();
        let is_hidden = move |slot: &Slot| deferred.iter().any(|newer| newer.has_key_of(slot));
        (self.slots.iter().filter(move |slot| wanted(slot) && !slot.is_empty() && !is_hidden(slot)))
            .chain(deferred.iter().filter(move |slot| wanted(slot)))
    }

    /// The full slots.
    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.select(|_| true)
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&Slot> {
        if let Some(slot) = self.deferred().iter().find(|slot| slot.holds(key)) {
            return Some(slot);
        }
        let slot = &self.slots[probe(&self.slots, key.hash, |slot| slot.holds(key))];
        (!slot.is_empty()).then_some(slot)
    }

    /// Stores a full slot, and returns the one that it replaces, which may be empty.
    #[inline]
    pub fn put(&mut self, seqno: Seqno, slot: Slot) -> Slot {
        self.newest = self.newest.max(seqno);
        self.first_due = self.first_due.min(slot.due());
        if self.slots.get_mut().is_none() && self.deferred().len() < MAX_DEFERRED {
            return self.defer(slot);
        }
        if self.deferred.is_some() {
            self.settle();
        }
        self.store(slot)
    }

    #[cold]
    fn defer(&mut self, slot: Slot) -> Slot {
        let key = slot.key().expect("a full slot");
        let old = self.get(key).cloned().unwrap_or_default();
        let deferred = Arc::make_mut(self.deferred.get_or_insert_default());
        deferred.retain(|older| !older.holds(key));
        deferred.push(slot);
        old
    }

    /// Moves the deferred writes into the slots.
    #[cold]
    fn settle(&mut self) {
        for slot in self.deferred.take().map(Arc::unwrap_or_clone).unwrap_or_default() {
            self.store(slot);
        }
    }

    #[inline]
    fn store(&mut self, slot: Slot) -> Slot {
        if (self.len + 1) * 5 > self.slots.len() * 4 {
            self.grow();
        }
        let index = probe(&self.slots, slot.hash(), |old| old.has_key_of(&slot));
        let old = std::mem::replace(&mut self.slots_mut()[index], slot);
        self.len += usize::from(old.is_empty());
        old
    }

    #[cold]
    fn grow(&mut self) {
        let mut grown = Self::with_room(self.len + 1, self.newest);
        self.drain().for_each(|slot| grown.adopt(slot));
        self.slots = grown.slots;
    }

    /// Stores a slot whose key is not here, in room reserved by [`Self::with_room`].
    #[inline]
    pub fn adopt(&mut self, slot: Slot) {
        self.first_due = self.first_due.min(slot.due());
        self.len += 1;
        let slots = self.slots_mut();
        let index = probe(slots, slot.hash(), |_| false);
        slots[index] = slot;
    }

    /// Takes the full slots out of a page that is about to be replaced.
    pub fn drain(&mut self) -> impl Iterator<Item = Slot> {
        self.settle();
        self.slots_mut().iter_mut().filter(|slot| !slot.is_empty()).map(std::mem::take)
    }

    /// Raises `first_due` past the items that have been replaced.
    pub fn refresh_first_due(&mut self) {
        if self.deferred.is_some() && self.slots.is_unique() {
            self.settle();
        }
        let slots = self.slots.iter().chain(self.deferred());
        self.first_due = slots.map(Slot::due).fold(NEVER, Tick::min);
    }

    #[inline]
    fn slots_mut(&mut self) -> &mut [Slot] {
        if self.slots.get_mut().is_none() {
            self.unshare();
        }
        self.slots.get_mut().expect("just made unique")
    }

    #[cold]
    fn unshare(&mut self) {
        self.prefetch_items();
        self.slots = self.slots.iter().cloned().collect();
    }

    /// Overlaps the cache misses of a walk over all the items.
    pub fn prefetch_items(&self) {
        self.slots.iter().filter_map(Slot::item).for_each(Item::prefetch);
    }

    /// Starts to load the count of owners, which a clone needs.
    #[inline]
    pub fn prefetch_owners(&self) {
        self.slots.prefetch_owners();
    }

    /// The first item with this hash, which is not read.
    #[inline]
    pub fn likely_item(&self, hash: u32) -> Option<&Item> {
        self.slots[probe(&self.slots, hash, |slot| slot.hash() == hash)].item()
    }

    #[inline]
    pub fn prefetch_probe(&self, hash: u32) {
        let first = self.slots.as_ptr().cast::<Slot>().wrapping_add(home(hash, self.slots.len()));
        [0, 4, 8].into_iter().for_each(|slots| prefetch(first.wrapping_add(slots)));
    }

    #[inline]
    pub fn prefetch_owners_if_shared(&self) {
        if self.slots.may_be_shared() {
            self.prefetch_owners();
        }
    }
}
