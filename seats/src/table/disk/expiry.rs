//! The search for overdue keys that are only on disk. It walks the runs' lists of deadlines, and the
//! filters of newer runs say which of the listed keys have been replaced (rule D6).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use arrayvec::ArrayVec;
use braidstream_log::run::{
    DataBlock, DueBlock, Entry, MAX_LISTED_PER_BLOCK, Run, Stack, key_hash,
};
use braidstream_replication::Seqno;

use super::Disk;
use crate::table::item::RawRecord;
use crate::table::{Swept, UnixMillis, Value};

/// One step asks for this many due blocks at once...
const DUE_BLOCKS_PER_STEP: usize = 8;
/// ...and for this many with those of its lookups.
const BLOCKS_PER_STEP: usize = 12;
const NEVER: UnixMillis = UnixMillis::MAX;

/// The blocks that may have such keys. A **pass** visits each that is due once.
#[derive(Clone, Default)]
pub struct Deadlines {
    /// Every newer key with a deadline is in memory. So an on-sale whose holds fit reads no block.
    newest: Seqno,
    /// The ids of the runs whose blocks are listed.
    runs: Vec<u64>,
    waiting: BinaryHeap<Reverse<Block>>,
    visiting: ArrayVec<Visit, DUE_BLOCKS_PER_STEP>,
    /// They wait again when the pass ends.
    visited: Vec<Reverse<Block>>,
}

/// An entry is **settled** once a committed change has replaced it. So one whose deletion is aborted,
/// or never proposed, is found again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Block {
    /// The entries with earlier deadlines are settled.
    due: UnixMillis,
    /// Not the run's id, so that the order does not depend on other tables.
    run_seqno: Seqno,
    number: usize,
    run: u64,
    /// A bit for each of its first entries, which is all of a list's.
    settled: u128,
}

const _: () = assert!(MAX_LISTED_PER_BLOCK <= u128::BITS as usize);

/// How far a pass has come in a block.
#[derive(Clone, Copy)]
struct Visit {
    block: Block,
    entry: usize,
    /// The earliest deadline before that entry which is not settled.
    due: UnixMillis,
}

/// What has become of a listed key.
enum Fate {
    Replaced,
    /// The search of memory deletes it, unless it is evicted first.
    InMemory,
    OnDisk,
}

impl Deadlines {
    /// A key with a deadline and this seqno has left memory.
    pub fn note_evicted(&mut self, seqno: Seqno) {
        self.newest = self.newest.max(seqno);
    }

    /// Forgets the blocks of runs that have been merged, and takes those of new runs.
    pub fn follow(&mut self, stack: &Stack, swept: Swept) {
        let wanted = stack.runs().iter().filter(|run| run.footer().since < self.newest);
        if wanted.clone().map(|run| run.id()).eq(self.runs.iter().copied()) {
            return;
        }
        let known = std::mem::replace(&mut self.runs, wanted.clone().map(|it| it.id()).collect());
        let is_kept = |block: &Block| self.runs.contains(&block.run);
        self.waiting.retain(|Reverse(block)| is_kept(block));
        self.visiting.retain(|visit| is_kept(&visit.block));
        self.visited.retain(|Reverse(block)| is_kept(block));
        for run in wanted.filter(|run| !known.contains(&run.id())) {
            let unswept = run.due_blocks().into_iter().filter_map(|it| Block::new(run, it, swept));
            self.waiting.extend(unswept.map(Reverse));
        }
        self.waiting.shrink_to(2 * self.waiting.len());
    }

    /// Between passes, no key that is only on disk has an earlier deadline.
    pub fn first_due(&self) -> UnixMillis {
        self.waiting.peek().map_or(NEVER, |Reverse(block)| block.due)
    }

