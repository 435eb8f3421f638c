//! The deadlines of a hash's fields. A field that expires has two rows beside its own:
//!
//! | Subkey | Value |
//! |---|---|
//! | `1, name` | The deadline |
//! | `2, deadline, name` | The length of the field's value, as a varint. Empty before cluster version 4. |
//!
//! A deadline is the field's last millisecond in cluster time, as 8 bytes, big-endian. The length lets the
//! field's deletion say what it frees without reading it. It may be large, and thousands may expire at once.

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_varint};

use super::subkey;
use crate::table::hash::subkey_of;
use crate::table::sink::Sink;
use crate::table::{Collection, CollectionMut, Head, Kind, UnixMillis};

/// From this version on, every active keeps a field's recorded length true when it changes the value.
pub const FIRST_VERSION_WITH_FIELD_LENGTHS: u32 = 4;

const BY_NAME: u8 = 1;
const BY_DEADLINE: u8 = 2;

/// What a hash's head says about its fields' deadlines. It is all 0 if they have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldDeadlines {
    count: u64,
    first: UnixMillis,
    last: UnixMillis,
}

impl FieldDeadlines {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.count == 0
    }

    pub(in crate::table) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let read =
            Self { count: reader.varint()?, first: reader.varint()?, last: reader.varint()? };
        if read.is_empty() { Err(Malformed) } else { Ok(read) }
    }

    pub(in crate::table) fn write(self, out: &mut impl Sink) {
        [self.count, self.first, self.last].into_iter().for_each(|number| out.put_varint(number));
    }
}

impl Head {
    /// The earliest deadline of a field. No field expires while its hash is unfinished.
    #[inline]
    pub fn first_deadline(self) -> Option<UnixMillis> {
        (!self.deadlines.is_empty() && self.kind == Kind::Hash).then_some(self.deadlines.first)
    }

    /// The last millisecond in which the hash has a field, if they all expire.
    #[inline]
    pub fn last_deadline(self) -> Option<UnixMillis> {
        let FieldDeadlines { count, last, .. } = self.deadlines;
        self.first_deadline().and((count == self.len).then_some(last))
    }
}

impl<'a> Collection<'a> {
    pub fn deadline(self, name: &[u8]) -> Option<UnixMillis> {
        if self.head.deadlines.is_empty() {
            return None;
        }
        time_in(self.get(&subkey(BY_NAME, &[name]))?)
    }

    /// The fields that expire, earliest first.
    pub fn deadlines(self) -> impl Iterator<Item = (&'a [u8], UnixMillis)> {
        let rows = (!self.head.deadlines.is_empty()).then(|| self.starting_at(&[BY_DEADLINE]));
        rows.into_iter().flatten().map_while(|(subkey, _)| indexed(subkey))
    }
}

impl CollectionMut<'_> {
    /// Sets or clears the deadline of a field. One that gets a deadline must exist.
    pub(in crate::table) fn set_deadline(&mut self, name: &[u8], new: Option<UnixMillis>) {
        let old = self.rows().deadline(name);
        if old == new {
            return;
        }
        let len = new.and_then(|_| match old {
            Some(old) => self.known_len(name, old),
            None => self.rows().get(&subkey_of(name)).map(<[u8]>::len),
        });
        self.put(&subkey(BY_NAME, &[name]), new.map(u64::to_be_bytes).as_ref().map(|it| &it[..]));
        if let Some(old) = old {
            self.put(&by_deadline(name, old), None);
            let all = &mut self.head.deadlines;
            self.has_loose_deadlines |= old == all.first || old == all.last;
            *all = match all.count {
                ..=1 => FieldDeadlines::default(),
                count => FieldDeadlines { count: count - 1, ..*all },
            };
        }
        if let Some(new) = new {
            self.record_len(name, new, len);
            let FieldDeadlines { count, first, last } = self.head.deadlines;
            let first = if count == 0 { new } else { first.min(new) };
            self.head.deadlines = FieldDeadlines { count: count + 1, first, last: last.max(new) };
        }
    }

    /// The length of the value of a field that has this deadline, unless that takes a read of the value.
    pub(in crate::table) fn known_len(&self, name: &[u8], deadline: UnixMillis) -> Option<usize> {
        match self.rows().in_memory(&subkey_of(name)) {
            Some(row) => row.value.map(<[u8]>::len),
            None => Reader(self.rows().get(&by_deadline(name, deadline))?).narrow().ok(),
        }
    }

    /// Writes the row that lists a field under its deadline.
    pub(in crate::table) fn record_len(
        &mut self,
        name: &[u8],
        deadline: UnixMillis,
        len: Option<usize>,
    ) {
        let mut value = Vec::new();
        len.filter(|_| self.records_lengths).inspect(|&len| put_varint(&mut value, len as u64));
        let subkey = by_deadline(name, deadline);
        if self.rows().get(&subkey) != Some(&value) {
            self.put(&subkey, Some(&value));
        }
    }

    /// The head, after the last edit. Finding its deadlines takes two walks, so no edit does that.
    #[inline]
    pub(in crate::table) fn finish(mut self) -> Head {
        // With none left, the walk from the end would go on into the fields, and read a value.
        if self.has_loose_deadlines && !self.head.deadlines.is_empty() {
            let first = self.rows().deadlines().next();
            let last = self.rows().before(&[BY_DEADLINE + 1]).next().and_then(|row| indexed(row.0));
            if let Some(((_, first), (_, last))) = first.zip(last) {
                self.head.deadlines = FieldDeadlines { first, last, ..self.head.deadlines };
            }
        }
        self.head
    }
}

/// The field whose deadline this row of a hash sets or clears.
pub(in crate::table) fn edit_in<'a>(
    subkey: &'a [u8],
    value: Option<&[u8]>,
) -> Option<(&'a [u8], Option<UnixMillis>)> {
    Some((subkey.strip_prefix(&[BY_NAME])?, value.and_then(time_in)))
}

fn by_deadline(name: &[u8], deadline: UnixMillis) -> super::Subkey {
    subkey(BY_DEADLINE, &[&deadline.to_be_bytes(), name])
}

fn indexed(subkey: &[u8]) -> Option<(&[u8], UnixMillis)> {
    let (time, name) = subkey.strip_prefix(&[BY_DEADLINE])?.split_first_chunk()?;
    Some((name, u64::from_be_bytes(*time)))
}

fn time_in(value: &[u8]) -> Option<UnixMillis> {
    value.try_into().ok().map(u64::from_be_bytes)
}
