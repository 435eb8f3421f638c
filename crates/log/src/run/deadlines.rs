//! What a run has for expiry, so that no key need be read. The writer derives both parts from the entries.
//!
//! - The **list** has the keys that expire, in order of deadline and without their values.
//! - The **second filter** has the keys that may replace listed ones in the runs below. A key that both
//!   of a run's filters admit is in that run, with an error of 1 in 2³².
//!
//! See `journal/expiry-from-lists.md`.

use std::mem::take;
use std::ops::Range;

use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::prefetch::prefetch;
use braidstream_replication::{Malformed, Seqno};

use super::data::Encoder;
use super::filter::{Filter, second_hash};
use super::replaced::Replaced;
use super::writer::{BLOCK_BYTES, LOADED_BLOCK_BYTES, Output, block};
use super::{DEADLINES, DIRECTORY, Entry, split_header};

/// The most entries in a block of the list.
pub const MAX_LISTED_PER_BLOCK: usize = 128;
/// The writer sorts about this much at a time. Each such stretch has one block that is partly due.
const SORTED_BYTES: usize = 2 << 20;

/// A block that has keys with deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueBlock {
    /// For [`Run::read`].
    pub number: usize,
    /// None of its deadlines is before the first of these, or after the second.
    pub earliest: u64,
    pub latest: u64,
    pub newest: Seqno,
}

#[derive(Default)]
pub(super) struct DeadlineWriter {
    /// The keys of `listed`, each with its value in the list.
    bytes: Vec<u8>,
    listed: Vec<Listed>,
    /// In those of the runs below that have deadlines.
    pub replaced: Replaced,
}

struct Listed {
    deadline: u64,
    seqno: Seqno,
    at: u32,
    kind: u8,
}

impl DeadlineWriter {
    /// Takes a key's own entry.
    #[inline]
    pub fn add(&mut self, entry: &Entry, hash: u64) {
        self.replaced.add(entry.key, hash);
        let &Entry { key, seqno, deadline: Some(deadline), kind, value, .. } = entry else {
            return;
        };
        self.listed.push(Listed { deadline, seqno, at: self.bytes.len() as u32, kind });
        put_bytes(&mut self.bytes, key);
        if entry.split_head().is_some() {
            put_bytes(&mut self.bytes, value);
        } else {
            let length = (value.len() as u64).to_le_bytes();
            put_bytes(&mut self.bytes, &length[..8 - value.len().leading_zeros() as usize / 8]);
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() + size_of_val(&*self.listed) >= SORTED_BYTES
    }

    /// Puts what follows an index block, if anything. Returns the place of its directory.
    pub fn end_section(&mut self, output: &mut Output, is_last: bool) -> Option<Range<u64>> {
        let lines = if is_last || self.is_full() { self.put_list(output) } else { Vec::new() };
        let replacing = self.replaced.take_hashes();
        if lines.is_empty() && replacing.is_empty() {
            return None;
        }
        let mut body = Vec::new();
        put_bytes(&mut body, &lines);
        if !replacing.is_empty() {
            Filter::put(&mut body, replacing);
        }
        Some(output.put(block(DIRECTORY, 0, &body)))
    }

    /// Returns a line for each block.
    fn put_list(&mut self, output: &mut Output) -> Vec<u8> {
        let (bytes, mut listed) = (take(&mut self.bytes), take(&mut self.listed));
        listed.sort_unstable_by_key(|it| (it.deadline, it.at));
        let (mut rest, mut encoder, mut lines) = (&listed[..], Encoder::default(), Vec::new());
        while let Some(first) = rest.first() {
            encoder.start(&[]);
            // The keys lie in their own order, and have left the cache.
            let keys = rest.iter().take(MAX_LISTED_PER_BLOCK);
            keys.for_each(|it| prefetch(&raw const bytes[it.at as usize]));
            let (mut count, mut loaded_bytes) = (0, 0);
            for &Listed { deadline, seqno, at, kind } in rest.iter().take(MAX_LISTED_PER_BLOCK) {
                if encoder.bytes.len() >= BLOCK_BYTES || loaded_bytes >= LOADED_BLOCK_BYTES {
                    break;
                }
                let mut reader = Reader(&bytes[at as usize..]);
                let [key, value] = [(); 2].map(|()| reader.bytes().expect("it was put there"));
                let (subkey, deadline) = (None, Some(deadline));
                encoder.push(&Entry { key, subkey, seqno, deadline, kind, value, existed: false });
                (count, loaded_bytes) = (count + 1, loaded_bytes + key.len());
            }
            let own = rest.split_off(..count).expect("they were counted");
            let part = output.put(block(DEADLINES, 0, &encoder.bytes));
            let span = own[count - 1].deadline - first.deadline;
            let newest = own.iter().map(|it| it.seqno).fold(0, Seqno::max);
            for number in [part.end - part.start, first.deadline, span, newest] {
                put_varint(&mut lines, number);
            }
        }
        lines
    }
}

/// The length of a key's value, given what the list has in its place. A head is there whole.
pub(super) fn listed_value_bytes(entry: &Entry) -> usize {
    match entry.split_head() {
        Some(_) => entry.value.len(),
        None => entry.value.iter().rfold(0, |length, &byte| length << 8 | usize::from(byte)),
    }
}

/// The part that stays in memory.
#[derive(Default)]
pub(super) struct Directory {
    /// Numbered from 0, each with the part of the run that it takes.
    pub blocks: Vec<(DueBlock, Range<u64>)>,
    /// One for each index block, up to the last that has any.
    filters: Vec<Option<Filter>>,
}

impl Directory {
    /// Takes the directory block of this section, whose list must fill `part` of the run.
    pub fn push(
        &mut self,
        block: &[u8],
        section: usize,
        part: Range<u64>,
    ) -> Result<(), Malformed> {
        let Some((DIRECTORY, _, mut body)) = split_header(block) else { return Err(Malformed) };
        let (mut lines, mut offset) = (Reader(body.bytes()?), part.start);
        while !lines.is_empty() {
            let end = offset + u64::from(lines.narrow::<u32>()?);
            let (number, earliest) = (self.blocks.len(), lines.varint()?);
            let (latest, newest) = (earliest.saturating_add(lines.varint()?), lines.varint()?);
            self.blocks.push((DueBlock { number, earliest, latest, newest }, offset..end));
            offset = end;
        }
        self.blocks.shrink_to_fit();
        if !body.is_empty() {
            self.filters.resize_with(section, || None);
            self.filters.push(Some(Filter::read(body)?));
        }
        if offset == part.end { Ok(()) } else { Err(Malformed) }
    }

    /// Whether the second filter admits a key that belongs in this section.
    #[inline]
    pub fn admits(&self, section: usize, hash: u64) -> bool {
        matches!(self.filters.get(section), Some(Some(filter)) if filter.admits(second_hash(hash)))
    }

    pub fn memory_bytes(&self) -> usize {
        let filter_bytes: usize = self.filters.iter().flatten().map(Filter::memory_bytes).sum();
        size_of_val(&*self.blocks) + filter_bytes
    }
}
