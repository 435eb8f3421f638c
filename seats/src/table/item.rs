//! A key's state at one seqno. Unless it is [`Large`], it has the same bytes in memory and in a
//! snapshot:
//!
//! `tag, [key length], key, seqno, [expiry], value`
//!
//! The numbers are varints. The tag has the kind in bits 0-1, "has an expiry" in bit 2, and the
//! key's length in the rest, where 31 means that the length follows. A collection's value is
//! its head in memory, and its [`RowEdits`] in a snapshot.

use arrayvec::ArrayVec;
use braidstream_log::run;
use braidstream_replication::codec::{Reader, put_bytes, put_varint, varint_len};
use braidstream_replication::{Malformed, Seqno};
use triomphe::Arc;

use crate::table::disk::Disk;
use crate::table::large::{Large, Rows};
use crate::table::raw::{BytesOr, SharedBytes};
use crate::table::sink::Sink;
use crate::table::size::key_size;
use crate::table::{
    Collection, Effect, Fields, Head, Kind, MAX_KEY_BYTES, MAX_VALUE_BYTES, RowEdits, UnixMillis,
};

const TOMBSTONE: u8 = 0;
const STRING: u8 = 1;
const HASH: u8 = 2;
const COLLECTION: u8 = 3;
const KIND_MASK: u8 = 3;
const HAS_EXPIRY: u8 = 4;
const KEY_LEN_SHIFT: u8 = 3;
const LONG_KEY: usize = 31;
/// No head starts with it, since it is no [`Kind`].
const OWN_EXPIRY: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    String(&'a [u8]),
    /// A hash that is packed into one value. It is never empty.
    Hash(Fields<'a>),
    /// No effect has one: its rows come as [`Effect::EditRows`].
    Collection(Collection<'a>),
}

impl<'a> Value<'a> {
    /// What kind of collection it is, or would be if it were not packed.
    #[inline]
    pub fn kind(self) -> Option<Kind> {
        match self {
            Self::String(_) => None,
            Self::Hash(_) => Some(Kind::Hash),
            Self::Collection(collection) => Some(collection.head.kind),
        }
    }

    /// Whether commands must take its key for absent.
    #[inline]
    pub fn is_hidden(self) -> bool {
        self.kind().is_some_and(|kind| !kind.is_finished())
    }

    /// What it adds to the size of the data, if that is recorded.
    #[inline]
    pub(crate) fn size(self) -> Option<usize> {
        match self {
            Self::Collection(rows) => rows.head.row_bytes.map(|bytes| bytes as usize),
            _ => Some(self.bytes().len()),
        }
    }

    /// Its bytes, unless it is kept as rows.
    #[inline]
    pub(crate) fn bytes(self) -> &'a [u8] {
        match self {
            Self::String(bytes) | Self::Hash(Fields(bytes)) => bytes,
            Self::Collection(_) => &[],
        }
    }
}

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub value: Value<'a>,
    /// The last millisecond in which the key exists.
    pub expires_at: Option<UnixMillis>,
}

impl Entry<'_> {
    /// The earliest deadline of the key or of a field.
    #[inline]
    pub(crate) fn first_deadline(self) -> Option<UnixMillis> {
        match self.value {
            Value::Collection(rows) => {
                rows.head.first_deadline().into_iter().chain(self.expires_at).min()
            }
            _ => self.expires_at,
        }
    }
}

/// A key as its last change left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record<'a> {
    pub key: &'a [u8],
    pub seqno: Seqno,
    /// `None` for a tombstone.
    pub entry: Option<Entry<'a>>,
}

/// A record whose value is not parsed.
#[derive(Clone, Copy)]
pub(crate) struct RawRecord<'a> {
    pub kind: u8,
    pub key: &'a [u8],
    pub seqno: Seqno,
    pub expires_at: Option<UnixMillis>,
    pub value: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub(crate) fn of(bytes: &'a SharedBytes) -> Self {
        RawRecord::of(bytes).record()
    }

    #[inline]
    pub(crate) fn value(self) -> Option<Value<'a>> {
        Some(self.entry?.value)
    }

    /// A collection's rows are left out.
    #[inline(always)]
    pub(crate) fn encode(self) -> SharedBytes {
        let (Self { key, seqno, entry }, mut head) =
            (self, ArrayVec::<u8, { Head::MAX_BYTES }>::new());
        let value = match self.value() {
            None => &[][..],
            Some(Value::String(bytes) | Value::Hash(Fields(bytes))) => bytes,
            Some(Value::Collection(collection)) => {
                collection.head.write(&mut head);
                &head[..]
            }
        };
        let expires_at = entry.and_then(|entry| entry.expires_at);
        let raw = RawRecord { kind: kind_of(self.value()), key, seqno, expires_at, value };
        SharedBytes::new(
            raw.byte_len(),
            #[inline(always)]
            |out| raw.write(out),
        )
    }
}

