//! A whole copy on its way to another node, as one run.
//!
//! A chunk is `BSP`, whether it is the last, the run's seqno, purge point, number of keys and size
//! once loaded, and then data blocks, each after its length. The receiver builds its own index and
//! filters, so it need trust neither.
//!
//! At cluster version 3, the first chunk may start with `BSQ` instead. The table's state then comes
//! before its blocks, also after its length.

use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::{Malformed, Seqno};

use super::excerpt::{self, OwnedName, Page};
use super::holes::KeyRange;
use super::mending::{Mending, Repair};
use super::reader::{Blocks, Sequential};
use super::{
    BadBlock, Block, DataBlock, Entry, Footer, Merge, MergedRun, RunWriter, Stack, is_data,
};

const MAGIC: &[u8] = b"BSP";
const MAGIC_WITH_STATE: &[u8] = b"BSQ";
/// Bounds a chunk's time when few of the entries are sent.
const MAX_ENTRIES_PER_CHUNK: usize = 16 << 10;

/// Whether a snapshot's chunk is part of a run.
pub fn is_transfer(chunk: &[u8]) -> bool {
    chunk.starts_with(MAGIC) || chunk.starts_with(MAGIC_WITH_STATE)
}

/// Gives the chunks. It waits for the disk.
pub struct Outgoing {
    merged: MergedRun,
    footer: Footer,
    whole_bytes: u64,
    has_entries: bool,
    mending: Option<Box<Mending>>,
    state: Option<Vec<u8>>,
}

impl Outgoing {
    /// Of a copy's stack, and of one more run on top that is in no file. That one has this footer, and
    /// its blocks are taken as they are needed.
    pub fn new(
        stack: &Stack,
        top: impl Iterator<Item = Vec<u8>> + Send + 'static,
        footer: Footer,
        whole_bytes: u64,
    ) -> Self {
        let stored =
            stack.runs().iter().map(|run| Box::new(Sequential::new(run, 0)) as Box<dyn Blocks>);
        let merge = Merge::of([Box::new(Unwritten(top)) as _].into_iter().chain(stored), 0);
        let merged = MergedRun::of(merge, footer, &[]);
        Self { merged, footer, whole_bytes, has_entries: true, mending: None, state: None }
    }

    /// Also sends the table's [state](Stack::read_state), which nodes before cluster version 3 refuse.
    pub fn with_state(self, state: Vec<u8>) -> Self {
        Self { state: Some(state), ..self }
    }

    /// The same copy at a later `seqno`, without the holes in its `stack`. `None` if a lookup has met a
    /// further bad block, or keys would be lost that must not be.
    pub fn mended(
        mut self,
        stack: &Stack,
        repair: Repair,
        seqno: Seqno,
        trusts_memory: bool,
    ) -> Option<Self> {
        let mending = Mending::new(&mut self.merged.merge, stack, repair, trusts_memory)?;
        // The lost keys leave no tombstones, so whoever is behind this seqno needs everything.
        let footer = Footer { seqno, purged: seqno, ..self.footer };
        // Its state may speak of them too.
        Some(Self { footer, mending: Some(Box::new(mending)), state: None, ..self })
    }

    /// About so many bytes of an [`Excerpt`](super::Excerpt), from a name on. `lacking` are the bad
    /// blocks in its own `stack`.
    pub fn excerpt(
        self,
        (stack, lacking): (&Stack, &[KeyRange]),
        ranges: &[KeyRange],
        (from, bytes): (&OwnedName, usize),
    ) -> Result<Page, BadBlock> {
        excerpt::page(self.merged, (stack, lacking), ranges, (from, bytes))
    }

