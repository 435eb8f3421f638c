//! Edits to a hash in their order, with an index by field.
//!
//! A log lies on top of other fields, or of none. So it serves as a large hash, as the changes to
//! one that are not committed yet, and as what a transaction has done to a hash.

use std::hash::{BuildHasher, Hasher};

use braidstream_replication::codec::Reader;
use foldhash::quality::SeedableRandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::table::fields::{Edit, Field, edit_size, packed_size, put_edit, read_edit};
use crate::table::{FieldEdits, Fields};

/// Outdated edits may take this much, or else half as much as the fields.
const MIN_WASTE_BYTES: usize = 1 << 10;
/// Deleting fields must make room, so a stored hash is made anew once it has lost one part in this.
const SHRINKAGE_DIVISOR: usize = 16;

#[derive(Clone)]
pub struct EditLog {
    bytes: Vec<u8>,
    index: HashTable<Offsets>,
    hasher: SeedableRandomState,
    /// The edits before this offset have reached the fields below.
    retired: usize,
    /// Whether every edit has created a field, so that a walk needs no lookups.
    only_creates: bool,
    /// How many fields the edited hash has, and what they would take packed.
    len: usize,
    byte_len: usize,
    /// The most that the fields have taken since the log was made.
    peak_byte_len: usize,
}

/// Where a field's edits are in the log.
#[derive(Clone, Copy)]
struct Offsets {
    latest: u32,
    /// The end of the edit that gave it its place in the order of fields. If that edit is retired,
    /// or this is 0, the field has its place below.
    created: u32,
}

impl EditLog {
    pub fn over(below: Fields, hasher: &SeedableRandomState) -> Self {
        Self {
            bytes: Vec::new(),
            index: HashTable::new(),
            hasher: hasher.clone(),
            retired: 0,
            only_creates: true,
            len: below.len(),
            byte_len: below.byte_len(),
            peak_byte_len: below.byte_len(),
        }
    }

    /// A log that creates these fields.
    pub fn of(fields: Fields, hasher: &SeedableRandomState) -> Self {
        let mut log = Self::over(Fields::default(), hasher);
        log.bytes.reserve_exact(fields.byte_len());
        log.index = HashTable::with_capacity(fields.len());
        for (name, value) in fields.iter() {
            log.append((name, Some(value)), Fields::default());
        }
        log
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn byte_len(&self) -> usize {
        self.byte_len
    }

    pub fn allocated_bytes(&self) -> usize {
        self.bytes.capacity() + self.index.allocation_size()
    }

    pub fn edits(&self) -> FieldEdits<'_> {
        FieldEdits(&self.bytes[self.retired..])
    }

    /// `None` if the field is as it is below.
    #[inline]
    pub fn get(&self, name: &[u8]) -> Option<Option<&[u8]>> {
        self.find(name).map(|(_, value)| value)
    }

    /// Makes an edit, in place if it replaces a value of this log by one as long.
    pub fn edit(&mut self, edit: Edit, below: Fields) {
        self.put(edit, below, true);
    }

    /// The same for a log that is a whole stored hash. Nothing reads its edits, so a deletion need not
    /// take the room for one.
    pub fn edit_stored(&mut self, (name, value): Edit) {
        if value.is_some() {
            return self.edit((name, value), Fields::default());
        }
        let field_at = |offsets: &Offsets| edit_at(&self.bytes, offsets.latest).0;
        let entry = self.index.find_entry(hash(&self.hasher, name), |it| field_at(it).0 == name);
        if let Ok(entry) = entry
            && let (_, Some(old)) = field_at(&entry.remove().0)
        {
            self.len -= 1;
            self.byte_len -= packed_size((name, old));
            self.only_creates = false;
        }
    }

    /// Makes an edit that can be retired later.
    pub fn append(&mut self, edit: Edit, below: Fields) {
        self.put(edit, below, false);
    }

