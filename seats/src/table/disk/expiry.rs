//! The search for overdue keys that are only on disk. A run's index has each block's earliest deadline.

use std::sync::Arc;

use braidstream_log::run::{Entry, Run, Stack};
use braidstream_replication::Seqno;

use super::Disk;
use crate::table::UnixMillis;

/// How many blocks one step reads, including those that show a key to have been replaced.
const BLOCKS_PER_STEP: usize = 12;
const NEVER: UnixMillis = UnixMillis::MAX;

/// The blocks that may have such keys.
#[derive(Clone, Default)]
pub struct Deadlines {
    /// Every newer key with a deadline is in memory. So an on-sale whose holds fit reads no block.
    newest: Seqno,
    /// The ids of the runs whose blocks are listed.
    runs: Vec<u64>,
    blocks: Vec<Block>,
    /// No block is due earlier.
    first_due: UnixMillis,
    /// Where the search goes on, while one is under way.
    next: Option<(usize, Visit)>,
    /// The search of memory has its turn.
    is_waiting: bool,
}

#[derive(Clone, Copy)]
struct Block {
    run: u64,
    index: usize,
    /// The keys with earlier deadlines have been replaced or deleted.
    due: UnixMillis,
}

/// How far a search has come in a block.
#[derive(Clone, Copy)]
struct Visit {
    entry: usize,
    /// The earliest deadline of the keys before that which are still there.
    due: UnixMillis,
}

impl Visit {
    const START: Self = Self { entry: 0, due: NEVER };
}

impl Deadlines {
    /// A key with a deadline and this seqno has left memory.
    pub fn note_evicted(&mut self, seqno: Seqno) {
        self.newest = self.newest.max(seqno);
    }

    pub fn set_waiting(&mut self, is_waiting: bool) {
        self.is_waiting = is_waiting;
    }

    /// Whether a search is under way. It starts one if a block is due.
    pub fn is_searching(&mut self, stack: &Stack, now: UnixMillis) -> bool {
        if self.next.is_some() || self.is_waiting {
            return !self.is_waiting;
        }
        let wanted = stack.runs().iter().filter(|run| run.footer().since < self.newest);
        let ids = wanted.clone().map(|run| run.id());
        if !ids.clone().eq(self.runs.iter().copied()) {
            self.blocks
                .extend(wanted.filter(|it| !self.runs.contains(&it.id())).flat_map(blocks_of));
            self.runs = ids.collect();
            self.tidy();
        }
        self.next = (self.first_due < now).then_some((0, Visit::START));
        self.next.is_some()
    }

    fn tidy(&mut self) {
        self.blocks.retain(|block| block.due != NEVER && self.runs.contains(&block.run));
        self.blocks.shrink_to(2 * self.blocks.len());
        self.first_due = self.blocks.iter().map(|block| block.due).fold(NEVER, u64::min);
    }

    /// Goes on with the search. It stays where it is if a block is not at hand.
    ///
    /// `seqno_in_memory` looks a key up. `offer` gets each overdue key that is not there, and returns
    /// whether it had room. A key is offered again, by later searches, until its deletion is committed.
    pub fn search<'a>(
        &mut self,
        (disk, now): (&'a Disk, UnixMillis),
        seqno_in_memory: impl Fn(&[u8]) -> Option<Seqno>,
        mut offer: impl FnMut(Entry<'a>) -> bool,
    ) {
        let (mut next, mut visited) = (None, Vec::new());
        let (first, mut visit) = self.next.unwrap_or((0, Visit::START));
        let max_reads = disk.reads.count() + BLOCKS_PER_STEP;
        for (at, block) in self.blocks.iter().enumerate().skip(first).filter(|(_, it)| it.due < now)
        {
            if !block.visit(&mut visit, (disk, now, max_reads), &seqno_in_memory, &mut offer) {
                next = Some((at, visit));
                break;
            }
            visited.push((at, std::mem::replace(&mut visit, Visit::START).due));
        }
        if disk.reads.is_incomplete() {
            return;
        }
        visited.into_iter().for_each(|(at, due)| self.blocks[at].due = due);
        (self.next, self.is_waiting) = (next, next.is_none());
        if next.is_none() {
            self.tidy();
        }
    }
}

fn blocks_of(run: &Arc<Run>) -> impl Iterator<Item = Block> {
    let block =
        |index| Some(Block { run: run.id(), index, due: run.line(index).earliest_deadline? });
    (0..run.block_count()).filter_map(block)
}

impl Block {
    /// Returns whether it has come to the block's end.
    fn visit<'a>(
        self,
        visit: &mut Visit,
        (disk, now, max_reads): (&'a Disk, UnixMillis, usize),
        seqno_in_memory: impl Fn(&[u8]) -> Option<Seqno>,
        mut offer: impl FnMut(Entry<'a>) -> bool,
    ) -> bool {
        if disk.reads.count() >= max_reads {
            return false;
        }
        // If a merge has replaced the run, the next search lists the new one.
        let run = disk.stack.runs().iter().find(|run| run.id() == self.run);
        let Some(block) = run.and_then(|run| disk.reads.block(run, self.index)) else {
            return true;
        };
        for index in visit.entry..block.len() {
            visit.entry = index;
            let entry @ Entry { key, seqno, deadline: Some(deadline), .. } = block.entry(index)
            else {
                continue;
            };
            if deadline < self.due {
                continue;
            } else if disk.reads.count() > max_reads {
                return false;
            } else if deadline < now {
                let in_memory = seqno_in_memory(key);
                if in_memory.or_else(|| Some(disk.record(key)?.seqno)) != Some(seqno) {
                    continue;
                } else if in_memory.is_none() && !offer(entry) {
                    return false;
                }
            }
            visit.due = visit.due.min(deadline);
        }
        true
    }
}
