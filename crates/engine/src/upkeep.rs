//! The round of the tables: expiring keys, purging tombstones, lending and adding up memory.
//!
//! Each turn visits as many tables as the time since the last one calls for, so that the work
//! never comes in a lump.

use braidstream_replication::{Admission, Millis, PartitionId, Seqno};
use braidstream_table::{Table, decode_change};

use crate::Engine;

/// Keys that one visit, and about as many that one turn, may expire.
const EXPIRY_BUDGET: usize = 256;

pub(crate) struct Upkeep {
    next_partition: usize,
    /// Visits that are due, times the expiry interval.
    owed: u64,
    owed_until: Millis,
    is_behind: bool,
    tombstones: Vec<TombstoneAge>,
    pub memory_bytes: u64,
    memory_bytes_so_far: usize,
}

#[derive(Clone, Copy)]
struct TombstoneAge {
    /// The commit point at `sampled_at`.
    sampled: Seqno,
    sampled_at: Millis,
    /// Tombstones up to this are old enough to purge.
    old: Seqno,
}

impl Upkeep {
    pub fn new(partitions: usize, now: Millis) -> Self {
        Self {
            next_partition: 0,
            owed: 0,
            owed_until: now,
            is_behind: false,
            tombstones: vec![TombstoneAge { sampled: 0, sampled_at: now, old: 0 }; partitions],
            memory_bytes: 0,
            memory_bytes_so_far: 0,
        }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }
}

impl Engine {
    pub(crate) fn do_upkeep(&mut self) {
        let (partitions, interval) = (self.identity.partitions, self.settings.expiry_interval);
        let elapsed = self.clock.monotonic - self.upkeep.owed_until;
        let owed = self.upkeep.owed + elapsed * partitions as u64;
        self.upkeep.owed = owed.min(interval * partitions as u64);
        self.upkeep.owed_until = self.clock.monotonic;
        let expiry_limit = self.counters.expiries + EXPIRY_BUDGET as u64;
        while self.upkeep.owed >= interval && self.counters.expiries < expiry_limit {
            let partition = self.upkeep.next_partition as PartitionId;
            if self.expire_keys(partition) {
                break;
            }
            self.purge_tombstones(partition);
            self.lend_if_replica(partition);
            self.count_memory(partition);
            self.upkeep.owed -= interval;
            self.upkeep.next_partition = (self.upkeep.next_partition + 1) % partitions;
        }
        self.upkeep.is_behind = self.upkeep.owed >= interval;
    }

    /// Expiry is a change like any other (W7). Returns whether the table has more to expire.
    fn expire_keys(&mut self, partition: PartitionId) -> bool {
        if !matches!(self.replicator.admission(partition), Admission::Open(_)) {
            return false;
        }
        let table = self.replicator.state_mut(partition).own();
        let expired = table.expire_due(self.clock.unix, EXPIRY_BUDGET, &mut self.scratch);
        if !expired.change.is_empty() {
            let seqno = self.replicator.propose(partition, expired.change);
            self.replicator.state_mut(partition).own().stage(seqno, expired.change);
            decode_change(expired.change, |_| self.counters.expiries += 1).expect("just encoded");
        }
        expired.more
    }

    /// A copy that the log cannot serve gets a full image (S10).
    fn purge_tombstones(&mut self, partition: PartitionId) {
        let age = &mut self.upkeep.tombstones[usize::from(partition)];
        if self.clock.monotonic >= age.sampled_at + self.settings.tombstone_age {
            let status = self.replicator.copy_status(partition);
            let old = age.sampled;
            *age = TombstoneAge { sampled: status.commit, sampled_at: self.clock.monotonic, old };
            // A mark that nobody came for pins memory.
            self.replicator.state_mut(partition).own().take_mark();
        }
        // A copy that was deleted or discarded starts again from 0.
        let old = age.old.min(self.replicator.commit(partition));
        if old > 0 {
            self.replicator.state_mut(partition).purge_tombstones(old);
        }
    }

    /// Whatever needs a lent table takes it back, so this is all the managing that loans need.
    fn lend_if_replica(&mut self, partition: PartitionId) {
        let is_replica =
            !self.replicator.is_active(partition) && self.replicator.commit(partition) > 0;
        if is_replica && !self.appliers.is_empty() {
            let applier = &self.appliers[usize::from(partition) % self.appliers.len()];
            self.replicator.state_mut(partition).lend(applier);
        }
    }

    fn count_memory(&mut self, partition: PartitionId) {
        let upkeep = &mut self.upkeep;
        let at_hand = self.replicator.state(partition).at_hand();
        upkeep.memory_bytes_so_far += at_hand.map_or(0, Table::memory_bytes);
        if usize::from(partition) + 1 == self.identity.partitions {
            let lent: usize = self.appliers.iter().map(|applier| applier.memory_bytes()).sum();
            upkeep.memory_bytes = (std::mem::take(&mut upkeep.memory_bytes_so_far) + lent) as u64;
            self.executor.set_memory_full(upkeep.memory_bytes >= self.settings.memory_limit_bytes);
        }
    }
}
