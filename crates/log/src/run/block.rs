//! A data block, decoded so that its entries can be searched.

use braidstream_replication::{Malformed, Seqno};

use super::{Block, DEADLINES, Entries, Entry, split_header};

/// The names get this fraction more at once, or the first would double a large value's buffer.
const BYTES_PER_SPARE: usize = 64;

/// The entries of one block, in order. In a block of [deadlines](super::deadlines) that is not by name.
#[derive(Default)]
pub struct DataBlock {
    /// The block as it was encoded, which has the values, and then the names in full.
    bytes: Vec<u8>,
    entries: Vec<Decoded>,
}

struct Decoded {
    key: Span,
    /// Only if `is_row`.
    subkey: Span,
    value: Span,
    seqno: Seqno,
    /// Only if `has_deadline`.
    deadline: u64,
    /// How many rows the block creates up to and with this entry, less those that it removes.
    net_rows: i32,
    kind: u8,
    is_row: bool,
    has_deadline: bool,
    existed: bool,
}

/// A start and a length.
type Span = (u32, u32);

impl Decoded {
    #[inline]
    fn new(entry: &Entry, [key, subkey, value]: [Span; 3], net_rows: i32) -> Self {
        let &Entry { seqno, deadline, kind, existed, .. } = entry;
        let (is_row, has_deadline) = (entry.subkey.is_some(), deadline.is_some());
        let deadline = deadline.unwrap_or(0);
        Self { key, subkey, value, seqno, deadline, net_rows, kind, is_row, has_deadline, existed }
    }
}

impl DataBlock {
    /// It takes no more memory than it needs. Counting first costs far less than growing and shrinking.
    pub(super) fn new(block: &[u8]) -> Result<Self, Malformed> {
        let mut buffer = Vec::new();
        let encoded = entries_in(block, &mut buffer)?;
        let (mut count, mut length) = (0, encoded.0.len());
        encoded.try_for_each(|Entry { key, subkey, .. }| {
            let shares_key = count > 0 && subkey.is_some();
            length += subkey.map_or(0, <[u8]>::len) + if shares_key { 0 } else { key.len() };
            count += 1;
            Ok(())
        })?;
        let mut this =
            Self { bytes: Vec::with_capacity(length), entries: Vec::with_capacity(count) };
        this.fill(encoded).map(|()| this)
    }

    /// Replaces the contents, and keeps the allocations.
    pub fn decode(&mut self, block: &[u8]) -> Result<(), Malformed> {
        let mut buffer = Vec::new();
        self.entries.clear();
        let encoded = entries_in(block, &mut buffer)?;
        self.bytes.clear();
        self.bytes.reserve(encoded.0.len() + encoded.0.len() / BYTES_PER_SPARE);
        self.fill(encoded)
    }

    fn fill(&mut self, encoded: Entries) -> Result<(), Malformed> {
        let Self { bytes, entries } = self;
        bytes.extend_from_slice(encoded.0);
        let mut put = |name: &[u8]| {
            bytes.extend_from_slice(name);
            ((bytes.len() - name.len()) as u32, name.len() as u32)
        };
        encoded.try_for_each(|entry @ Entry { key, subkey, kind, value, existed, .. }| {
            let same_key = entries.last().filter(|_| subkey.is_some()).map(|last| last.key);
            let value_at = value.first().and_then(|first| encoded.0.element_offset(first));
            let added =
                if subkey.is_some() { i32::from(kind != 0) - i32::from(existed) } else { 0 };
            let (key, subkey) =
                (same_key.unwrap_or_else(|| put(key)), put(subkey.unwrap_or_default()));
            let value = (value_at.unwrap_or(0) as u32, value.len() as u32);
            let net_rows = entries.last().map_or(0, |last| last.net_rows) + added;
            entries.push(Decoded::new(&entry, [key, subkey, value], net_rows));
            Ok(())
        })?;
        if entries.is_empty() { Err(Malformed) } else { Ok(()) }
    }

    /// Appends a copy of a key's own entry. [`Self::search`] works only if they come in order.
    pub(super) fn push_key(&mut self, entry: Entry) {
        let (start, [key, value]) = (self.bytes.len() as u32, [entry.key, entry.value]);
        self.bytes.reserve(key.len() + value.len());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        let (key, value) =
            ((start, key.len() as u32), (start + key.len() as u32, value.len() as u32));
        self.entries.push(Decoded::new(&entry, [key, (0, 0), value], 0));
    }

    /// Frees its first entry's value, which then reads as empty, and all other entries.
    pub(super) fn keep_only_first_name(&mut self) {
        let (key, subkey) = self.entry(0).name();
        let names = [key, subkey.unwrap_or_default()];
        let [key, subkey] = names.map(|name| name.len() as u32);
        self.bytes = names.concat();
        self.entries = vec![Decoded {
            key: (0, key),
            subkey: (key, subkey),
            value: (0, 0),
            ..self.entries[0]
        }];
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// No block of a run is.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn entry(&self, index: usize) -> Entry<'_> {
        self.expand(&self.entries[index])
    }

    /// `None` past the last entry.
    #[inline]
    pub(super) fn name(&self, index: usize) -> Option<(&[u8], Option<&[u8]>)> {
        let entry = self.entries.get(index)?;
        Some((self.span(entry.key), entry.is_row.then(|| self.span(entry.subkey))))
    }

    /// How many rows the entries before this one create, less those that they remove.
    #[inline]
    pub fn rows_before(&self, index: usize) -> i64 {
        self.entries[..index].last().map_or(0, |last| last.net_rows.into())
    }

    /// How many entries come before the first for which `is_before` is false.
    #[inline]
    pub fn partition_point(&self, mut is_before: impl FnMut(Entry) -> bool) -> usize {
        self.entries.partition_point(|entry| is_before(self.expand(entry)))
    }

    /// Where the entry is, or else where it would be.
    #[inline]
    pub fn search(&self, key: &[u8], subkey: Option<&[u8]>) -> Result<usize, usize> {
        self.entries.binary_search_by(|entry| self.expand(entry).name().cmp(&(key, subkey)))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.entries.capacity() * size_of::<Decoded>()
    }

    #[inline]
    fn span(&self, (start, length): Span) -> &[u8] {
        &self.bytes[start as usize..][..length as usize]
    }

    #[inline]
    fn expand(&self, entry: &Decoded) -> Entry<'_> {
        let bytes = |span| self.span(span);
        Entry {
            key: bytes(entry.key),
            subkey: entry.is_row.then(|| bytes(entry.subkey)),
            seqno: entry.seqno,
            deadline: entry.has_deadline.then_some(entry.deadline),
            kind: entry.kind,
            value: bytes(entry.value),
            existed: entry.existed,
        }
    }
}

fn entries_in<'a>(block: &'a [u8], buffer: &'a mut Vec<u8>) -> Result<Entries<'a>, Malformed> {
    match (Block::read(block, buffer)?, split_header(block)) {
        (Block::Data(entries), _) => Ok(entries),
        (_, Some((DEADLINES, _, body))) => Ok(Entries(body.0)),
        _ => Err(Malformed),
    }
}
