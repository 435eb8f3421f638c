//! A hash in either of its forms: packed into one value, or a collection with a row for each field.
//!
//! A field's subkey is `0, position, name`. The position is the top 32 bits of the name's XXH3,
//! big-endian. So a number can name a place among the fields, and a cursor of `HSCAN` stays good
//! whatever is added or deleted, and on every node.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::table::fields::{Edit, Field};
use crate::table::{Collection, CollectionMut, Fields, Head, Kind, UnixMillis, Value};

/// A hash becomes a collection when it grows past this size or a field gets a deadline, and stays one.
pub const MAX_PACKED_BYTES: usize = 2 << 10;
/// More than a field takes as a row of a change, beside its packed size.
pub const FIELD_OVERHEAD_BYTES: usize = 8;

const FIELD_SPACE: u8 = 0;
const PREFIX_BYTES: usize = 1 + size_of::<u32>();

#[derive(Clone, Copy, Debug)]
pub enum Hash<'a> {
    Packed(Fields<'a>),
    Rows(Collection<'a>),
}

impl Default for Hash<'_> {
    fn default() -> Self {
        Self::Packed(Fields::default())
    }
}

impl<'a> Value<'a> {
    #[inline]
    pub fn as_hash(self) -> Option<Hash<'a>> {
        match self {
            Self::String(_) => None,
            Self::Hash(fields) => Some(Hash::Packed(fields)),
            Self::Collection(rows) => (rows.head.kind == Kind::Hash).then_some(Hash::Rows(rows)),
        }
    }
}

impl<'a> Hash<'a> {
    #[inline]
    pub fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        match self {
            Self::Packed(fields) => fields.get(name),
            Self::Rows(rows) => rows.get(&subkey_of(name)),
        }
    }

    #[inline]
    pub fn deadline(self, name: &[u8]) -> Option<UnixMillis> {
        match self {
            Self::Packed(_) => None,
            Self::Rows(rows) => rows.deadline(name),
        }
    }

    pub fn len(self) -> usize {
        match self {
            Self::Packed(fields) => fields.len(),
            Self::Rows(rows) => rows.head.len as usize,
        }
    }

    pub fn is_empty(self) -> bool {
        match self {
            Self::Packed(fields) => fields.is_empty(),
            Self::Rows(rows) => rows.is_empty(),
        }
    }

    /// A packed hash's fields come in the order of their creation.
    pub fn iter(self) -> impl Iterator<Item = Field<'a>> {
        self.starting_at(0)
    }

    /// Visits fields from a cursor on, until `visit` returns false, and returns the next cursor. A
    /// scan starts and ends at 0, and visits each field that exists all along exactly once.
    ///
    /// Fields that no cursor can part are all visited: those of a packed hash, or of one position.
    pub fn scan<E>(
        self,
        cursor: u32,
        mut visit: impl FnMut(Field<'a>) -> Result<bool, E>,
    ) -> Result<u32, E> {
        let mut last_position = None;
        for field @ (name, _) in self.starting_at(cursor) {
            if last_position.is_some_and(|last| position(name) > last) {
                return Ok(position(name));
            }
            if !visit(field)? && matches!(self, Self::Rows(_)) {
                last_position = Some(position(name));
            }
        }
        Ok(0)
    }

    fn starting_at(self, position: u32) -> impl Iterator<Item = Field<'a>> {
        let (packed, rows) = match self {
            Self::Packed(fields) => (fields, None),
            Self::Rows(rows) => (Fields::default(), Some(rows.starting_at(&subkey(position, b"")))),
        };
        let rows = rows.into_iter().flatten();
        packed.iter().chain(rows.map_while(|(subkey, value)| Some((name_in(subkey)?, value))))
    }
}

impl Fields<'_> {
    /// Visits the subkeys and values that the hash would have as a collection, and returns its head.
    pub(super) fn as_rows(self, mut visit: impl FnMut(&[u8], &[u8])) -> Head {
        self.iter().for_each(|(name, value)| visit(&subkey_of(name), value));
        Head { len: self.len() as u64, ..Head::empty(Kind::Hash) }
    }
}

impl CollectionMut<'_> {
    /// Sets or deletes a hash's field. Returns whether that created or removed it.
    /// A new value keeps the field's deadline.
    pub(super) fn edit_field(&mut self, (name, value): Edit) -> bool {
        let subkey = subkey_of(name);
        let Some(deadline) = self.rows().deadline(name) else {
            return self.put_counted(&subkey, value);
        };
        if let Some(value) = value {
            self.record_len(name, deadline, Some(value.len()));
            return self.put_counted(&subkey, Some(value));
        }
        // Its deadline shows that it exists, so its value is not read.
        let len = self.known_len(name, deadline);
        self.set_deadline(name, None);
        if len.is_none() {
            (self.head.row_bytes, self.growth) = (None, None);
        }
        self.head.len = self.head.len.saturating_sub(1);
        self.put_over(&subkey, None, Some(len.or(Some(0))))
    }
}

fn position(name: &[u8]) -> u32 {
    (xxh3_64(name) >> 32) as u32
}

#[inline]
pub(super) fn subkey_of(name: &[u8]) -> SmallVec<[u8; 64]> {
    subkey(position(name), name)
}

#[inline]
fn subkey(position: u32, name: &[u8]) -> SmallVec<[u8; 64]> {
    let mut subkey = SmallVec::with_capacity(PREFIX_BYTES + name.len());
    subkey.push(FIELD_SPACE);
    subkey.extend_from_slice(&position.to_be_bytes());
    subkey.extend_from_slice(name);
    subkey
}

pub(super) fn name_in(subkey: &[u8]) -> Option<&[u8]> {
    subkey.get(PREFIX_BYTES..).filter(|_| subkey[0] == FIELD_SPACE)
}
