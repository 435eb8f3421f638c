//! Reading and writing a table as one atomic step.

use std::mem::take;

use braidstream_node::Moment;
use braidstream_replication::{MAX_CHANGE_BYTES, Seqno};

use crate::blocking::WaitQueues;
use crate::bulk::is_own_key;
use crate::stats::Lookups;
use crate::table::change::{EFFECT_OVERHEAD_BYTES, UNVOUCHED};
use crate::table::draft::Content;
use crate::table::field_expiry::check_names;
use crate::table::fields::{Edit, packed_size};
use crate::table::hash::FIELD_OVERHEAD_BYTES;
use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::kinds::deadlines::FIRST_VERSION_WITH_FIELD_LENGTHS;
use crate::table::pending::Pending;
use crate::table::{
    CollectionMut, Entry, Fields, Kind, MAX_KEY_BYTES, MAX_VALUE_BYTES, Note, Record, Scratch,
    Table, UnixMillis, Value,
};
use crate::{Database, Event, KeyEvents};

/// Why a write was refused. It has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("key is longer than {MAX_KEY_BYTES} bytes")]
    KeyTooLong,
    #[error("this key is reserved for restore and import")]
    ReservedKey,
    #[error("the name of a field that expires may have at most {MAX_KEY_BYTES} bytes")]
    FieldTooLong,
    #[error("many fields of this hash have just expired, and are still being deleted")]
    OverdueFields,
    #[error("value is larger than {MAX_VALUE_BYTES} bytes")]
    ValueTooLarge,
    #[error("one command, transaction or script may write at most {MAX_CHANGE_BYTES} bytes")]
    ChangeTooLarge,
    #[error("key holds the wrong kind of value")]
    WrongType,
}

/// The expiry of [`Txn::set_overdue`]. No other write of a transaction has one in the past.
const LONG_AGO: UnixMillis = 1;

/// Which of a collection's parts [`Txn::set_part`] is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    First,
    Middle,
    Last,
    /// Both the first and the last.
    Only,
}

/// A view of a table with the transaction's own writes on top. Dropping it has no effect.
pub struct Txn<'table, 'scratch> {
    pub(super) base: Base<'table>,
    pub(super) scratch: &'scratch mut Scratch,
    time: Moment,
    pub(super) depends_on: Seqno,
    /// Set it to have the keyspace events recorded.
    pub events: Option<KeyEvents>,
    pub(crate) may_write_reserved_keys: bool,
    /// A stream's consumer group.
    pub(crate) has_created_group: bool,
    pub(crate) lookups: Lookups,
    /// Those of its lookups that `INFO` counts.
    pub(crate) read_lookups: Lookups,
}

/// The state that a transaction starts from.
#[derive(Clone, Copy)]
pub(super) struct Base<'a> {
    pub table: &'a Table,
    /// `None` for a stale read.
    pending: Option<&'a Pending>,
}

impl<'a> Base<'a> {
    #[inline(always)]
    fn item(self, key: Key) -> Option<&'a Item> {
        match self.pending.and_then(|pending| pending.get(key)) {
            None => self.table.items.get(key),
            staged => staged,
        }
    }

    #[inline]
    fn is_on_disk(self, key: Key) -> bool {
        self.table.items.residency.cold().and_then(|disk| disk.record(key.bytes)?.entry).is_some()
    }

    #[inline(always)]
    pub(super) fn record(self, key: Key) -> Option<Record<'a>> {
        let items = &self.table.items;
        let Some(item) = self.item(key) else { return items.residency.cold()?.record(key.bytes) };
        let record = item.record_over(|| items.get(key), items.residency.cold());
        // A hold is read to be sold, and the sold seat must not pass for a key in use.
        if record.entry.is_some_and(|it| it.expires_at.is_none() || item.as_large().is_some()) {
            items.note_use(key);
        }
        Some(record)
    }

    #[inline]
    pub fn is_stale(self) -> bool {
        self.pending.is_none()
    }

    pub fn value(self, key: Key) -> Option<Value<'a>> {
        self.record(key)?.value()
    }

    #[inline]
    pub fn entry(self, key: Key) -> Option<Entry<'a>> {
        self.record(key)?.entry
    }

    pub fn is_pending(self, key: Key) -> bool {
        self.pending.is_some_and(|pending| pending.get(key).is_some())
    }

    pub fn pending_keys(self) -> impl Iterator<Item = Key<'a>> {
        self.pending.into_iter().flat_map(Pending::keys)
    }

    pub fn newest(self) -> Seqno {
        self.pending.map_or(0, |pending| pending.newest).max(self.table.items.seqno)
    }
}

