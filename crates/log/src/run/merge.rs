//! Reads several runs as one.

use std::cmp::Ordering;
use std::sync::Arc;

use braidstream_replication::Seqno;
use braidstream_replication::codec::put_varint;

use super::reader::{Blocks, Sequential};
use super::{BadBlock, DataBlock, Entry, Footer, Run, RunWriter, key_hash};

/// The newest version of each key and row, tombstones included, in order. It waits for the disk,
/// and holds about a quarter of a MiB for each run.
pub struct Merge {
    /// Newest first.
    scans: Vec<Scan>,
    since: Seqno,
    /// The scans that stand at the current name, newest first.
    ties: Vec<usize>,
    state: State,
    /// How many of the scans can have rows of the current key that still count.
    row_depth: usize,
    /// The seqno that created the current key's collection, if these runs have its start.
    generation: Option<Seqno>,
    /// The current entry's value, if it is a head.
    head: Vec<u8>,
    existed: bool,
    decoded_bytes: usize,
}

/// Goes through one run's entries. It starts before the first.
struct Scan {
    blocks: Box<dyn Blocks>,
    block: DataBlock,
    entry: usize,
}

impl Scan {
    #[inline]
    fn entry(&self) -> Option<Entry<'_>> {
        (self.entry < self.block.len()).then(|| self.block.entry(self.entry))
    }

    /// Returns how much it has decoded.
    #[inline]
    fn advance(&mut self) -> Result<usize, BadBlock> {
        self.entry += 1;
        if self.entry >= self.block.len() && self.blocks.decode_next(&mut self.block)? {
            self.entry = 0;
            return Ok(self.block.memory_bytes());
        }
        Ok(0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The ties have yet to move on.
    Passed,
    AtEntry,
    Ended,
    Failed,
}

impl Merge {
    /// Of consecutive runs, newest first. It gives only what changed after `since`, and reads
    /// nothing yet. A head starts its collection only if all of the rows follow it.
    pub fn new(runs: &[Arc<Run>], since: Seqno) -> Self {
        let newer = runs.iter().filter(|run| run.footer().seqno > since);
        Self::of(newer.map(|run| Box::new(Sequential::new(run, since)) as _), since)
    }

    pub(super) fn of(runs: impl Iterator<Item = Box<dyn Blocks>>, since: Seqno) -> Self {
        let scans = Vec::from_iter(runs.map(|blocks| Scan {
            blocks,
            block: DataBlock::default(),
            entry: 0,
        }));
        let (ties, state) = ((0..scans.len()).collect(), State::Passed);
        let (row_depth, generation, head, existed) = Default::default();
        Self { scans, since, ties, state, row_depth, generation, head, existed, decoded_bytes: 0 }
    }

    /// The size of the blocks that it has gone into since the last call.
    pub(super) fn take_decoded_bytes(&mut self) -> usize {
        std::mem::take(&mut self.decoded_bytes)
    }

    /// Leaves out these blocks of the runs that are in files. It must not have started.
    pub(super) fn skip_blocks(&mut self, is_skipped: &dyn Fn(&Run, usize) -> bool) {
        self.scans.iter_mut().for_each(|scan| scan.blocks.skip(is_skipped));
    }

    /// How many of the runs, from the newest on, the current key may draw on.
    pub(super) fn runs_used(&self) -> usize {
        self.row_depth
    }

    /// The current entry, or `None` at the end.
    #[inline]
    pub fn peek(&mut self) -> Result<Option<Entry<'_>>, BadBlock> {
        while !self.approach()? {}
        Ok((self.state == State::AtEntry).then(|| {
            let newest = self.version(self.ties[0]);
            let value = if newest.split_head().is_some() { &self.head } else { newest.value };
            Entry { value, existed: self.existed, ..newest }
        }))
    }

    /// Passes the entry that [`peek`](Self::peek) gave.
    #[inline]
    pub fn advance(&mut self) {
        if self.state == State::AtEntry {
            self.state = State::Passed;
        }
    }

    /// Does a bounded part of the work of `peek`, which may have millions of dead rows to pass.
    /// Returns whether none is left.
    #[inline]
    pub fn approach(&mut self) -> Result<bool, BadBlock> {
        if self.state == State::Passed {
            self.state = self.step().unwrap_or(State::Failed);
        }
        if self.state == State::Failed { Err(BadBlock) } else { Ok(self.state != State::Passed) }
    }

    fn step(&mut self) -> Result<State, BadBlock> {
        for tie in self.ties.drain(..) {
            self.decoded_bytes += self.scans[tie].advance()?;
        }
        let mut least = None;
        for (index, scan) in self.scans.iter().enumerate() {
            let Some(name) = scan.entry().map(|entry| entry.name()) else { continue };
            match least.map_or(Ordering::Less, |least| name.cmp(&least)) {
                Ordering::Less => self.ties.clear(),
                Ordering::Equal => {}
                Ordering::Greater => continue,
            }
            self.ties.push(index);
            least = Some(name);
        }
        let is_wanted = match least {
            None => return Ok(State::Ended),
            Some((_, None)) => self.reach_key(),
            Some(_) => self.reach_row(),
        };
        Ok(if is_wanted { State::AtEntry } else { State::Passed })
    }

    /// Returns whether the entry is wanted.
    fn reach_key(&mut self) -> bool {
        let cut = self.ties.iter().find_map(|&tie| Some((tie, self.version(tie).generation()?)));
        self.row_depth = cut.map_or(self.scans.len(), |(tie, _)| tie + 1);
        (self.generation, self.existed) = (cut.map(|(_, generation)| generation), false);
        let newest = self.scans[self.ties[0]].entry().expect("a tie has an entry");
        if let Some((head, _)) = newest.split_head() {
            let generation = self.generation.filter(|_| self.starts_collection());
            let start = generation.map_or(0, |it| newest.seqno.saturating_sub(it) + 1);
            head.clone_into(&mut self.head);
            put_varint(&mut self.head, start);
        }
        newest.seqno > self.since
    }

    fn reach_row(&mut self) -> bool {
        let Some(&oldest) = self.ties.iter().rfind(|&&tie| tie < self.row_depth) else {
            return false;
        };
        self.existed = self.generation.is_none() && self.version(oldest).existed;
        self.starts_collection() || self.version(self.ties[0]).seqno > self.since
    }

    fn starts_collection(&self) -> bool {
        self.generation.is_some_and(|generation| generation > self.since || self.since == 0)
    }

    #[inline]
    fn version(&self, tie: usize) -> Entry<'_> {
        self.scans[tie].entry().expect("a tie has an entry")
    }
}

