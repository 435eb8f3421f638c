//! Finds the keys of a new run that the runs below it may have, for its [second filter](super::deadlines).
//!
//! Each key must ask each of those runs. The keys ask one filter together, so that it stays in the
//! cache and their misses overlap. They come in order, so no run is searched for the right filter.

use std::mem::take;
use std::sync::Arc;

use super::Run;
use super::filter::second_hash;

/// So many keys are done within a step's time, even over a deep stack.
const BATCH_KEYS: usize = 2_048;

#[derive(Default)]
pub(super) struct Replaced {
    /// Newest first, each with its section in which the batch's keys belong.
    below: Vec<(Arc<Run>, usize)>,
    /// The first key that belongs in a later section of any of them.
    batch_end: Option<Vec<u8>>,
    batch: Vec<u64>,
    found: Vec<u64>,
}

impl Replaced {
    pub fn in_runs(runs: impl Iterator<Item = Arc<Run>>) -> Self {
        let mut below = Vec::from_iter(runs.map(|run| (run, 0)));
        below.sort_by_key(|(run, _)| std::cmp::Reverse(run.footer().seqno));
        Self { batch_end: (!below.is_empty()).then(Vec::new), below, ..Self::default() }
    }

    #[inline]
    pub fn add(&mut self, key: &[u8], hash: u64) {
        if self.batch_end.as_deref().is_some_and(|end| key >= end) {
            self.move_to(key);
        } else if self.batch.len() == BATCH_KEYS {
            self.ask_filters();
        }
        self.batch.push(hash);
    }

    /// What the second filter holds for the keys since the last call.
    pub fn take_hashes(&mut self) -> Vec<u64> {
        self.ask_filters();
        take(&mut self.found)
    }

    fn move_to(&mut self, key: &[u8]) {
        self.ask_filters();
        for (run, section) in &mut self.below {
            *section = run.index.section_of((key, None));
        }
        let ends = self.below.iter().filter_map(|(run, at)| run.index.first_key_in(at + 1));
        self.batch_end = ends.min();
    }

    /// A gap may hold any key. Keys that replace nothing only make the second filter larger.
    fn ask_filters(&mut self) {
        for (run, section) in &self.below {
            let absent = match run.index.filter(*section) {
                _ if run.index.has_gaps() => 0,
                Some(filter) => filter.sift(&mut self.batch),
                None => continue,
            };
            self.found.extend(self.batch.drain(absent..).map(second_hash));
        }
        self.batch.clear();
    }
}
