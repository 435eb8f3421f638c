//! Turns sorted entries into a run's blocks.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::Seqno;
use braidstream_replication::codec::{put_bytes, put_varint};

use super::data::Encoder;
use super::deadlines::DeadlineWriter;
use super::filter::Filter;
use super::footer::{Layout, Section};
use super::index::LONE_ROW;
use super::replaced::Replaced;
use super::{Census, DATA, Entry, Footer, INDEX, MAGIC, Run, STATE, key_hash, row_hash};
use crate::layer::RUN_BLOCK_OVERHEAD_BYTES;

/// A data block ends with the entry that takes it to this size...
pub(super) const BLOCK_BYTES: usize = 4 << 10;
/// ...or to this size once it is loaded.
pub(super) const LOADED_BLOCK_BYTES: usize = 64 << 10;
/// Each block's separator stays in memory. So before a long one, a block goes on until it has this many
/// times as much once loaded...
const BLOCK_PER_SEPARATOR: usize = 32;
/// ...unless it would pass this size.
const MAX_LOADED_BLOCK_BYTES: usize = 4 << 20;
/// An index block follows after this many entries, or when it has this size without its filter. A
/// filter of that many is built within the processor's cache.
const ENTRIES_PER_INDEX: usize = 32 << 10;
const INDEX_BYTES: usize = 256 << 10;
const FILTER_BYTES_PER_ENTRY: usize = 2;

pub struct RunWriter {
    layout: Layout,
    encoder: Encoder,
    /// What the current data block takes once loaded. `None` between blocks.
    loaded_bytes: Option<usize>,
    index: IndexWriter,
    deadlines: DeadlineWriter,
    state: Option<Vec<u8>>,
    output: Output,
}

/// Gathers one index block after another.
pub(super) struct IndexWriter {
    seed: u64,
    lines: Vec<u8>,
    hashes: Vec<u64>,
    /// The last key's hash, which seeds those of its rows.
    key_hash: u64,
    summary: Summary,
}

/// What the index says about a data block, beside its first key and its length.
#[derive(Default)]
struct Summary {
    newest: Seqno,
    earliest_deadline: Option<u64>,
    created_rows: u64,
    removed_rows: u64,
    is_lone_row: bool,
}

#[derive(Default)]
pub(super) struct Output {
    blocks: VecDeque<Vec<u8>>,
    /// What all the blocks so far take in a file.
    length: u64,
}

impl RunWriter {
    pub fn new(footer: Footer) -> Self {
        let (encoder, loaded_bytes, deadlines, state, output) = Default::default();
        let census = (footer.since == 0).then(Census::default);
        let (layout, index) =
            (Layout { footer, census, ..Layout::default() }, IndexWriter::new(footer.seed));
        Self { layout, encoder, loaded_bytes, index, deadlines, state, output }
    }

    /// Names the runs that it will lie on. Without them, expiry must look up each key that it replaces there.
    pub fn lay_over(&mut self, below: &[Arc<Run>]) {
        let seed = self.layout.footer.seed;
        let wanted = below.iter().filter(|run| run.has_deadlines() && run.footer().seed == seed);
        self.deadlines.replaced = Replaced::in_runs(wanted.cloned());
    }

    /// What the table has beside its keys, for [`Run::read_state`].
    pub fn set_state(&mut self, state: &[u8]) {
        self.state = Some(block(STATE, 0, state));
    }

    /// Entries must come in order, and a row only after its key's own entry.
    #[inline]
    pub fn push(&mut self, entry: &Entry) {
        if self.ends_block_before(entry) {
            self.end_block();
            if self.index.is_full() || self.deadlines.is_full() {
                self.end_section(false);
            }
        }
        let is_lone_row = entry.value.len() >= BLOCK_BYTES
            && entry.subkey.is_some()
            && self.loaded_bytes.is_none()
            && self.encoder.separator(entry) == entry.name();
        let loaded_bytes = self.loaded_bytes.get_or_insert_with(|| {
            self.index.start_block(self.encoder.separator(entry));
            self.encoder.start(entry.key);
            0
        });
        *loaded_bytes += entry.loaded_bytes();
        let start = self.encoder.bytes.len();
        self.encoder.push(entry);
        if entry.kind == 0 {
            let bytes = self.encoder.bytes.len() - start + FILTER_BYTES_PER_ENTRY;
            self.layout.tombstone_bytes += bytes as u64;
        }
        self.layout.census.iter_mut().for_each(|census| census.add(entry));
        self.index.add(entry, is_lone_row);
        if entry.subkey.is_none() {
            self.deadlines.add(entry, self.index.key_hash);
        }
    }

    #[inline]
    fn ends_block_before(&self, next: &Entry) -> bool {
        let Some(loaded_bytes) = self.loaded_bytes else { return false };
        let is_full = self.encoder.bytes.len() >= BLOCK_BYTES || loaded_bytes >= LOADED_BLOCK_BYTES;
        // A large value gets a block of its own, so that reading a neighbour does not read it too.
        if !is_full && next.value.len() < BLOCK_BYTES {
            return false;
        }
        let (key, subkey) = self.encoder.separator(next);
        let worthwhile_bytes = BLOCK_PER_SEPARATOR * (key.len() + subkey.map_or(0, <[u8]>::len));
        loaded_bytes.max(BLOCK_BYTES) >= worthwhile_bytes
            || loaded_bytes + next.loaded_bytes() > MAX_LOADED_BLOCK_BYTES
    }

