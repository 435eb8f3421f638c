//! Has tables evict what is on disk, in the order of what it would cost to miss it (rule D2).

use std::collections::BTreeSet;

use braidstream_replication::Millis;

use super::Shard;
use super::job::Work;
use super::rest::Rest;
use crate::Eviction::{self, All, Hints, Unused, WithoutDeadlines};
use crate::Table;

/// What actives and what replicas evict. Every table finishes a stage before any begins the next. So
/// sold seats go first, then replicas' holds, then actives' holds, then hints, and last the keys in use.
const STAGES: [[Eviction; 2]; 6] = [
    [WithoutDeadlines, WithoutDeadlines],
    [WithoutDeadlines, Unused],
    [Unused, Unused],
    [Hints, Hints],
    [Hints, All],
    [All, All],
];
/// The first stage that takes from actives what they will miss.
const FIRST_COSTLY_STAGE: usize = 2;
/// Keys fall out of use, and actives become replicas, even if their tables get no new runs. So while
/// memory is short, all tables begin anew this often.
pub(super) const REVISIT_INTERVAL: Millis = 10_000;

#[derive(Default)]
pub(super) struct Evictions {
    /// The slots whose tables are at each stage.
    at_stage: [BTreeSet<usize>; STAGES.len()],
    /// Those of one stage take a step each in turn.
    last_slot: usize,
    revisited_at: Millis,
    pub rest: Rest,
}

impl Evictions {
    /// For a table that may have more to evict, as after new runs.
    pub fn restart(&mut self, slot: usize) {
        self.at_stage.iter_mut().for_each(|slots| _ = slots.remove(&slot));
        self.at_stage[0].insert(slot);
    }

    pub fn has_cheap_ones(&self) -> bool {
        self.at_stage[..FIRST_COSTLY_STAGE].iter().any(|slots| !slots.is_empty())
    }
}

impl<T: Table> Shard<T> {
    fn eviction_at(&self, stage: usize, index: usize) -> Eviction {
        STAGES[stage][usize::from(!self.slots[index].gate.is_committing())]
    }

    /// A table that is in a job holds up no other.
    pub(super) fn next_eviction(&mut self) -> Option<(usize, Work<T>)> {
        let applies = self.pressure.eviction.is_some() && self.pressure.eviction_rest > 0;
        let is_resting = self.evictions.rest.holds_back(applies, self.now);
        let (allowed, after) = (self.pressure.eviction?, self.evictions.last_slot + 1);
        if self.millis() >= self.evictions.revisited_at + REVISIT_INTERVAL {
            self.evictions.revisited_at = self.millis();
            let loaded = self.slots.iter().enumerate().filter(|(_, slot)| slot.is_loaded);
            loaded.for_each(|(index, _)| self.evictions.restart(index));
        }
        if is_resting {
            return None;
        }
        let next_at = |stage: usize| {
            let slots = &self.evictions.at_stage[stage];
            let mut in_turn = slots.range(after..).chain(slots.range(..after));
            Some((stage, *in_turn.find(|&&index| self.slots[index].tables.is_some())?))
        };
        // Each new run sends its table back to the first stage. Rounds follow each other at once when
        // memory is this short, so the first stages would never end, and no active's holds would go.
        let is_urgent = allowed >= Unused && self.pressure.eviction_rest == 0;
        let early = (0..=FIRST_COSTLY_STAGE).take_while(|_| is_urgent).filter_map(next_at);
        let (stage, index) = match early.min_by_key(|&(_, index)| index.wrapping_sub(after)) {
            Some((_, index)) => (FIRST_COSTLY_STAGE, index),
            None => {
                (0..STAGES.len()).take_while(|&it| STAGES[it][0] <= allowed).find_map(next_at)?
            }
        };
        self.evictions.last_slot = index;
        Some((index, Work::Evict(self.eviction_at(stage, index))))
    }

    /// Moves a table past the stages that ask for no more than it has evicted.
    pub(super) fn note_exhausted(&mut self, index: usize, eviction: Eviction) {
        for stage in 0..STAGES.len() {
            if self.eviction_at(stage, index) <= eviction
                && self.evictions.at_stage[stage].remove(&index)
                && let Some(next) = self.evictions.at_stage.get_mut(stage + 1)
            {
                next.insert(index);
            }
        }
    }
}
