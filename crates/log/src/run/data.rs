//! The entries of a data block. Each leaves out what it has in common with the one before it.
//!
//! A block starts with the key of its first entry. An entry is then
//! `flags, shared, rest, [seqno], [deadline], [value]`, where `shared` bytes of the previous key and
//! the `rest` make its key. A row keeps the previous key, and gives its subkey in that way.

use braidstream_replication::codec::{Reader, put_bytes, put_varint, varint_len};
use braidstream_replication::{MAX_CHANGE_BYTES, Malformed, Seqno};

const KIND_MASK: u8 = 3;
/// The kind of a collection's head.
const HEAD: u8 = 3;
const IS_ROW: u8 = 1 << 2;
const EXISTED: u8 = 1 << 3;
const SAME_SEQNO: u8 = 1 << 4;
const HAS_DEADLINE: u8 = 1 << 5;
const SAME_DEADLINE: u8 = 1 << 6;
const SAME_VALUE: u8 = 1 << 7;
/// The index has a key or subkey of up to this size whole, so that merges can sample it with no read.
const MAX_WHOLE_NAME_BYTES: usize = 64;

/// A key's own value, or one of its rows. They are ordered by key and then by subkey.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    /// `None` for the key's own value, which comes before its rows.
    pub subkey: Option<&'a [u8]>,
    pub seqno: Seqno,
    pub deadline: Option<u64>,
    /// 0 for a tombstone. A key has 3 if it is a collection's head. The table gives 1 and 2 their meanings.
    pub kind: u8,
    pub value: &'a [u8],
    /// Of a row: it takes the place of a live one in the runs below.
    pub existed: bool,
}

impl<'a> Entry<'a> {
    /// What entries are ordered by.
    #[inline]
    pub fn name(&self) -> (&'a [u8], Option<&'a [u8]>) {
        (self.key, self.subkey)
    }

    /// Of a key's own entry: the seqno from which the key's rows count, if it hides all those in
    /// older runs. Only a head that continues its collection does not.
    #[inline]
    pub fn generation(&self) -> Option<Seqno> {
        match self.split_head() {
            Some((_, start)) => Some(self.seqno.saturating_sub(start.checked_sub(1)?)),
            None => Some(self.seqno.saturating_add(1)),
        }
    }

    /// A head's value ends in a varint: 0, or 1 more than the age of the collection that it starts.
    #[inline]
    pub fn split_head(&self) -> Option<(&'a [u8], u64)> {
        let (_, rest) =
            self.value.split_last().filter(|_| self.kind == HEAD && self.subkey.is_none())?;
        let length = rest.iter().rposition(|&byte| byte < 0x80).map_or(0, |last| last + 1);
        let (head, start) = self.value.split_at(length);
        Some((head, Reader(start).varint().ok()?))
    }

    /// What it would take by itself.
    #[inline]
    pub(super) fn loaded_bytes(&self) -> usize {
        let numbers = 2 + varint_len(self.seqno) + self.deadline.map_or(0, varint_len);
        numbers + self.subkey.unwrap_or(self.key).len() + self.value.len()
    }
}

/// What an entry may repeat.
#[derive(Default)]
struct Previous {
    key: Vec<u8>,
    subkey: Vec<u8>,
    seqno: Seqno,
    deadline: u64,
}

#[derive(Default)]
pub(super) struct Encoder {
    pub bytes: Vec<u8>,
    previous: Previous,
    /// Where in `bytes` the previous value is.
    value: std::ops::Range<usize>,
}

impl Encoder {
    /// Starts a block, whose first entry will have this key.
    pub fn start(&mut self, key: &[u8]) {
        self.bytes.clear();
        put_bytes(&mut self.bytes, key);
        key.clone_into(&mut self.previous.key);
        self.previous.subkey.clear();
        (self.previous.seqno, self.previous.deadline, self.value) = (0, 0, 0..0);
    }

    /// That of a block which starts with this entry.
    pub fn separator<'a>(&self, entry: &Entry<'a>) -> (&'a [u8], Option<&'a [u8]>) {
        separator((&self.previous.key, &self.previous.subkey), entry)
    }

    #[inline]
    pub fn push(&mut self, entry: &Entry) {
        let Self { bytes, previous, value } = self;
        let (flags_at, mut flags) = (bytes.len(), entry.kind);
        debug_assert!(entry.kind <= KIND_MASK);
        bytes.push(0);
        match entry.subkey {
            None => put_name(bytes, &mut previous.key, entry.key),
            Some(subkey) => {
                flags |= IS_ROW | if entry.existed { EXISTED } else { 0 };
                put_name(bytes, &mut previous.subkey, subkey);
            }
        }
        flags |= put_number(bytes, &mut previous.seqno, entry.seqno, SAME_SEQNO);
        if let Some(deadline) = entry.deadline {
            flags |=
                HAS_DEADLINE | put_number(bytes, &mut previous.deadline, deadline, SAME_DEADLINE);
        }
        if bytes[value.clone()] == *entry.value {
            flags |= SAME_VALUE;
        } else {
            put_bytes(bytes, entry.value);
            *value = bytes.len() - entry.value.len()..bytes.len();
        }
        bytes[flags_at] = flags;
    }
}

