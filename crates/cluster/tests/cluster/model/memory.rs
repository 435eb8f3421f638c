//! The nodes' memory. All copies are of one size.

use braidstream_cluster::Space;
use braidstream_replication::NodeId;

use super::World;

const COPY_BYTES: u64 = 1000;

impl World {
    pub fn copies_on(&self, node: NodeId) -> u64 {
        self.nodes[node as usize].disk.values().filter(|copy| !copy.log.is_empty()).count() as u64
    }

    pub(super) fn space(&self, node: NodeId) -> Space {
        let limit = self.limits.get(&node).unwrap_or(&(1 << 20)) * COPY_BYTES;
        let used = self.copies_on(node) * COPY_BYTES;
        let room =
            if self.full.contains(&node) { 0 } else { (limit / 10 * 9).saturating_sub(used) };
        let disk = &self.nodes[node as usize].disk;
        let declined = self.declined.iter().filter(|(id, by)| *by == node && disk.contains_key(id));
        Space {
            room,
            used,
            headroom: limit.saturating_sub(used),
            largest_other: COPY_BYTES,
            declined: declined.map(|(id, _)| *id).collect(),
            ..Space::default()
        }
    }
}