    /// Goes on with the pass over the deadlines before `now`, and returns whether that is unfinished.
    /// It stays where it is if a block is not at hand.
    ///
    /// `seqno_in_memory` looks a key up. `offer` gets each overdue key that is not there, with its own
    /// expiry and its value's [size](Value::size), and returns whether it had room.
    pub fn search<'a>(
        &mut self,
        (disk, now): (&'a Disk, UnixMillis),
        seqno_in_memory: impl Fn(&[u8]) -> Option<Seqno>,
        mut offer: impl FnMut(&'a [u8], Option<UnixMillis>, Option<usize>) -> bool,
    ) -> bool {
        while !self.visiting.is_full() && self.first_due() < now {
            let Reverse(block) = self.waiting.pop().expect("one is due");
            self.visiting.push(Visit { block, entry: 0, due: NEVER });
        }
        let (runs, max_reads) = (disk.stack.runs(), disk.reads.count() + BLOCKS_PER_STEP);
        let at_hand = self.visiting.iter().filter_map(|Visit { block, .. }| {
            let depth = runs.iter().position(|run| run.id() == block.run).expect("it was followed");
            Some((depth, disk.reads.block(&runs[depth], block.number)?))
        });
        let at_hand = ArrayVec::<_, DUE_BLOCKS_PER_STEP>::from_iter(at_hand);
        if disk.reads.is_incomplete() {
            return true;
        }
        let (mut visits, mut finished) = (self.visiting.clone(), 0);
        for (visit, (depth, entries)) in visits.iter_mut().zip(at_hand) {
            let is_settled = |entry: Entry<'a>| {
                if disk.reads.count() >= max_reads {
                    return None;
                }
                match disk.fate(entry, &runs[..depth], seqno_in_memory(entry.key)) {
                    Fate::Replaced => Some(true),
                    Fate::InMemory => Some(false),
                    Fate::OnDisk => {
                        let expires_at = RawRecord::from(entry).expires_at;
                        offer(entry.key, expires_at, size(&runs[depth], entry)).then_some(false)
                    }
                }
            };
            if visit.go_on(entries, now, is_settled).is_none() {
                break;
            }
            finished += 1;
        }
        if disk.reads.is_incomplete() {
            return true;
        }
        let unsettled = visits.drain(..finished).filter(|visit| visit.due != NEVER);
        self.visited
            .extend(unsettled.map(|Visit { block, due, .. }| Reverse(Block { due, ..block })));
        self.visiting = visits;
        let more = !self.visiting.is_empty() || self.first_due() < now;
        if !more {
            self.waiting.extend(std::mem::take(&mut self.visited));
        }
        more
    }
}

impl Block {
    /// `None` if all of it is known to be settled.
    fn new(run: &Run, block: DueBlock, swept: Swept) -> Option<Self> {
        let DueBlock { number, earliest, latest, newest } = block;
        // A later change can store an earlier deadline, as `restore` does.
        let due = if newest <= swept.seqno { earliest.max(swept.before) } else { earliest };
        let (run_seqno, run) = (run.footer().seqno, run.id());
        (due <= latest).then_some(Self { due, run_seqno, number, run, settled: 0 })
    }
}

impl Visit {
    /// Asks about each overdue entry. It stops, and gives `None`, at one for which there is no answer.
    fn go_on<'a>(
        &mut self,
        entries: &'a DataBlock,
        now: UnixMillis,
        mut is_settled: impl FnMut(Entry<'a>) -> Option<bool>,
    ) -> Option<()> {
        for at in self.entry..entries.len() {
            self.entry = at;
            let (entry, bit) = (entries.entry(at), 1u128.unbounded_shl(at as u32));
            let is_open = |&it: &UnixMillis| it >= self.block.due && self.block.settled & bit == 0;
            let Some(deadline) = entry.deadline.filter(is_open) else { continue };
            if deadline < now && is_settled(entry)? {
                self.block.settled |= bit;
            } else {
                self.due = self.due.min(deadline);
            }
        }
        Some(())
    }
}

impl Disk {
    /// Only memory, a filter's certain no, or a lookup can let a key be deleted. The second filter can
    /// only spare that lookup.
    #[inline]
    fn fate(&self, listed: Entry, newer: &[Arc<Run>], in_memory: Option<Seqno>) -> Fate {
        if let Some(seqno) = in_memory {
            return if seqno == listed.seqno { Fate::InMemory } else { Fate::Replaced };
        }
        let (hash, mut is_unsure) = (key_hash(listed.key, self.footer.seed), false);
        for run in newer.iter().rev() {
            match run.has_key(listed.key, hash) {
                Some(true) => return Fate::Replaced,
                Some(false) => {}
                None => is_unsure = true,
            }
        }
        let is_newer = |depth| depth < newer.len();
        if is_unsure && self.versions_in(is_newer, listed.key, None).next().is_some() {
            return Fate::Replaced;
        }
        Fate::OnDisk
    }
}

fn size(run: &Run, listed: Entry) -> Option<usize> {
    match RawRecord::from(listed).record().value()? {
        head @ Value::Collection(_) => head.size(),
        _ => Some(run.value_bytes(&listed)),
    }
}
