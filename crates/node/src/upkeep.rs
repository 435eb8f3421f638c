//! The round of the tables: expiring keys and purging tombstones.
//!
//! Each turn visits as many tables as the time since the last one calls for, so that the work
//! never comes in a lump.

use braidstream_replication::{Admission, Millis, PartitionId, Seqno};

use crate::Engine;
use crate::task::Task;

/// Searches for overdue keys that may be ahead of requests in the workers' queues.
const MAX_QUEUED_EXPIRIES: usize = 32;
/// However many keys are overdue, they are deleted at this pace, plus some for each write, so that
/// expiry keeps up with any load and never displaces it. Requests see no overdue key meanwhile.
const EXPIRIES_PER_MILLI: u64 = 50;
const EXPIRIES_PER_WRITE: u64 = 4;
const MAX_EXPIRY_BURST: u64 = 2048;

pub(crate) struct Upkeep {
    next_partition: usize,
    /// Visits that are due, times the expiry interval.
    owed: u64,
    owed_until: Millis,
    /// Keys are expired while the engine's count of them is below this.
    expiry_limit: u64,
    writes_counted: u64,
    pub expiries_queued: usize,
    /// Tables whose search ran out of budget.
    unfinished: Vec<PartitionId>,
    tombstones: Vec<TombstoneAge>,
}

#[derive(Clone, Copy)]
struct TombstoneAge {
    /// The commit point at `sampled_at`.
    sampled: Seqno,
    sampled_at: Millis,
    /// Tombstones up to this are old enough to purge.
    old: Seqno,
    spares_newer: bool,
}

impl Upkeep {
    pub fn new(partitions: usize, now: Millis) -> Self {
        Self {
            next_partition: 0,
            owed: 0,
            owed_until: now,
            expiry_limit: MAX_EXPIRY_BURST,
            writes_counted: 0,
            expiries_queued: 0,
            unfinished: Vec::new(),
            tombstones: vec![
                TombstoneAge {
                    sampled: 0,
                    sampled_at: now,
                    old: 0,
                    spares_newer: false
                };
                partitions
            ],
        }
    }
}

impl Engine {
    pub(crate) fn do_upkeep(&mut self) {
        let (partitions, interval) = (self.identity.partitions, self.settings.expiry_interval);
        let (upkeep, counters) = (&mut self.upkeep, self.counters);
        let elapsed = self.clock.monotonic - upkeep.owed_until;
        upkeep.owed = (upkeep.owed + elapsed * partitions as u64).min(interval * partitions as u64);
        let writes = counters.writes - upkeep.writes_counted;
        let earned = elapsed * EXPIRIES_PER_MILLI + writes * EXPIRIES_PER_WRITE;
        upkeep.expiry_limit =
            (upkeep.expiry_limit + earned).min(counters.expiries + MAX_EXPIRY_BURST);
        (upkeep.owed_until, upkeep.writes_counted) = (self.clock.monotonic, counters.writes);

        while self.has_upkeep_due() && self.counters.expiries < self.upkeep.expiry_limit {
            let partition = self.upkeep.unfinished.pop().unwrap_or_else(|| {
                let partition = self.upkeep.next_partition;
                self.upkeep.next_partition = (partition + 1) % partitions;
                self.upkeep.owed -= interval;
                self.purge_tombstones(partition as PartitionId);
                partition as PartitionId
            });
            if matches!(self.replicator.admission(partition), Admission::Open(_)) {
                self.upkeep.expiries_queued += 1;
                self.queue_task(partition, Task::Expire(self.tip(partition)), &[]);
            }
        }
    }

    pub(crate) fn has_upkeep_due(&self) -> bool {
        let upkeep = &self.upkeep;
        upkeep.expiries_queued < MAX_QUEUED_EXPIRIES
            && (upkeep.owed >= self.settings.expiry_interval || !upkeep.unfinished.is_empty())
    }

    pub(crate) fn note_expired(&mut self, partition: PartitionId, keys: u64, more: bool) {
        self.counters.expiries += keys;
        self.upkeep.expiries_queued -= 1;
        if more && !self.upkeep.unfinished.contains(&partition) {
            self.upkeep.unfinished.push(partition);
        }
    }

    /// A copy that is away needs the tombstones to catch up without a full image (S10).
    fn purge_tombstones(&mut self, partition: PartitionId) {
        let (now, commit) = (self.clock.monotonic, self.replicator.commit(partition));
        if commit == 0 {
            return;
        }
        self.lend(partition);
        let mut age = self.upkeep.tombstones[usize::from(partition)];
        if now >= age.sampled_at + self.settings.tombstone_age {
            let assignment = self.replicator.assignment(partition);
            let is_whole = match self.replicator.copy_status(partition).progress {
                Some(progress) => progress.in_step.len() == assignment.holders().len(),
                None => assignment.excluded.is_empty() && assignment.learners.is_empty(),
            };
            let old = if is_whole { age.sampled } else { age.old };
            age = TombstoneAge { sampled: commit, sampled_at: now, old, ..age };
            // A mark that nobody came for pins memory.
            self.queue_task(partition, Task::DropMark, &[]);
        }
        let spares_newer = !self.replicator.assignment(partition).excluded.is_empty()
            && self.memory_bytes() < self.settings.memory_limit_bytes / 2;
        if age.old > 0 || spares_newer || age.spares_newer {
            // A copy that was deleted or discarded starts again from 0.
            let up_to = age.old.min(commit);
            self.queue_task(partition, Task::PurgeTombstones { up_to, spares_newer }, &[]);
        }
        self.upkeep.tombstones[usize::from(partition)] = TombstoneAge { spares_newer, ..age };
    }
}
