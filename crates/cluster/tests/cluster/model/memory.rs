//! The nodes' memory. All copies are of one size, unless they are given a weight.

use braidstream_cluster::Space;
use braidstream_replication::NodeId;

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
        let limit = self.limits.get(&node).unwrap_or(&(1 << 20)) * COPY_BYTES;
        if self.process(node).is_some_and(|it| it.loaded_at > self.now) {
            return Space { room: limit / 10 * 9, headroom: limit, ..Space::default() };
        }
        let disk = &self.nodes[node as usize].disk;
        let held = disk.iter().filter(|(_, copy)| !copy.log.is_empty());
        let sizes = held.map(|(&id, _)| (id, self.weights.get(&id).unwrap_or(&1) * COPY_BYTES));
        let used = sizes.clone().map(|(_, size)| size).sum();
        let room =
            if self.full.contains(&node) { 0 } else { (limit / 10 * 9).saturating_sub(used) };
        let declined = self.declined.iter().filter(|(id, by)| *by == node && disk.contains_key(id));
        let large = sizes.filter(|&(_, size)| self.are_copies_large || size > COPY_BYTES);
        Space {
            room,
            used,
            headroom: limit.saturating_sub(used),
            large: large.collect(),
            largest_other: if self.are_copies_large { 0 } else { COPY_BYTES },
            declined: declined.map(|(id, _)| *id).collect(),
        }
    }
}
