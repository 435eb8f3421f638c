//! How each [`Kind`] of collection lays its elements out as rows.
//!
//! An **element** is a name and a value, and has one row. Any other row is an index that follows
//! from the elements. So `tail`, `restore`, `import` and `COPY` can treat all kinds alike.
//! Only the [`deadlines`] of a hash's fields need to be carried beside them.
//!
//! | Kind | Name | Value |
//! |---|---|---|
//! | Hash | The field | Its value |
//! | Sorted set | The member | Its [score](sorted_set::score_bytes) |
//! | Set | The member | Empty |
//! | List | A [position](list) | The element |
//! | Stream | A [`stream::Name`] | An entry, or some of its bookkeeping |

pub(super) mod deadlines;
pub mod list;
pub mod sorted_set;
pub mod stream;
mod stretch;

use smallvec::SmallVec;

pub use self::deadlines::FieldDeadlines;
pub use self::stretch::Stretch;
use crate::table::fields::{Edit, Field};
use crate::table::{Collection, CollectionMut, Hash, Kind, MAX_VALUE_BYTES, RowEdits, hash};

pub type Subkey = SmallVec<[u8; 64]>;

impl Kind {
    /// The kind that a collection has while `restore` or `import` is filling it.
    pub fn unfinished(self) -> Self {
        Self::from_repr(self.finished() as u8 + 1).expect("kinds come in pairs")
    }

    #[inline]
    pub fn finished(self) -> Self {
        Self::from_repr((self as u8 - 1) | 1).expect("kinds come in pairs")
    }

    #[inline]
    pub fn is_finished(self) -> bool {
        self as u8 % 2 == 1
    }

    /// As `TYPE` gives it.
    pub fn name(self) -> &'static str {
        self.finished().into()
    }

    pub fn from_name(name: &[u8]) -> Option<Self> {
        (1..).map_while(Self::from_repr).find(|kind| kind.name().as_bytes() == name)
    }

    /// The most that an element's name, value and their lengths may add up to.
    pub fn max_element_bytes(self) -> usize {
        // A new score writes its member three times, which must fit in one change.
        if self == Self::SortedSet { MAX_VALUE_BYTES / 2 } else { MAX_VALUE_BYTES }
    }

    /// Checks an element from outside the process.
    pub fn accepts(self, (name, value): Field) -> bool {
        match self.finished() {
            Self::SortedSet => sorted_set::is_score(value),
            Self::List => list::is_position(name),
            Self::Stream => stream::Name::decode(name).is_some(),
            Self::Set => value.is_empty(),
            _ => true,
        }
    }

    /// `None` for a row of an index.
    pub fn name_in(self, subkey: &[u8]) -> Option<&[u8]> {
        match self.finished() {
            Self::List => subkey.get(1..),
            Self::Stream => stream::Name::decode(subkey).map(|_| subkey),
            _ => hash::name_in(subkey),
        }
    }
}

impl<'a> Collection<'a> {
    pub fn len(self) -> usize {
        self.head.len as usize
    }

    pub fn is_empty(self) -> bool {
        self.head.len == 0
    }

    pub fn element(self, name: &[u8]) -> Option<&'a [u8]> {
        match self.head.kind.finished() {
            Kind::List => self.get(&subkey(0, &[name])),
            Kind::Stream => self.get(name),
            _ => Hash::Rows(self).get(name),
        }
    }

    pub fn elements(self) -> impl Iterator<Item = Field<'a>> {
        // Indexes come last.
        let kind = self.head.kind;
        self.starting_at(&[]).map_while(move |(subkey, value)| Some((kind.name_in(subkey)?, value)))
    }
}

impl CollectionMut<'_> {
    /// Sets or deletes an element, and keeps the length and the indexes true. Returns whether that
    /// created or removed it.
    pub fn edit_element(&mut self, edit: Edit) -> bool {
        match self.head.kind.finished() {
            Kind::SortedSet => sorted_set::edit(self, edit),
            Kind::List => self.put_counted(&subkey(0, &[edit.0]), edit.1),
            Kind::Stream => stream::edit(self, edit),
            _ => self.edit_field(edit),
        }
    }

    /// Sets or deletes a row that the head counts. Returns whether that created or removed it.
    pub(super) fn put_counted(&mut self, subkey: &[u8], value: Option<&[u8]>) -> bool {
        let existed = self.put(subkey, value);
        self.count(existed, value.is_some())
    }

    /// Has the head follow an element's edit. Returns whether that created or removed it.
    fn count(&mut self, existed: bool, exists: bool) -> bool {
        self.head.len = self.head.len.saturating_add(exists.into()).saturating_sub(existed.into());
        existed != exists
    }
}

impl<'a> RowEdits<'a> {
    /// Each element with its new value, or `None` if it is deleted.
    pub fn elements(self) -> impl Iterator<Item = Edit<'a>> + Clone {
        let kind = self.head().kind;
        self.rows().filter_map(move |row| Some((kind.name_in(row.subkey)?, row.value)))
    }
}

fn subkey(space: u8, parts: &[&[u8]]) -> Subkey {
    let mut subkey = Subkey::from_slice(&[space]);
    parts.iter().for_each(|part| subkey.extend_from_slice(part));
    subkey
}
