//! The active's overlay: each key as its newest uncommitted change leaves it.
//!
//! Slots queue up in the order of their effects, and the table keeps those very slots at commit.
//! So a commit neither decodes nor allocates. A superseded slot is dropped, and made again from its
//! change. A collection is not copied: its slot here has only the rows that are not committed.

use std::collections::VecDeque;
use std::mem::{replace, take};

use braidstream_replication::Seqno;
use braidstream_replication::prefetch::prefetch_slice;

use crate::table::Value;
use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::large::Body;
use crate::table::outcome::MAX_COPIED_STRING_BYTES;
use crate::table::raw::prefetch;
use crate::table::sessions::Sessions;
use crate::table::size::{Growth, Outline};
use crate::table::slot::Slot;

/// An overlay that a burst grew beyond this gives its memory back once it is empty.
const MAX_IDLE_CAPACITY: usize = 2048;
const PREFETCHED_EFFECTS: usize = 16;

/// Counts the effects staged, from 1. A link to a retired one ends its chain, so retiring need not
/// touch the index.
type Position = u64;

#[derive(Default)]
struct Staged {
    seqno: Seqno,
    /// Empty, and in no chain, once it is superseded.
    slot: Slot,
    /// The next in its chain.
    older: Position,
    /// What the slot's item took when it came.
    item_bytes: u32,
    /// The keys and bytes that its change adds, if it is the last effect of one that says so.
    growth: Option<[i32; 2]>,
}

fn is_long_string(item: &Item) -> bool {
    item.as_large().is_none()
        && matches!(item.record().value(), Some(Value::String(it)) if it.len() > MAX_COPIED_STRING_BYTES)
}

/// A long string with a new expiry shares its value with the item before it.
#[inline]
fn unshared_bytes(item: &Item) -> usize {
    match item.as_large().map(|large| &large.body) {
        Some(Body::String(earlier)) => item.allocated_bytes() - earlier.bytes().len(),
        _ => item.allocated_bytes(),
    }
}

#[derive(Default)]
pub struct Pending {
    /// Staging is bringing a key from disk, which changes the committed items.
    pub is_loading: bool,
    queue: VecDeque<Staged>,
    /// The position before the queue's first.
    retired: Position,
    /// Where each chain starts, by the low bits of a hash. There are at least two for each effect.
    chains: Vec<Position>,
    /// The seqno of the last change staged.
    pub newest: Seqno,
    item_bytes: usize,
    /// The table's, with the staged records. `None` until this tenure has staged one.
    pub sessions: Option<Box<Sessions>>,
    /// The last that this tenure has staged.
    pub site: Option<Box<crate::table::standby::Record>>,
}

