//! A source's changes and snapshots, in the one form in which a standby takes them.
//!
//! An entry is `seqno, kind, key, expiry, body`. The seqno is the source's, and deadlines are in the
//! standby's cluster time. A collection is cut into entries of a few rows each.

use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{Malformed, Seqno};

use super::parcel;
use crate::table::draft::Content;
use crate::table::hash::{MAX_PACKED_BYTES, name_in};
use crate::table::kinds::stream::{Consumer, Delivery, Name};
use crate::table::{
    Effect, FieldEdits, Fields, Head, Kind, MAX_KEY_BYTES, MAX_VALUE_BYTES, Row, RowEdits, Txn,
    UnixMillis, Value, decode_change, decode_chunk,
};

const CLEAR: u8 = 0;
const DELETE: u8 = 1;
const STRING: u8 = 2;
const HASH: u8 = 3;
const EXPIRY: u8 = 4;
const FIELDS: u8 = 5;
const ROWS: u8 = 6;
const NEW_ROWS: u8 = 7;

const ROWS_PER_ENTRY: usize = 8;
/// A part ends at either, so that it keeps its partition busy for a few milliseconds.
const PART_BYTES: usize = 512 << 10;
const PART_ENTRIES: u32 = 4096;

/// The space of a hash's fields. Its other rows are about their deadlines.
const FIELD_SPACE: u8 = 0;
/// Goes before a field's name, in a row that has its deadline.
const DEADLINE_SPACE: u8 = 1;

/// Entries on their way to one partition, cut into parts.
#[derive(Default)]
pub struct Entries {
    full_parts: Vec<Vec<u8>>,
    part: Vec<u8>,
    count: u32,
}

/// What to add to a time of the source's cluster to get the standby's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conversion {
    pub deadlines: i64,
    /// For the Unix times of a stream's deliveries and consumers.
    pub labels: i64,
}

impl Conversion {
    fn of(self, time: UnixMillis) -> UnixMillis {
        time.saturating_add_signed(self.deadlines).clamp(1, i64::MAX as u64)
    }

    /// The new value of a stream's row, if it has times to move.
    fn of_stream_row(self, row: Row) -> Option<Vec<u8>> {
        let (value, of) = (row.value?, |time: u64| time.saturating_add_signed(self.labels));
        match Name::decode(row.subkey).filter(|_| self.labels != 0)? {
            Name::Pending(..) => {
                let delivery = Delivery::decode(value);
                Some(Delivery { time: of(delivery.time), ..delivery }.encode())
            }
            Name::Consumer(..) => {
                let Consumer { seen_at, active_at } = Consumer::decode(value);
                Some(Consumer { seen_at: of(seen_at), active_at: active_at.map(of) }.encode())
            }
            _ => None,
        }
    }
}

impl Entries {
    /// The most that a part has.
    pub const PER_PART: u32 = PART_ENTRIES;

    /// Deletes every key.
    pub fn add_clear(&mut self, seqno: Seqno) {
        self.add(seqno, CLEAR, &[], None, &[]);
    }

    pub fn add_change(
        &mut self,
        seqno: Seqno,
        change: &[u8],
        times: Conversion,
    ) -> Result<(), Malformed> {
        decode_change(change, |effect| self.add_effect(seqno, effect, |it| it.is_new(), times))
    }

    /// Takes a chunk of a snapshot that starts after `since`, which is `None` if it is full.
    pub fn add_chunk(
        &mut self,
        since: Option<Seqno>,
        chunk: &[u8],
        times: Conversion,
    ) -> Result<(), Malformed> {
        let mut items = Vec::new();
        let end = decode_chunk(chunk, |item| items.push(item))?.seqno;
        for item in items {
            // A snapshot may name the start of a collection, and leave out the rows that are known.
            let is_new = |edits: RowEdits| edits.generation(item.seqno) > since;
            if since.is_some() || !matches!(item.effect, Effect::Delete { .. }) {
                self.add_effect(end, item.effect, is_new, times);
            }
        }
        Ok(())
    }

