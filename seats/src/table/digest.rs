//! A digest of live keys, with their expiries and seqnos. It ignores what may differ between equal
//! copies: the keys' order, the tombstones, and whether a hash is packed or has rows.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::table::{Entry, Head, Record, Value};

#[derive(Default)]
pub struct Digest {
    sum: u64,
    /// The last key's, which seeds those of its rows.
    seed: u64,
    /// If that key is a collection, its head and the sum over its rows so far.
    collection: Option<Head>,
    sum_of_rows: u64,
}

fn hash(seed: u64, parts: &[&[u8]]) -> u64 {
    parts.iter().fold(seed, |seed, part| xxh3_64_with_seed(part, seed))
}

impl Digest {
    /// More of a collection's rows may follow.
    pub fn add_key(&mut self, Record { key, seqno, entry }: Record) {
        self.end_collection();
        let Some(Entry { value, expires_at }) = entry else { return };
        let expiry = expires_at.map(u64::to_le_bytes);
        self.seed =
            hash(xxh3_64(key), &[&seqno.to_le_bytes(), expiry.as_ref().map_or(&[], |it| it)]);
        match value {
            Value::String(value) => self.sum = self.sum.wrapping_add(hash(self.seed, &[value])),
            Value::Hash(fields) => {
                self.collection = Some(fields.as_rows(|subkey, value| self.add_row(subkey, value)));
            }
            Value::Collection(rows) => {
                rows.starting_at(&[]).for_each(|(subkey, value)| self.add_row(subkey, value));
                self.collection = Some(rows.head);
            }
        }
    }

    pub fn add_row(&mut self, subkey: &[u8], value: &[u8]) {
        self.sum_of_rows = self.sum_of_rows.wrapping_add(hash(self.seed, &[subkey, value]));
    }

    pub fn finish(mut self) -> u64 {
        self.end_collection();
        self.sum
    }

    fn end_collection(&mut self) {
        if let Some(head) = self.collection.take() {
            let seed = self.seed ^ std::mem::take(&mut self.sum_of_rows);
            self.sum =
                self.sum.wrapping_add(hash(seed, &[&[head.kind as u8], &head.len.to_le_bytes()]));
        }
    }
}