/// A name that is after the previous key and subkey, and not after this entry's. It is the entry's
/// own, unless that is long.
pub(super) fn separator<'a>(
    (previous_key, previous_subkey): (&[u8], &[u8]),
    entry: &Entry<'a>,
) -> (&'a [u8], Option<&'a [u8]>) {
    let cut = |previous: &[u8], name: &'a [u8]| match name.len() > MAX_WHOLE_NAME_BYTES {
        true => name.get(..=shared_bytes(previous, name)).unwrap_or(name),
        false => name,
    };
    match entry.subkey {
        None => (cut(previous_key, entry.key), None),
        Some(subkey) => (entry.key, Some(cut(previous_subkey, subkey))),
    }
}

#[inline]
fn shared_bytes(previous: &[u8], name: &[u8]) -> usize {
    let words = previous.as_chunks::<8>().0.iter().zip(name.as_chunks::<8>().0);
    let shared = 8 * words.take_while(|(a, b)| a == b).count();
    shared + previous[shared..].iter().zip(&name[shared..]).take_while(|(a, b)| a == b).count()
}

#[inline]
fn put_name(out: &mut Vec<u8>, previous: &mut Vec<u8>, name: &[u8]) {
    let shared = shared_bytes(previous, name);
    put_varint(out, shared as u64);
    put_bytes(out, &name[shared..]);
    previous.truncate(shared);
    previous.extend_from_slice(&name[shared..]);
}

/// Returns the flag `same` if it has left the number out.
#[inline]
fn put_number(out: &mut Vec<u8>, previous: &mut u64, number: u64, same: u8) -> u8 {
    if std::mem::replace(previous, number) == number {
        return same;
    }
    put_varint(out, number);
    0
}

/// A data block's entries, decompressed.
#[derive(Clone, Copy)]
pub struct Entries<'a>(pub(super) &'a [u8]);

impl<'a> Entries<'a> {
    /// Visits them in order, until one is malformed or `visit` fails.
    #[inline]
    pub fn try_for_each(
        self,
        mut visit: impl FnMut(Entry) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let (first_key, mut decoder) = Decoder::new(self)?;
        let (mut key, mut subkey, mut loaded_bytes) = (first_key.to_vec(), Vec::new(), 0);
        while let Some((shared, rest)) = decoder.advance()? {
            let name = if decoder.has(IS_ROW) { &mut subkey } else { &mut key };
            name.truncate(shared);
            name.extend_from_slice(rest);
            let entry = decoder.entry(&key, &subkey);
            // Otherwise a small block that repeats a large value could fill all memory.
            loaded_bytes += entry.loaded_bytes();
            if loaded_bytes > MAX_CHANGE_BYTES {
                return Err(Malformed);
            }
            visit(entry)?;
        }
        Ok(())
    }

    /// The key's own entry. It puts no other key together, but only follows how much of this one each has.
    pub(super) fn find(self, key: &'a [u8]) -> Option<Entry<'a>> {
        let (first_key, mut decoder) = Decoder::new(self).ok()?;
        let (mut matched, mut length) = (shared_bytes(first_key, key), first_key.len());
        loop {
            let (shared, rest) = decoder.advance().ok()??;
            if decoder.has(IS_ROW) {
                continue;
            }
            let shared = shared.min(length);
            length = shared + rest.len();
            if shared <= matched {
                matched = shared + shared_bytes(&key[shared..], rest);
                if matched == key.len() && matched == length {
                    return Some(decoder.entry(key, &[]));
                }
            }
        }
    }
}

/// Has all of the current entry but its name.
struct Decoder<'a> {
    reader: Reader<'a>,
    flags: u8,
    seqno: Seqno,
    deadline: u64,
    value: &'a [u8],
}

impl<'a> Decoder<'a> {
    /// With the key that the block starts with.
    #[inline(always)]
    fn new(entries: Entries<'a>) -> Result<(&'a [u8], Self), Malformed> {
        let mut reader = Reader(entries.0);
        Ok((reader.bytes()?, Self { reader, flags: 0, seqno: 0, deadline: 0, value: &[] }))
    }

    /// Returns how much the next entry's name shares with the one before, and the rest of it.
    #[inline(always)]
    fn advance(&mut self) -> Result<Option<(usize, &'a [u8])>, Malformed> {
        let Ok(flags) = self.reader.byte() else { return Ok(None) };
        self.flags = flags;
        let name = (self.reader.narrow()?, self.reader.bytes()?);
        if !self.has(SAME_SEQNO) {
            self.seqno = self.reader.varint()?;
        }
        if self.has(HAS_DEADLINE) && !self.has(SAME_DEADLINE) {
            self.deadline = self.reader.varint()?;
        }
        if !self.has(SAME_VALUE) {
            self.value = self.reader.bytes()?;
        }
        Ok(Some(name))
    }

    #[inline(always)]
    fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline(always)]
    fn entry<'e>(&self, key: &'e [u8], subkey: &'e [u8]) -> Entry<'e>
    where
        'a: 'e,
    {
        Entry {
            key,
            subkey: self.has(IS_ROW).then_some(subkey),
            seqno: self.seqno,
            deadline: self.has(HAS_DEADLINE).then_some(self.deadline),
            kind: self.flags & KIND_MASK,
            value: self.value,
            existed: self.has(EXISTED),
        }
    }
}
