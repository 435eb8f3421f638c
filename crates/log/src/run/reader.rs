//! A run in its file, of which memory has only the index and the filters.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use braidstream_replication::{Malformed, Seqno};
use parking_lot::Mutex;

use super::deadlines::{Directory, listed_value_bytes};
use super::footer::{Layout, Section};
use super::index::{Index, Name};
use super::requests::Requests;
use super::salvage::salvage;
use super::{Census, DataBlock, DueBlock, Entry, Filter, Footer, Line, split_header};
use crate::files::{Files, is_damage};
use crate::layer::{Layer, RUN_BLOCK_OVERHEAD_BYTES, Records, is_intact_run_block};
use crate::outline::{MAX_ENTRIES_BYTES, Outline};

/// A block could not be read. Its run [is damaged](Run::is_damaged) from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block of a checkpoint file cannot be read")]
pub struct BadBlock;

/// Its file is neither reused nor removed while it lives.
pub struct Run {
    pub(super) index: Index,
    /// `None` if it is from before format 6, or the start could not read all of that or of the index.
    directory: Option<Directory>,
    /// Whether it has a state that the start could read.
    has_state: bool,
    id: u64,
    footer: Footer,
    tombstone_bytes: u64,
    /// Each manifest and each plan of merges asks every run for it.
    memory_bytes: usize,
    /// These two are for its [`Outline`].
    footer_block: Vec<u8>,
    entries_around: OnceLock<Vec<u8>>,
    pub(crate) layer: Layer,
    /// Where it starts in its file.
    start: u64,
    pub(super) files: Arc<Files>,
    /// Of the stack that ends with it.
    pub(super) requests: Requests,
    has_lost_index: bool,
    is_damaged: AtomicBool,
    failed_lookups: Mutex<BTreeSet<usize>>,
}

impl Run {
    /// Reads the footer and the index blocks of a layer's run.
    pub(crate) fn open(
        files: &Arc<Files>,
        layer: Layer,
        outline: Option<Outline>,
    ) -> io::Result<Arc<Self>> {
        match Self::read_index(files, layer, outline, false) {
            Err(error) if is_damage(&error) => {
                // The parity gives back one bad sector with its keys, which salvaging would give up.
                files.restore_sector(layer)?;
                Self::read_index(files, layer, outline, true)
            }
            result => result,
        }
    }

    fn read_index(
        files: &Arc<Files>,
        layer: Layer,
        outline: Option<Outline>,
        salvages: bool,
    ) -> io::Result<Arc<Self>> {
        let footer_block = read_footer(files, layer, outline.map(|it| it.footer))?;
        let Layout { footer, sections, state, lists_deadlines, .. } =
            Layout::read(&footer_block).map_err(invalid)?;
        let (start, mut buffer) = (layer.run_offset(), Vec::new());
        let mut read = |part: &Range<u64>| match read_block(
            files,
            layer.file,
            start + part.start..start + part.end,
            &mut buffer,
        ) {
            Err(error) if salvages && is_damage(&error) => Ok(None),
            block => block.map(|block| Some(block.to_vec())),
        };
        let (mut index, mut data_at, mut has_lost_index) = (Index::default(), 0, false);
        let mut directory = lists_deadlines.then(Directory::default);
        for (number, Section { index: place, directory: last }) in sections.iter().enumerate() {
            let (block, data) = (read(place)?, data_at..place.start);
            match block.as_deref().or_else(|| outline?.index) {
                Some(block) => index.push(block, data).map_err(invalid)?,
                None => salvage((files, layer), footer, data, &mut index)?,
            }
            has_lost_index |= block.is_none();
            if let Some((last, whole)) = last.as_ref().zip(directory.as_mut()) {
                match read(last)? {
                    Some(it) => whole.push(&it, number, place.end..last.start).map_err(invalid)?,
                    None => directory = None,
                }
            }
            data_at = last.as_ref().unwrap_or(place).end;
        }
        let has_state = state.as_ref().map(read).transpose()?.flatten().is_some();
        // A list would name keys that the gaps have taken.
        let directory = directory.filter(|_| !has_lost_index);
        let mut run = Self::new(files, layer, footer_block, (index, directory, has_state));
        run.has_lost_index = has_lost_index;
        Ok(Arc::new(run))
    }