#[inline(always)]
pub(crate) fn kind_of(value: Option<Value>) -> u8 {
    match value {
        None => TOMBSTONE,
        Some(Value::String(_)) => STRING,
        Some(Value::Hash(_)) => HASH,
        Some(Value::Collection(_)) => COLLECTION,
    }
}

#[cold]
fn stored_head(bytes: &[u8]) -> Head {
    Head::read(&mut Reader(bytes)).expect("written by Record::encode")
}

/// An entry's deadline is the first of its key and its fields, so that the run's index leads to either.
/// A head with deadlines therefore follows [`OWN_EXPIRY`] and the key's own: 8 bytes, all ones for none.
impl<'a> From<run::Entry<'a>> for RawRecord<'a> {
    #[inline]
    fn from(run::Entry { key, seqno, deadline, kind, value, .. }: run::Entry<'a>) -> Self {
        if kind == COLLECTION
            && let [OWN_EXPIRY, rest @ ..] = value
            && let Some((own, value)) = rest.split_first_chunk()
        {
            let expires_at = Some(u64::from_be_bytes(*own)).filter(|&time| time != u64::MAX);
            return Self { kind, key, seqno, expires_at, value };
        }
        Self { kind, key, seqno, expires_at: deadline, value }
    }
}

impl<'a> RawRecord<'a> {
    pub fn collection(
        key: &'a [u8],
        seqno: Seqno,
        expires_at: Option<UnixMillis>,
        edits: &'a [u8],
    ) -> Self {
        Self { kind: COLLECTION, key, seqno, expires_at, value: edits }
    }

    /// A collection's head as a run has it. `buffer` holds its value if that differs.
    pub fn head_in_run(self, buffer: &'a mut Vec<u8>) -> run::Entry<'a> {
        let Self { kind, key, seqno, expires_at, mut value } = self;
        if Head::has_deadlines(value) {
            *buffer =
                [&[OWN_EXPIRY][..], &expires_at.unwrap_or(u64::MAX).to_be_bytes(), value].concat();
            value = buffer;
        }
        let deadline = self.record().entry.and_then(Entry::first_deadline);
        run::Entry { key, subkey: None, seqno, deadline, kind, value, existed: false }
    }

    /// For one that this node has written. A collection's rows are left out.
    #[inline(always)]
    pub fn record(self) -> Record<'a> {
        let Self { kind, key, seqno, expires_at, value } = self;
        let value = match kind {
            STRING => Some(Value::String(value)),
            HASH => Some(Value::Hash(Fields(value))),
            TOMBSTONE => None,
            _ => Some(Value::Collection(Collection::without_rows(stored_head(value)))),
        };
        Record { key, seqno, entry: value.map(|value| Entry { value, expires_at }) }
    }

    /// For one from a run of this node, if it is a collection's head.
    pub fn row_edits(self) -> Option<RowEdits<'a>> {
        (self.kind == COLLECTION).then_some(RowEdits::new(self.value))
    }

    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, key) = read_tag_and_key(&mut reader)?;
        let seqno = reader.long_varint()?;
        let expires_at = if tag & HAS_EXPIRY != 0 { Some(reader.long_varint()?) } else { None };
        Ok(Self { kind: tag & KIND_MASK, key, seqno, expires_at, value: reader.rest() })
    }

    #[inline(always)]
    pub fn of(bytes: &'a SharedBytes) -> Self {
        Self::parse(bytes.bytes()).expect("written by Record::encode")
    }

    /// Checks a record from outside the process, and gives what it does to its key.
    #[inline]
    pub fn effect(self) -> Result<Effect<'a>, Malformed> {
        let Self { kind, key, expires_at, value, .. } = self;
        let put = |value| Effect::Put { key, entry: Entry { value, expires_at } };
        Ok(match kind {
            _ if key.len() > MAX_KEY_BYTES => return Err(Malformed),
            COLLECTION => Effect::EditRows { key, edits: RowEdits::checked(value)?, expires_at },
            _ if value.len() > MAX_VALUE_BYTES => return Err(Malformed),
            STRING => put(Value::String(value)),
            HASH => put(Value::Hash(Fields::checked(value)?)),
            TOMBSTONE if expires_at.is_none() && value.is_empty() => Effect::Delete { key },
            _ => return Err(Malformed),
        })
    }

    /// Appends its bytes in a snapshot, after their length.
    #[inline]
    pub fn append_to(self, out: &mut Vec<u8>) {
        put_varint(out, self.byte_len() as u64);
        self.write(out);
    }

    #[inline(always)]
    fn long_key_len(self) -> Option<u64> {
        (self.key.len() >= LONG_KEY).then_some(self.key.len() as u64)
    }

    #[inline(always)]
    pub(crate) fn byte_len(self) -> usize {
        let numbers = self.long_key_len().map_or(0, varint_len)
            + varint_len(self.seqno)
            + self.expires_at.map_or(0, varint_len);
        1 + numbers + self.key.len() + self.value.len()
    }

    #[inline(always)]
    fn write(self, out: &mut impl Sink) {
        let tag = self.kind
            | self.expires_at.map_or(0, |_| HAS_EXPIRY)
            | (self.key.len().min(LONG_KEY) as u8) << KEY_LEN_SHIFT;
        out.put(&[tag]);
        self.long_key_len().inspect(|&len| out.put_varint(len));
        out.put(self.key);
        out.put_varint(self.seqno);
        if let Some(time) = self.expires_at {
            out.put_varint(time);
        }
        out.put(self.value);
    }
}

