//! A hash's fields, in the order of their creation, and edits to them.
//!
//! In a change, in a snapshot and for a small hash in memory, they are packed into one value.

use std::fmt;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_bytes, put_varint, varint_len};

use crate::table::edit_log::EditLog;

/// A name and its value.
pub type Field<'a> = (&'a [u8], &'a [u8]);
/// A name and its new value, or `None` to delete it.
pub type Edit<'a> = (&'a [u8], Option<&'a [u8]>);

/// The (field, value) pairs of a hash.
#[derive(Clone, Copy, Default)]
pub struct Fields<'a> {
    packed: &'a [u8],
    /// From the bottom up, by [`Layer`].
    logs: [Option<&'a EditLog>; 3],
}

#[derive(Clone, Copy)]
pub(crate) enum Layer {
    Stored,
    Pending,
    Transaction,
}

impl<'a> Fields<'a> {
    #[inline]
    pub(crate) fn from_packed(packed: &'a [u8]) -> Self {
        Self { packed, logs: [None; 3] }
    }

    pub(crate) fn checked(packed: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(packed);
        loop {
            read_field(&mut reader)?;
            if reader.is_empty() {
                return Ok(Self::from_packed(packed));
            }
        }
    }

    #[inline]
    pub(crate) fn with(mut self, layer: Layer, log: &'a EditLog) -> Self {
        self.logs[layer as usize] = Some(log);
        self
    }

    pub fn iter(self) -> impl Iterator<Item = Field<'a>> + Clone {
        let [stored, pending, transaction] = self.logs;
        edited(edited(edited(self.iter_packed(), stored), pending), transaction)
    }

    #[inline]
    pub fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        let edit = self.logs.into_iter().flatten().rev().find_map(|log| log.get(name));
        edit.unwrap_or_else(|| Some(self.iter_packed().find(|field| field.0 == name)?.1))
    }

    pub fn len(self) -> usize {
        self.top().map_or_else(|| self.iter_packed().count(), EditLog::len)
    }

    pub fn is_empty(self) -> bool {
        self.byte_len() == 0
    }

    /// The bytes that the fields, values and their lengths take.
    #[inline]
    pub fn byte_len(self) -> usize {
        self.top().map_or(self.packed.len(), EditLog::byte_len)
    }

    /// `None` if there are edits on top.
    #[inline]
    pub(crate) fn as_packed(self) -> Option<&'a [u8]> {
        self.top().is_none().then_some(self.packed)
    }

    pub(crate) fn pack_into(self, out: &mut Vec<u8>) {
        out.reserve(self.byte_len());
        self.iter().for_each(|field| put_field(out, field));
    }

    #[inline]
    fn top(self) -> Option<&'a EditLog> {
        self.logs.into_iter().flatten().next_back()
    }

    #[inline]
    fn iter_packed(self) -> impl Iterator<Item = Field<'a>> + Clone {
        let mut reader = Reader(self.packed);
        std::iter::from_fn(move || read_field(&mut reader).ok())
    }
}

fn edited<'a>(
    below: impl Iterator<Item = Field<'a>> + Clone,
    log: Option<&'a EditLog>,
) -> impl Iterator<Item = Field<'a>> + Clone {
    let kept = below.filter_map(move |field| log.map_or(Some(field), |log| log.edited(field)));
    kept.chain(log.into_iter().flat_map(EditLog::created))
}

impl PartialEq for Fields<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Fields<'_> {}

impl fmt::Debug for Fields<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// Makes one edit to packed fields, in time proportional to their size.
pub(crate) fn edit_packed(packed: &mut Vec<u8>, (name, value): Edit) {
    let (mut reader, end) = (Reader(packed), packed.len());
    let old = loop {
        let start = end - reader.0.len();
        if read_field(&mut reader).ok().is_none_or(|field| field.0 == name) {
            break start..end - reader.0.len();
        }
    };
    if let Some(value) = value {
        put_field(packed, (name, value));
    }
    let added = packed.len() - end;
    if added == old.len() {
        packed.copy_within(end.., old.start);
        packed.truncate(end);
    } else {
        packed.drain(old.clone());
        packed[old.start..].rotate_right(added);
    }
}

/// Changes to some fields of a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FieldEdits<'a>(pub(crate) &'a [u8]);

impl<'a> FieldEdits<'a> {
    pub(crate) fn checked(packed: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(packed);
        while !reader.is_empty() {
            read_edit(&mut reader)?;
        }
        Ok(Self(packed))
    }

    /// Each field with its new value, or `None` if it is deleted, to be applied in this order.
    pub fn iter(self) -> impl Iterator<Item = Edit<'a>> {
        let mut reader = Reader(self.0);
        std::iter::from_fn(move || read_edit(&mut reader).ok())
    }
}

#[inline]
pub(crate) fn packed_size((name, value): Field) -> usize {
    [name, value].iter().map(|bytes| varint_len(bytes.len() as u64) + bytes.len()).sum()
}

#[inline]
pub(crate) fn edit_size((name, value): Edit) -> usize {
    let value_len = value.map_or(0, <[u8]>::len);
    varint_len(name.len() as u64) + name.len() + varint_len(value_len as u64 + 1) + value_len
}

#[inline]
fn put_field(out: &mut Vec<u8>, (name, value): Field) {
    put_bytes(out, name);
    put_bytes(out, value);
}

#[inline]
fn read_field<'a>(reader: &mut Reader<'a>) -> Result<Field<'a>, Malformed> {
    Ok((reader.bytes()?, reader.bytes()?))
}

#[inline]
pub(crate) fn put_edit(out: &mut Vec<u8>, (field, value): Edit) {
    put_bytes(out, field);
    put_varint(out, value.map_or(0, |value| value.len() as u64 + 1));
    out.extend_from_slice(value.unwrap_or_default());
}

#[inline]
pub(crate) fn read_edit<'a>(reader: &mut Reader<'a>) -> Result<Edit<'a>, Malformed> {
    let field = reader.bytes()?;
    let value_len = reader.narrow::<usize>()?.checked_sub(1);
    Ok((field, value_len.map(|len| reader.take(len)).transpose()?))
}
