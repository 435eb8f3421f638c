//! Applying commits, many copies' at a time.
//!
//! Most commits are one change in a table that is not in the cache. Applied one by one, each
//! waits for memory several times in a row.

use arrayvec::ArrayVec;

use super::Replicator;
use crate::copy::Role;
use crate::{PartitionId, Seqno, State};

/// The records that are prefetched, and then applied, together.
const GROUP_RECORDS: usize = 32;

impl<S: State> Replicator<S> {
    pub(super) fn apply_commits(&mut self) {
        while !self.unapplied.is_empty() {
            let group = self.next_group();
            S::prefetch(group.iter().flat_map(|&(partition, to)| {
                let log = &self.copy(partition).stored.log;
                log.unapplied(to).map(|change| (&log.state, change))
            }));
            for (partition, to) in group {
                let log = &mut self.copies[usize::from(partition)].stored.log;
                log.apply_to(to);
                if to < log.commit() {
                    self.unapplied.push_back(partition);
                    continue;
                }
                if S::IS_DURABLE {
                    self.journal_commit(partition);
                }
                let copy = &mut self.copies[usize::from(partition)];
                let log = &mut copy.stored.log;
                if let Role::Active(active) = &copy.role {
                    active.trim(log);
                    self.advanced.push_back(partition);
                } else {
                    log.trim(to);
                }
            }
        }
    }

    /// Some copies, each with the seqno to apply up to.
    fn next_group(&mut self) -> ArrayVec<(PartitionId, Seqno), GROUP_RECORDS> {
        let mut group = ArrayVec::new();
        let mut room = GROUP_RECORDS as u64;
        while room > 0
            && let Some(partition) = self.unapplied.pop_front()
        {
            let log = &self.copy(partition).stored.log;
            let records = room.min(log.commit() - log.applied());
            // A snapshot that arrived in between can have left it here with nothing, or twice.
            if records > 0 && group.iter().all(|&(other, _)| other != partition) {
                group.push((partition, log.applied() + records));
                room -= records;
            }
        }
        group
    }
}
