//! Gives committed changes to their states, at once or in groups.
//!
//! Most commits are one change. A state that takes many of them at a time is fetched from memory
//! once for all of them, and can overlap their cache misses.

use super::Replicator;
use crate::copy::Role;
use crate::{PartitionId, State};

/// So many groups, and so much of each, fit in the nearest cache together.
const PREFETCHED_GROUPS: usize = 8;
const PREFETCHED_BYTES: usize = 2 << 10;

impl<S: State> Replicator<S> {
    /// Applies what the copy has committed, without waiting for the rest of
    /// [`apply_delay`](crate::Settings::apply_delay).
    pub fn apply(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        let log = &mut copy.stored.log;
        if log.is_applied() {
            return;
        }
        log.apply();
        match &copy.role {
            Role::Active(active) => active.trim(log),
            Role::Consumer(_) if self.expected_observers == 0 => log.trim(log.commit()),
            // It may become the active of a copy or an observer that is behind. A sweep trims it.
            _ => {}
        }
        if S::IS_DURABLE {
            self.journal_commit(partition);
        }
    }

    /// Call it whenever a commit point may have moved.
    #[inline]
    pub(super) fn apply_or_gather(&mut self, partition: PartitionId) {
        let (log, delay) =
            (&mut self.copies[usize::from(partition)].stored.log, self.settings.apply_delay);
        if delay == 0 || S::IS_DURABLE || log.has_a_full_group() {
            self.apply(partition);
        } else if !log.is_applied() && !std::mem::replace(&mut log.is_gathering, true) {
            self.gathering.push_back((self.now + delay, partition));
        }
    }

    pub(super) fn apply_gathered(&mut self) {
        for done in 0.. {
            if done % PREFETCHED_GROUPS == 0 {
                let due = self.gathering.iter().take_while(|(due, _)| *due <= self.now);
                self.prefetch_records(due.take(PREFETCHED_GROUPS).map(|it| it.1), PREFETCHED_BYTES);
            }
            let Some((_, partition)) = self.gathering.pop_front_if(|(due, _)| *due <= self.now)
            else {
                break;
            };
            self.copies[usize::from(partition)].stored.log.is_gathering = false;
            self.apply(partition);
        }
    }
}
