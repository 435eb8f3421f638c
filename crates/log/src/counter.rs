//! Makes the [counts](crate::run::Stack::ask_for_count) that tables ask for, in turn, on the scrubber's thread.

use parking_lot::Mutex;

use crate::Options;
use crate::catalog::Catalog;
use crate::rounds::Rounds;
use crate::run::Count;

/// A step decodes about this many transfers...
const TRANSFERS_PER_STEP: usize = 4;
/// ...or this many small runs, each of which takes a read.
const RUNS_PER_STEP: usize = 32;

#[derive(Default)]
pub(crate) struct Counter {
    partition: usize,
    /// With the id of its oldest run.
    current: Option<(u64, Count)>,
}

impl Counter {
    /// It holds no lock while it reads.
    pub fn step(&mut self, rounds: &Mutex<Rounds>, options: &Options) {
        let mut budget_bytes = TRANSFERS_PER_STEP * options.transfer_bytes;
        let bytes_per_run = budget_bytes / RUNS_PER_STEP;
        while budget_bytes > 0 {
            let runs_begun = self.choose(&rounds.lock().catalog);
            budget_bytes = budget_bytes.saturating_sub(runs_begun * bytes_per_run);
            let Some((_, count)) = &mut self.current else { return };
            match count.advance(&mut budget_bytes) {
                Ok(None) => return,
                Ok(counted) => rounds.lock().catalog.announce_with(self.partition as _, counted),
                // The run has reported it.
                Err(_) => {}
            }
            self.current = None;
        }
    }

    /// Begins the next count, unless one is under way. Returns how many runs it has.
    fn choose(&mut self, catalog: &Catalog) -> usize {
        let slots = &catalog.manifest.slots;
        // It must not keep a whole merge from freeing its files.
        let oldest = slots[self.partition].runs.first().map(|run| run.id());
        self.current.take_if(|(id, _)| Some(*id) != oldest);
        if self.current.is_some() {
            return 0;
        }
        for partition in (self.partition + 1..slots.len()).chain(0..=self.partition) {
            let slot = &slots[partition];
            if slot.runs.last().is_some_and(|run| run.count_request.lock().is_some())
                && let Some(count) = slot.stack().as_ref().and_then(Count::if_asked)
            {
                (self.partition, self.current) = (partition, Some((slot.runs[0].id(), count)));
                return slot.runs.len();
            }
        }
        0
    }
}
