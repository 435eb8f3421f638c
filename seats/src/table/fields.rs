//! A hash's fields, packed into one value in the order of their creation, and edits to them.

use std::collections::HashMap;
use std::hash::BuildHasher;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};

/// The (field, value) pairs of a hash. Every operation takes time in proportion to its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fields<'a>(pub(crate) &'a [u8]);

impl<'a> Fields<'a> {
    pub(crate) fn checked(packed: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(packed);
        loop {
            read_field(&mut reader)?;
            if reader.is_empty() {
                return Ok(Self(packed));
            }
        }
    }

    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
        let mut reader = Reader(self.0);
        std::iter::from_fn(move || read_field(&mut reader).ok())
    }

    pub fn get(self, field: &[u8]) -> Option<&'a [u8]> {
        self.iter().find(|(name, _)| *name == field).map(|(_, value)| value)
    }

    pub fn len(self) -> usize {
        self.iter().count()
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that the fields, values and their lengths take.
    pub fn byte_len(self) -> usize {
        self.0.len()
    }

    /// Appends the packed result of a client's edits, which come in any order and may repeat a
    /// field. Returns how many fields they create or remove.
    pub(crate) fn edit(
        self,
        edits: &[(&[u8], Option<&[u8]>)],
        hasher: impl BuildHasher,
        out: &mut Vec<u8>,
    ) -> usize {
        let mut latest = HashMap::with_hasher(hasher);
        latest.extend(edits.iter().copied());
        let mut count = 0;
        for (field, old_value) in self.iter() {
            let value = latest.remove(field).unwrap_or(Some(old_value));
            count += usize::from(value.is_none());
            put_field(out, field, value);
        }
        for (field, _) in edits {
            let value = latest.remove(field).flatten();
            count += usize::from(value.is_some());
            put_field(out, field, value);
        }
        count
    }

    /// Appends the edits that turn `self` into `new`, in the order that [`Self::patch`] needs.
    pub(crate) fn diff(self, new: Fields, out: &mut Vec<u8>) {
        let mut new = new.iter().peekable();
        for (field, old_value) in self.iter() {
            match new.next_if(|(name, _)| *name == field) {
                Some((_, value)) if value == old_value => {}
                kept => put_edit(out, field, kept.map(|(_, value)| value)),
            }
        }
        new.for_each(|(field, value)| put_edit(out, field, Some(value)));
    }

    /// Appends the packed result of `edits`, in one pass.
    pub(crate) fn patch(self, edits: FieldEdits, out: &mut Vec<u8>) {
        let mut edits = edits.iter().peekable();
        for (field, old_value) in self.iter() {
            let edit = edits.next_if(|(name, _)| *name == field);
            put_field(out, field, edit.map_or(Some(old_value), |(_, value)| value));
        }
        edits.for_each(|(field, value)| put_field(out, field, value));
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
    pub fn iter(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let mut reader = Reader(self.0);
        std::iter::from_fn(move || read_edit(&mut reader).ok())
    }
}

/// Appends a field, unless it has no value.
fn put_field(out: &mut Vec<u8>, field: &[u8], value: Option<&[u8]>) {
    if let Some(value) = value {
        put_bytes(out, field);
        put_bytes(out, value);
    }
}

fn read_field<'a>(reader: &mut Reader<'a>) -> Result<(&'a [u8], &'a [u8]), Malformed> {
    Ok((reader.bytes()?, reader.bytes()?))
}

fn put_edit(out: &mut Vec<u8>, field: &[u8], value: Option<&[u8]>) {
    put_bytes(out, field);
    put_varint(out, value.map_or(0, |value| value.len() as u64 + 1));
    out.extend_from_slice(value.unwrap_or_default());
}

fn read_edit<'a>(reader: &mut Reader<'a>) -> Result<(&'a [u8], Option<&'a [u8]>), Malformed> {
    let field = reader.bytes()?;
    let value_len = reader.narrow::<usize>()?.checked_sub(1);
    Ok((field, value_len.map(|len| reader.take(len)).transpose()?))
}
