//! Reads several runs as one.

use std::sync::Arc;

use braidstream_replication::Seqno;
use braidstream_replication::codec::put_varint;

use super::reader::{Blocks, LARGE_BLOCK_BYTES, Sequential};
use super::{BadBlock, DataBlock, Entry, Footer, Run, RunWriter, key_hash};

/// While its other runs hold this much, a merge drops a large value, and reads it again if it is wanted.
const MAX_HELD_BYTES: usize = 4 << 20;

/// The newest version of each key and row, tombstones included, in order. It waits for the disk,
/// and holds about a quarter of a MiB for each run, and two large values.
pub struct Merge {
    /// Newest first.
    scans: Vec<Scan>,
    since: Seqno,
    /// The scans that stand at the current name, newest first.
    ties: Vec<usize>,
    /// The others that have not ended, the next one last.
    waiting: Vec<usize>,
    state: State,
    /// How many of the scans can have rows of the current key that still count.
    row_depth: usize,
    /// The seqno that created the current key's collection, if these runs have its start.
    generation: Option<Seqno>,
    /// The current entry's value, if it is a head.
    head: Vec<u8>,
    existed: bool,
    /// The current key, if blocks are skipped. Its head may be in one.
    key: Option<Vec<u8>>,
}

/// Goes through one run's entries. It starts before the first.
struct Scan {
    blocks: Box<dyn Blocks>,
    block: DataBlock,
    entry: usize,
    /// While the entry lacks its value, this gives the block again.
    repeater: Option<Box<Sequential>>,
}

impl Scan {
    #[inline]
    fn entry(&self) -> Option<Entry<'_>> {
        (self.entry < self.block.len()).then(|| self.block.entry(self.entry))
    }

    #[inline]
    fn name(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.block.name(self.entry)
    }

    /// Returns how much it has decoded.
    #[inline]
    fn advance(&mut self) -> Result<usize, BadBlock> {
        self.entry += 1;
        if self.entry < self.block.len() { Ok(0) } else { self.enter_next_block() }
    }

    fn enter_next_block(&mut self) -> Result<usize, BadBlock> {
        self.repeater = None;
        if self.block.memory_bytes() > LARGE_BLOCK_BYTES {
            self.block = DataBlock::default();
        }
        if !self.blocks.decode_next(&mut self.block)? {
            return Ok(0);
        }
        self.entry = 0;
        Ok(self.block.memory_bytes())
    }

    /// A large value has a block of its own. Only a head's matters beneath a newer version.
    fn drop_lone_value(&mut self) {
        if self.block.len() == 1
            && self.block.entry(0).split_head().is_none()
            && let Some(repeater) = self.blocks.repeater()
        {
            self.repeater = Some(Box::new(repeater));
            self.block.keep_only_first_name();
        }
    }

    #[inline]
    fn restore_value(&mut self) -> Result<(), BadBlock> {
        self.repeater.take().map_or(Ok(()), |mut it| it.decode_next(&mut self.block).map(drop))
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
            repeater: None,
        }));
        let (ties, state) = ((0..scans.len()).collect(), State::Passed);
        let (waiting, row_depth, generation, head, existed, key) = Default::default();
        Self { scans, since, ties, waiting, state, row_depth, generation, head, existed, key }
    }

    /// Leaves out these blocks of the runs that are in files. It must not have started.
    pub(super) fn skip_blocks(&mut self, is_skipped: &dyn Fn(&Run, usize) -> bool) {
        self.scans.iter_mut().for_each(|scan| scan.blocks.skip(is_skipped));
        self.key = Some(Vec::new());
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
            let bytes = self.scans[tie].advance()?;
            let held_bytes = || self.scans.iter().map(|it| it.block.memory_bytes()).sum::<usize>();
            if bytes > LARGE_BLOCK_BYTES && held_bytes() > bytes + MAX_HELD_BYTES {
                self.scans[tie].drop_lone_value();
            }
            // Neighbouring keys are often in the same run, so the search starts at the next scan.
            if let own @ Some(_) = self.scans[tie].name() {
                let is_later = |&other: &usize| (self.scans[other].name(), other) > (own, tie);
                let place = self.waiting.iter().rposition(is_later).map_or(0, |later| later + 1);
                self.waiting.insert(place, tie);
            }
        }
        self.ties.extend(self.waiting.pop());
        let least = self.ties.first().and_then(|&first| self.scans[first].name());
        while let Some(tie) = self.waiting.pop_if(|other| self.scans[*other].name() == least) {
            self.ties.push(tie);
        }
        if let (Some(current), Some((key, _))) = (&mut self.key, least)
            && current != key
        {
            key.clone_into(current);
            (self.row_depth, self.generation) = (self.scans.len(), None);
        }
        let is_wanted = match least {
            None => return Ok(State::Ended),
            Some((_, None)) => self.reach_key(),
            Some(_) => self.reach_row(),
        };
        if !is_wanted {
            return Ok(State::Passed);
        }
        self.scans[self.ties[0]].restore_value().map(|()| State::AtEntry)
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
    /// The run whose state it takes over at its end.
    pub(super) state_source: Option<Arc<Run>>,
}