    #[inline]
    fn put(&mut self, (name, value): Edit, below: Fields, may_overwrite: bool) {
        let Self { bytes, index, hasher, .. } = self;
        let name_at = |offsets: &Offsets| edit_at(bytes, offsets.latest).0.0;
        let rehash = |offsets: &Offsets| hash(hasher, name_at(offsets));
        let entry = index.entry(hash(hasher, name), |offsets| name_at(offsets) == name, rehash);
        let (old, created) = match &entry {
            Entry::Vacant(_) => (below.get(name), 0),
            Entry::Occupied(entry) => match (edit_at(bytes, entry.get().latest), value) {
                (((_, Some(old)), end), Some(new)) if may_overwrite && old.len() == new.len() => {
                    return bytes[end - new.len()..end].copy_from_slice(new);
                }
                (((_, old), _), _) => (old, entry.get().created),
            },
        };
        let (latest, is_new) = (bytes.len() as u32, old.is_none());
        let size = |value: Option<&[u8]>| value.map_or(0, |value| packed_size((name, value)));
        self.len = self.len + usize::from(value.is_some()) - usize::from(old.is_some());
        self.byte_len = self.byte_len + size(value) - size(old);
        self.peak_byte_len = self.peak_byte_len.max(self.byte_len);
        self.only_creates &= old.is_none() && value.is_some();
        let needed = edit_size((name, value));
        if bytes.capacity() - bytes.len() < needed {
            // Doubling would waste too much of a hash that is kept.
            bytes.reserve_exact(needed.max(bytes.len() / 4).max(64));
        }
        put_edit(bytes, (name, value));
        let end = u32::try_from(bytes.len()).expect("under 4 GiB");
        entry.insert(Offsets { latest, created: if is_new { end } else { created } });
    }

    /// Whether the edits take much more than their result, which [`Self::of`] would mend.
    pub fn is_wasteful(&self) -> bool {
        self.bytes.len() > self.byte_len + (self.byte_len / 2).max(MIN_WASTE_BYTES)
    }

    pub fn has_shrunk(&self) -> bool {
        self.peak_byte_len - self.byte_len > self.peak_byte_len / SHRINKAGE_DIVISOR
    }

    /// Forgets the oldest appended edits, once they have been made to the fields below.
    pub fn retire(&mut self, edits: FieldEdits) {
        let end = self.retired + edits.0.len();
        while self.retired < end {
            let at = self.retired as u32;
            let ((name, _), next) = edit_at(&self.bytes, at);
            if let Ok(entry) = self.index.find_entry(hash(&self.hasher, name), |it| it.latest == at)
            {
                entry.remove();
            }
            self.retired = next;
        }
        if self.retired > (self.bytes.len() / 2).max(self.index.capacity()) {
            let gone = std::mem::take(&mut self.retired);
            self.bytes.drain(..gone);
            for Offsets { latest, created } in &mut self.index {
                *latest -= gone as u32;
                *created = created.saturating_sub(gone as u32);
            }
        }
    }

    /// A field from below as the edits leave it, unless it is gone or has moved to the end.
    pub fn edited<'a>(&'a self, (name, value): Field<'a>) -> Option<Field<'a>> {
        if self.only_creates {
            return Some((name, value));
        }
        match self.find(name) {
            None => Some((name, value)),
            Some((offsets, _)) if offsets.created as usize > self.retired => None,
            Some((_, value)) => Some((name, value?)),
        }
    }

    /// The fields that come after those from below.
    pub fn created(&self) -> impl Iterator<Item = Field<'_>> + Clone {
        let mut next = self.retired;
        std::iter::from_fn(move || {
            while next < self.bytes.len() {
                let (name, mut value);
                ((name, value), next) = edit_at(&self.bytes, next as u32);
                if !self.only_creates {
                    value = self
                        .find(name)
                        .filter(|it| it.0.created as usize == next)
                        .and_then(|it| it.1);
                }
                if let Some(value) = value {
                    return Some((name, value));
                }
            }
            None
        })
    }

    #[inline]
    fn find(&self, name: &[u8]) -> Option<(Offsets, Option<&[u8]>)> {
        self.index.iter_hash(hash(&self.hasher, name)).find_map(|&offsets| {
            let ((found, value), _) = edit_at(&self.bytes, offsets.latest);
            (found == name).then_some((offsets, value))
        })
    }
}

/// An edit, and where it ends.
#[inline]
fn edit_at(bytes: &[u8], offset: u32) -> (Edit<'_>, usize) {
    let mut reader = Reader(&bytes[offset as usize..]);
    let edit = read_edit(&mut reader).expect("written by put_edit");
    (edit, bytes.len() - reader.0.len())
}

#[inline]
fn hash(hasher: &SeedableRandomState, name: &[u8]) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(name);
    hasher.finish()
}
