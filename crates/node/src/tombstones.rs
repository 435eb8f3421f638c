//! Tells each table which of its tombstones no copy needs any more (rule S10).

use braidstream_replication::{Millis, PartitionId, Replicator, Seqno};

use crate::memory::Supply;
use crate::messages::Task;
use crate::remote::{RemoteTable, SharedOutbox};
use crate::{Settings, Table};

pub(crate) struct Tombstones {
    ages: Vec<Age>,
    /// Goes round the partitions once in each expiry interval, so the work never comes in a lump.
    visits: u64,
}

#[derive(Clone, Copy, Default)]
struct Age {
    /// The commit point at `sampled_at`.
    sampled: Seqno,
    sampled_at: Millis,
    /// Tombstones up to this are old enough to purge.
    old: Seqno,
    /// The commit point at the last visit.
    visited: Seqno,
    is_awaited: bool,
}

impl Tombstones {
    pub fn new(partitions: usize, now: Millis) -> Self {
        Self { ages: vec![Age { sampled_at: now, ..Age::default() }; partitions], visits: 0 }
    }

    pub fn visit_due<T: Table>(
        &mut self,
        replicator: &Replicator<RemoteTable<T>>,
        outbox: &SharedOutbox<T>,
        settings: &Settings,
        (supply, has_standby): (Supply, bool),
        now: Millis,
    ) {
        let partitions = self.ages.len() as u64;
        let due = now * partitions / settings.expiry_interval;
        let first = std::mem::replace(&mut self.visits, due).max(due.saturating_sub(partitions));
        for partition in (first..due).map(|visit| (visit % partitions) as PartitionId) {
            let commit = replicator.commit(partition);
            if commit == 0 {
                continue;
            }
            let (age, assignment) =
                (&mut self.ages[usize::from(partition)], replicator.assignment(partition));
            if now >= age.sampled_at + settings.tombstone_age {
                let is_whole = match replicator.copy_status(partition).progress {
                    Some(progress) => progress.in_step.len() == assignment.holders().len(),
                    None => assignment.excluded.is_empty() && assignment.learners.is_empty(),
                };
                // A standby may be away for days, so only their weight and a lack of memory end them.
                let old = if is_whole && !has_standby { age.sampled } else { age.old };
                // Without those since the last checkpoint, the next could not be a delta (rule D1).
                let old = old.min(replicator.checkpointed(partition).unwrap_or(old));
                *age = Age { sampled: commit, sampled_at: now, old, ..*age };
                // A mark that nobody came for pins memory.
                outbox.lock().queue_task(partition, Task::DropMark);
            }
            // The newest stay even then, since requests and live streams may be using them.
            let visited = std::mem::replace(&mut age.visited, commit);
            let shed = if supply == Supply::Short { visited } else { 0 };
            let is_awaited = supply == Supply::Plentiful && !assignment.excluded.is_empty();
            if std::mem::replace(&mut age.is_awaited, is_awaited)
                || is_awaited
                || age.old.max(shed) > 0
            {
                // A copy that was deleted or discarded starts again from 0.
                let before = age.old.max(shed).min(commit);
                outbox.lock().queue_task(partition, Task::Forget { before, is_awaited });
            }
        }
    }
}
