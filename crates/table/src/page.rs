//! A small open-addressed hash table, which is the unit of copy-on-write and of growth.

use braidstream_replication::Seqno;
use triomphe::{Arc, UniqueArc};

use crate::hasher::{HASH_BITS, Key};
use crate::item::Item;
use crate::raw::prefetch;
use crate::{Record, UnixMillis};

/// A coarse time. A key whose expiry lies in a past tick is overdue.
pub type Tick = u64;
const TICK_MS: u64 = 256;
/// The tick of a key that does not expire, or not before the year 2109.
pub const NEVER: Tick = STAMP_MASK;

const STAMP_MASK: u64 = (1 << (63 - HASH_BITS)) - 1;
const TOMBSTONE: u64 = STAMP_MASK + 1;

pub fn tick(time: UnixMillis) -> Tick {
    (time / TICK_MS).min(NEVER)
}

/// An item, with all that growth, expiry and purging must know in order to leave it unread.
#[derive(Clone, Default)]
pub struct Slot {
    /// From the top: the key's hash, the tombstone bit, and a stamp. That is the tick of a live
    /// item's expiry, or the low bits of a tombstone's seqno.
    word: u64,
    item: Option<Item>,
}

impl Slot {
    #[inline]
    pub fn new(hash: u32, record: Record) -> Self {
        let stamp = match record.entry {
            Some(entry) => entry.expires_at.map_or(NEVER, tick),
            None => TOMBSTONE | record.seqno & STAMP_MASK,
        };
        Self { word: u64::from(hash) << (64 - HASH_BITS) | stamp, item: Some(Item::new(record)) }
    }

    #[inline]
    pub fn hash(&self) -> u32 {
        (self.word >> (64 - HASH_BITS)) as u32
    }

    #[inline]
    pub fn item(&self) -> Option<&Item> {
        self.item.as_ref()
    }

    #[inline]
    pub fn key(&self) -> Option<Key<'_>> {
        self.item().map(|item| Key { bytes: item.key(), hash: self.hash() })
    }

    #[inline]
    pub fn item_for(&self, key: Key) -> Option<&Item> {
        self.item().filter(|item| self.hash() == key.hash && item.key() == key.bytes)
    }

    #[inline]
    pub fn due(&self) -> Tick {
        // The tombstone bit lifts a stamp above NEVER.
        let stamp = (self.word & (TOMBSTONE | STAMP_MASK)).min(NEVER);
        if self.item.is_some() { stamp } else { NEVER }
    }

    pub fn is_purged(&self, up_to: Seqno) -> bool {
        let looks_old = up_to.wrapping_sub(self.word) & STAMP_MASK <= STAMP_MASK / 2;
        self.word & TOMBSTONE != 0
            && looks_old
            && self.item().is_some_and(|item| item.record().seqno <= up_to)
    }
}

#[derive(Clone)]
pub struct Page {
    /// At least one is empty, which ends every probe.
    slots: Arc<[Slot]>,
    len: usize,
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
    while slots[index].item.is_some() && !wanted(&slots[index]) {
        index = if index + 1 == slots.len() { 0 } else { index + 1 };
    }
    index
}

impl Page {
    /// An empty page with room for `len` items.
    pub fn with_room(len: usize, newest: Seqno) -> Self {
        let slots: UniqueArc<[Slot]> = (0..capacity_for(len)).map(|_| Slot::default()).collect();
        Self { slots: slots.shareable(), len: 0, newest, first_due: NEVER }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn items(&self) -> impl Iterator<Item = &Item> {
        self.slots.iter().filter_map(Slot::item)
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&Item> {
        self.slots[probe(&self.slots, key.hash, |slot| slot.item_for(key).is_some())].item()
    }

    /// Stores the key's slot, and returns the item that it replaces.
    #[inline]
    pub fn put(&mut self, key: Key, seqno: Seqno, slot: Slot) -> Option<Item> {
        if (self.len + 1) * 5 > self.slots.len() * 4 {
            self.grow();
        }
        self.newest = self.newest.max(seqno);
        let index = probe(&self.slots, key.hash, |slot| slot.item_for(key).is_some());
        self.replace(index, slot)
    }

    #[cold]
    fn grow(&mut self) {
        let mut grown = Self::with_room(self.len + 1, self.newest);
        self.drain().for_each(|slot| grown.adopt(slot));
        *self = grown;
    }

    /// Stores a slot whose key is not here, in room reserved by [`Self::with_room`].
    #[inline]
    pub fn adopt(&mut self, slot: Slot) {
        self.replace(probe(&self.slots, slot.hash(), |_| false), slot);
    }

    #[inline]
    fn replace(&mut self, index: usize, slot: Slot) -> Option<Item> {
        self.first_due = self.first_due.min(slot.due());
        let old = std::mem::replace(&mut self.slots_mut()[index], slot).item;
        self.len += usize::from(old.is_none());
        old
    }

    /// Takes the full slots out of a page that is about to be replaced.
    pub fn drain(&mut self) -> impl Iterator<Item = Slot> {
        self.slots_mut().iter_mut().filter(|slot| slot.item.is_some()).map(std::mem::take)
    }

    #[inline]
    fn slots_mut(&mut self) -> &mut [Slot] {
        if !self.slots.is_unique() {
            self.unshare();
        }
        Arc::get_mut(&mut self.slots).expect("just made unique")
    }

    #[cold]
    fn unshare(&mut self) {
        self.prefetch_items();
        self.slots = self.slots.iter().cloned().collect();
    }

    /// Overlaps the cache misses of a walk over all the items.
    pub fn prefetch_items(&self) {
        self.items().for_each(Item::prefetch);
    }

    /// Starts to load the count of owners, which a write or a clone needs.
    #[inline]
    pub fn prefetch_owners(&self) {
        prefetch(self.slots.heap_ptr());
    }

    #[inline]
    pub fn prefetch_probe(&self, hash: u32) {
        let first = self.slots.as_ptr().cast::<Slot>().wrapping_add(home(hash, self.slots.len()));
        prefetch(first);
        prefetch(first.wrapping_add(4));
        self.prefetch_owners();
    }
}
