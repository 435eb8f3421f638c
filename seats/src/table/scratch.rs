//! A transaction's own writes, in buffers that the next transaction reuses.

use hashbrown::HashTable;

use crate::table::change::EFFECT_OVERHEAD_BYTES;
use crate::table::hasher::{Key, spread};
use crate::table::{Entry, Fields, UnixMillis, Value};

/// Beyond these sizes, buffers are freed and not reused.
const MAX_KEPT_WRITES: usize = 128;
const MAX_KEPT_BYTES: usize = 64 << 10;

/// Buffers for transactions. One serves any number of tables.
#[derive(Default)]
pub struct Scratch {
    /// The first `index.len()` are in use, in the order of each key's first write.
    writes: Vec<Write>,
    index: HashTable<usize>,
    /// An upper bound of the change's size.
    pub(crate) bytes: usize,
    pub(crate) change: Vec<u8>,
    /// Where a hash's next value is put together.
    pub(crate) fields: Vec<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Content {
    #[default]
    Deleted,
    /// The value that the key had before the transaction.
    Unchanged,
    String,
    Hash,
}

/// The net result of a transaction for one key.
#[derive(Default)]
pub(crate) struct Write {
    hash: u32,
    key: Vec<u8>,
    value: Vec<u8>,
    pub content: Content,
    pub expires_at: Option<UnixMillis>,
}

impl Write {
    #[inline]
    pub fn key(&self) -> Key<'_> {
        Key { bytes: &self.key, hash: self.hash }
    }

    /// `before` gives what the key held before the transaction.
    #[inline]
    pub fn entry<'a>(&'a self, before: impl FnOnce() -> Option<Entry<'a>>) -> Option<Entry<'a>> {
        let value = match self.content {
            Content::Deleted => return None,
            Content::Unchanged => before()?.value,
            Content::String => Value::String(&self.value),
            Content::Hash => Value::Hash(Fields(&self.value)),
        };
        Some(Entry { value, expires_at: self.expires_at })
    }
}

impl Scratch {
    #[inline]
    pub(crate) fn clear(&mut self) {
        if self.writes.len() > MAX_KEPT_WRITES
            || self.bytes.max(self.fields.capacity()) > MAX_KEPT_BYTES
        {
            *self = Self::default();
        }
        self.index.clear();
        self.change.clear();
        self.bytes = 0;
    }

    #[inline]
    pub(crate) fn writes(&self) -> &[Write] {
        &self.writes[..self.index.len()]
    }

    #[inline]
    pub(crate) fn position(&self, key: Key) -> Option<usize> {
        self.index.find(spread(key.hash), |&at| self.writes[at].key == key.bytes).copied()
    }

    /// The key's write. A new one leaves the value unchanged.
    #[inline]
    pub(crate) fn write(&mut self, key: Key) -> &mut Write {
        if let Some(at) = self.position(key) {
            return &mut self.writes[at];
        }
        let at = self.index.len();
        if at == self.writes.len() {
            self.writes.push(Write::default());
        }
        self.index.insert_unique(spread(key.hash), at, |&at| spread(self.writes[at].hash));
        self.bytes += key.bytes.len() + EFFECT_OVERHEAD_BYTES;
        let write = &mut self.writes[at];
        (write.hash, write.content) = (key.hash, Content::Unchanged);
        refill(&mut write.key, key.bytes);
        write.value.clear();
        write
    }

    #[inline]
    pub(crate) fn put(
        &mut self,
        key: Key,
        content: Content,
        value: &[u8],
        expires_at: Option<UnixMillis>,
    ) {
        let write = self.write(key);
        let replaced_bytes = write.value.len();
        (write.content, write.expires_at) = (content, expires_at);
        refill(&mut write.value, value);
        self.bytes = self.bytes - replaced_bytes + value.len();
    }
}

#[inline]
fn refill(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.clear();
    buffer.shrink_to(MAX_KEPT_BYTES.max(bytes.len()));
    buffer.extend_from_slice(bytes);
}
