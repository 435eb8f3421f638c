//! Expires a hash's fields by the rules for keys (T2, W7): a command first deletes the overdue ones
//! among those that it is about to use. It asks the time about no others, since on a busy hash some
//! field's end is always in doubt.

use braidstream_replication::MAX_CHANGE_BYTES;

use crate::table::change::EFFECT_OVERHEAD_BYTES;
use crate::table::draft::ROW_EDITS_OVERHEAD_BYTES;
use crate::table::expiry::work_units;
use crate::table::hasher::Key;
use crate::table::{
    Collection, Expired, Kind, MAX_KEY_BYTES, Scratch, Table, Txn, UnixMillis, Value, WriteError,
};
use crate::{Event, KeyEvents};

/// How many overdue fields a read of a whole hash may have to delete. A long name counts as several.
const MAX_OVERDUE_FIELDS: usize = 10_000;
/// More than the three deleted rows of a field take in a change, beside their names.
const DELETION_OVERHEAD_BYTES: usize = 48;

impl Txn<'_, '_> {
    /// Deletes those of these fields that are overdue, and returns their number. Call it before using them.
    #[inline]
    pub fn expire_fields<'a>(
        &mut self,
        key: &[u8],
        names: impl Iterator<Item = &'a [u8]>,
    ) -> usize {
        let key = self.key(key);
        self.touch(key);
        let Some(rows) = self.expiring_hash(key) else { return 0 };
        // A deadline that this transaction gave was checked then, by the rule for a hold's start.
        let own = self.scratch.position(key).map(|at| self.scratch.writes()[at].draft.own_rows());
        let is_overdue = |name: &&[u8]| {
            own.is_none_or(|own| own.deadline(name).is_none())
                && rows.deadline(name).is_some_and(|last| self.time().is_after(last))
        };
        let overdue = names.filter(is_overdue).map(Box::from).collect();
        self.delete_overdue(key, overdue)
    }

    /// Deletes all of a hash's overdue fields. If there are too many, it fails, but those that it has
    /// deleted stay so. Resends then need not wait for the periodic search, which is paced.
    #[inline]
    pub fn expire_all_fields(&mut self, key: &[u8]) -> Result<usize, WriteError> {
        let (key, mut work) = (self.key(key), MAX_OVERDUE_FIELDS + 1);
        let overdue = self.earliest_overdue(key, &mut work);
        let count = self.delete_overdue(key, overdue);
        if work == 0 { Err(WriteError::OverdueFields) } else { Ok(count) }
    }

    /// Sets or clears the deadlines of fields, which must exist. No deadline may have passed.
    pub fn set_field_deadlines<'a>(
        &mut self,
        key: &[u8],
        edits: impl Iterator<Item = (&'a [u8], Option<UnixMillis>)> + Clone,
    ) -> Result<(), WriteError> {
        check_names(edits.clone().filter_map(|(name, deadline)| deadline.and(Some(name))))?;
        if edits.clone().next().is_none() {
            return Ok(());
        }
        self.edit_collection(key, Kind::Hash, |rows| {
            edits.for_each(|(name, deadline)| rows.set_deadline(name, deadline));
        })
    }

    /// Deletes again, after a rollback, as many of these fields as fit in the change.
    pub(super) fn keep_fields_expired(&mut self, key: Key, names: &[Box<[u8]>]) {
        let mut bytes =
            self.scratch.bytes + key.bytes.len() + EFFECT_OVERHEAD_BYTES + ROW_EDITS_OVERHEAD_BYTES;
        let fitting = names.iter().map(|name| &name[..]).take_while(|name| {
            bytes += 3 * name.len() + DELETION_OVERHEAD_BYTES;
            bytes <= MAX_CHANGE_BYTES
        });
        self.expire_fields(key.bytes, fitting);
    }

    /// The rows of a key that has been touched, if this transaction may have to expire some.
    #[inline]
    fn expiring_hash(&self, key: Key) -> Option<Collection<'_>> {
        match self.peek(key).filter(|_| !self.base.is_stale())?.value {
            Value::Collection(rows) => rows.head.first_deadline().map(|_| rows),
            _ => None,
        }
    }

    /// Lists overdue fields until the work is used up.
    fn earliest_overdue(&mut self, key: Key, work: &mut usize) -> Vec<Box<[u8]>> {
        self.touch(key);
        let is_overdue = |last| self.time().is_after(last);
        let due = self
            .expiring_hash(key)
            .filter(|rows| rows.head.first_deadline().is_some_and(is_overdue));
        let mut names = Vec::new();
        for (name, last) in due.into_iter().flat_map(Collection::deadlines) {
            if *work == 0 || !is_overdue(last) {
                break;
            }
            *work = work.saturating_sub(work_units(name));
            names.push(name.into());
        }
        names
    }

    fn delete_overdue(&mut self, key: Key, mut names: Vec<Box<[u8]>>) -> usize {
        let Some(entry) = names.first().and_then(|_| self.peek(key)) else { return 0 };
        let (before, count) = (self.base.value(key), names.len());
        self.scratch.edit(key, entry.expires_at, |draft| {
            draft.edit_hash(before, names.iter().map(|name| (&name[..], None)))
        });
        self.scratch.write(key).expired_fields.append(&mut names);
        self.notify(Event::HExpired, key.bytes);
        count
    }
}

/// A field's deletion writes its name three times, and must always fit in a change.
pub(super) fn check_names<'a>(mut names: impl Iterator<Item = &'a [u8]>) -> Result<(), WriteError> {
    if names.all(|it| it.len() <= MAX_KEY_BYTES) { Ok(()) } else { Err(WriteError::FieldTooLong) }
}

impl Table {
    /// A step of [`Self::expire_due`]. It is a transaction, since a busy hash always has a staged change.
    pub(super) fn expire_due_fields<'a>(
        &mut self,
        now: UnixMillis,
        mut work: usize,
        scratch: &'a mut Scratch,
    ) -> Expired<'a> {
        let (mut txn, mut left) = (self.begin(now, scratch), &self.search.due_hashes[..]);
        txn.events = Some(KeyEvents::default());
        while let Some((key, rest)) = left.split_last().filter(|_| work > 0) {
            let key = key.as_key();
            let overdue = txn.earliest_overdue(key, &mut work);
            txn.delete_overdue(key, overdue);
            if work > 0 {
                (left, work) = (rest, work.saturating_sub(work_units(key.bytes)));
            }
        }
        let left = if txn.lacks_blocks() { self.search.due_hashes.len() } else { left.len() };
        let events = txn.events.take();
        let change = txn.finish().expect("the budget keeps it small");
        self.search.due_hashes.truncate(left);
        Expired { change, more: left > 0 || self.search.pass.is_unfinished(), events }
    }
}