impl<'table, 'scratch> Txn<'table, 'scratch> {
    #[inline]
    pub(crate) fn new(
        table: &'table Table,
        pending: Option<&'table Pending>,
        time: Moment,
        scratch: &'scratch mut Scratch,
    ) -> Self {
        scratch.clear();
        scratch.records_lengths = table.cluster_version.get() >= FIRST_VERSION_WITH_FIELD_LENGTHS;
        Self {
            base: Base { table, pending },
            scratch,
            time,
            depends_on: 0,
            events: None,
            may_write_reserved_keys: false,
            has_created_group: false,
            lookups: Lookups::default(),
            read_lookups: Lookups::default(),
        }
    }

    /// The time at which the whole transaction happens.
    pub fn time(&self) -> &Moment {
        &self.time
    }

    /// Says what a command has done to a key. The transaction itself reports [`Event::Expired`].
    #[inline]
    pub fn notify(&mut self, event: Event, key: &[u8]) {
        if let Some(events) = &mut self.events {
            events.push(event, key);
        }
    }

    /// A hash may still have overdue fields: see [`Self::expire_fields`].
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Option<Entry<'_>> {
        self.touch(self.key(key))
    }

    /// Says that the key is about to be compared with this value. If it has that, reading it may then
    /// need no block.
    #[inline]
    pub fn expect(&mut self, key: &[u8], value: &[u8]) {
        let fingerprints = &self.base.table.items.fingerprints;
        fingerprints.note_wanted();
        if !self.base.table.is_cold() {
            return;
        }
        let key = self.key(key);
        if self.base.item(key).is_none()
            && let Some(deadline) = fingerprints.deadline_of(key, value, self.time.passed())
            && !self.is_overdue(Some(deadline))
        {
            self.scratch.recalled.add(key, value, deadline);
        }
    }

    /// Reads several keys, to be used side by side.
    pub fn get_all<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>) -> Vec<Option<Entry<'_>>> {
        let found = Vec::from_iter(keys.map(|key| self.get(key).map(|_| key)));
        found.into_iter().map(|key| self.peek(self.key(key?))).collect()
    }

    /// Reads a key that has been touched.
    #[inline]
    pub(super) fn peek(&self, key: Key) -> Option<Entry<'_>> {
        match self.scratch.position(key) {
            Some(at) => self.scratch.writes()[at].entry(|| self.base.entry(key)),
            None => self.base.entry(key),
        }
    }

    /// Replaces whatever the key held with a string. An expiry in the past deletes it.
    #[inline]
    pub fn set(
        &mut self,
        key: &[u8],
        value: &[u8],
        expires_at: Option<UnixMillis>,
    ) -> Result<(), WriteError> {
        let key = self.key(key);
        self.check_room(key, value.len(), value.len())?;
        if self.is_born_overdue(expires_at) {
            self.expire_if_present(key);
        } else {
            self.scratch.edit(key, expires_at, |draft| draft.replace(Content::String, value));
        }
        Ok(())
    }

    /// Stores a string that is overdue from the start. Whatever finds it next deletes it.
    pub fn set_overdue(&mut self, key: &[u8], value: &[u8]) -> Result<(), WriteError> {
        let key = self.key(key);
        self.check_room(key, value.len(), value.len())?;
        self.scratch.edit(key, Some(LONG_AGO), |draft| draft.replace(Content::String, value));
        Ok(())
    }

    /// Replaces whatever the key held with a hash, which must have a field.
    pub fn set_hash(
        &mut self,
        key: &[u8],
        fields: Fields,
        expires_at: Option<UnixMillis>,
    ) -> Result<(), WriteError> {
        let (key, edits) = (self.key(key), fields.iter().map(|(name, value)| (name, Some(value))));
        self.check_room_for_fields(key, edits.clone())?;
        if self.is_born_overdue(expires_at) {
            self.expire_if_present(key);
        } else {
            self.bury(key);
            self.scratch.edit(key, expires_at, |draft| draft.edit_hash(None, edits));
        }
        Ok(())
    }

    /// Writes some elements of a collection that may be too large for one change. The first part
    /// replaces whatever the key held, and it is [unfinished](Kind::unfinished) until the last.
    ///
    /// A later part fails with [`WriteError::WrongType`] unless the key holds an unfinished one.
    /// The `deadlines` are for a hash's fields in this part or an earlier one, and may have passed.
    pub fn set_part(
        &mut self,
        key: &[u8],
        (kind, part, fields): (Kind, Part, Fields),
        deadlines: &[(&[u8], UnixMillis)],
        expires_at: Option<UnixMillis>,
    ) -> Result<(), WriteError> {
        let (key, edits) = (self.key(key), fields.iter().map(|(name, value)| (name, Some(value))));
        self.check_room_for_fields(key, edits.clone())?;
        check_names(deadlines.iter().map(|&(name, _)| name))?;
        if matches!(part, Part::First | Part::Only) {
            self.bury(key);
        } else if self.touch_even_if_hidden(key).and_then(|it| it.value.kind())
            != Some(kind.unfinished())
        {
            return Err(WriteError::WrongType);
        }
        let kind = if matches!(part, Part::Last | Part::Only) { kind } else { kind.unfinished() };
        let before = self.base.value(key);
        self.scratch.edit(key, expires_at, |draft| {
            draft.edit_rows(before, kind, |rows| {
                edits.for_each(|edit| _ = rows.edit_element(edit));
                for &(name, deadline) in deadlines {
                    if rows.rows().element(name).is_some() {
                        rows.set_deadline(name, Some(deadline));
                    }
                }
                rows.head.kind = kind;
            });
        });
        if self.is_born_overdue(expires_at) {
            self.expire(key);
        }
        Ok(())
    }

    /// Writes a collection's head and rows, and keeps its expiry. If the key is absent, it starts
    /// from an empty one. [`Self::get`] reads them.
    ///
    /// How much `edit` writes is known only afterwards, so [`Self::finish`] may still refuse it.
    pub fn edit_collection<T>(
        &mut self,
        key: &[u8],
        kind: Kind,
        edit: impl FnOnce(&mut CollectionMut) -> T,
    ) -> Result<T, WriteError> {
        let (key, base) = (self.key(key), self.base);
        self.check_room(key, 0, 0)?;
        let (before, expires_at) = match self.touch(key) {
            Some(entry) if entry.value.kind() == Some(kind) => (base.value(key), entry.expires_at),
            Some(_) => return Err(WriteError::WrongType),
            None => {
                self.bury(key);
                (None, None)
            }
        };
        Ok(self.scratch.edit(key, expires_at, |draft| draft.edit_rows(before, kind, edit)))
    }

    /// What a key held before this transaction, even if it is overdue, and the change that wrote it.
    pub fn stored(&mut self, key: &[u8]) -> Option<(Value<'table>, Seqno)> {
        let record = self.base.record(self.key(key))?;
        self.depends_on = self.depends_on.max(record.seqno);
        Some((record.entry?.value, record.seqno))
    }

    /// Lets the change tell that a key had expired, if it is set without being read. Unlike a read,
    /// this never waits for a time that is in doubt: such a key counts as replaced.
    #[inline]
    pub fn expire_before_overwrite(&mut self, key: &[u8]) {
        let key = self.key(key);
        let deadline = self.look_up(key).and_then(|record| record.entry?.expires_at);
        let is_overdue = match self.scratch.position(key) {
            Some(at) => self.scratch.writes()[at].expires_at == Some(LONG_AGO),
            None => deadline.is_some_and(|last| last < self.time.passed()),
        };
        if is_overdue {
            self.expire(key);
        }
    }

    /// Returns whether the key existed.
    pub fn delete(&mut self, key: &[u8]) -> bool {
        let key = self.key(key);
        let exists = self.touch(key).is_some();
        if exists {
            self.bury(key);
        }
        exists
    }

    /// Deletes a collection that [`Self::set_part`] has begun, which [`Self::delete`] does not see.
    pub fn delete_if_unfinished(&mut self, key: &[u8]) {
        let key = self.key(key);
        if self.touch_even_if_hidden(key).is_some_and(|entry| entry.value.is_hidden()) {
            self.bury(key);
        }
    }

    /// Sets or clears the expiry; one in the past deletes the key. Returns whether it existed.
    pub fn set_expiry(&mut self, key: &[u8], expires_at: Option<UnixMillis>) -> bool {
        let key = self.key(key);
        let exists = self.touch(key).is_some();
        if exists && self.is_born_overdue(expires_at) {
            self.expire(key);
        } else if exists {
            self.scratch.write(key).expires_at = expires_at;
        }
        exists
    }

    /// Sets fields of a hash, creating it if need be. Returns how many of them are new.
    pub fn hash_set<'a>(
        &mut self,
        key: &[u8],
        pairs: impl IntoIterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Result<usize, WriteError> {
        self.edit_hash(key, pairs.into_iter().map(|(field, value)| (field, Some(value))))
    }

    /// Deletes fields of a hash, and the key with the last one. Returns how many existed.
    pub fn hash_delete<'a>(
        &mut self,
        key: &[u8],
        fields: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<usize, WriteError> {
        self.edit_hash(key, fields.into_iter().map(|field| (field, None)))
    }

    /// A point in this table's log. Compare it only through [`Self::changed_since`].
    pub fn version(&mut self, key: &[u8]) -> u64 {
        // Overdue fields that are left will count as a change.
        let (_, key) = (self.expire_all_fields(key), self.key(key));
        if self.scratch.position(key).is_some() {
            // The seqno that this transaction gets.
            return self.base.newest().max(self.base.table.ancestry.last).saturating_add(1);
        }
        self.base.record(key).map_or(0, |record| record.seqno).max(self.base.table.items.seqno)
    }

    /// Whether the key or a field was written, deleted or expired after [`Self::version`] was taken.
    /// It errs only towards yes, for an absent key if tombstones that recent have been purged.
    pub fn changed_since(&mut self, key: &[u8], version: u64) -> bool {
        let has_overdue_fields = self.expire_all_fields(key).is_err();
        let (key, purged) = (self.key(key), self.base.table.items.purged);
        has_overdue_fields
            || self.scratch.position(key).is_some()
            || self.base.record(key).map_or(purged, |record| record.seqno) > version
    }

    /// The number of keys, including overdue ones that nothing has touched.
    pub fn key_count(&mut self) -> usize {
        self.key_count_from(self.base.table.len(), |_| true)
    }

    /// The same, of one database.
    pub fn key_count_in(&mut self, database: Database) -> usize {
        let committed = self.base.table.metadata.key_counts.of(database, self.base.table.len());
        self.key_count_from(committed, |key| Database::of(key.bytes) == database)
    }

    fn key_count_from(&mut self, mut count: usize, counts: impl Fn(&Key) -> bool) -> usize {
        let (base, items) = (self.base, &self.base.table.items);
        self.depends_on = base.newest();
        for key in base.pending_keys().filter(&counts) {
            count += usize::from(base.entry(key).is_some());
            count -= usize::from(
                items.get(key).map_or_else(|| base.is_on_disk(key), |item| !item.is_tombstone()),
            );
        }
        for write in self.scratch.writes().iter().filter(|write| counts(&write.key())) {
            count += usize::from(write.draft.content() != Content::Deleted);
            count -= usize::from(base.entry(write.key()).is_some());
        }
        count
    }

    /// The newest change that the reads so far have seen. The answer waits for its commit (W5).
    pub fn depends_on(&self) -> Seqno {
        self.depends_on
    }

    pub(crate) fn written_keys(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.scratch.writes().iter().map(|write| write.key().bytes)
    }

    /// Whether a read has missed a block, so that the evaluation will be dropped (rule D4).
    #[inline]
    pub(crate) fn lacks_blocks(&self) -> bool {
        self.base.table.items.residency.cold().is_some_and(|disk| disk.reads.is_incomplete())
    }

    /// Whether they were at hand or not.
    pub(crate) fn blocks_asked_for(&self) -> usize {
        self.base.table.items.residency.cold().map_or(0, |disk| disk.reads.count())
    }

    pub(crate) fn wait_queues(&self) -> &'table WaitQueues {
        &self.base.table.wait_queues
    }

    /// An upper bound of the change's size, which is 0 exactly if nothing has been written.
    pub fn change_bytes(&self) -> usize {
        self.scratch.bytes
    }

    /// Whether its change would touch any key.
    pub fn has_effects(&self) -> bool {
        !self.scratch.writes().is_empty()
    }

    /// Undoes every write, but keys and fields that were found overdue stay deleted (W7), as many as
    /// fit in one change. [`Self::finish`] then succeeds.
    pub fn rollback(&mut self) {
        self.events.as_mut().map(take);
        let undone = take(self.scratch);
        self.scratch.records_lengths = undone.records_lengths;
        for write in undone.writes() {
            let key = write.key();
            if self.scratch.bytes + key.bytes.len() + EFFECT_OVERHEAD_BYTES <= MAX_CHANGE_BYTES {
                self.touch(key);
                self.keep_fields_expired(key, &write.expired_fields);
            }
        }
    }

    /// See [`Table::writes_notes`].
    pub fn writes_notes(&self) -> bool {
        self.base.table.writes_notes()
    }

    /// Adds a note to the change, unless no [notes are written](Self::writes_notes). A rollback drops
    /// it. Together they may take half of [`MAX_NOTE_BYTES`](braidstream_replication::MAX_NOTE_BYTES).
    pub fn add_note(&mut self, note: Note) {
        if self.writes_notes() {
            self.scratch.change.add_note(note);
        }
    }

    /// The change to propose and then [`Table::stage`]. It is empty if nothing was written or noted.
    #[inline]
    pub fn finish(self) -> Result<&'scratch [u8], WriteError> {
        let scratch = self.scratch;
        if scratch.bytes > MAX_CHANGE_BYTES {
            return Err(WriteError::ChangeTooLarge);
        }
        let header = (self.time.stamp().unwrap_or(UNVOUCHED), self.base.table.writes_notes());
        Ok(scratch.encode(header, |key| self.base.entry(key)))
    }

    #[inline]
    pub(super) fn key<'a>(&self, key: &'a [u8]) -> Key<'a> {
        self.base.table.hasher.key(key)
    }

    #[inline]
    fn is_overdue(&self, expires_at: Option<UnixMillis>) -> bool {
        expires_at.is_some_and(|last| self.time.is_after(last))
    }

    /// For an expiry that this transaction gives.
    #[inline]
    fn is_born_overdue(&self, expires_at: Option<UnixMillis>) -> bool {
        expires_at.is_some_and(|last| self.time.starts_after(last))
    }

    /// The key before this transaction. If the runs lack it, encoding the change need not ask them again.
    #[inline(always)]
    fn look_up(&mut self, key: Key) -> Option<Record<'table>> {
        let record = self.base.record(key);
        if record.is_none() && self.base.table.is_cold() {
            self.scratch.recalled.add_absent(key);
        }
        record
    }

    /// Reads a key, and on the active deletes it if it is overdue.
    #[inline(always)]
    pub(super) fn touch(&mut self, key: Key) -> Option<Entry<'_>> {
        self.touch_even_if_hidden(key).filter(|entry| !entry.value.is_hidden())
    }

    #[inline(always)]
    pub(super) fn touch_even_if_hidden(&mut self, key: Key) -> Option<Entry<'_>> {
        let base = self.base;
        self.lookups.total += 1;
        if let Some(at) = self.scratch.position(key) {
            // A command has deleted a hash's last live field, and will tell that the key is gone.
            if self.is_overdue(self.scratch.writes()[at].draft.last_inherited_deadline()) {
                self.bury(key);
                self.notify(Event::HExpired, key.bytes);
            } else if self.scratch.writes()[at].expires_at == Some(LONG_AGO) {
                self.expire(key);
            }
            return self.lookups.note(self.scratch.writes()[at].entry(|| base.entry(key)));
        }
        if self.scratch.recalled.get(key).is_some() {
            return self.lookups.note(self.scratch.recalled.get(key).flatten());
        }
        let record = self.look_up(key)?;
        self.depends_on = self.depends_on.max(record.seqno);
        if base.is_stale() {
            return self.lookups.note(record.entry);
        } else if self.is_overdue(record.entry?.expires_at) {
            self.expire(key);
        } else if let Some(Entry { value: Value::Collection(rows), .. }) = &record.entry
            && self.is_overdue(rows.head.last_deadline())
        {
            self.expire_as(key, &[Event::HExpired, Event::Del]);
        } else {
            return self.lookups.note(record.entry);
        }
        None
    }

    fn expire_if_present(&mut self, key: Key) {
        if self.touch(key).is_some() {
            self.expire(key);
        }
    }

    fn expire(&mut self, key: Key) {
        self.expire_as(key, &[Event::Expired]);
    }

    fn expire_as(&mut self, key: Key, events: &[Event]) {
        self.bury(key);
        self.scratch.write(key).had_expired = true;
        events.iter().for_each(|&event| self.notify(event, key.bytes));
    }

    fn bury(&mut self, key: Key) {
        self.scratch.edit(key, None, |draft| draft.replace(Content::Deleted, &[]));
    }

    #[inline]
    fn check_room(&self, key: Key, value_len: usize, body_len: usize) -> Result<(), WriteError> {
        let added_bytes = key.bytes.len() + body_len + EFFECT_OVERHEAD_BYTES;
        if key.bytes.len() > MAX_KEY_BYTES {
            Err(WriteError::KeyTooLong)
        } else if is_own_key(key.bytes) && !self.may_write_reserved_keys {
            Err(WriteError::ReservedKey)
        } else if value_len > MAX_VALUE_BYTES {
            Err(WriteError::ValueTooLarge)
        } else if self.scratch.bytes + added_bytes > MAX_CHANGE_BYTES
            && self.scratch.position(key).is_none_or(|_| self.scratch.bytes > MAX_CHANGE_BYTES)
        {
            // A rewrite may pass the limit once. `finish` has the last word.
            Err(WriteError::ChangeTooLarge)
        } else {
            Ok(())
        }
    }

    /// Sets or deletes fields. Returns how many that created or removed.
    fn edit_hash<'a>(
        &mut self,
        key: &[u8],
        edits: impl Iterator<Item = Edit<'a>>,
    ) -> Result<usize, WriteError> {
        let (key, base, edits) = (self.key(key), self.base, Vec::from_iter(edits));
        let (old, expires_at) = match self.touch(key) {
            Some(entry) => (entry.value.as_hash().ok_or(WriteError::WrongType)?, entry.expires_at),
            None => Default::default(),
        };
        if !edits.iter().any(|&(name, value)| value.is_some() || old.get(name).is_some()) {
            return Ok(0);
        }
        let is_absent = old.is_empty();
        self.check_room_for_fields(key, edits.iter().copied())?;
        if is_absent {
            self.bury(key);
        }
        let before = base.value(key);
        Ok(self.scratch.edit(key, expires_at, |draft| draft.edit_hash(before, edits.into_iter())))
    }

    fn check_room_for_fields<'a>(
        &self,
        key: Key,
        edits: impl Iterator<Item = Edit<'a>>,
    ) -> Result<(), WriteError> {
        let sizes = edits.map(|(name, value)| packed_size((name, value.unwrap_or_default())));
        let (largest, total) = sizes.fold((0, 0), |(largest, total), size| {
            (size.max(largest), total + size + FIELD_OVERHEAD_BYTES)
        });
        self.check_room(key, largest, total)
    }
}
