//! The nodes' room. All copies are of one size, unless they are given a weight.

use braidstream_cluster::{Capacity, Space};
use braidstream_replication::{NodeId, PartitionId};

use super::World;

const COPY_BYTES: u64 = 1000;

impl World {
    pub fn copies_on(&self, node: NodeId) -> u64 {
        self.nodes[node as usize].disk.values().filter(|copy| !copy.log.is_empty()).count() as u64
    }

    pub fn space(&self, node: NodeId) -> Space {
        if let Some(stale) = self.stale_spaces.get(&node) {
            return stale.clone();
        }
        let disk = &self.nodes[node as usize].disk;
        let is_loaded = self.process(node).is_some_and(|it| it.loaded_at <= self.now);
        let size = |id| match disk.get(&id) {
            Some(copy) if is_loaded && !copy.log.is_empty() => {
                self.weights.get(&id).unwrap_or(&1) * COPY_BYTES
            }
            _ => 0,
        };
        let sizes = Vec::from_iter((0..self.map.partition_count() as PartitionId).map(size));
        let limit = self.limits.get(&node).map(|copies| copies * COPY_BYTES);
        let on_disk: u64 = if self.full.contains(&node) { sizes.iter().sum() } else { 1 << 30 };
        let declined = self.declined.iter().filter(|(id, by)| *by == node && disk.contains_key(id));
        Space {
            capacity: Capacity { bytes: on_disk.min(limit.unwrap_or(u64::MAX)), limit },
            sizes,
            is_short_of_memory: false,
            declined: declined.map(|(id, _)| *id).collect(),
        }
    }
}