impl MergedRun {
    /// `runs` are newest first. Their table needs no tombstone up to `purged`.
    pub fn new(runs: &[Arc<Run>], below: &[Arc<Run>], purged: Seqno) -> Self {
        let (newest, since) = (runs[0].footer(), runs[runs.len() - 1].footer().since);
        let footer = Footer { since, purged: purged.min(newest.seqno), ..newest };
        Self { state_source: Some(runs[0].clone()), ..Self::of(Merge::new(runs, 0), footer, below) }
    }

    pub fn of(merge: Merge, footer: Footer, below: &[Arc<Run>]) -> Self {
        let mut writer = RunWriter::new(footer);
        writer.lay_over(below);
        Self { merge, below: below.to_vec(), purged: footer.purged, writer, state_source: None }
    }

    /// Deals with one entry. Returns whether any is left.
    #[inline]
    pub fn step(&mut self) -> Result<bool, BadBlock> {
        if !self.merge.approach()? {
            return Ok(true);
        }
        let Some(entry) = self.merge.peek()? else {
            if let Some(run) = &self.state_source {
                run.read_state()?.inspect(|state| self.writer.set_state(state));
            }
            self.writer.finish();
            return Ok(false);
        };
        let may_have = |run: &Arc<Run>| {
            run.has_key(entry.key, key_hash(entry.key, run.footer().seed)) != Some(false)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::Stack;

    const VALUE_BYTES: usize = 2 << 20;
    const RUNS: u8 = 12;

    /// It replaces the key 0 and that key's row 0, and adds a row and a key with its own number.
    fn with_run(stack: Stack, number: u8) -> Stack {
        let (seqno, value, own) = (Seqno::from(number), &vec![number; VALUE_BYTES], &[number]);
        let mut writer = RunWriter::new(Footer { since: seqno - 1, seqno, ..Footer::default() });
        let entry = Entry {
            key: &[0],
            subkey: None,
            seqno,
            deadline: None,
            kind: 1,
            value,
            existed: false,
        };
        writer.push(&Entry { kind: 3, value: &[u8::from(number == 1)], ..entry });
        writer.push(&Entry { subkey: Some(&[0]), ..entry });
        writer.push(&Entry { subkey: Some(own), ..entry });
        writer.push(&Entry { key: own, ..entry });
        writer.finish();
        stack.with_run(std::iter::from_fn(|| writer.take_block()).collect())
    }

    #[test]
    fn a_merge_holds_few_large_values_and_gives_them_all() {
        let stack = (1..=RUNS).fold(Stack::default(), with_run);
        let (mut merge, mut given) = (Merge::new(stack.runs(), 0), Vec::new());
        while let Some(entry) = merge.peek().unwrap() {
            if entry.split_head().is_none() {
                assert!(entry.value == vec![entry.seqno as u8; VALUE_BYTES]);
                given.push((entry.key[0], entry.subkey.map(|it| it[0]), entry.value[0]));
            }
            let held_bytes: usize = merge.scans.iter().map(|it| it.block.memory_bytes()).sum();
            assert!(held_bytes < MAX_HELD_BYTES + 3 * VALUE_BYTES, "it holds {held_bytes} bytes");
            merge.advance();
        }
        let rows = (1..=RUNS).map(|it| (0, Some(it), it));
        let keys = (1..=RUNS).map(|it| (it, None, it));
        assert_eq!(given, Vec::from_iter([(0, Some(0), RUNS)].into_iter().chain(rows).chain(keys)));
    }
}
