//! A key's next value, while it is being written.
//!
//! Methods take `before`, which is the value that the key had when the draft was begun.

use crate::table::fields::{Edit, edit_packed, put_edit};
use crate::table::hash::MAX_PACKED_BYTES;
use crate::table::tree::{Direction, Tree};
use crate::table::{
    Collection, CollectionMut, Effect, Entry, FieldEdits, Fields, Head, Kind, RowEdits, UnixMillis,
    Value,
};

/// A buffer that has grown past this size is freed and not reused.
pub const MAX_KEPT_BYTES: usize = 64 << 10;
/// More than a change's [`RowEdits`] take beside their rows.
pub const ROW_EDITS_OVERHEAD_BYTES: usize = 46;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Content {
    #[default]
    Unchanged,
    Deleted,
    String,
    /// A packed hash that is logged whole.
    NewHash,
    /// A packed hash of which only the edits are logged.
    EditedHash,
    /// A collection that has only the draft's rows.
    NewRows,
    /// The collection that the key had, with the draft's rows on top.
    EditedRows,
}

#[derive(Default)]
pub struct Draft {
    content: Content,
    /// A string or a packed hash.
    bytes: Vec<u8>,
    /// The edits to a packed hash, or the [`RowEdits`] once they are sealed.
    edits: Vec<u8>,
    head: Head,
    rows: Tree,
    /// See [`CollectionMut::growth`].
    row_growth: Option<i64>,
    /// See [`CollectionMut::records_lengths`].
    pub records_lengths: bool,
}

impl Draft {
    #[inline]
    pub fn content(&self) -> Content {
        self.content
    }

    #[inline]
    pub fn value<'a>(&'a self, before: impl FnOnce() -> Option<Value<'a>>) -> Option<Value<'a>> {
        match self.content {
            Content::Unchanged => before(),
            Content::Deleted => None,
            Content::String => Some(Value::String(&self.bytes)),
            Content::NewHash | Content::EditedHash => Some(Value::Hash(Fields(&self.bytes))),
            Content::NewRows | Content::EditedRows => {
                let rows = self.below(before()).with_transaction(self.head, &self.rows);
                Some(Value::Collection(rows))
            }
        }
    }

