//! A small open-addressed hash table, which is the unit of copy-on-write and of growth.
//!
//! Copying a page touches every item's count of owners. So while a snapshot shares the slots,
//! writes wait in a short list beside them, and most pages are never copied.

use std::mem::{replace, take};

use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::raw::{SharedSlice, prefetch};
use crate::table::slot::{NEVER, Slot, Tick};

/// With this many deferred writes, a shared page is copied after all.
const MAX_DEFERRED: usize = 48;
/// A page that loses items may keep this many times the slots that it needs.
const MAX_SPARE_FACTOR: usize = 3;
const SLOTS_PER_LINE: usize = 64 / size_of::<Slot>();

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

/// What a growing page makes room for. It is then rebuilt once between two splits.
fn with_slack(len: usize) -> usize {
    len + len / 3
}

/// Where the probe for a hash starts. Its low bits chose the page, so they are mixed away.
#[inline]
fn home(hash: u32, capacity: usize) -> usize {
    ((u64::from(hash.wrapping_mul(0x9e37_79b9)) * capacity as u64) >> 32) as usize
}

/// The first slot from `index` on that is empty or `wanted`.
#[inline(always)]
fn probe(slots: &[Slot], mut index: usize, wanted: impl Fn(&Slot) -> bool) -> usize {
    while !slots[index].is_empty() && !wanted(&slots[index]) {
        index = if index + 1 == slots.len() { 0 } else { index + 1 };
    }
    index
}

/// How far the probe for a hash has come. It can go on from there until the page is rebuilt, and
/// growth, the only rebuilding that a put does, changes the capacity.
#[derive(Clone, Copy, Default)]
pub struct ProbePosition {
    capacity: u32,
    index: u32,
}

impl Page {
    /// The slots must be full, and their keys must differ.
    pub fn holding(slots: Vec<Slot>, newest: Seqno) -> Self {
        let len = slots.len();
        Self::with_room(slots.into_iter(), len, newest)
    }

    /// The same, for a page that is expected to grow.
    pub fn growing(slots: Vec<Slot>, newest: Seqno) -> Self {
        let len = with_slack(slots.len());
        Self::with_room(slots.into_iter(), len, newest)
    }

    #[inline]
    fn with_room(slots: impl Iterator<Item = Slot>, len: usize, newest: Seqno) -> Self {
        let mut room: SharedSlice<_> = (0..capacity_for(len)).map(|_| Slot::default()).collect();
        let (places, mut len, mut first_due) = (room.get_mut().expect("it is new"), 0, NEVER);
        slots.for_each(|slot| {
            (len, first_due) = (len + 1, slot.due().min(first_due));
            let index = probe(places, home(slot.hash(), places.len()), |_| false);
            places[index] = slot;
        });
        Self { slots: room, len, deferred: None, newest, first_due }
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

    /// The same, with their items on the way to the cache. Those are asked for in a loop of their own,
    /// since the misses overlap only between two wrongly predicted branches.
    #[inline]
    pub fn prefetched(&self, wanted: impl Fn(&Slot) -> bool + Copy) -> Vec<&Slot> {
        let mut slots = Vec::with_capacity(self.len + self.deferred().len());
        self.select(wanted).for_each(|slot| slots.push(slot));
        slots.iter().filter_map(|slot| slot.item()).for_each(Item::prefetch);
        slots
    }

    /// The full slots.
    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.select(|_| true)
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        home(hash, self.slots.len())
    }

    #[inline(always)]
    pub fn get(&self, key: Key) -> Option<&Slot> {
        if let Some(slot) = self.deferred().iter().find(|slot| slot.holds(key)) {
            return Some(slot);
        }
        let slot = &self.slots[probe(&self.slots, self.home(key.hash), |slot| slot.holds(key))];
        (!slot.is_empty()).then_some(slot)
    }