    /// Appends a chunk of about this size. Returns whether more follow.
    pub fn next_chunk(&mut self, out: &mut Vec<u8>, bytes: usize) -> Result<bool, BadBlock> {
        let (start, Footer { seqno, purged, key_count, .. }) = (out.len(), self.footer);
        let state = self.state.take();
        out.extend_from_slice(if state.is_some() { MAGIC_WITH_STATE } else { MAGIC });
        [0, seqno, purged, key_count, self.whole_bytes].iter().for_each(|&it| put_varint(out, it));
        state.inspect(|state| put_bytes(out, state));
        for _ in 0..MAX_ENTRIES_PER_CHUNK {
            match self.merged.writer.take_block() {
                Some(block) if is_data(&block) => {
                    put_bytes(out, &block);
                    if out.len() - start >= bytes {
                        break;
                    }
                }
                Some(_) => {}
                None if self.has_entries => {
                    self.has_entries = match &mut self.mending {
                        Some(mending) => mending.step(&mut self.merged)?,
                        None => self.merged.step()?,
                    }
                }
                None => {
                    out[start + MAGIC.len()] = 1;
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}

struct Unwritten<I>(I);

impl<I: Iterator<Item = Vec<u8>> + Send> Blocks for Unwritten<I> {
    fn decode_next(&mut self, block: &mut DataBlock) -> Result<bool, BadBlock> {
        let Some(bytes) = self.0.find(|bytes| is_data(bytes)) else { return Ok(false) };
        block.decode(&bytes).map(|()| true).or(Err(BadBlock))
    }
}

/// Whether the table can read this entry.
pub type IsValid = fn(Entry) -> bool;

/// Checks the chunks, and turns them into the blocks of a run of this node's.
pub(crate) struct Assembler {
    pub writer: RunWriter,
    pub whole_bytes: u64,
    /// Its keys are counted as they come. A sender that skips a bad block cannot know their number.
    footer: Footer,
    is_valid: IsValid,
    /// The last entry's key and subkey, and whether rows may follow.
    key: Option<Vec<u8>>,
    subkey: Option<Vec<u8>>,
    is_collection: bool,
}

impl Assembler {
    /// `own` has the seed and the table's id. The rest of the footer comes from the first chunk.
    pub fn new(first: &[u8], own: Footer, is_valid: IsValid) -> Result<Self, Malformed> {
        let ([_, seqno, purged, key_count, whole_bytes], _) = split(first)?;
        // Sums of them must not overflow.
        if purged > seqno || key_count.max(whole_bytes) >= 1 << 46 {
            return Err(Malformed);
        }
        let footer = Footer { since: 0, seqno, purged, key_count: 0, ..own };
        let (writer, key, subkey) = (RunWriter::new(footer), None, None);
        Ok(Self { writer, whole_bytes, footer, is_valid, key, subkey, is_collection: false })
    }

    /// Returns whether it was the last.
    pub fn take(&mut self, chunk: &[u8]) -> Result<bool, Malformed> {
        let (([is_last, ..], mut blocks), mut buffer) = (split(chunk)?, Vec::new());
        if chunk.starts_with(MAGIC_WITH_STATE) {
            self.writer.set_state(blocks.bytes()?);
        }
        while !blocks.is_empty() {
            match Block::read(blocks.bytes()?, &mut buffer)? {
                Block::Data(entries) => entries.try_for_each(|entry| self.push(entry))?,
                _ => return Err(Malformed),
            }
        }
        if is_last == 1 {
            self.writer.set_key_count(self.footer.key_count);
            self.writer.finish();
        }
        Ok(is_last == 1)
    }

    #[inline]
    fn push(&mut self, entry: Entry) -> Result<(), Malformed> {
        let is_in_place = match entry.subkey {
            None => self.key.as_deref() < Some(entry.key) && entry.generation().is_some(),
            subkey => {
                self.is_collection
                    && self.key.as_deref() == Some(entry.key)
                    && self.subkey.as_deref() < subkey
            }
        };
        let is_in_range = (1..=self.footer.seqno).contains(&entry.seqno);
        if !is_in_place || !is_in_range || entry.existed || !(self.is_valid)(entry) {
            return Err(Malformed);
        }
        if let Some(subkey) = entry.subkey {
            subkey.clone_into(self.subkey.get_or_insert_default());
        } else {
            self.footer.key_count += u64::from(entry.kind != 0);
            entry.key.clone_into(self.key.get_or_insert_default());
            (self.subkey, self.is_collection) = (None, entry.split_head().is_some());
        }
        self.writer.push(&entry);
        Ok(())
    }
}

fn split(chunk: &[u8]) -> Result<([u64; 5], Reader<'_>), Malformed> {
    let body = is_transfer(chunk).then(|| &chunk[MAGIC.len()..]).ok_or(Malformed)?;
    let (mut numbers, mut reader) = ([0; 5], Reader(body));
    for number in &mut numbers {
        *number = reader.varint()?;
    }
    Ok((numbers, reader))
}
