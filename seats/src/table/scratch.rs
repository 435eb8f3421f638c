//! A transaction's own writes, in buffers that the next transaction reuses.

use hashbrown::HashTable;

use crate::table::change::{EFFECT_OVERHEAD_BYTES, Encoder};
use crate::table::edit_log::EditLog;
use crate::table::fields::Layer;
use crate::table::hasher::{Key, spread};
use crate::table::{Effect, Entry, Fields, UnixMillis, Value};

/// Beyond these sizes, buffers are freed and not reused.
const MAX_KEPT_WRITES: usize = 128;
const MAX_KEPT_BYTES: usize = 64 << 10;
/// This many writes are found sooner by looking at each.
const UNINDEXED_WRITES: usize = 8;

/// Buffers for transactions. One serves any number of tables.
#[derive(Default)]
pub struct Scratch {
    /// The first `len` are in use, in the order of each key's first write.
    writes: Vec<Write>,
    len: usize,
    /// Of the writes after the first [`UNINDEXED_WRITES`].
    index: HashTable<usize>,
    /// An upper bound of the change's size.
    pub(crate) bytes: usize,
    pub(crate) change: Vec<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Content {
    #[default]
    Deleted,
    /// The value that the key had before the transaction.
    Unchanged,
    String,
    /// A hash that consists of the write's edits.
    NewHash,
    /// The hash that the key had before the transaction, with the write's edits.
    EditedHash,
}

/// The net result of a transaction for one key.
#[derive(Default)]
pub(crate) struct Write {
    hash: u32,
    key: Vec<u8>,
    /// A string, or a new hash once it is packed.
    value: Vec<u8>,
    /// Boxed, because few writes have any.
    edits: Option<Box<EditLog>>,
    pub content: Content,
    pub expires_at: Option<UnixMillis>,
    /// What the key held before the transaction was overdue.
    pub had_expired: bool,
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
            Content::NewHash => self.hash_over(Fields::default())?,
            Content::EditedHash => self.hash_over(before()?.value.fields())?,
        };
        Some(Entry { value, expires_at: self.expires_at })
    }

    fn hash_over<'a>(&'a self, below: Fields<'a>) -> Option<Value<'a>> {
        Some(Value::Hash(below.with(Layer::Transaction, self.edits.as_ref()?)))
    }

    /// The most that its value takes in the change.
    #[inline]
    fn body_bytes(&self) -> usize {
        self.edits.as_ref().map_or(self.value.len(), |edits| body_bytes(self.content, edits))
    }

    /// Packs a hash that is new, or no larger than its edits.
    #[inline]
    fn pack<'a>(&mut self, before: impl FnOnce(Key) -> Option<Entry<'a>>) {
        let Some(edits) = &self.edits else { return };
        let below = match self.content {
            Content::EditedHash if edits.edits().0.len() < edits.byte_len() => return,
            Content::EditedHash => before(self.key()).map(|entry| entry.value.fields()),
            _ => None,
        };
        below.unwrap_or_default().with(Layer::Transaction, edits).pack_into(&mut self.value);
        self.content = Content::NewHash;
    }

    /// A hash must have been packed.
    #[inline]
    fn effect(&self) -> Effect<'_> {
        let (key, expires_at) = (&self.key[..], self.expires_at);
        let put = |value| Effect::Put { key, entry: Entry { value, expires_at } };
        match (self.content, &self.edits) {
            (Content::Deleted, _) => Effect::Delete { key },
            (Content::String, _) => put(Value::String(&self.value)),
            (Content::NewHash, _) => put(Value::Hash(Fields::from_packed(&self.value))),
            (Content::EditedHash, Some(log)) => {
                Effect::EditFields { key, edits: log.edits(), expires_at }
            }
            (Content::Unchanged | Content::EditedHash, _) => Effect::SetExpiry { key, expires_at },
        }
    }
}

/// The most that a hash with these edits takes in a change.
pub(crate) fn body_bytes(content: Content, edits: &EditLog) -> usize {
    match content {
        Content::EditedHash => edits.edits().0.len().min(edits.byte_len()),
        _ => edits.byte_len(),
    }
}

impl Scratch {
    #[inline]
    pub(crate) fn clear(&mut self) {
        if self.writes.len() > MAX_KEPT_WRITES || self.bytes > MAX_KEPT_BYTES {
            *self = Self::default();
        }
        self.len = 0;
        self.index.clear();
        self.change.clear();
        self.bytes = 0;
    }

    #[inline]
    pub(crate) fn writes(&self) -> &[Write] {
        &self.writes[..self.len]
    }

    #[inline]
    pub(crate) fn position(&self, key: Key) -> Option<usize> {
        let is_key =
            |&at: &usize| self.writes[at].hash == key.hash && self.writes[at].key == key.bytes;
        match (0..self.len.min(UNINDEXED_WRITES)).find(is_key) {
            None if !self.index.is_empty() => self.index.find(spread(key.hash), is_key).copied(),
            found => found,
        }
    }

    /// The key's write. A new one leaves the value unchanged.
    #[inline]
    pub(crate) fn write(&mut self, key: Key) -> &mut Write {
        if let Some(at) = self.position(key) {
            return &mut self.writes[at];
        }
        let at = self.len;
        self.len += 1;
        if at == self.writes.len() {
            self.writes.push(Write::default());
        }
        if at >= UNINDEXED_WRITES {
            self.index.insert_unique(spread(key.hash), at, |&at| spread(self.writes[at].hash));
        }
        self.bytes += key.bytes.len() + EFFECT_OVERHEAD_BYTES;
        let write = &mut self.writes[at];
        (write.hash, write.content, write.had_expired) = (key.hash, Content::Unchanged, false);
        refill(&mut write.key, key.bytes);
        write.value.clear();
        write.edits = None;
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
        let replaced_bytes = write.body_bytes();
        (write.content, write.expires_at, write.edits) = (content, expires_at, None);
        refill(&mut write.value, value);
        self.bytes = self.bytes - replaced_bytes + value.len();
    }

    /// Takes a hash's edits out, until [`Self::put_edits`] or [`Self::put`] follows.
    pub(crate) fn take_edits(&mut self, at: usize) -> Option<Box<EditLog>> {
        let write = &mut self.writes[at];
        let edits = write.edits.take()?;
        self.bytes -= body_bytes(write.content, &edits);
        Some(edits)
    }

    pub(crate) fn put_edits(
        &mut self,
        key: Key,
        content: Content,
        edits: Box<EditLog>,
        expires_at: Option<UnixMillis>,
    ) {
        self.put(key, content, &[], expires_at);
        self.bytes += body_bytes(content, &edits);
        self.write(key).edits = Some(edits);
    }

    /// `before` gives what a key held before the transaction.
    #[inline]
    pub(crate) fn encode<'a>(
        &mut self,
        time: UnixMillis,
        before: impl Fn(Key) -> Option<Entry<'a>>,
    ) -> &[u8] {
        let writes = &mut self.writes[..self.len];
        writes.iter_mut().for_each(|write| write.pack(&before));
        let mut encoder = Encoder::new(time);
        for write in writes.iter() {
            encoder.push(&mut self.change, write.effect(), write.had_expired);
        }
        &self.change
    }
}

#[inline]
fn refill(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.clear();
    buffer.shrink_to(MAX_KEPT_BYTES.max(bytes.len()));
    buffer.extend_from_slice(bytes);
}
