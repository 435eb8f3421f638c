//! Folds [deferred](super::deferred) changes: it finds each key's last effect, and sorts those.

use std::ops::Range;

use braidstream_replication::Seqno;
use braidstream_replication::prefetch::prefetch_slice;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry::{Occupied, Vacant};
use triomphe::Arc;

use crate::table::deferred::Chunk;
use crate::table::hasher::{KeyHasher, spread};
use crate::table::item::{RawRecord, kind_of};
use crate::table::outcome::replacement;
use crate::table::raw::prefetch;
use crate::table::sort::{PREFETCH_ITEMS, digit, sort_backwards};
use crate::table::{UnixMillis, decode_change};

/// An on-sale's changes name about one new key in this many bytes.
const BYTES_PER_KEY: usize = 160;

/// The changes of one image.
#[derive(Default)]
pub struct Fold {
    chunks: Vec<Arc<Chunk>>,
    /// End to end, since a change may have only the end of a key.
    keys: Vec<u8>,
    effects: Vec<LastEffect>,
    /// The places in `effects` of what is left to read, last first. The numbers are the sort's own.
    order: Vec<(u64, u32)>,
}

struct LastEffect {
    key: Range<u32>,
    seqno: Seqno,
    expires_at: Option<UnixMillis>,
    kind: u8,
    chunk: u32,
    /// In that chunk.
    value: Range<u32>,
}

#[inline]
fn part<'a>(bytes: &'a [u8], range: &Range<u32>) -> &'a [u8] {
    &bytes[range.start as usize..range.end as usize]
}

#[inline]
fn range_at(start: usize, len: usize) -> Range<u32> {
    start as u32..u32::try_from(start + len).expect("a table defers far less than 4 GiB")
}

impl Fold {
    pub fn new(chunks: Vec<Arc<Chunk>>) -> Self {
        Self { chunks, ..Self::default() }
    }

    pub fn sort(&mut self) {
        self.find_last_effects();
        let Self { keys, effects, order, .. } = self;
        order.extend((0..effects.len() as u32).map(|index| (0, index)));
        let effect = |index: &u32| &effects[*index as usize];
        sort_backwards(
            order,
            |index, depth| digit(&part(keys, &effect(index).key)[depth..]),
            |index| prefetch(effect(index)),
        );
    }

    fn find_last_effects(&mut self) {
        let (Self { chunks, keys, effects, .. }, hasher) = (self, KeyHasher::default());
        let guess = chunks.iter().map(|chunk| chunk.bytes.len()).sum::<usize>() / BYTES_PER_KEY;
        let mut places = HashTable::<(u32, u32)>::with_capacity(guess);
        effects.reserve(guess);
        for (number, chunk) in (0..).zip(&*chunks) {
            for (seqno, change) in chunk.changes() {
                let decoded = decode_change(change, |effect| {
                    let (key, entry) =
                        effect.key().zip(replacement(effect)).expect("it can be folded");
                    let value = entry.map_or(&chunk.bytes[..0], |entry| entry.value.bytes());
                    let value_at = value.as_ptr().addr() - chunk.bytes.as_ptr().addr();
                    let last = |key| LastEffect {
                        key,
                        seqno,
                        expires_at: effect.expires_at(),
                        kind: kind_of(entry.map(|entry| entry.value)),
                        chunk: number,
                        value: range_at(value_at, value.len()),
                    };
                    let hash = hasher.key(key).hash;
                    let has_key = |&(other, place): &(u32, u32)| {
                        other == hash && part(keys, &effects[place as usize].key) == key
                    };
                    match places.entry(spread(hash), has_key, |it| spread(it.0)) {
                        Occupied(place) => {
                            let earlier = &mut effects[place.get().1 as usize];
                            *earlier = last(earlier.key.clone());
                        }
                        Vacant(place) => {
                            place.insert((hash, effects.len() as u32));
                            effects.push(last(range_at(keys.len(), key.len())));
                            keys.extend_from_slice(key);
                        }
                    }
                });
                decoded.expect("it was decoded when it was deferred");
            }
        }
    }

    /// The first key that is left, as its last change left it.
    #[inline]
    pub fn peek(&self) -> Option<RawRecord<'_>> {
        self.order.last().map(|&(_, place)| self.record(place))
    }

    #[inline]
    pub fn advance(&mut self) {
        self.order.pop();
        let ahead = |distance| Some(self.order.get(self.order.len().wrapping_sub(distance))?.1);
        ahead(2 * PREFETCH_ITEMS).inspect(|&place| prefetch(&self.effects[place as usize]));
        ahead(PREFETCH_ITEMS).inspect(|&place| prefetch_slice(self.record(place).value));
    }

    #[inline]
    fn record(&self, place: u32) -> RawRecord<'_> {
        let &LastEffect { ref key, seqno, expires_at, kind, chunk, ref value, .. } =
            &self.effects[place as usize];
        let value = part(&self.chunks[chunk as usize].bytes, value);
        RawRecord { kind, key: part(&self.keys, key), seqno, expires_at, value }
    }
}