    pub(super) fn set_key_count(&mut self, count: u64) {
        self.layout.footer.key_count = count;
    }

    /// Adds the last blocks. No entry may follow.
    pub fn finish(&mut self) {
        self.end_block();
        if !self.index.lines.is_empty() {
            self.end_section(true);
        }
        self.deadlines = DeadlineWriter::default();
        self.layout.state = self.state.take().map(|state| self.output.put(state));
        self.output.put(self.layout.to_block());
    }

    /// The next block that is complete.
    #[inline]
    pub fn take_block(&mut self) -> Option<Vec<u8>> {
        self.output.blocks.pop_front()
    }

    #[inline]
    pub fn has_block(&self) -> bool {
        !self.output.blocks.is_empty()
    }

    fn end_block(&mut self) {
        let Some(loaded_bytes) = self.loaded_bytes.take() else { return };
        let part = self.output.put(block(DATA, loaded_bytes, &self.encoder.bytes));
        self.index.end_block(part.end - part.start);
    }

    fn end_section(&mut self, is_last: bool) {
        let index = self.output.put(self.index.take_block());
        let directory = self.deadlines.end_section(&mut self.output, is_last);
        self.layout.sections.push(Section { index, directory });
    }
}

impl IndexWriter {
    pub fn new(seed: u64) -> Self {
        let (lines, hashes, key_hash, summary) = Default::default();
        Self { seed, lines, hashes, key_hash, summary }
    }

    /// Begins the line of a data block with this separator.
    pub fn start_block(&mut self, (key, subkey): (&[u8], Option<&[u8]>)) {
        put_bytes(&mut self.lines, key);
        put_varint(&mut self.lines, subkey.map_or(0, |subkey| subkey.len() as u64 + 1));
        self.lines.extend_from_slice(subkey.unwrap_or_default());
    }

    /// Lets rows of this key come without its own entry.
    pub fn resume_key(&mut self, key: &[u8]) {
        self.key_hash = key_hash(key, self.seed);
    }

    #[inline]
    pub fn add(&mut self, entry: &Entry, is_lone_row: bool) {
        let summary = &mut self.summary;
        summary.is_lone_row = is_lone_row;
        summary.newest = summary.newest.max(entry.seqno);
        summary.earliest_deadline =
            summary.earliest_deadline.into_iter().chain(entry.deadline).min();
        if let Some(subkey) = entry.subkey {
            summary.created_rows += u64::from(entry.kind != 0 && !entry.existed);
            summary.removed_rows += u64::from(entry.kind == 0 && entry.existed);
            self.hashes.push(row_hash(subkey, self.key_hash));
        } else {
            self.key_hash = key_hash(entry.key, self.seed);
            self.hashes.push(self.key_hash);
        }
    }

    /// `length` is what the data block takes in a file.
    pub fn end_block(&mut self, length: u64) {
        let Summary { newest, earliest_deadline, created_rows, removed_rows, is_lone_row } =
            take(&mut self.summary);
        let length = length + if is_lone_row { LONE_ROW } else { 0 };
        let deadline = earliest_deadline.map_or(0, |deadline| deadline.saturating_add(1));
        for number in [length, newest, deadline, created_rows, removed_rows] {
            put_varint(&mut self.lines, number);
        }
    }

    /// The line of a [gap](super::salvage), which has no length, and may have had any change up to `newest`.
    pub fn put_gap(&mut self, separator: (&[u8], Option<&[u8]>), newest: Seqno) {
        self.start_block(separator);
        self.summary.newest = newest;
        self.end_block(0);
    }

    fn is_full(&self) -> bool {
        self.hashes.len() >= ENTRIES_PER_INDEX || self.lines.len() >= INDEX_BYTES
    }

    /// The index block of the data blocks since the last one.
    pub fn take_block(&mut self) -> Vec<u8> {
        let mut body = Vec::new();
        put_bytes(&mut body, &take(&mut self.lines));
        if !self.hashes.is_empty() {
            Filter::put(&mut body, take(&mut self.hashes));
        }
        block(INDEX, 0, &body)
    }
}

pub(super) fn block(kind: u8, loaded_bytes: usize, body: &[u8]) -> Vec<u8> {
    let mut header = [MAGIC, &[kind]].concat();
    put_varint(&mut header, loaded_bytes as u64);
    [&header, body].concat()
}

impl Output {
    /// Returns the part of the run that the block takes.
    pub fn put(&mut self, block: Vec<u8>) -> Range<u64> {
        let start = self.length;
        self.length += (RUN_BLOCK_OVERHEAD_BYTES + block.len()) as u64;
        self.blocks.push_back(block);
        start..self.length
    }
}