#[inline(always)]
fn read_tag_and_key<'a>(reader: &mut Reader<'a>) -> Result<(u8, &'a [u8]), Malformed> {
    let tag = reader.byte()?;
    let key = match usize::from(tag >> KEY_LEN_SHIFT) {
        LONG_KEY => reader.bytes()?,
        len => reader.take(len)?,
    };
    Ok((tag, key))
}

/// A [`Record`], shared between a table and its snapshots and forks.
#[derive(Clone)]
pub struct Item(BytesOr<Large>);

impl Item {
    #[inline]
    pub fn small(bytes: SharedBytes) -> Self {
        Self(BytesOr::from_bytes(bytes))
    }

    pub fn large(large: Arc<Large>) -> Self {
        Self(BytesOr::from_arc(large))
    }

    #[inline]
    pub fn as_large(&self) -> Option<&Large> {
        self.0.get().err()
    }

    pub fn into_large(self) -> Option<Arc<Large>> {
        self.0.into_inner().err()
    }

    /// The record, without the value if that is large.
    #[inline]
    pub fn head(&self) -> &SharedBytes {
        self.0.get().unwrap_or_else(Large::head)
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        read_tag_and_key(&mut Reader(self.head().bytes())).expect("written by Record::encode").1
    }

    /// A collection's rows on disk are left out.
    #[inline]
    pub fn record(&self) -> Record<'_> {
        self.0.get().map_or_else(Large::record, Record::of)
    }

    /// For an item that may be staged, and so may have only the rows that changed.
    #[inline(always)]
    pub fn record_over<'a>(
        &'a self,
        committed: impl FnOnce() -> Option<&'a Self>,
        disk: Option<&'a Disk>,
    ) -> Record<'a> {
        match self.0.get() {
            Ok(bytes) => Record::of(bytes),
            Err(large) => large.record_over(committed(), disk),
        }
    }

    /// A collection's value is only its head.
    #[inline]
    pub fn raw(&self) -> RawRecord<'_> {
        let mut raw = RawRecord::of(self.head());
        if let Some(Value::String(value)) = self.as_large().and_then(|it| it.record().value()) {
            raw.value = value;
        }
        raw
    }

    /// The rows of a committed collection.
    #[inline]
    pub fn rows(&self) -> Option<&Rows> {
        self.as_large()?.committed_rows()
    }

    #[inline]
    pub fn is_tombstone(&self) -> bool {
        self.head().bytes()[0] & KIND_MASK == TOMBSTONE
    }

    #[inline]
    pub fn allocated_bytes(&self) -> usize {
        self.0.get().map_or_else(Large::allocated_bytes, |bytes| bytes.bytes().len())
    }

    /// Its [size as data](super::size) if it is live, and about what a run that follows this seqno
    /// would have of it.
    #[inline(always)]
    pub fn sizes(&self, seqno: Option<Seqno>) -> (usize, usize) {
        let (head, large) = (RawRecord::of(self.head()), self.as_large());
        let unimaged_bytes = match self.rows() {
            _ if Some(head.seqno) <= seqno => 0,
            Some(rows) => self.head().bytes().len() + rows.unimaged_bytes(),
            None => self.allocated_bytes(),
        };
        (key_size(head.key, large.map_or(head.value.len(), Large::value_bytes)), unimaged_bytes)
    }

    /// A copy in other memory, if dropping this one would help to empty a page of the allocator.
    pub fn relocated(&self) -> Option<Self> {
        match self.0.get() {
            Ok(bytes) => bytes.is_worth_relocating().then(|| Self::small(bytes.relocated())),
            Err(large) => self.0.is_unique().then(|| Self::large(Arc::new(large.relocated()))),
        }
    }

    /// Appends its bytes in a snapshot, after their length. It must not be a collection.
    #[inline]
    pub fn append_to(&self, out: &mut Vec<u8>) {
        match self.0.get() {
            Ok(bytes) => put_bytes(out, bytes.bytes()),
            Err(_) => self.raw().append_to(out),
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.0.prefetch();
    }

    /// Reads the length, and starts to load the rest.
    #[inline]
    pub fn load(&self) {
        self.head().prefetch_all();
    }
}
