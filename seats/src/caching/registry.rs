//! Who may have cached which key. Invalidating a key is always safe, and is the only way out of here.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use braidstream_replication::PartitionId;
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::tracker::Inbox;
use crate::port::slots_of;
use crate::resp::{SLOT_COUNT, key_slot};
use crate::table::{Effect, decode_change};

/// It may take this fraction of the process's memory...
const MEMORY_SHARE: u64 = 32;
/// ...up to this, which keeps the emptying of it short.
const MAX_BYTES: u64 = 64 << 20;
/// About what a key takes beside its name, and what each of its readers does.
const KEY_BYTES: usize = 96;
const READER_BYTES: usize = 16;

/// In the order of their addresses.
type Readers = SmallVec<[Arc<Inbox>; 1]>;
/// By the key as a table stores it.
type Keys = HashMap<Box<[u8]>, Readers>;

static SLOTS: LazyLock<Box<[Mutex<Keys>]>> =
    LazyLock::new(|| (0..SLOT_COUNT).map(|_| Mutex::default()).collect());
/// It is raised under a slot's lock, so it is 0 only while all are empty.
static BYTES: AtomicUsize = AtomicUsize::new(0);
static BYTE_LIMIT: AtomicUsize = AtomicUsize::new(0);
static PARTITIONS: AtomicUsize = AtomicUsize::new(1);
/// Counts the slots that have been emptied to make room, which go in turn.
static EVICTIONS: AtomicUsize = AtomicUsize::new(0);

pub fn configure(partitions: usize, memory_limit: u64) {
    PARTITIONS.store(partitions, SeqCst);
    BYTE_LIMIT.store((memory_limit / MEMORY_SHARE).min(MAX_BYTES) as usize, SeqCst);
}

#[inline]
pub fn memory_bytes() -> usize {
    BYTES.load(SeqCst)
}

pub(super) fn add(key: &[u8], inbox: &Arc<Inbox>) {
    let mut keys = SLOTS[usize::from(key_slot(key))].lock();
    let readers = match keys.get_mut(key) {
        Some(readers) => readers,
        None => {
            BYTES.fetch_add(KEY_BYTES + key.len(), SeqCst);
            keys.entry(key.into()).or_default()
        }
    };
    let find = |readers: &Readers| readers.binary_search_by_key(&Arc::as_ptr(inbox), Arc::as_ptr);
    if find(readers).is_ok() {
        return;
    }
    // A key that never changes would otherwise collect every connection that ever read it.
    if readers.len() == readers.capacity() {
        let before = readers.len();
        readers.retain(|it| it.is_open());
        BYTES.fetch_sub((before - readers.len()) * READER_BYTES, SeqCst);
    }
    readers.insert(find(readers).unwrap_or_else(|at| at), inbox.clone());
    BYTES.fetch_add(READER_BYTES, SeqCst);
    drop(keys);
    while memory_bytes() > BYTE_LIMIT.load(SeqCst) {
        invalidate_slot(EVICTIONS.fetch_add(1, SeqCst) % SLOT_COUNT);
    }
}

/// This one load is all that a write costs while nothing is cached.
#[inline]
pub fn note_staged(change: &[u8]) {
    if memory_bytes() > 0 {
        invalidate_keys_of(change);
    }
}

#[inline(never)]
fn invalidate_keys_of(change: &[u8]) {
    let visit = |effect: Effect| effect.key().into_iter().for_each(invalidate);
    _ = decode_change(change, visit);
}

/// Its readers have been woken when this returns, even if another thread took the key first. So a
/// reply that is passed on afterwards reaches its connection behind the invalidation (rule C4).
pub fn invalidate(key: &[u8]) {
    let mut keys = SLOTS[usize::from(key_slot(key))].lock();
    keys.remove(key).inspect(|readers| tell(key, readers));
}

pub fn invalidate_partition(partition: PartitionId) {
    invalidate_slots(slots_of(partition, PARTITIONS.load(SeqCst)));
}

pub fn invalidate_all() {
    invalidate_slots(0..=SLOT_COUNT as u16 - 1);
}

fn invalidate_slots(slots: RangeInclusive<u16>) {
    let slots = slots.map(usize::from).take_while(|&it| it < SLOT_COUNT && memory_bytes() > 0);
    slots.for_each(invalidate_slot);
}

fn invalidate_slot(slot: usize) {
    let mut locked = SLOTS[slot].lock();
    let keys = std::mem::take(&mut *locked);
    keys.iter().for_each(|(key, readers)| tell(key, readers));
}

/// Call it under the lock of the key's slot.
fn tell(key: &[u8], readers: &Readers) {
    readers.iter().for_each(|inbox| inbox.put(key));
    BYTES.fetch_sub(KEY_BYTES + key.len() + readers.len() * READER_BYTES, SeqCst);
}