    /// Whether the part that is being filled is half full, and so a good one to end.
    pub fn is_half_full(&self) -> bool {
        2 * self.part.len() >= PART_BYTES || 2 * self.count >= PART_ENTRIES
    }

    /// Those that no more entries fit in. Another part always follows them.
    pub fn take_full_parts(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.full_parts)
    }

    pub fn take_last_part(&mut self) -> Vec<u8> {
        self.count = 0;
        std::mem::take(&mut self.part)
    }

    fn add_effect(
        &mut self,
        seqno: Seqno,
        effect: Effect,
        is_new: impl Fn(RowEdits) -> bool,
        times: Conversion,
    ) {
        // A source that was a standby has the tombstone of its own parcel.
        let Some(key) = effect.key().filter(|&key| key != parcel::KEY) else { return };
        let expires_at = effect.expires_at().map(|time| times.of(time));
        let (kind, body) = match effect {
            Effect::Put { entry, .. } => match entry.value {
                Value::String(bytes) => (STRING, bytes),
                value => (HASH, value.bytes()),
            },
            Effect::Delete { .. } | Effect::DigestMark { .. } => (DELETE, &[][..]),
            Effect::SetExpiry { .. } => (EXPIRY, &[][..]),
            Effect::EditFields { edits, .. } => (FIELDS, edits.0),
            Effect::EditRows { edits, .. } => {
                let mut kind = if is_new(edits) { NEW_ROWS } else { ROWS };
                return cut_rows(edits, times, |body| {
                    self.add(seqno, std::mem::replace(&mut kind, ROWS), key, expires_at, body);
                });
            }
        };
        self.add(seqno, kind, key, expires_at, body);
    }

    fn add(&mut self, seqno: Seqno, kind: u8, key: &[u8], expiry: Option<UnixMillis>, body: &[u8]) {
        if self.part.len() >= PART_BYTES || self.count >= PART_ENTRIES {
            let part = self.take_last_part();
            self.full_parts.push(part);
        }
        put_varint(&mut self.part, seqno);
        self.part.push(kind);
        put_bytes(&mut self.part, key);
        put_varint(&mut self.part, expiry.unwrap_or(0));
        put_bytes(&mut self.part, body);
        self.count += 1;
    }
}

/// Gives at least one body. A deadline is in a subkey of the index, so the standby builds that itself.
fn cut_rows(edits: RowEdits, times: Conversion, mut take: impl FnMut(&[u8])) {
    let Head { kind, len, .. } = edits.head();
    let mut body = Vec::new();
    Head { len, ..Head::empty(kind) }.write(&mut body);
    RowEdits::put_start(&mut body, None);
    let (head_bytes, mut count) = (body.len(), 0);
    for mut row in edits.rows() {
        let (deadline, moved);
        match (kind.finished(), row.subkey.first()) {
            (Kind::Hash, Some(&DEADLINE_SPACE)) => {
                deadline = time_in(row).map(|time| times.of(time).to_be_bytes());
                row.value = deadline.as_ref().map(|it| &it[..]);
            }
            (Kind::Hash, Some(&space)) if space != FIELD_SPACE => continue,
            (Kind::Stream, _) => {
                moved = times.of_stream_row(row);
                row.value = moved.as_deref().or(row.value);
            }
            _ => {}
        }
        if count == ROWS_PER_ENTRY || (count > 0 && body.len() + row.byte_len() > PART_BYTES) {
            take(&body);
            body.truncate(head_bytes);
            count = 0;
        }
        Row { existed: false, seqno: 0, ..row }.write(&mut body);
        count += 1;
    }
    take(&body);
}

fn time_in(row: Row) -> Option<UnixMillis> {
    row.value?.try_into().ok().map(u64::from_be_bytes)
}

pub(super) enum Entry<'a> {
    Clear,
    /// Rows are laid over those that the key has, unless they are new.
    Effect {
        effect: Effect<'a>,
        is_new: bool,
    },
}