    fn new(
        files: &Arc<Files>,
        layer: Layer,
        footer_block: Vec<u8>,
        (mut index, directory, has_state): (Index, Option<Directory>, bool),
    ) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        files.pin(layer.file);
        index.shrink_to_fit();
        let Layout { footer, tombstone_bytes, .. } =
            Layout::read(&footer_block).expect("it was checked");
        let (start, id) = (layer.run_offset(), NEXT_ID.fetch_add(1, Relaxed));
        let directory_bytes = directory.as_ref().map_or(0, Directory::memory_bytes);
        Self {
            memory_bytes: size_of::<Self>() + index.memory_bytes() + directory_bytes,
            index,
            directory,
            has_state,
            id,
            footer,
            tombstone_bytes,
            footer_block,
            entries_around: OnceLock::new(),
            layer,
            start,
            files: Arc::clone(files),
            requests: Requests::default(),
            is_damaged: false.into(),
            failed_lookups: Mutex::default(),
            has_lost_index: false,
        }
    }

    /// No other run in this process has it.
    #[inline]
    pub fn id(&self) -> u64 {
        self.id
    }

    #[inline]
    pub fn footer(&self) -> Footer {
        self.footer
    }

    /// What the table had beside its keys. `None` if it gave nothing, or the start could not read that.
    ///
    /// It waits for the disk. A state can take megabytes, and only a start or a merge needs it.
    pub fn read_state(&self) -> Result<Option<Vec<u8>>, BadBlock> {
        let layout = Layout::read(&self.footer_block).expect("it was checked");
        let Some(Range { start, end }) = layout.state.filter(|_| self.has_state) else {
            return Ok(None);
        };
        let part = self.start + start..self.start + end;
        read_block(&self.files, self.layer.file, part, &mut Vec::new())
            .map(state_in)
            .map_err(|error| self.fail(error))
    }

    /// `None` unless it has all of its table, and was written since data folders have format 7.
    pub fn census(&self) -> Option<Census> {
        Layout::read(&self.footer_block).ok()?.census
    }

    /// Whether it was written before data folders had format 6.
    pub fn has_old_layout(&self) -> bool {
        Layout::read(&self.footer_block).is_ok_and(|layout| !layout.lists_deadlines)
    }

    /// Without its index.
    pub(crate) fn outline(&self) -> Outline<'_> {
        let entries = self.entries_around.get().map(Vec::as_slice);
        Outline { footer: &self.footer_block, entries, index: None }
    }

    /// If it has only one.
    pub(crate) fn index_block(&self) -> Option<Vec<u8>> {
        self.index.only_block()
    }

    /// Takes all the entries before and after it in its layer, as one batch.
    pub(crate) fn note_entries_around(&self, batch: Vec<u8>) {
        if batch.len() <= MAX_ENTRIES_BYTES {
            _ = self.entries_around.set(batch);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// What its entries would take with nothing shared or compressed.
    pub fn loaded_bytes(&self) -> u64 {
        self.layer.raw_bytes
    }

    /// About how many keys, rows and tombstones it has. Each takes 18 bits of a filter, or a few more.
    pub fn entry_count(&self) -> u64 {
        self.index.filter_bytes() as u64 * 8 / 18
    }

    /// What it takes on disk.
    pub fn stored_bytes(&self) -> u64 {
        self.layer.length
    }

    /// About what its tombstones after this seqno take on disk, if they are spread evenly over its
    /// seqnos. Runs from before format 5 do not say, and give 0.
    pub fn tombstone_bytes_after(&self, after: Seqno) -> u64 {
        let Footer { since, seqno, purged, .. } = self.footer;
        let span = seqno.saturating_sub(if since == 0 { purged } else { since });
        let later = u128::from(seqno.saturating_sub(after).min(span));
        (u128::from(self.tombstone_bytes) * later / u128::from(span.max(1))) as u64
    }

    /// Whether any read of it has failed.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(SeqCst)
    }

    pub fn block_count(&self) -> usize {
        self.index.block_count()
    }

    /// The one block that may have the entry. `hash` is its [`key_hash`](super::key_hash), or for a
    /// row its [`row_hash`](super::row_hash).
    ///
    /// A [gap](super::salvage) stands for all of a collection that reaches into it, since its rows
    /// can then be neither counted nor ranked.
    #[inline]
    pub fn find(&self, key: &[u8], subkey: Option<&[u8]>, hash: u64) -> Option<usize> {
        let sound = || self.index.admitting((key, subkey), hash).map(|_| self.seek(key, subkey));
        self.index.gap_of(key).or_else(sound)
    }

    /// A filter that admits all that [`Self::find`] finds, if one does.
    pub fn only_filter(&self) -> Option<&Filter> {
        self.index.only_filter()
    }

    /// Starts to load the part of a filter that [`Self::find`] will read for the key.
    pub fn prefetch_filter(&self, key: &[u8], hash: u64) {
        self.index.filter(self.index.section_of((key, None))).inspect(|it| it.prefetch(hash));
    }

    /// Whether it has an entry for the key, if its filters can tell. A no is certain, and a yes is
    /// wrong for 1 absent key in 2³².
    #[inline]
    pub fn has_key(&self, key: &[u8], hash: u64) -> Option<bool> {
        if self.index.gap_of(key).is_some() {
            return None;
        }
        let Some(section) = self.index.admitting((key, None), hash) else { return Some(false) };
        self.directory.as_ref()?.admits(section, hash).then_some(true)
    }

    pub fn has_deadlines(&self) -> bool {
        self.index.has_deadlines()
    }

    /// Blocks that have each of its keys with a deadline once. They are those of its
    /// [list](super::deadlines), which are numbered after the data blocks, or else data blocks.
    pub fn due_blocks(&self) -> Vec<DueBlock> {
        let count = self.block_count();
        let listed = |&(it, _): &(DueBlock, _)| DueBlock { number: count + it.number, ..it };
        let unlisted = |number| {
            let Line { earliest_deadline, newest, .. } = self.line(number);
            Some(DueBlock { number, earliest: earliest_deadline?, latest: u64::MAX, newest })
        };
        match &self.directory {
            Some(directory) => directory.blocks.iter().map(listed).collect(),
            None => (0..count).filter_map(unlisted).collect(),
        }
    }

    /// The length of the value of an entry from one of the [due blocks](Self::due_blocks).
    #[inline]
    pub fn value_bytes(&self, entry: &Entry) -> usize {
        if self.directory.is_some() { listed_value_bytes(entry) } else { entry.value.len() }
    }

    /// The last block whose separator is not after this name, or else 0.
    pub fn seek(&self, key: &[u8], subkey: Option<&[u8]>) -> usize {
        self.index.seek((key, subkey))
    }

    pub fn line(&self, block: usize) -> Line<'_> {
        self.index.line(block).0
    }

    /// No entry of the block comes before the first of these, and each comes before the second.
    pub(super) fn name_range(&self, block: usize) -> (Name<'_>, Option<Name<'_>>) {
        let name = |block| (self.line(block).key, self.line(block).subkey);
        (name(block), (block + 1 < self.block_count()).then(|| name(block + 1)))
    }

    /// The block that is about this far into the run.
    pub(crate) fn block_at(&self, offset: u64) -> Option<usize> {
        self.index.block_at(offset)
    }

    /// It never waits for the disk. It finds a block for as long as anybody holds it.
    pub fn cached(&self, block: usize) -> Option<Arc<DataBlock>> {
        self.files.cache.get((self.layer.file, self.part(block).start))
    }

    /// Waits for the disk, unless the block is cached.
    pub fn read(&self, block: usize) -> Result<Arc<DataBlock>, BadBlock> {
        let (file, part) = (self.layer.file, self.part(block));
        let mut buffer = Vec::new();
        let (files, data_block) = (&self.files, (block < self.block_count()).then_some(block));
        files.cache.get_or_read((file, part.start), || {
            files.block_reads.fetch_add(1, Relaxed);
            files
                .read_kept(file, part.clone(), &mut buffer)
                .and_then(|at| check_block(&buffer[at..], file, part))
                .and_then(|block| DataBlock::new(block).map(Arc::new).map_err(invalid))
                .inspect_err(|_| self.failed_lookups.lock().extend(data_block))
                .map_err(|error| self.fail(error))
        })
    }

    /// The data blocks for which [`Self::read`] has failed.
    pub(super) fn failed_lookups(&self) -> BTreeSet<usize> {
        self.failed_lookups.lock().clone()
    }

    /// Marks it as damaged if the start could not read all of its index.
    pub(crate) fn report_lost_index(&self) {
        if self.has_lost_index {
            self.fail(invalid(Malformed));
        }
    }

    /// Whether a start would now read some of what this one has taken for a gap.
    pub(super) fn have_gaps_shrunk(&self) -> io::Result<bool> {
        Ok(self.index.has_gaps()
            && Self::open(&self.files, self.layer, Some(self.outline()))?.index.data_bytes()
                > self.index.data_bytes())
    }

    /// Reads all of its data.
    pub(super) fn find_bad_blocks(self: &Arc<Self>) -> io::Result<BTreeSet<usize>> {
        let (mut blocks, mut bad) = (Sequential::new(self, 0), BTreeSet::new());
        for block in 0..self.block_count() {
            match blocks.read(block) {
                Err(error) if is_damage(&error) => _ = bad.insert(block),
                result => _ = result?,
            }
        }
        Ok(bad)
    }

    pub(crate) fn fail(&self, error: io::Error) -> BadBlock {
        self.is_damaged.store(true, SeqCst);
        self.files.report(error);
        BadBlock
    }

    /// The part of the file that a block takes.
    pub(super) fn part(&self, block: usize) -> Range<u64> {
        let listed = block.checked_sub(self.block_count()).zip(self.directory.as_ref());
        let Range { start, end } = match listed {
            Some((number, directory)) => directory.blocks[number].1.clone(),
            None => self.index.line(block).1,
        };
        self.start + start..self.start + end
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.files.unpin(self.layer.file);
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Run").field(&self.footer).field(&self.layer).finish()
    }
}

