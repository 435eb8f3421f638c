//! The evicted strings that a transaction knows by their [fingerprints](super::fingerprints).

use std::ops::Range;

use crate::table::hasher::Key;
use crate::table::{Entry, UnixMillis, Value};

/// They are searched one by one. Any more are read from the runs.
const MAX_RECALLED: usize = 64;

#[derive(Default)]
pub struct Recalled {
    strings: Vec<Place>,
    bytes: Vec<u8>,
}

struct Place {
    hash: u32,
    key: Range<usize>,
    value: Range<usize>,
    deadline: UnixMillis,
}

impl Recalled {
    #[inline]
    pub fn clear(&mut self) {
        self.strings.clear();
        self.bytes.clear();
    }

    #[inline]
    pub fn add(&mut self, key: Key, value: &[u8], deadline: UnixMillis) {
        if self.strings.len() < MAX_RECALLED {
            let mut push = |bytes: &[u8]| {
                self.bytes.extend_from_slice(bytes);
                self.bytes.len() - bytes.len()..self.bytes.len()
            };
            let (hash, key, value) = (key.hash, push(key.bytes), push(value));
            self.strings.push(Place { hash, key, value, deadline });
        }
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<Entry<'_>> {
        let is_key = |it: &&Place| it.hash == key.hash && self.bytes[it.key.clone()] == *key.bytes;
        let place = self.strings.iter().find(is_key)?;
        let value = Value::String(&self.bytes[place.value.clone()]);
        Some(Entry { value, expires_at: Some(place.deadline) })
    }
}
