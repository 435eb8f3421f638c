//! The rival layout: the same linear hashing, with each page's items inline in one buffer.
//! It has only what the comparison needs: puts, deletes and full snapshots.

use std::hash::BuildHasher;

use braidstream_replication::{Malformed, Seqno, Snapshot, State};
use braidstream_table::{Effect, Table, Value, decode_change};
use triomphe::Arc;

const ITEMS_PER_PAGE: usize = 64;
/// Key length, value length, seqno and expiry.
const HEADER: usize = 2 + 4 + 6 + 6;

#[derive(Clone, Default)]
struct Page {
    /// A hash, and an offset plus one.
    slots: Vec<(u32, u32)>,
    bytes: Vec<u8>,
    len: usize,
}

impl Page {
    fn item(&self, offset: u32) -> (&[u8], &[u8]) {
        let item = &self.bytes[offset as usize - 1..];
        let key_end = HEADER + usize::from(u16::from_le_bytes([item[0], item[1]]));
        let value_len = u32::from_le_bytes(item[2..6].try_into().unwrap()) as usize;
        (&item[HEADER..key_end], &item[..key_end + value_len])
    }

    fn items(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.slots.iter().filter(|slot| slot.1 > 0).map(|slot| (slot.0, self.item(slot.1).1))
    }

    fn probe(&self, hash: u32, wanted: impl Fn((u32, u32)) -> bool) -> usize {
        let mut at = (hash.wrapping_mul(0x9e37_79b9) as usize * self.slots.len()) >> 32;
        while self.slots[at].1 > 0 && !wanted(self.slots[at]) {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    /// A compacted copy, with a quarter more room.
    fn rebuilt(&self, extra: usize, keep: impl Fn(u32) -> bool) -> Self {
        let kept = || self.items().filter(|(hash, _)| keep(*hash));
        let (len, bytes) = kept().fold((0, extra), |(n, sum), (_, item)| (n + 1, sum + item.len()));
        let mut page = Self {
            slots: vec![(0, 0); len * 2 + 4],
            bytes: Vec::with_capacity(bytes * 5 / 4),
            len,
        };
        for (hash, item) in kept() {
            let at = page.probe(hash, |_| false);
            page.slots[at] = (hash, page.bytes.len() as u32 + 1);
            page.bytes.extend_from_slice(item);
        }
        page
    }

    fn put(&mut self, hash: u32, key: &[u8], item: &[u8]) -> bool {
        let at = self.probe(hash, |slot| slot.0 == hash && self.item(slot.1).0 == key);
        let offset = self.slots[at].1;
        if offset > 0 && self.item(offset).1.len() >= item.len() {
            self.bytes[offset as usize - 1..][..item.len()].copy_from_slice(item);
            return false;
        }
        if self.bytes.capacity() - self.bytes.len() < item.len()
            || self.len * 5 >= self.slots.len() * 4 - 5
        {
            *self = self.rebuilt(item.len(), |_| true);
            return self.put(hash, key, item);
        }
        self.slots[at] = (hash, self.bytes.len() as u32 + 1);
        self.bytes.extend_from_slice(item);
        self.len += usize::from(offset == 0);
        offset == 0
    }
}

pub struct ArenaTable {
    pages: Vec<Arc<Page>>,
    len: usize,
}

impl Default for ArenaTable {
    fn default() -> Self {
        Self { pages: vec![Arc::new(Page::default().rebuilt(0, |_| true))], len: 0 }
    }
}

impl ArenaTable {
    fn put(&mut self, key: &[u8], item: &[u8]) {
        let hash = foldhash::quality::FixedState::default().hash_one(key) as u32;
        let mask = self.pages.len().next_power_of_two() - 1;
        let at =
            hash as usize & if hash as usize & mask < self.pages.len() { mask } else { mask >> 1 };
        self.len += usize::from(Arc::make_mut(&mut self.pages[at]).put(hash, key, item));
        if self.len > self.pages.len() * ITEMS_PER_PAGE {
            let bit = 1 << self.pages.len().ilog2();
            let at = self.pages.len() - bit;
            let [low, high] =
                [0, bit].map(|side| self.pages[at].rebuilt(0, |hash| hash as usize & bit == side));
            self.pages[at] = Arc::new(low);
            self.pages.push(Arc::new(high));
        }
    }
}

impl crate::Replica for ArenaTable {}

impl State for ArenaTable {
    type Snapshot = Frozen;

    fn is_valid_change(change: &[u8]) -> bool {
        Table::is_valid_change(change)
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        let apply = |effect: Effect| {
            let (key, value, expiry) = match effect {
                Effect::Put { key, entry } => {
                    let Value::String(value) = entry.value else { return };
                    (key, value, entry.expires_at.unwrap_or(0))
                }
                other => (other.key().unwrap(), &[][..], 1),
            };
            let mut item = arrayvec::ArrayVec::<u8, 512>::new();
            let (key_len, value_len) =
                ((key.len() as u16).to_le_bytes(), (value.len() as u32).to_le_bytes());
            for part in [
                &key_len[..],
                &value_len,
                &seqno.to_le_bytes()[..6],
                &expiry.to_le_bytes()[..6],
                key,
                value,
            ] {
                item.try_extend_from_slice(part).unwrap();
            }
            self.put(key, &item);
        };
        decode_change(change, apply).unwrap();
    }

    fn snapshot(&self, _since: Seqno) -> Frozen {
        Frozen(self.pages.clone())
    }

    fn fork(&self) -> Self {
        Self { pages: self.pages.clone(), len: self.len }
    }

    fn absorb(&mut self, _chunk: &[u8]) -> Result<(), Malformed> {
        Err(Malformed)
    }
}

pub struct Frozen(Vec<Arc<Page>>);

impl Snapshot for Frozen {
    fn since(&self) -> Seqno {
        0
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        if let Some(page) = self.0.pop() {
            page.items().for_each(|(_, item)| out.extend_from_slice(item));
        }
        !self.0.is_empty()
    }
}
