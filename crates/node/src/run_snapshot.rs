//! A whole snapshot as one sorted run, which the other copy writes straight to a file.

use std::io;

use braidstream_log::run::{Outgoing, Repair, Stack};
use braidstream_replication::Seqno;

use crate::{Settings, Table, TableSnapshot};

/// A partial snapshot is absorbed in memory, so it may take at most this fraction of the limit.
const LIMIT_PER_PARTIAL: u64 = 2;
/// About what a key takes in memory beside its own bytes.
const KEY_OVERHEAD_BYTES: u64 = 40;

/// When a snapshot for another copy is sent as a run.
#[derive(Clone, Copy)]
pub(crate) struct RunPolicy {
    min_stack_bytes: u64,
    max_partial_bytes: u64,
    chunk_bytes: usize,
}

/// How a copy is to be rebuilt without its bad blocks (rule D5).
pub(crate) struct Mend {
    pub policy: RunPolicy,
    pub repair: Repair,
    pub seqno: Seqno,
}

struct RunSnapshot {
    outgoing: Outgoing,
    chunk_bytes: usize,
}

impl RunPolicy {
    pub fn new(settings: &Settings) -> Self {
        Self {
            // A table without runs always sends its items.
            min_stack_bytes: settings.run_snapshot_bytes.max(1),
            max_partial_bytes: settings.memory_limit_bytes / LIMIT_PER_PARTIAL,
            chunk_bytes: settings.replication.batch_bytes / 8 * 7,
        }
    }

    pub fn snapshot(self, table: &impl Table, since: Seqno) -> io::Result<Box<dyn TableSnapshot>> {
        let items = table.snapshot(since)?;
        let is_better = |(stack, _): &(Stack, _)| {
            stack.runs().iter().map(|run| run.stored_bytes()).sum::<u64>() >= self.min_stack_bytes
                && (items.since() == 0 || bytes_since(stack, since) > self.max_partial_bytes)
        };
        Ok(match table.as_runs().filter(is_better) {
            Some((_, outgoing)) => {
                Box::new(RunSnapshot { outgoing, chunk_bytes: self.chunk_bytes })
            }
            None => Box::new(items),
        })
    }
}

impl Mend {
    pub fn snapshot(self, table: &impl Table, is_tainted: bool) -> Option<Box<dyn TableSnapshot>> {
        let (stack, whole) = table.as_runs()?;
        let state = table.state_for_mending(self.repair.accepts_loss);
        let mut outgoing = whole.mended(&stack, self.repair, self.seqno, !is_tainted)?;
        if let Some(state) = state {
            outgoing = outgoing.with_state(state);
        }
        Some(Box::new(RunSnapshot { outgoing, chunk_bytes: self.policy.chunk_bytes }))
    }
}

/// The most that the entries after `since` would take in memory, going by the blocks that have any.
/// A count of seqnos would not do, since a few large writes can follow many small ones.
fn bytes_since(stack: &Stack, since: Seqno) -> u64 {
    let newer = stack.runs().iter().filter(|run| run.footer().seqno > since).map(|run| {
        let (mut all, mut changed) = (0, 0);
        for line in (0..run.block_count()).map(|block| run.line(block)) {
            all += line.stored_bytes;
            changed += if line.newest > since { line.stored_bytes } else { 0 };
        }
        let share = changed as f64 / all.max(1) as f64;
        ((run.loaded_bytes() + run.entry_count() * KEY_OVERHEAD_BYTES) as f64 * share) as u64
    });
    let keys = stack.runs().first().map_or(0, |run| run.footer().key_count);
    newer.sum::<u64>().min(stack.whole_bytes() + keys * KEY_OVERHEAD_BYTES)
}

impl TableSnapshot for RunSnapshot {
    fn since(&self) -> Seqno {
        0
    }

    fn reads_disk(&self) -> bool {
        true
    }

    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        self.outgoing.next_chunk(out, self.chunk_bytes).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use braidstream_log::run::{Entry, Footer, RunWriter};

    use super::*;

    /// One run, with a new key for each of 10,000 seqnos.
    fn stack_of(value_bytes: impl Fn(Seqno) -> usize) -> Stack {
        let mut run =
            RunWriter::new(Footer { seqno: 10_000, key_count: 10_000, ..Footer::default() });
        for seqno in 1..=10_000u64 {
            let (key, value) = (&seqno.to_be_bytes(), &vec![b'1'; value_bytes(seqno)]);
            run.push(&Entry {
                key,
                subkey: None,
                seqno,
                deadline: None,
                kind: 1,
                value,
                existed: false,
            });
        }
        run.finish();
        Stack::default().with_run(std::iter::from_fn(|| run.take_block()).collect())
    }

    #[test]
    fn small_keys_are_judged_by_the_memory_that_they_take() {
        let bytes_per_key = bytes_since(&stack_of(|_| 1), 5_000) / 5_000;
        assert!((50..70).contains(&bytes_per_key), "{bytes_per_key}");
    }

    #[test]
    fn a_few_large_writes_after_many_small_ones_are_judged_by_their_size() {
        let stack = stack_of(|seqno| if seqno > 9_900 { 100_000 } else { 1 });
        let bytes = bytes_since(&stack, 9_900);
        assert!((10_000_000..11_000_000).contains(&bytes), "{bytes}");
    }
}