/// From the run, its duplicate, or else the manifest.
fn read_footer(files: &Files, layer: Layer, spare: Option<&[u8]>) -> io::Result<Vec<u8>> {
    for layer in [layer].into_iter().chain(layer.duplicate()) {
        let Records { run_footer, run_end, .. } = layer.records.unwrap_or_default();
        let last = layer.offset + run_footer..layer.offset + run_end;
        match read_block(files, layer.file, last, &mut Vec::new()) {
            Err(error) if is_damage(&error) => {}
            block => return block.map(<[u8]>::to_vec),
        }
    }
    spare.map(<[u8]>::to_vec).ok_or(invalid(Malformed))
}

pub(super) fn read_block<'b>(
    files: &Files,
    file: u64,
    part: Range<u64>,
    buffer: &'b mut Vec<u8>,
) -> io::Result<&'b [u8]> {
    let at = files.read(file, part.clone(), buffer)?;
    check_block(&buffer[at..], file, part)
}

/// The block in the record that `bytes` start with, which was read from this part of this file.
pub(super) fn check_block(bytes: &[u8], file: u64, part: Range<u64>) -> io::Result<&[u8]> {
    let record = &bytes[..(part.end - part.start) as usize];
    match is_intact_run_block(record, (file, part.start)) {
        true => Ok(&record[RUN_BLOCK_OVERHEAD_BYTES..]),
        false => Err(invalid(Malformed)),
    }
}

