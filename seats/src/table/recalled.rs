//! What a transaction knows of keys that memory lacks: the evicted strings that match their
//! [fingerprints](super::fingerprints), and the keys that it has found in no run.

use std::ops::Range;

use crate::table::hasher::Key;
use crate::table::{Entry, UnixMillis, Value};

/// They are searched one by one. Any more are read from the runs.
const MAX_RECALLED: usize = 64;
/// Of those, only the first few may be absent keys, which cost no more than a second look at the filters.
const MAX_ABSENT: usize = 8;

#[derive(Default)]
pub struct Recalled {
    keys: Vec<Place>,
    bytes: Vec<u8>,
}

struct Place {
    hash: u32,
    key: Range<usize>,
    value: Range<usize>,
    /// `None` if the key is absent.
    deadline: Option<UnixMillis>,
}

impl Recalled {
    #[inline]
    pub fn clear(&mut self) {
        self.keys.clear();
        self.bytes.clear();
    }

    #[inline]
    pub fn add(&mut self, key: Key, value: &[u8], deadline: UnixMillis) {
        if self.keys.len() < MAX_RECALLED {
            self.push(key, value, Some(deadline));
        }
    }

    #[inline]
    pub fn add_absent(&mut self, key: Key) {
        if self.keys.len() < MAX_ABSENT {
            self.push(key, &[], None);
        }
    }

    #[inline(always)]
    fn push(&mut self, key: Key, value: &[u8], deadline: Option<UnixMillis>) {
        let mut push = |bytes: &[u8]| {
            self.bytes.extend_from_slice(bytes);
            self.bytes.len() - bytes.len()..self.bytes.len()
        };
        let (hash, key, value) = (key.hash, push(key.bytes), push(value));
        self.keys.push(Place { hash, key, value, deadline });
    }

    /// `None` if it knows nothing of the key.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Option<Entry<'_>>> {
        let is_key = |it: &&Place| it.hash == key.hash && self.bytes[it.key.clone()] == *key.bytes;
        let place = self.keys.iter().find(is_key)?;
        let value = Value::String(&self.bytes[place.value.clone()]);
        Some(place.deadline.map(|_| Entry { value, expires_at: place.deadline }))
    }
}