impl<'a> Entry<'a> {
    /// Checks the first of these entries, and takes it off.
    pub fn read(entries: &mut &'a [u8]) -> Result<(Seqno, Self), Malformed> {
        let mut reader = Reader(entries);
        let (seqno, kind, key) = (reader.varint()?, reader.byte()?, reader.bytes()?);
        let (expires_at, body) = (Some(reader.varint()?).filter(|&it| it > 0), reader.bytes()?);
        *entries = reader.0;
        let is_too_long =
            key.len() > MAX_KEY_BYTES || (kind < ROWS && body.len() > MAX_VALUE_BYTES);
        let put = |value| Effect::Put { key, entry: crate::table::Entry { value, expires_at } };
        let effect = match kind {
            _ if is_too_long || key == parcel::KEY => return Err(Malformed),
            CLEAR => return Ok((seqno, Self::Clear)),
            DELETE => Effect::Delete { key },
            STRING => put(Value::String(body)),
            HASH => put(Value::Hash(Fields::checked(body)?)),
            EXPIRY => Effect::SetExpiry { key, expires_at },
            FIELDS => Effect::EditFields { key, edits: FieldEdits::checked(body)?, expires_at },
            ROWS | NEW_ROWS => {
                Effect::EditRows { key, edits: RowEdits::checked(body)?, expires_at }
            }
            _ => return Err(Malformed),
        };
        Ok((seqno, Self::Effect { effect, is_new: kind == NEW_ROWS }))
    }

    /// Unlike a command, it takes no key for overdue. Only the source's own deletion ends a hold.
    pub fn apply(self, txn: &mut Txn) {
        let Self::Effect { effect, is_new } = self else { return };
        let (name, expires_at) = (effect.key().expect("it is no mark"), effect.expires_at());
        let key = txn.key(name);
        let before = txn.base.value(key);
        if matches!(effect, Effect::SetExpiry { .. }) && txn.peek(key).is_none() {
            return;
        }
        txn.scratch.edit(key, expires_at, |draft| match effect {
            Effect::Put { entry, .. } => match entry.value {
                Value::Hash(fields) if fields.byte_len() > MAX_PACKED_BYTES => {
                    draft.replace(Content::Deleted, &[]);
                    draft.edit_hash(None, fields.iter().map(|(name, value)| (name, Some(value))));
                }
                Value::Hash(fields) => draft.replace(Content::NewHash, fields.0),
                value => draft.replace(Content::String, value.bytes()),
            },
            Effect::Delete { .. } => draft.replace(Content::Deleted, &[]),
            Effect::SetExpiry { .. } | Effect::DigestMark { .. } => {}
            Effect::EditFields { edits, .. } => _ = draft.edit_hash(before, edits.iter()),
            Effect::EditRows { edits, .. } => {
                if is_new {
                    draft.replace(Content::Deleted, &[]);
                }
                let Head { kind, len, .. } = edits.head();
                draft.edit_rows(before, kind, |rows| {
                    for row in edits.rows() {
                        match (kind.finished(), row.subkey) {
                            (Kind::Hash, [DEADLINE_SPACE, name @ ..]) => {
                                rows.set_deadline(name, time_in(row));
                            }
                            (Kind::Hash, subkey) if let Some(name) = name_in(subkey) => {
                                rows.edit_field((name, row.value));
                            }
                            _ => _ = rows.put(row.subkey, row.value),
                        }
                    }
                    (rows.head.kind, rows.head.len) = (kind, len);
                });
            }
        });
    }
}

pub(in crate::table) fn apply_effect(effect: Effect, txn: &mut Txn) {
    Entry::Effect { effect, is_new: false }.apply(txn);
}

/// For a part that this process has made, and that has no [`Entry::Clear`].
pub(in crate::table) fn apply_part(mut part: &[u8], txn: &mut Txn) {
    while !part.is_empty() {
        Entry::read(&mut part).expect("it was just encoded").1.apply(txn);
    }
}

pub(super) fn bury(txn: &mut Txn, key: &[u8]) {
    apply_effect(Effect::Delete { key }, txn);
}