    /// Stores a full slot, and returns the one that it replaces, which may be empty.
    #[inline(always)]
    pub fn put(&mut self, seqno: Seqno, slot: Slot, place: ProbePosition) -> Slot {
        self.newest = self.newest.max(seqno);
        self.first_due = self.first_due.min(slot.due());
        if self.slots.get_mut().is_none() && self.deferred().len() < MAX_DEFERRED {
            return self.defer(slot);
        }
        if self.deferred.is_some() {
            self.settle();
        }
        self.store(slot, place)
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
            self.store(slot, ProbePosition::default());
        }
    }

    #[inline(always)]
    fn store(&mut self, slot: Slot, place: ProbePosition) -> Slot {
        if (self.len + 1) * 5 > self.slots.len() * 4 {
            self.resize();
        }
        let is_current = place.capacity as usize == self.slots.len();
        let start = if is_current { place.index as usize } else { self.home(slot.hash()) };
        let index = probe(&self.slots, start, |old| old.has_key_of(&slot));
        let old = replace(&mut self.slots_mut()[index], slot);
        self.len += usize::from(old.is_empty());
        old
    }

    #[cold]
    fn resize(&mut self) {
        let (len, newest) = (with_slack(self.len + 1), self.newest);
        self.slots = Self::with_room(self.drain(), len, newest).slots;
    }

    /// Takes out the full slots that are `unwanted`. The page keeps its room unless that is mostly
    /// empty, since a table that evicts soon fills again.
    #[inline]
    pub fn remove(&mut self, mut unwanted: impl FnMut(&Slot) -> bool) -> Vec<Slot> {
        self.settle();
        let (mut removed, mut first_due) = (Vec::with_capacity(self.len), NEVER);
        let slots = self.slots_mut();
        // No probe passes an empty slot, so each slot that moves goes to one that has been visited.
        let (start, mut follows_hole) = (probe(slots, 0, |_| false), false);
        for index in (start..slots.len()).chain(0..start) {
            if slots[index].is_empty() {
                follows_hole = false;
            } else if unwanted(&slots[index]) {
                removed.push(take(&mut slots[index]));
                follows_hole = true;
            } else {
                first_due = first_due.min(slots[index].due());
                if follows_hole {
                    let slot = take(&mut slots[index]);
                    let place = probe(slots, home(slot.hash(), slots.len()), |_| false);
                    slots[place] = slot;
                }
            }
        }
        (self.len, self.first_due) = (self.len - removed.len(), first_due);
        if self.slots.len() > MAX_SPARE_FACTOR * capacity_for(self.len) {
            self.resize();
        }
        removed
    }

    /// Takes the full slots out of a page that is about to be replaced.
    pub fn drain(&mut self) -> impl Iterator<Item = Slot> {
        self.settle();
        self.prefetch_slots();
        self.slots_mut().iter_mut().filter(|slot| !slot.is_empty()).map(take)
    }

    /// Visits the slots that are due before `now`. Returns how far `first_due` can be raised.
    #[inline]
    pub fn find_overdue<'a>(&'a self, now: Tick, mut visit: impl FnMut(&'a Slot)) -> Tick {
        let (deferred, mut first_due) = (self.deferred(), NEVER);
        for (slots, newer) in [(&self.slots[..], deferred), (deferred, &[])] {
            for slot in slots {
                if slot.due() < now {
                    if newer.iter().any(|newer| newer.has_key_of(slot)) {
                        continue;
                    }
                    visit(slot);
                }
                first_due = first_due.min(slot.due());
            }
        }
        first_due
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

    pub fn prefetch_slots(&self) {
        self.slots.iter().step_by(SLOTS_PER_LINE).for_each(|slot| prefetch(slot));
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
    #[inline(always)]
    pub fn locate(&self, hash: u32) -> (ProbePosition, Option<&Item>) {
        let index = probe(&self.slots, self.home(hash), |slot| slot.hash() == hash);
        (
            ProbePosition { capacity: self.slots.len() as u32, index: index as u32 },
            self.slots[index].item(),
        )
    }

    /// Brings the start of the hash's probe into the cache.
    #[inline(always)]
    pub fn touch(&self, hash: u32) -> u64 {
        let (home, last) = (self.home(hash), self.slots.len() - 1);
        prefetch(self.slots.as_ptr().wrapping_add(home + 2 * SLOTS_PER_LINE));
        (self.slots[home].hash() ^ self.slots[last.min(home + SLOTS_PER_LINE)].hash()).into()
    }

    #[inline]
    pub fn prefetch_owners_if_shared(&self) {
        if self.slots.may_be_shared() {
            self.prefetch_owners();
        }
    }
}
