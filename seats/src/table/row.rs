//! One element of a collection. It has the same bytes in memory, in a change and in a snapshot:
//!
//! `subkey, flags, value, seqno`
//!
//! The subkey follows its length, and the numbers are varints. The flags have "existed" in bit 0,
//! "is live" in bit 1, and the value's length in the rest.

use braidstream_log::run::Entry;
use braidstream_replication::codec::{Reader, varint_len};
use braidstream_replication::{Malformed, Seqno};

use crate::table::MAX_ROW_BYTES;
use crate::table::sink::Sink;

const EXISTED: u64 = 1;
const LIVE: u64 = 2;
const VALUE_LEN_SHIFT: u32 = 2;
/// About what a row's lengths and seqno take.
const ROW_OVERHEAD_BYTES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// A collection's rows are ordered by these bytes.
    pub subkey: &'a [u8],
    /// `None` if the row is deleted.
    pub value: Option<&'a [u8]>,
    /// Whether the state that this row is laid over has a live row with its subkey.
    pub existed: bool,
    /// The change that wrote it. Inside that change it is 0.
    pub seqno: Seqno,
}

impl<'a> Row<'a> {
    /// What a live row adds to the size of the data. It is the same on every copy, whatever its seqno.
    #[inline]
    pub(crate) fn size(subkey: &[u8], value_len: usize) -> usize {
        subkey.len() + value_len + ROW_OVERHEAD_BYTES
    }

    #[inline(always)]
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (subkey, flags) = (reader.bytes()?, reader.varint()?);
        let value = reader.take((flags >> VALUE_LEN_SHIFT) as usize)?;
        Ok(Self {
            subkey,
            value: (flags & LIVE != 0).then_some(value),
            existed: flags & EXISTED != 0,
            seqno: reader.varint()?,
        })
    }

    /// `None` if the entry is a key's own.
    #[inline]
    pub(crate) fn of(Entry { subkey, seqno, kind, value, existed, .. }: Entry<'a>) -> Option<Self> {
        Some(Self { subkey: subkey?, value: (kind != 0).then_some(value), existed, seqno })
    }

    /// For a row from outside the process.
    #[inline]
    pub(crate) fn checked(self) -> Result<Self, Malformed> {
        let fits = self.subkey.len() + self.value.map_or(0, <[u8]>::len) <= MAX_ROW_BYTES;
        if fits { Ok(self) } else { Err(Malformed) }
    }

    /// The rows that are laid end to end in `bytes`.
    #[inline]
    pub(crate) fn read_all(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        let mut reader = Reader(bytes);
        std::iter::from_fn(move || Self::read(&mut reader).ok())
    }

    #[inline]
    pub(crate) fn write(self, out: &mut impl Sink) {
        out.put_varint(self.subkey.len() as u64);
        out.put(self.subkey);
        out.put_varint(self.flags());
        out.put(self.value.unwrap_or_default());
        out.put_varint(self.seqno);
    }

    #[inline]
    pub(crate) fn byte_len(self) -> usize {
        let numbers = [self.subkey.len() as u64, self.flags(), self.seqno].map(varint_len);
        numbers.iter().sum::<usize>() + self.subkey.len() + self.value.map_or(0, <[u8]>::len)
    }

    #[inline]
    fn flags(self) -> u64 {
        let value = self.value.map_or(0, |value| (value.len() as u64) << VALUE_LEN_SHIFT | LIVE);
        value | if self.existed { EXISTED } else { 0 }
    }
}