fn state_in(block: &[u8]) -> Option<Vec<u8>> {
    split_header(block).filter(|&(kind, ..)| kind == super::STATE).map(|(.., body)| body.0.to_vec())
}

pub(super) fn invalid(_: Malformed) -> io::Error {
    io::ErrorKind::InvalidData.into()
}

/// Opens a run from its blocks while they are written, which spares reading them back.
#[derive(Default)]
pub(crate) struct RunOpener {
    index: Index,
    directory: Directory,
    has_state: bool,
    footer: Option<Vec<u8>>,
    lists_deadlines: bool,
    /// The blocks that no index or directory has described yet.
    unindexed: Range<u64>,
    is_malformed: bool,
}

impl RunOpener {
    pub fn push(&mut self, block: &[u8]) {
        self.is_malformed |= self.try_push(block).is_err();
    }

    fn try_push(&mut self, block: &[u8]) -> Result<(), Malformed> {
        let end = self.unindexed.end + (RUN_BLOCK_OVERHEAD_BYTES + block.len()) as u64;
        let before = std::mem::replace(&mut self.unindexed, end..end);
        match split_header(block).filter(|_| self.footer.is_none()).ok_or(Malformed)?.0 {
            super::INDEX => self.index.push(block, before)?,
            super::DIRECTORY => {
                let section = self.index.section_count().checked_sub(1).ok_or(Malformed)?;
                self.directory.push(block, section, before)?;
            }
            super::DATA | super::COMPRESSED_DATA | super::DEADLINES => {
                self.unindexed.start = before.start;
            }
            _ if !before.is_empty() => return Err(Malformed),
            super::STATE => self.has_state = true,
            _ => {
                self.lists_deadlines = Layout::read(block)?.lists_deadlines;
                self.footer = Some(block.to_vec());
            }
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.footer.is_some() && self.unindexed.is_empty() && !self.is_malformed
    }

    /// `None` unless the run is complete. It cannot be read until its layer is on disk.
    pub fn finish(self, files: &Arc<Files>, layer: Layer) -> Option<Arc<Run>> {
        let is_complete = self.is_complete();
        let parts = (self.index, self.lists_deadlines.then_some(self.directory), self.has_state);
        Some(Run::new(files, layer, self.footer.filter(|_| is_complete)?, parts).into())
    }
}

/// Gives a run's data blocks in order.
pub(super) trait Blocks: Send {
    /// Returns whether there was another.
    fn decode_next(&mut self, block: &mut DataBlock) -> Result<bool, BadBlock>;

