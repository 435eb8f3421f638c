//! The keys that one request wants from a table's runs, and the entries that their blocks have for them.
//!
//! Most blocks are read for one request, and never again. So only the wanted entries are kept, which
//! costs far less than decoding and caching the block.
//!
//! A lookup may find nothing, whatever went wrong. Its request then [reads](Run::read) the block in the
//! usual way, which is what notices damage.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::Malformed;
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
}

impl Place {
    pub fn address(&self) -> BlockAddress {
        (self.run.layer.file, self.part.start)
    }
}

impl Lookup {
    /// Asks for the key's own entry, which only this block of the run can have.
    pub fn add(&mut self, run: &Arc<Run>, block: usize, key: &[u8]) {
        let (part, start) = (run.part(block), self.key_bytes.len());
        let is_small = (1..=MAX_BLOCK_BYTES as u64).contains(&(part.end - part.start));
        if !is_small || self.keys.len() == MAX_LOOKUP_KEYS || start + key.len() > MAX_BLOCK_BYTES {
            return;
        }
        let address = (run.layer.file, part.start);
        let place =
            self.places.iter().position(|it| it.address() == address).unwrap_or_else(|| {
                self.places.push(Place { run: Arc::clone(run), part });
                self.places.len() - 1
            });
        self.key_bytes.extend_from_slice(key);
        self.keys.push((place as u8, start as u16..self.key_bytes.len() as u16));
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

    /// Does what a [queue](super::LookupQueue) would, on any disk, and waits for that.
    pub fn run(&mut self) {
        let mut buffer = Vec::new();
        for number in 0..self.places.len() {
            let Place { run, part } = self.places[number].clone();
            if !self.take_cached(number)
                && let Ok(start) = run.files.read(run.layer.file, part, &mut buffer)
            {
                self.take_read(number, &buffer[start..]);
            }
        }
    }

    /// Returns whether the cache had the block.
    pub(super) fn take_cached(&mut self, number: usize) -> bool {
        let place = &self.places[number];
        let Some(block) = place.run.files.cache.get(place.address()) else { return false };
        for key in keys_at(&self.keys, &self.key_bytes, number) {
            let entry = block.search(key, None).map(|at| block.entry(at));
            entry.into_iter().filter(is_whole).for_each(|it| self.found.push_key(it));
        }
        true
    }

    /// `record` begins with what the file has at that place.
    pub(super) fn take_read(&mut self, number: usize, record: &[u8]) {
        let place @ Place { run, part } = &self.places[number];
        let (files, mut buffer) = (&run.files, Vec::new());
        let Ok(block) = check_block(record, run.layer.file, part.clone()) else { return };
        let Ok(Block::Data(entries)) = Block::read(block, &mut buffer) else { return };
        files.block_reads.fetch_add(1, Relaxed);
        self.has_read = true;
        let mut keys = SmallVec::<[_; 4]>::from_iter(keys_at(&self.keys, &self.key_bytes, number));
        let mut is_wanted_whole = files.cache.is_read_again(place.address());
        _ = entries.try_for_each(|entry| {
            if entry.subkey.is_none() && keys.contains(&entry.key) {
                keys.retain(|key| *key != entry.key);
                match is_whole(&entry) {
                    true => self.found.push_key(entry),
                    false => is_wanted_whole = true,
                }
            }
            // The rest of the block is not worth decoding.
            if keys.is_empty() { Err(Malformed) } else { Ok(()) }
        });
        if is_wanted_whole && let Ok(block) = DataBlock::new(block) {
            files.cache.insert(place.address(), Arc::new(block));
        }
    }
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
