//! The active's overlay: each key as its newest uncommitted change leaves it.
//!
//! A slot staged here is the one that the table keeps at commit, so staging allocates nothing
//! that committing would not. A superseded slot is dropped, and made again from its change.
//! A large hash is not copied: its slot here has only the edits to the committed one.

use braidstream_replication::Seqno;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::table::hasher::{Key, spread};
use crate::table::item::Item;
use crate::table::slot::Slot;

/// An overlay that a burst grew beyond this gives its memory back once it is empty.
const MAX_IDLE_CAPACITY: usize = 4096;

#[derive(Default)]
pub struct Pending {
    slots: HashTable<(Seqno, Slot)>,
    /// The seqno of the last change staged.
    pub newest: Seqno,
}

impl Pending {
    #[inline]
    pub fn get(&self, key: Key) -> Option<&Item> {
        if self.slots.is_empty() {
            return None;
        }
        self.slots.find(spread(key.hash), |(_, slot)| slot.holds(key))?.1.item()
    }

    /// Waits for the table's own lines, but a loop of these overlaps the waits.
    #[inline]
    pub fn prefetch_item(&self, hash: u32) {
        if !self.slots.is_empty() {
            let staged = self.slots.find(spread(hash), |(_, slot)| slot.hash() == hash);
            staged.and_then(|(_, slot)| slot.item()).inspect(|item| item.prefetch());
        }
    }

    #[inline]
    pub fn put(&mut self, key: Key, seqno: Seqno, slot: Slot) {
        let is_key = |(_, slot): &(Seqno, Slot)| slot.holds(key);
        match self.slots.entry(spread(key.hash), is_key, |(_, slot)| spread(slot.hash())) {
            Entry::Occupied(mut entry) => *entry.get_mut() = (seqno, slot),
            Entry::Vacant(entry) => drop(entry.insert((seqno, slot))),
        }
    }

    /// Removes the key's slot, if it was staged at this seqno and has not been superseded.
    #[inline]
    pub fn retire(&mut self, key: Key, seqno: Seqno) -> Option<Slot> {
        if self.slots.is_empty() {
            return None;
        }
        let is_it = |(staged, slot): &(Seqno, Slot)| *staged == seqno && slot.holds(key);
        let ((_, slot), _) = self.slots.find_entry(spread(key.hash), is_it).ok()?.remove();
        if self.slots.is_empty() && self.slots.capacity() > MAX_IDLE_CAPACITY {
            self.slots = HashTable::new();
        }
        Some(slot)
    }

    /// Removes the key's slot, with the seqno at which it was staged.
    #[inline]
    pub fn take(&mut self, key: Key) -> Option<(Seqno, Slot)> {
        Some(self.slots.find_entry(spread(key.hash), |(_, slot)| slot.holds(key)).ok()?.remove().0)
    }

    pub fn keys(&self) -> impl Iterator<Item = Key<'_>> {
        self.slots.iter().filter_map(|(_, slot)| slot.key())
    }
}