    /// Leaves out these blocks, if the run is in a file.
    fn skip(&mut self, _is_skipped: &dyn Fn(&Run, usize) -> bool) {}

    /// What would give the last block once more, if the run is in a file.
    fn repeater(&self) -> Option<Sequential> {
        None
    }
}

/// A reader keeps no buffer of this size that it can do without, since a merge has one for each run.
pub(super) const LARGE_BLOCK_BYTES: usize = 1 << 20;

/// Goes through a run in large reads, past the cache.
pub(super) struct Sequential {
    run: Arc<Run>,
    buffer: Vec<u8>,
    /// The part of the file that `buffer` holds, from `held_at` on.
    held: Range<u64>,
    held_at: usize,
    since: Seqno,
    /// What is left of the blocks that it has entered. No key has entries both in and after them.
    unread: Range<usize>,
    /// Empty if no block is.
    is_skipped: Vec<bool>,
}

impl Sequential {
    /// It may leave out keys that have not changed after `since`, with all their rows.
    pub fn new(run: &Arc<Run>, since: Seqno) -> Self {
        let (buffer, held, held_at, is_skipped) = Default::default();
        Self { run: Arc::clone(run), buffer, held, held_at, since, unread: 0..0, is_skipped }
    }

    fn next_block(&mut self) -> Option<usize> {
        let (run, count) = (&self.run, self.run.block_count());
        while self.unread.is_empty() && self.unread.end < count {
            let start = self.unread.end;
            let end = (start + 1..count).find(|&it| run.line(it).subkey.is_none()).unwrap_or(count);
            let has_news = (start..end).any(|it| run.line(it).newest > self.since);
            self.unread = if has_news { start..end } else { end..end };
        }
        self.unread.next()
    }

    fn read(&mut self, index: usize) -> io::Result<&[u8]> {
        let (Run { files, layer, .. }, part) = (&*self.run, self.run.part(index));
        if part.end > self.held.end {
            let ahead = part.start + files.options.transfer_bytes as u64 / 2;
            let wanted = part.start..ahead.min(layer.offset + layer.length).max(part.end);
            let mut read = |part: Range<u64>| {
                files.read(layer.file, part.clone(), &mut self.buffer).map(|at| (at, part))
            };
            // A bad sector further on is no fault of this block's.
            (self.held_at, self.held) = read(wanted).or_else(|_| read(part.clone()))?;
        }
        let bytes = &self.buffer[self.held_at + (part.start - self.held.start) as usize..];
        check_block(bytes, layer.file, part)
    }
}

impl Blocks for Sequential {
    fn decode_next(&mut self, block: &mut DataBlock) -> Result<bool, BadBlock> {
        let index = loop {
            let Some(index) = self.next_block() else { return Ok(false) };
            if self.is_skipped.get(index) != Some(&true) {
                break index;
            }
        };
        let decoded = self.read(index).and_then(|bytes| block.decode(bytes).map_err(invalid));
        if self.buffer.capacity() > LARGE_BLOCK_BYTES {
            (self.buffer, self.held) = Default::default();
        }
        decoded.map(|()| true).map_err(|error| self.run.fail(error))
    }

    fn skip(&mut self, is_skipped: &dyn Fn(&Run, usize) -> bool) {
        self.is_skipped = (0..self.run.block_count()).map(|it| is_skipped(&self.run, it)).collect();
    }

    fn repeater(&self) -> Option<Sequential> {
        let unread = self.unread.start.checked_sub(1)?..self.unread.start;
        Some(Self { unread, ..Self::new(&self.run, self.since) })
    }
}
