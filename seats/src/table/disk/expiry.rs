//! The search for overdue keys that are only on disk. A run's index has each block's earliest deadline.

use std::sync::Arc;

use braidstream_log::run::{Entry, Run, Stack};
use braidstream_replication::Seqno;

use super::Disk;
use crate::table::UnixMillis;

/// How many blocks one step reads.
const BLOCKS_PER_STEP: usize = 8;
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
    /// The next block of the search, while one is under way.
    next: Option<usize>,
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
        self.next = (self.first_due < now).then_some(0);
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
        mut offer: impl FnMut(&'a [u8]) -> bool,
    ) {
        let (mut next, mut visited) = (None, Vec::new());
        let blocks = self.blocks.iter().enumerate().skip(self.next.unwrap_or(0));
        for (at, block) in blocks.filter(|(_, block)| block.due < now) {
            let visit = || block.visit((disk, now), &seqno_in_memory, &mut offer);
            let Some(due) = (visited.len() < BLOCKS_PER_STEP).then(visit).flatten() else {
                next = Some(at);
                break;
            };
            visited.push((at, due));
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
    /// Returns when it is next due, unless an offer has found no room.
    fn visit<'a>(
        self,
        (disk, now): (&'a Disk, UnixMillis),
        seqno_in_memory: impl Fn(&[u8]) -> Option<Seqno>,
        mut offer: impl FnMut(&'a [u8]) -> bool,
    ) -> Option<UnixMillis> {
        // If a merge has replaced the run, the next search lists the new one.
        let run = disk.stack.runs().iter().find(|run| run.id() == self.run);
        let Some(block) = run.and_then(|run| disk.reads.block(run, self.index)) else {
            return Some(NEVER);
        };
        let mut due = NEVER;
        for index in 0..block.len() {
            let Entry { key, seqno, deadline: Some(deadline), .. } = block.entry(index) else {
                continue;
            };
            if deadline < now {
                let in_memory = seqno_in_memory(key);
                if in_memory.or_else(|| Some(disk.record(key)?.seqno)) != Some(seqno) {
                    continue;
                } else if in_memory.is_none() && !offer(key) {
                    return None;
                }
            }
            due = due.min(deadline);
        }
        Some(due)
    }
}