impl Pending {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.item_bytes + self.queue.len() * size_of::<Staged>()
    }

    #[inline]
    fn chain(&self, hash: u32) -> usize {
        hash as usize & self.chains.len().wrapping_sub(1)
    }

    /// The key's index in the queue, and that of the one before it in its chain.
    #[inline(always)]
    fn find(&self, key: Key) -> Option<(usize, Option<usize>)> {
        let (mut position, mut newer) = (*self.chains.get(self.chain(key.hash))?, None);
        loop {
            let index = position.checked_sub(self.retired + 1)? as usize;
            if self.queue[index].slot.holds(key) {
                return Some((index, newer));
            }
            (position, newer) = (self.queue[index].older, Some(index));
        }
    }

    #[inline(always)]
    pub fn get(&self, key: Key) -> Option<&Item> {
        self.queue[self.find(key)?.0].slot.item()
    }

    /// The caller must leave the same key there.
    pub fn slot_mut(&mut self, key: Key) -> Option<&mut Slot> {
        self.find(key).map(|(index, _)| &mut self.queue[index].slot)
    }

    /// Brings the start of the hash's chain into the cache.
    #[inline]
    pub fn touch(&self, hash: u32) -> u64 {
        self.chains.get(self.chain(hash)).copied().unwrap_or(0)
    }

    /// Starts to load the effects that are retired next.
    #[inline]
    pub fn prefetch_start(&self) {
        let (front, _) = self.queue.as_slices();
        // A replica's queue has no memory, and a hint at an unmapped address is as slow as a miss.
        if !front.is_empty() {
            prefetch_slice(&front[..front.len().min(PREFETCHED_EFFECTS)]);
        }
    }

    /// Starts to load the places of the next effects.
    #[inline]
    pub fn prefetch_end(&self) {
        let (front, back) = self.queue.as_slices();
        let end = if back.is_empty() { front } else { back }.as_ptr_range().end;
        // A hold has up to a few.
        [0, 1, 2].into_iter().for_each(|line| prefetch(end.wrapping_byte_add(64 * line)));
    }

    /// Takes the key's slot out, for a later effect to replace it.
    #[inline]
    pub fn supersede(&mut self, key: Key) -> Option<Item> {
        let ((index, newer), chain) = (self.find(key)?, self.chain(key.hash));
        let older = self.queue[index].older;
        match newer {
            Some(newer) => self.queue[newer].older = older,
            None => self.chains[chain] = older,
        }
        let item = take(&mut self.queue[index].slot).into_item();
        // A new expiry would share a long string, so that counts until its own change is retired.
        if !item.as_ref().is_some_and(is_long_string) {
            self.item_bytes -= take(&mut self.queue[index].item_bytes) as usize;
        }
        item
    }

    /// The slot's key must have been superseded.
    #[inline]
    pub fn push(&mut self, seqno: Seqno, slot: Slot) {
        if self.queue.len() * 2 >= self.chains.len() {
            self.grow_index();
        }
        let older = self.link(slot.hash(), self.queue.len());
        let item_bytes = slot.item().map_or(0, unshared_bytes).try_into().unwrap_or(u32::MAX);
        self.item_bytes += item_bytes as usize;
        // Copied from the stack, it would wait for the item's bytes to reach the cache.
        let staged = self.queue.push_back_mut(Staged::default());
        (staged.seqno, staged.slot, staged.older) = (seqno, slot, older);
        staged.item_bytes = item_bytes;
    }

    /// Call it once all of a change's effects are pushed.
    #[inline]
    pub fn note_outline(&mut self, seqno: Seqno, Outline { keys, bytes, .. }: Outline) {
        let narrow = |number: Option<i64>| i32::try_from(number?).ok();
        if let Some(last) = self.queue.back_mut().filter(|it| it.seqno == seqno) {
            last.growth = narrow(keys).zip(narrow(bytes)).map(Into::into);
        }
    }

    /// Starts the hash's chain at this index, and returns its old start.
    #[inline]
    fn link(&mut self, hash: u32, index: usize) -> Position {
        let chain = self.chain(hash);
        replace(&mut self.chains[chain], self.retired + 1 + index as Position)
    }

    #[cold]
    fn grow_index(&mut self) {
        self.chains = vec![0; (self.chains.len() * 2).max(8)];
        for index in 0..self.queue.len() {
            if !self.queue[index].slot.is_empty() {
                self.queue[index].older = self.link(self.queue[index].slot.hash(), index);
            }
        }
    }

    /// What the oldest change adds, if it has this seqno and all its slots can be committed as they are.
    #[inline]
    pub fn growth_if_ready(&self, seqno: Seqno) -> Option<Growth> {
        let mut growth = None;
        for staged in self.queue.iter().take_while(|staged| staged.seqno == seqno) {
            staged.slot.item().filter(|it| it.as_large().is_none())?;
            growth = staged.growth;
        }
        growth.map(|[keys, bytes]| Growth { keys: keys.into(), bytes: bytes.into() })
    }

    /// Removes the oldest effect if it has this seqno. Its slot is empty if it was superseded.
    #[inline(always)]
    pub fn retire(&mut self, seqno: Seqno) -> Option<Slot> {
        debug_assert!(
            self.queue.front().is_none_or(|staged| staged.seqno >= seqno),
            "one was skipped"
        );
        let staged = self.queue.pop_front_if(|staged| staged.seqno == seqno)?;
        self.retired += 1;
        self.item_bytes -= staged.item_bytes as usize;
        if self.queue.is_empty() && self.queue.capacity() > MAX_IDLE_CAPACITY {
            self.shrink();
        }
        Some(staged.slot)
    }

    #[cold]
    fn shrink(&mut self) {
        (self.queue, self.chains) = Default::default();
    }

    pub fn keys(&self) -> impl Iterator<Item = Key<'_>> {
        self.queue.iter().filter_map(|staged| staged.slot.key())
    }
}
