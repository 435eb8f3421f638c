//! A key's state at one seqno. Unless it is [`Large`], it has the same bytes in memory and in a
//! snapshot:
//!
//! `tag, [key length], key, seqno, [expiry], value`
//!
//! The numbers are varints. The tag has the kind in bits 0-1, "has an expiry" in bit 2, and the
//! key's length in the rest, where 31 means that the length follows.

use braidstream_replication::codec::{Reader, put_varint, varint_len};
use braidstream_replication::{Malformed, Seqno};
use triomphe::Arc;

use crate::table::large::Large;
use crate::table::raw::{BytesOr, SharedBytes, Unwritten};
use crate::table::{Fields, MAX_KEY_BYTES, MAX_VALUE_BYTES, UnixMillis};

const TOMBSTONE: u8 = 0;
const STRING: u8 = 1;
const HASH: u8 = 2;
const KIND_MASK: u8 = 3;
const HAS_EXPIRY: u8 = 4;
const KEY_LEN_SHIFT: u8 = 3;
const LONG_KEY: usize = 31;
/// A larger block has the allocator's pages to itself.
const MAX_RELOCATED_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    String(&'a [u8]),
    /// Never empty.
    Hash(Fields<'a>),
}

impl<'a> Value<'a> {
    /// For a value that was read from a change or a snapshot, or has been packed.
    #[inline]
    pub(crate) fn bytes(self) -> &'a [u8] {
        match self {
            Self::String(bytes) => bytes,
            Self::Hash(fields) => fields.as_packed().expect("a packed hash"),
        }
    }

    /// A string has no fields.
    #[inline]
    pub(crate) fn fields(self) -> Fields<'a> {
        match self {
            Self::String(_) => Fields::default(),
            Self::Hash(fields) => fields,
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

/// A key as its last change left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub key: &'a [u8],
    pub seqno: Seqno,
    /// `None` for a tombstone.
    pub entry: Option<Entry<'a>>,
}

impl<'a> Record<'a> {
    #[inline(always)]
    fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader(bytes);
        let (tag, key) = read_tag_and_key(&mut reader)?;
        let seqno = reader.varint()?;
        let expires_at = (tag & HAS_EXPIRY != 0).then(|| reader.varint()).transpose()?;
        let value = match tag & KIND_MASK {
            STRING => Some(Value::String(reader.rest())),
            HASH => Some(Value::Hash(Fields::from_packed(reader.rest()))),
            TOMBSTONE if expires_at.is_none() && reader.is_empty() => None,
            _ => return Err(Malformed),
        };
        Ok(Self { key, seqno, entry: value.map(|value| Entry { value, expires_at }) })
    }

    #[inline(always)]
    pub(crate) fn of(bytes: &'a SharedBytes) -> Self {
        Self::parse(bytes.bytes()).expect("written by Record::encode")
    }

    #[inline]
    pub(crate) fn value(self) -> Option<Value<'a>> {
        Some(self.entry?.value)
    }

    /// Parses bytes from outside the process.
    pub(crate) fn checked(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let record = Self::parse(bytes)?;
        let value = record.value();
        if let Some(Value::Hash(fields)) = value {
            Fields::checked(Value::Hash(fields).bytes())?;
        }
        let value_len = value.map_or(0, |value| value.bytes().len());
        let fits = record.key.len() <= MAX_KEY_BYTES && value_len <= MAX_VALUE_BYTES;
        if fits { Ok(record) } else { Err(Malformed) }
    }
}

#[inline]
fn read_tag_and_key<'a>(reader: &mut Reader<'a>) -> Result<(u8, &'a [u8]), Malformed> {
    let tag = reader.byte()?;
    let key = match usize::from(tag >> KEY_LEN_SHIFT) {
        LONG_KEY => reader.bytes()?,
        len => reader.take(len)?,
    };
    Ok((tag, key))
}

#[inline(always)]
fn push_varint(out: &mut Unwritten, mut value: u64) {
    while value >= 0x80 {
        out.push(&[value as u8 | 0x80]);
        value >>= 7;
    }
    out.push(&[value as u8]);
}

impl Record<'_> {
    #[inline(always)]
    pub(crate) fn encode(self) -> SharedBytes {
        let Self { key, seqno, entry } = self;
        let (kind, value) = match entry.map(|entry| entry.value) {
            None => (TOMBSTONE, &[][..]),
            Some(Value::String(bytes)) => (STRING, bytes),
            Some(value @ Value::Hash(_)) => (HASH, value.bytes()),
        };
        let expires_at = entry.and_then(|entry| entry.expires_at);
        let key_len = (key.len() >= LONG_KEY).then_some(key.len() as u64);
        let tag = kind
            | expires_at.map_or(0, |_| HAS_EXPIRY)
            | (key.len().min(LONG_KEY) as u8) << KEY_LEN_SHIFT;
        let numbers =
            key_len.map_or(0, varint_len) + varint_len(seqno) + expires_at.map_or(0, varint_len);
        SharedBytes::new(1 + numbers + key.len() + value.len(), |out| {
            out.push(&[tag]);
            key_len.inspect(|&len| push_varint(out, len));
            out.push(key);
            push_varint(out, seqno);
            expires_at.inspect(|&time| push_varint(out, time));
            out.push(value);
        })
    }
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

    #[inline]
    pub fn record(&self) -> Record<'_> {
        self.0.get().map_or_else(Large::record, Record::of)
    }

    #[inline]
    pub fn is_tombstone(&self) -> bool {
        self.head().bytes()[0] & KIND_MASK == TOMBSTONE
    }

    #[inline]
    pub fn allocated_bytes(&self) -> usize {
        self.0.get().map_or_else(Large::allocated_bytes, |bytes| bytes.bytes().len())
    }

    /// A copy in other memory, if dropping this one would help to empty a page of the allocator.
    pub fn relocated(&self) -> Option<Self> {
        (self.0.is_unique() && self.allocated_bytes() <= MAX_RELOCATED_BYTES).then(|| {
            match self.0.get() {
                Ok(bytes) => Self::small(bytes.relocated()),
                Err(large) => Self::large(Arc::new(large.relocated())),
            }
        })
    }

    /// Appends its bytes in a snapshot, after their length.
    #[inline]
    pub fn write_to(&self, out: &mut Vec<u8>) {
        let head = self.head().bytes();
        put_varint(out, (head.len() + self.as_large().map_or(0, Large::value_len)) as u64);
        out.extend_from_slice(head);
        if let Some(large) = self.as_large() {
            large.write_value(out);
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.0.prefetch();
    }

    /// Reads the length, and starts to load the rest. A request may compare the value, and the next
    /// item of this size may take over the memory.
    #[inline]
    pub fn load(&self) {
        self.head().prefetch_all();
    }
}

/// The fields of the hash that an item holds, if it is there and holds one.
pub fn fields_of(item: Option<&Item>) -> Fields<'_> {
    item.and_then(|item| item.record().value()).map(Value::fields).unwrap_or_default()
}
