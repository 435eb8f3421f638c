//! A page's reference to an item.

use braidstream_replication::Seqno;

use crate::table::hasher::{HASH_BITS, Key};
use crate::table::item::Item;
use crate::table::{Record, UnixMillis};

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

pub fn start_of(tick: Tick) -> UnixMillis {
    tick * TICK_MS
}

/// An item, with all that growth, expiry and purging must know in order to leave it unread.
#[derive(Clone)]
pub struct Slot {
    /// From the top: the key's hash, the tombstone bit, and a stamp. That is the tick of a live
    /// item's first deadline, or the low bits of a tombstone's seqno.
    word: u64,
    item: Option<Item>,
}

impl Default for Slot {
    #[inline]
    fn default() -> Self {
        Self { word: NEVER, item: None }
    }
}

impl Slot {
    #[inline]
    pub fn new(hash: u32, item: Item) -> Self {
        Self { word: Self::word(hash, Record::of(item.head())), item: Some(item) }
    }

    /// Keeps the record in one piece, whatever its size.
    #[inline(always)]
    pub fn small(hash: u32, record: Record) -> Self {
        Self { word: Self::word(hash, record), item: Some(Item::small(record.encode())) }
    }

    #[inline]
    fn word(hash: u32, record: Record) -> u64 {
        let stamp = match record.entry {
            Some(entry) => entry.first_deadline().map_or(NEVER, tick),
            None => TOMBSTONE | record.seqno & STAMP_MASK,
        };
        u64::from(hash) << (64 - HASH_BITS) | stamp
    }

    #[inline]
    pub fn hash(&self) -> u32 {
        (self.word >> (64 - HASH_BITS)) as u32
    }

    #[inline]
    pub fn item(&self) -> Option<&Item> {
        self.item.as_ref()
    }

    pub fn into_item(self) -> Option<Item> {
        self.item
    }

    #[inline]
    pub fn key(&self) -> Option<Key<'_>> {
        self.item().map(|item| Key { bytes: item.key(), hash: self.hash() })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.item.is_none()
    }

    #[inline(always)]
    pub fn holds(&self, key: Key) -> bool {
        self.hash() == key.hash && self.item().is_some_and(|item| item.key() == key.bytes)
    }

    /// Reads neither item unless the hashes are equal.
    #[inline(always)]
    pub fn has_key_of(&self, other: &Self) -> bool {
        self.hash() == other.hash() && other.key().is_some_and(|key| self.holds(key))
    }

    #[inline]
    pub fn is_tombstone(&self) -> bool {
        self.word & TOMBSTONE != 0
    }

    #[inline]
    pub fn due(&self) -> Tick {
        // The tombstone bit lifts a stamp above NEVER.
        (self.word & (TOMBSTONE | STAMP_MASK)).min(NEVER)
    }

    /// It leaves the item unread.
    #[inline]
    pub fn may_be_purged(&self, up_to: Seqno) -> bool {
        self.is_tombstone() && up_to.wrapping_sub(self.word) & STAMP_MASK <= STAMP_MASK / 2
    }

    #[inline]
    pub fn is_purged(&self, up_to: Seqno) -> bool {
        self.may_be_purged(up_to) && self.item().is_some_and(|item| item.record().seqno <= up_to)
    }
}
