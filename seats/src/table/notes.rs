//! The notes of a change of version 3: what it says beside its effects. Each is a kind and bytes.
//!
//! A copy that lacks a note reads a key or refuses a request, and never gives a wrong answer. So
//! observers get changes without them. `docs/protocol.md` has the bytes.

use braidstream_replication::codec::{Reader, put_bytes, put_varint, varint_len};
use braidstream_replication::{Malformed, Seqno};

use crate::Database;
use crate::table::key_counts::{self, KeyCounts};
use crate::table::{UnixMillis, standby};

/// The first cluster version at which every member reads notes.
pub const FIRST_VERSION_WITH_NOTES: u32 = 3;

const GROWTH: u8 = 1;
const ROW_BYTES: u8 = 2;
const SWEPT: u8 = 3;
const SESSION: u8 = 4;
const EXPANSION: u8 = 5;
const SITE: u8 = 17;
const KEYS: u8 = 16;

/// The list of collections' sizes ends here, so that most of the notes' room is left to the rest.
const MAX_LIST_BYTES: usize = 256 << 10;
/// Sums of sizes must not overflow, whatever a peer sends.
pub(super) const MAX_SIZE_BYTES: u64 = 1 << 46;

/// At `seqno`, no key or field had a deadline before the time `before`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Swept {
    pub seqno: Seqno,
    pub before: UnixMillis,
}

/// A note that changes the table's [metadata](super::metadata).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note<'a> {
    Swept(Swept),
    /// A gateway's record.
    Session(&'a [u8]),
    /// A [`standby::Record`].
    Site(&'a [u8]),
    /// How many keys the change adds to a database other than 0.
    Keys((Database, i64)),
}

impl<'a> Note<'a> {
    fn read(kind: u8, bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let note = match kind {
            SWEPT => Self::Swept(Swept { seqno: reader.varint()?, before: reader.varint()? }),
            SESSION => Self::Session(reader.rest()),
            SITE => standby::decode::<standby::Record>(bytes).map(|_| Self::Site(reader.rest()))?,
            KEYS => Self::Keys(key_counts::read_one(&mut reader)?),
            _ => return Err(Malformed),
        };
        reader.finish().map(|()| note)
    }

    fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Swept(Swept { seqno, before }) => put_numbers(out, SWEPT, &[seqno, before]),
            Self::Session(record) => put_field(out, SESSION, record),
            Self::Site(record) => put_field(out, SITE, record),
            Self::Keys(added) => put_numbers(out, KEYS, &key_counts::numbers(added)),
        }
    }
}

/// Appends a kind and its bytes.
#[inline]
pub(super) fn put_field(out: &mut Vec<u8>, kind: u8, bytes: &[u8]) {
    out.push(kind);
    put_bytes(out, bytes);
}

/// The same, for bytes that are a few varints.
#[inline]
pub(super) fn put_numbers(out: &mut Vec<u8>, kind: u8, numbers: &[u64]) {
    out.push(kind);
    put_varint(out, numbers.iter().map(|&number| varint_len(number) as u64).sum());
    numbers.iter().for_each(|&number| put_varint(out, number));
}

/// Gathers the notes of one change.
#[derive(Default)]
pub(super) struct NoteWriter {
    row_bytes: Vec<u8>,
    pub added_keys: KeyCounts,
    /// Whole notes.
    bytes: Vec<u8>,
}

impl NoteWriter {
    #[inline]
    pub fn clear(&mut self) {
        self.row_bytes.clear();
        self.added_keys.clear();
        self.bytes.clear();
    }

    pub fn push(&mut self, note: Note) {
        note.write(&mut self.bytes);
    }

    #[inline]
    pub fn push_growth(&mut self, bytes: i64) {
        put_numbers(&mut self.bytes, GROWTH, &[(bytes << 1 ^ bytes >> 63) as u64]);
    }

    pub fn push_expansion(&mut self, bytes: usize) {
        put_numbers(&mut self.bytes, EXPANSION, &[bytes as u64]);
    }

