//! The keys that one request wants from a table's runs, and the entries that their blocks have for them.
//! Or else a few whole blocks that some work has lacked.
//!
//! Most blocks are read for one request, and never again. So only the wanted entries are kept, which
//! costs far less than decoding and caching the block.
//!
//! A lookup may find nothing, whatever went wrong. Its request then [reads](Run::read) the block in the
//! usual way, which is what notices damage.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;

use super::cache::BlockAddress;
use super::reader::check_block;
use super::{Block, DataBlock, Entry, Run};

/// Only a large value or a long key makes a block larger. Reading those takes long anyway.
pub(super) const MAX_BLOCK_BYTES: usize = 12 << 10;
/// Finding one of so few takes no index.
pub const MAX_LOOKUP_KEYS: usize = 16;

#[derive(Default)]
pub struct Lookup {
    pub(super) places: SmallVec<[Place; 2]>,
    /// Each with the number of its place.
    keys: SmallVec<[(u8, Range<u16>); 4]>,
    key_bytes: SmallVec<[u8; 128]>,
    found: DataBlock,
    has_read: bool,
}

#[derive(Clone)]
pub(super) struct Place {
    pub run: Arc<Run>,
    /// Of the run's file.
    pub part: Range<u64>,
    /// Only if the lookup has no keys.
    block: Option<Arc<DataBlock>>,
}

impl Place {
    pub fn address(&self) -> BlockAddress {
        (self.run.layer.file, self.part.start)
    }
}

impl Lookup {
    /// Asks for the key's own entry, which only this block of the run can have.
    pub fn add(&mut self, run: &Arc<Run>, block: usize, key: &[u8]) {
        let start = self.key_bytes.len();
        if self.keys.len() < MAX_LOOKUP_KEYS
            && start + key.len() <= MAX_BLOCK_BYTES
            && let Some(place) = self.add_place(run, block)
        {
            self.key_bytes.extend_from_slice(key);
            self.keys.push((place as u8, start as u16..self.key_bytes.len() as u16));
        }
    }

    /// A lookup of whole blocks, unless one is too large.
    pub fn of_blocks(blocks: &[(Arc<Run>, usize)]) -> Option<Self> {
        let mut this = Self::default();
        blocks.iter().try_for_each(|(run, block)| this.add_place(run, *block).map(drop))?;
        Some(this)
    }

    fn add_place(&mut self, run: &Arc<Run>, block: usize) -> Option<usize> {
        let part = run.part(block);
        let (address, bytes) = ((run.layer.file, part.start), part.end - part.start);
        self.places.iter().position(|it| it.address() == address).or_else(|| {
            (1..=MAX_BLOCK_BYTES as u64).contains(&bytes).then(|| {
                self.places.push(Place { run: Arc::clone(run), part, block: None });
                self.places.len() - 1
            })
        })
    }

    pub fn block_count(&self) -> usize {
        self.places.len()
    }

    /// Whether any of its blocks has come from the disk.
    pub fn has_read(&self) -> bool {
        self.has_read
    }

    /// They are in no order.
    pub fn into_entries(self) -> DataBlock {
        self.found
    }

    /// Of a lookup [of blocks](Self::of_blocks): all of them in order, unless it lacks any.
    pub fn into_blocks(self) -> Option<Vec<Arc<DataBlock>>> {
        self.places.into_iter().map(|place| place.block).collect()
    }

    /// Does what a [queue](super::LookupQueue) would, on any disk, and waits for that.
    pub fn run(&mut self) {
        let mut buffer = Vec::new();
        for number in 0..self.places.len() {
            let Place { run, part, .. } = self.places[number].clone();
            if !self.take_cached(number)
                && let Ok(start) = run.files.read(run.layer.file, part, &mut buffer)
            {
                self.take_read(number, &buffer[start..]);
            }
        }
    }

    /// Returns whether the cache had the block.
    pub(super) fn take_cached(&mut self, number: usize) -> bool {
        let place = &mut self.places[number];
        let Some(block) = place.run.files.cache.get(place.address()) else { return false };
        for key in keys_at(&self.keys, &self.key_bytes, number) {
            let entry = block.search(key, None).map(|at| block.entry(at));
            entry.into_iter().filter(is_whole).for_each(|it| self.found.push_key(it));
        }
        place.block = self.keys.is_empty().then_some(block);
        true
    }

    /// `record` begins with what the file has at that place.
    pub(super) fn take_read(&mut self, number: usize, record: &[u8]) {
        let place @ Place { run, part, .. } = &self.places[number];
        let Ok(block) = check_block(record, run.layer.file, part.clone()) else { return };
        let (files, address) = (&run.files, place.address());
        files.block_reads.fetch_add(1, Relaxed);
        self.has_read = true;
        let keys = keys_at(&self.keys, &self.key_bytes, number);
        if self.keys.is_empty()
            || pick_entries(block, keys, &mut self.found)
            || files.cache.is_read_again(address)
        {
            let block = DataBlock::new(block).ok().and_then(|it| files.cache.offer(address, it));
            self.places[number].block = block.filter(|_| self.keys.is_empty());
        }
    }
}

/// Copies the keys' entries. Returns whether it has left out any that is not [whole](is_whole).
fn pick_entries<'k>(
    block: &[u8],
    keys: impl Iterator<Item = &'k [u8]>,
    found: &mut DataBlock,
) -> bool {
    let (mut buffer, mut has_left_out) = (Vec::new(), false);
    let Ok(Block::Data(entries)) = Block::read(block, &mut buffer) else { return false };
    for entry in keys.filter_map(|key| entries.find(key)) {
        match is_whole(&entry) {
            true => found.push_key(entry),
            false => has_left_out = true,
        }
    }
    has_left_out
}

/// A collection's head is of no use without the rows that follow it.
fn is_whole(entry: &Entry) -> bool {
    entry.split_head().is_none()
}

fn keys_at<'a>(
    keys: &[(u8, Range<u16>)],
    bytes: &'a [u8],
    place: usize,
) -> impl Iterator<Item = &'a [u8]> {
    let wanted = keys.iter().filter(move |(it, _)| usize::from(*it) == place);
    wanted.map(|(_, span)| &bytes[span.start.into()..span.end.into()])
}
