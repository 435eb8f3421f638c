//! Tells the peers, the shards and the controller how much room there is (rule D2).

use braidstream_cluster::Space;
use braidstream_replication::{Fullness, PartitionId};

use super::Node;
use crate::Table;
use crate::messages::Order;

impl<T: Table> Node<T> {
    /// Takes the memory that the process holds. Call it many times a second. Returns whether the
    /// allocator should now give its free memory back to the system.
    pub fn note_resident(&mut self, bytes: u64) -> bool {
        self.replicator.is_loaded() && self.memory.note_resident(bytes, self.usage(), self.now)
    }

    /// Whether the partitions that have a copy here refuse to grow.
    pub fn is_full(&self) -> bool {
        self.memory.fullness == Fullness::Full
    }

    pub(super) fn share_fullness(&mut self) {
        self.memory.review(self.usage(), self.now);
        self.replicator.set_fullness(self.memory.fullness);
        if !self.replicator.full_peers().eq(self.full_peers.iter().copied()) {
            self.full_peers = self.replicator.full_peers().collect();
            (0..self.identity.partitions).for_each(|it| self.review_fullness(it as PartitionId));
        }
    }

    /// A copy must take whatever is committed, so its active refuses growth on its behalf.
    pub(super) fn review_fullness(&mut self, partition: PartitionId) {
        let assignment = self.replicator.assignment(partition);
        let holders = self.full_peers.iter().filter(|(peer, _)| assignment.is_held_by(*peer));
        let fullest = holders.map(|(_, fullness)| *fullness).max().unwrap_or_default();
        if std::mem::replace(&mut self.fullest_peers[usize::from(partition)], fullest) != fullest {
            self.outbox.lock().queue(partition, Order::FullestPeer(fullest), &[]);
        }
    }

    pub(super) fn space(&self) -> Space {
        let mut space = Space { room: self.memory.room_for_copies(self.usage()), ..<_>::default() };
        space.used = self.usage().memory_bytes;
        space.headroom = self.settings.memory_limit_bytes.saturating_sub(space.used);
        for sizes in &self.sizes {
            space.large.extend(&sizes.large);
            space.largest_other = space.largest_other.max(sizes.largest_other);
        }
        let partitions = (0..self.identity.partitions).map(|it| it as PartitionId);
        let replicas = partitions.filter(|&it| !self.replicator.is_active(it));
        space.declined.extend(replicas.filter(|&it| self.replicator.copy_status(it).lacks_room));
        space
    }
}