    /// Only the rows that it has written.
    pub fn own_rows(&self) -> Collection<'_> {
        Collection::without_rows(self.head).with_transaction(self.head, &self.rows)
    }

    /// The hash's last deadline, if the edits have left it only fields with deadlines from before.
    #[inline]
    pub fn last_inherited_deadline(&self) -> Option<UnixMillis> {
        let last = (self.content == Content::EditedRows).then(|| self.head.last_deadline())?;
        last.filter(|_| self.own_rows().deadlines().next().is_none())
    }

    /// What it adds to the size of the value, if it builds on that. The value's own size need not be known.
    pub fn growth_in_place(&self) -> Option<i64> {
        match self.content {
            Content::Unchanged => Some(0),
            Content::EditedRows => self.row_growth,
            _ => None,
        }
    }

    /// The most that it takes in a change.
    #[inline]
    pub fn body_bytes(&self) -> usize {
        match self.content {
            Content::EditedHash => self.edits.len(),
            Content::NewRows | Content::EditedRows => {
                ROW_EDITS_OVERHEAD_BYTES + self.rows.summary().row_bytes
            }
            _ => self.bytes.len(),
        }
    }

    #[inline]
    pub fn replace(&mut self, content: Content, bytes: &[u8]) {
        self.content = content;
        refill(&mut self.bytes, bytes);
        if !self.rows.is_empty() {
            self.rows = Tree::default();
        }
    }

    /// Sets or deletes fields, and returns how many that created or removed. A value that is no
    /// hash counts as an empty one.
    pub fn edit_hash<'e>(
        &mut self,
        before: Option<Value>,
        mut edits: impl Iterator<Item = Edit<'e>>,
    ) -> usize {
        match (self.content, before) {
            (Content::Unchanged, Some(Value::Hash(fields))) => {
                self.replace(Content::EditedHash, fields.0);
                self.edits.clear();
            }
            _ if self.value(|| before).and_then(Value::as_hash).is_some() => {}
            _ => self.replace(Content::NewHash, &[]),
        }
        let mut count = 0;
        while matches!(self.content, Content::NewHash | Content::EditedHash)
            && self.bytes.len() <= MAX_PACKED_BYTES
        {
            let Some(edit) = edits.next() else {
                if self.bytes.is_empty() {
                    self.content = Content::Deleted;
                }
                return count;
            };
            count += usize::from(self.edit_packed(edit));
        }
        let edit_rest = |rows: &mut CollectionMut| edits.filter(|&it| rows.edit_field(it)).count();
        count + self.edit_rows(before, Kind::Hash, edit_rest)
    }

    /// Returns whether the edit created or removed its field.
    fn edit_packed(&mut self, edit @ (_, value): Edit) -> bool {
        let existed = edit_packed(&mut self.bytes, edit);
        if self.content == Content::EditedHash {
            put_edit(&mut self.edits, edit);
            if self.edits.len() >= self.bytes.len() {
                self.content = Content::NewHash;
            }
        }
        existed != value.is_some()
    }

    /// Edits the value as a collection. A packed hash becomes one, and anything else is replaced by
    /// an empty one of this kind.
    pub fn edit_rows<T>(
        &mut self,
        before: Option<Value>,
        kind: Kind,
        edit: impl FnOnce(&mut CollectionMut) -> T,
    ) -> T {
        let empty = Head { row_bytes: Some(0), ..Head::empty(kind) };
        let (content, head, packed) = match self.value(|| before) {
            Some(Value::Collection(old)) if self.content == Content::NewRows => {
                (Content::NewRows, old.head, Vec::new())
            }
            Some(Value::Collection(old)) => (Content::EditedRows, old.head, Vec::new()),
            Some(Value::Hash(fields)) => (Content::NewRows, empty, fields.0.to_vec()),
            Some(Value::String(_)) | None => (Content::NewRows, empty, Vec::new()),
        };
        let growth = if self.content == Content::EditedRows { self.row_growth } else { Some(0) };
        self.content = content;
        refill(&mut self.bytes, &[]);
        refill(&mut self.edits, &[]);
        let (below, written) = (self.below(before), &mut self.rows);
        let records_lengths = self.records_lengths;
        let mut rows = CollectionMut {
            head,
            below,
            written,
            has_loose_deadlines: false,
            growth,
            records_lengths,
        };
        for (name, value) in Fields(&packed).iter() {
            rows.edit_field((name, Some(value)));
        }
        let result = edit(&mut rows);
        (self.row_growth, self.head) = (rows.growth, rows.finish());
        if self.head.len == 0 && self.head.kind.finished() != Kind::Stream {
            self.replace(Content::Deleted, &[]);
        }
        result
    }

    /// What the draft's rows are laid over.
    fn below<'a>(&self, before: Option<Value<'a>>) -> Collection<'a> {
        match (self.content, before) {
            (Content::EditedRows, Some(Value::Collection(old))) => old,
            _ => Collection::without_rows(self.head),
        }
    }

    /// Encodes the rows, if there are any, for [`Self::effect`].
    #[inline]
    pub fn seal(&mut self) {
        if matches!(self.content, Content::NewRows | Content::EditedRows) {
            self.encode_rows();
        }
    }

    fn encode_rows(&mut self) {
        self.head.without_size().write(&mut self.edits);
        RowEdits::put_start(&mut self.edits, (self.content == Content::NewRows).then_some(0));
        for row in self.rows.walk(Direction::Forward, |_| false, |_| true) {
            row.write(&mut self.edits);
        }
    }

    /// It must have been sealed.
    #[inline]
    pub fn effect<'a>(&'a self, key: &'a [u8], expires_at: Option<UnixMillis>) -> Effect<'a> {
        let put = |value| Effect::Put { key, entry: Entry { value, expires_at } };
        match self.content {
            Content::Unchanged => Effect::SetExpiry { key, expires_at },
            Content::Deleted => Effect::Delete { key },
            Content::String => put(Value::String(&self.bytes)),
            Content::NewHash => put(Value::Hash(Fields(&self.bytes))),
            Content::EditedHash => {
                Effect::EditFields { key, edits: FieldEdits(&self.edits), expires_at }
            }
            Content::NewRows | Content::EditedRows => {
                let edits = RowEdits::new(&self.edits).with_row_bytes(self.head.row_bytes);
                Effect::EditRows { key, edits, expires_at }
            }
        }
    }
}

#[inline]
pub fn refill(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.clear();
    buffer.shrink_to(MAX_KEPT_BYTES.max(bytes.len()));
    buffer.extend_from_slice(bytes);
}
