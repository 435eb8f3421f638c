//! The nodes' memory. All copies are of one size.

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
        let used = self.copies_on(node) * COPY_BYTES;
        let room =
            if self.full.contains(&node) { 0 } else { (limit / 10 * 9).saturating_sub(used) };
        let disk = &self.nodes[node as usize].disk;
        let declined = self.declined.iter().filter(|(id, by)| *by == node && disk.contains_key(id));
        let large = disk.iter().filter(|(_, copy)| self.are_copies_large && !copy.log.is_empty());
        Space {
            room,
            used,
            headroom: limit.saturating_sub(used),
            large: large.map(|(&id, _)| (id, COPY_BYTES)).collect(),
            largest_other: if self.are_copies_large { 0 } else { COPY_BYTES },
            declined: declined.map(|(id, _)| *id).collect(),
        }
    }
}
