//! A transaction's own writes, in buffers that the next transaction reuses.

use hashbrown::HashTable;

use crate::table::change::{ChangeBuffer, EFFECT_OVERHEAD_BYTES, Encoder};
use crate::table::draft::{Content, Draft, MAX_KEPT_BYTES, refill};
use crate::table::hasher::{Key, spread};
use crate::table::recalled::Recalled;
use crate::table::size::growth;
use crate::table::{Entry, UnixMillis};

/// Beyond this many, buffers are freed and not reused.
const MAX_KEPT_WRITES: usize = 128;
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
    pub(super) change: ChangeBuffer,
    pub(super) recalled: Recalled,
    /// For each new [`Draft`].
    pub(super) records_lengths: bool,
}

/// The net result of a transaction for one key.
#[derive(Default)]
pub(crate) struct Write {
    hash: u32,
    key: Vec<u8>,
    pub draft: Draft,
    pub expires_at: Option<UnixMillis>,
    /// What the key held before the transaction was overdue.
    pub had_expired: bool,
    /// The fields that were deleted because they were overdue.
    pub expired_fields: Vec<Box<[u8]>>,
}

impl Write {
    #[inline]
    pub fn key(&self) -> Key<'_> {
        Key { bytes: &self.key, hash: self.hash }
    }

    /// `before` gives what the key held before the transaction.
    #[inline]
    pub fn entry<'a>(&'a self, before: impl FnOnce() -> Option<Entry<'a>>) -> Option<Entry<'a>> {
        let value = self.draft.value(|| Some(before()?.value))?;
        Some(Entry { value, expires_at: self.expires_at })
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
        self.recalled.clear();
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
        (write.hash, write.had_expired) = (key.hash, false);
        write.expired_fields.clear();
        refill(&mut write.key, key.bytes);
        write.draft.replace(Content::Unchanged, &[]);
        write.draft.records_lengths = self.records_lengths;
        write
    }

    /// Changes the key's next value, and sets its expiry.
    #[inline]
    pub(crate) fn edit<T>(
        &mut self,
        key: Key,
        expires_at: Option<UnixMillis>,
        edit: impl FnOnce(&mut Draft) -> T,
    ) -> T {
        let write = self.write(key);
        write.expires_at = expires_at;
        let replaced_bytes = write.draft.body_bytes();
        let (result, added_bytes) = (edit(&mut write.draft), write.draft.body_bytes());
        self.bytes = self.bytes - replaced_bytes + added_bytes;
        result
    }

    /// For a change that no transaction makes. It drops the last one.
    pub(super) fn encoder<'k>(&mut self, time: UnixMillis, writes_notes: bool) -> Encoder<'k, '_> {
        self.clear();
        Encoder::new(&mut self.change, time, writes_notes)
    }

    /// `before` gives what the table held before the transaction, even if that is overdue or hidden.
    #[inline]
    pub(crate) fn encode<'t>(
        &mut self,
        (time, writes_notes): (UnixMillis, bool),
        before: impl Fn(Key) -> Option<Entry<'t>>,
    ) -> &[u8] {
        let writes = &mut self.writes[..self.len];
        writes.iter_mut().for_each(|write| write.draft.seal());
        let mut encoder = Encoder::new(&mut self.change, time, writes_notes);
        for write in writes.iter() {
            let old = self.recalled.get(write.key()).unwrap_or_else(|| before(write.key()));
            let old = old.map(|entry| entry.value);
            let new = write.draft.value(|| old);
            let growth = growth(&write.key, old, new).or_else(|| write.draft.growth_in_place());
            encoder.value_bytes += new.map_or(0, |value| value.bytes().len());
            let effect = write.draft.effect(&write.key, write.expires_at);
            encoder.push(effect, old.is_some(), write.had_expired, growth);
        }
        encoder.finish()
    }
}