    /// For each effect that edits rows. Returns whether there was room.
    pub fn push_row_bytes(&mut self, bytes: Option<u64>) -> bool {
        let has_room = self.row_bytes.len() < MAX_LIST_BYTES;
        if has_room {
            put_varint(&mut self.row_bytes, bytes.map_or(0, |it| it + 1));
        }
        has_room
    }

    /// All the notes. Empty if there are none.
    #[inline]
    pub fn finish(&mut self) -> &[u8] {
        if !self.row_bytes.is_empty() {
            put_field(&mut self.bytes, ROW_BYTES, &self.row_bytes);
        }
        self.added_keys.iter().for_each(|added| Note::Keys(added).write(&mut self.bytes));
        &self.bytes
    }
}

/// The notes of one change.
#[derive(Clone, Copy, Default)]
pub struct Notes<'a>(pub(super) &'a [u8]);

impl<'a> Notes<'a> {
    #[inline]
    fn next_field(&mut self) -> Result<(u8, &'a [u8]), Malformed> {
        let mut reader = Reader(self.0);
        let note = (reader.byte()?, reader.bytes()?);
        self.0 = reader.0;
        Ok(note)
    }

    /// What the values that the change leaves take, if that is far more than the change. Otherwise 0.
    #[inline]
    pub fn expanded_bytes(mut self) -> u64 {
        let mut fields = std::iter::from_fn(|| self.next_field().ok());
        let note = fields.find(|&(kind, _)| kind == EXPANSION);
        note.and_then(|(_, bytes)| Reader(bytes).varint().ok()).unwrap_or(0)
    }

    /// Checks them all, and returns those about sizes.
    #[inline]
    pub(super) fn sizes(mut self) -> Result<SizeNotes<'a>, Malformed> {
        let mut sizes = SizeNotes::default();
        while !self.0.is_empty() {
            match self.next_field()? {
                (GROWTH, bytes) => {
                    let mut reader = Reader(bytes);
                    let zigzag = reader.varint()?;
                    if zigzag >= MAX_SIZE_BYTES || !reader.is_empty() {
                        return Err(Malformed);
                    }
                    sizes.growth = Some((zigzag >> 1 ^ (zigzag & 1).wrapping_neg()) as i64);
                }
                (ROW_BYTES, bytes) => sizes.row_bytes = bytes,
                (EXPANSION, _) => {}
                (kind, bytes) => _ = Note::read(kind, bytes)?,
            }
        }
        Ok(sizes)
    }
}

impl<'a> Iterator for Notes<'a> {
    type Item = Note<'a>;

    #[inline]
    fn next(&mut self) -> Option<Note<'a>> {
        loop {
            match self.next_field().ok()? {
                (GROWTH | ROW_BYTES | EXPANSION, _) => {}
                (kind, bytes) => return Note::read(kind, bytes).ok(),
            }
        }
    }
}

/// What spares a copy from reading the keys that a change replaces.
#[derive(Default)]
pub(super) struct SizeNotes<'a> {
    /// How much the change adds to the [size of the data](super::size). One that only creates keys
    /// leaves it out, since its effects show it.
    pub growth: Option<i64>,
    row_bytes: &'a [u8],
}

impl SizeNotes<'_> {
    /// For the head of the next effect that edits rows.
    pub fn next_row_bytes(&mut self) -> Result<Option<u64>, Malformed> {
        let mut reader = Reader(self.row_bytes);
        let number = if reader.is_empty() { 0 } else { reader.varint()? };
        self.row_bytes = reader.0;
        if number < MAX_SIZE_BYTES { Ok(number.checked_sub(1)) } else { Err(Malformed) }
    }

    /// Returns the growth. It fails if there are more sizes than collections.
    #[inline]
    pub fn finish(&self) -> Result<Option<i64>, Malformed> {
        Reader(self.row_bytes).finish().map(|()| self.growth)
    }
}

impl super::Table {
    #[inline]
    pub(crate) fn cluster_version(&self) -> &braidstream_node::ClusterVersion {
        &self.cluster_version
    }
}
