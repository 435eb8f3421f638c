//! Tells the peers, the shards and the controller how much room there is (rule D2).

use braidstream_cluster::{Capacity, Space};
use braidstream_log::Stats;
use braidstream_replication::{Fullness, PartitionId};

use super::Node;
use crate::messages::{Order, Task};
use crate::{Table, Usage};

/// What waits in streams that are held back may take this fraction of the tables' longest backlog.
const BACKLOG_PER_HOARD: u64 = 4;

impl<T: Table> Node<T> {
    /// Takes the memory that the process holds. Call it many times a second. Returns whether the
    /// allocator should now give its free memory back to the system.
    pub fn note_resident(&mut self, bytes: u64) -> bool {
        self.memory.note_logged(self.synced_position, self.now);
        let Some(store) = &self.store else { return false };
        let (usage, cached) = (self.usage(), store.monitor().stats().cache_bytes);
        let usage = Usage { memory_bytes: usage.memory_bytes + cached, ..usage };
        self.memory.note_resident(bytes, usage, self.now)
    }

    /// The most data that it takes, by its limits and the room on its disk.
    pub fn capacity(&self) -> u64 {
        self.memory.capacity
    }

    pub(super) fn note_unwritten(&mut self, shard: usize, tables: &[(PartitionId, u64)]) {
        let receiving = tables.iter().filter(|it| self.replicator.is_receiving_snapshot(it.0));
        self.memory.beneath_snapshots.insert(shard, receiving.map(|it| it.1).sum());
    }

    /// Gives the tables their new runs, and tells the store how much memory there is.
    fn exchange_with_store(&mut self, stats: &Stats) {
        let usage = self.usage();
        let Some(store) = &mut self.store else { return };
        self.outbox.lock().queue_files.set_disk_room(store.disk_room());
        if store.has_fallbacks() && self.replicator.are_all_proven() {
            store.release_fallbacks();
        }
        if !T::READS_RUNS {
            return;
        }
        while let Some((partition, is_good)) = store.poll_incoming() {
            match is_good {
                true => self.replicator.handle_state_ready(partition),
                false => self.replicator.handle_chunk_refused(partition),
            }
        }
        while let Some((partition, stack)) = store.poll_stack() {
            self.outbox.lock().queue_task(partition, Task::TakeStack(stack));
        }
        store.set_unwritten_bytes(usage.unwritten_bytes);
        store.set_memory_limit(self.settings.memory_limit_bytes);
        store.set_memory_short(self.memory.wants_checkpoint(usage, stats));
        store.set_memory_debt(self.memory.debt(usage, stats));
        let arriving_bytes = self.outbox.lock().sizes.arriving;
        self.memory
            .new_cache_bytes(usage, arriving_bytes)
            .inspect(|&bytes| store.set_cache_bytes(bytes));
        // Beyond half of the room, unwritten changes make writes wait until a round shows their size.
        let room = stats.disk_room - usage.unwritten_bytes.min(stats.disk_room / 2);
        let fits_on_disk = usage.data_bytes.saturating_add(room);
        self.memory.capacity = fits_on_disk.min(self.settings.data_limit_bytes);
    }

    /// Whether the partitions that have a copy here refuse to grow.
    pub fn is_full(&self) -> bool {
        self.memory.fullness == Fullness::Full
    }

    /// What this node's own actives go by.
    pub(super) fn own_fullness(&self) -> Fullness {
        if self.memory.awaits_disk {
            Fullness::MakingRoom
        } else {
            obeyed(self.memory.fullness, true)
        }
    }

    pub(super) fn share_fullness(&mut self) {
        let store = self.store.as_ref().filter(|_| T::READS_RUNS);
        let stats = store.map(|store| store.stats()).unwrap_or_default();
        self.exchange_with_store(&stats);
        self.memory.is_needed = self.memory.awaits_disk && self.stands_in_for_the_dead();
        self.memory.review(self.usage(), &stats, self.now);
        self.review_snapshots();
        self.review_expanding_changes();
        self.replicator.set_fullness(self.memory.fullness);
        // A node that is away cannot say that it is full, so the map does.
        let outgrown = self.outgrown.iter().map(|&node| (node, Fullness::Full));
        let full_peers = || self.replicator.full_peers().chain(outgrown.clone());
        if !full_peers().eq(self.full_peers.iter().copied()) {
            self.full_peers = full_peers().collect();
            self.review_all_fullness();
        }
    }