/// Gives the blocks of one run that replaces several.
pub(crate) struct MergedRun {
    pub merge: Merge,
    /// The runs that stay below it.
    below: Vec<Arc<Run>>,
    purged: Seqno,
    pub writer: RunWriter,
}

impl MergedRun {
    /// `runs` are newest first.
    pub fn new(runs: &[Arc<Run>], below: &[Arc<Run>]) -> Self {
        let footer = Footer { since: runs[runs.len() - 1].footer().since, ..runs[0].footer() };
        Self::of(Merge::new(runs, 0), footer, below)
    }

    pub fn of(merge: Merge, footer: Footer, below: &[Arc<Run>]) -> Self {
        Self { merge, below: below.to_vec(), purged: footer.purged, writer: RunWriter::new(footer) }
    }

    /// Deals with one entry. Returns whether any is left.
    #[inline]
    pub fn step(&mut self) -> Result<bool, BadBlock> {
        if !self.merge.approach()? {
            return Ok(true);
        }
        let Some(entry) = self.merge.peek()? else {
            self.writer.finish();
            return Ok(false);
        };
        let may_have = |run: &Arc<Run>| {
            run.find(entry.key, None, key_hash(entry.key, run.footer().seed)).is_some()
        };
        let hides_something = || match entry.subkey {
            Some(_) => entry.existed && !self.below.is_empty(),
            None => self.below.iter().any(may_have),
        };
        if entry.kind != 0 || entry.seqno > self.purged || hides_something() {
            self.writer.push(&entry);
        }
        self.merge.advance();
        Ok(true)
    }
}