    /// Whether a partition has a majority of live copies only with this node's.
    fn stands_in_for_the_dead(&self) -> bool {
        let is_needed = |partition| {
            let assignment = self.replicator.assignment(partition as PartitionId);
            let helps = |node| node != self.identity.node && self.map.is_alive(node);
            assignment.is_held_by(self.identity.node)
                && assignment.majority_value(|node| helps(node).into()) == 0
        };
        self.map.members().any(|member| !member.state.is_alive())
            && (0..self.identity.partitions).any(is_needed)
    }

    pub(super) fn review_all_fullness(&mut self) {
        (0..self.identity.partitions).for_each(|it| self.review_fullness(it as PartitionId));
    }

    /// Whether the copies that have room are enough to commit.
    fn has_majority_with_room(&self, partition: PartitionId) -> bool {
        let is_well = |node| {
            !self.gates.is_gone(node) && self.full_peers.iter().all(|&(peer, _)| peer != node)
        };
        self.replicator.commits_with(partition, is_well)
    }

    fn review_snapshots(&mut self) {
        let mut outbox = self.outbox.lock();
        // A round waits for a failed copy's snapshot, which therefore cannot wait for the round.
        let holds = self.memory.holds_snapshots(self.now)
            && !(outbox.sizes.reserved > 0 && self.replicator.has_failed_copy());
        outbox.sizes.capacity = self.memory.capacity;
        if std::mem::replace(&mut outbox.holds_snapshots, holds) && !holds {
            outbox.held_catch_ups.clear();
            drop(outbox);
            // Also those whose reservation has ended since their streams were held.
            let partitions = (0..self.identity.partitions).map(|it| it as PartitionId);
            partitions.for_each(|partition| self.replicator.handle_state_ready(partition));
        }
    }

    fn review_expanding_changes(&mut self) {
        let is_overrun = self.memory.is_overrun;
        while let Some(partition) = { self.outbox.lock().call_next_expansion(is_overrun) } {
            self.replicator.handle_state_ready(partition);
        }
    }

    /// Whether so much waits in streams that are held back that the links must get no more credit.
    /// Each stream may hold a whole window of it, and no table's backlog shows that.
    pub(super) fn is_hoarding(&self) -> bool {
        let outbox = self.outbox.lock();
        let held = outbox.held_back().map(|it| self.replicator.deferred_bytes(it));
        held.sum::<u64>() > self.settings.backlog_bytes / BACKLOG_PER_HOARD
    }

    /// A copy must take whatever is committed, so its active refuses growth on its behalf.
    pub(super) fn review_fullness(&mut self, partition: PartitionId) {
        let assignment = self.replicator.assignment(partition);
        let holders = self.full_peers.iter().filter(|(peer, _)| assignment.is_held_by(*peer));
        let fullest = holders.map(|&(_, it)| obeyed(it, !self.has_majority_with_room(partition)));
        let fullest = fullest.max().unwrap_or_default();
        if std::mem::replace(&mut self.fullest_peers[usize::from(partition)], fullest) != fullest {
            self.outbox.lock().queue(partition, Order::FullestPeer(fullest), &[]);
        }
    }

    pub(super) fn space(&self) -> Space {
        let partitions = (0..self.identity.partitions).map(|it| it as PartitionId);
        let replicas = partitions.clone().filter(|&it| !self.replicator.is_active(it));
        let declined = replicas.filter(|&it| self.replicator.copy_status(it).lacks_room).collect();
        let outbox = self.outbox.lock();
        Space {
            capacity: Capacity { bytes: self.memory.capacity, limit: self.memory.data_limit },
            sizes: partitions.map(|it| outbox.sizes.present(it)).collect(),
            is_short_of_memory: self.memory.is_at_ceiling(),
            declined,
        }
    }
}

/// A copy that waits for its checkpoint holds up only the commits that need it.
fn obeyed(fullness: Fullness, is_needed: bool) -> Fullness {
    match fullness {
        Fullness::Checkpointing if is_needed => Fullness::MakingRoom,
        Fullness::Checkpointing => Fullness::HasRoom,
        other => other,
    }
}
