//! Keeps the room for the copies that a node has yet to catch up (rule D2).

use std::collections::BTreeMap;

use braidstream_replication::{Assignment, Millis, NodeId, PartitionId};

use super::spares::Spares;
use super::view::View;
use crate::Partition;

#[derive(Default)]
pub(super) struct Refills {
    /// For each partition, the copies that are or were not in step, and until when they count.
    behind: BTreeMap<PartitionId, BTreeMap<NodeId, Millis>>,
}

impl Refills {
    /// A copy that has come into step still counts until its node has `reported` it.
    pub fn note(&mut self, view: &View, id: PartitionId, reported: Millis) {
        let Some(partition) = view.map.partition(id) else { return };
        let in_step = view.in_step(id, partition);
        let behind = self.behind.entry(id).or_default();
        behind.retain(|_, until| view.now < *until);
        behind.values_mut().for_each(|until| *until = reported.min(*until));
        let copies = partition.assignment.copies.iter().filter(|node| !in_step.contains(node));
        behind.extend(copies.map(|&node| (node, Millis::MAX)));
    }

    /// The bytes that each node has yet to take. A copy that is behind may lack next to nothing,
    /// so that is no more than the node reports too little for all its copies together.
    pub fn missing_bytes(&self, view: &View) -> BTreeMap<NodeId, u64> {
        let spares = Spares::new(view);
        let mut totals = BTreeMap::<NodeId, (u64, u64)>::new();
        for (id, partition) in view.map.partitions() {
            let loaded = partition.assignment.copies.iter().filter(|&&node| view.is_loaded(node));
            let size = full_size(view, &spares, id, partition);
            let takes = |node| view.vitals(node).is_some_and(|it| !it.space.declined.contains(&id));
            for &node in loaded.filter(|&&node| takes(node)) {
                let (all, behind) = totals.entry(node).or_default();
                *all += size;
                if self.is_behind(view, node, id) {
                    *behind += size;
                }
            }
        }
        let missing = |(node, (all, behind)): (NodeId, (u64, u64))| {
            Some((node, behind.min(all.saturating_sub(view.vitals(node)?.space.used))))
        };
        totals.into_iter().filter_map(missing).collect()
    }

    fn is_behind(&self, view: &View, node: NodeId, id: PartitionId) -> bool {
        self.behind.get(&id).and_then(|it| it.get(&node)).is_some_and(|&until| view.now < until)
    }
}

/// What a copy takes once it has caught up. While the only ones that have loaded may be empty, the
/// other nodes' mean stands in: an emptied node would pull it down.
fn full_size(view: &View, spares: &Spares, id: PartitionId, partition: &Partition) -> u64 {
    let Assignment { copies, epoch, .. } = &partition.assignment;
    let loaded = copies.iter().copied().filter(|&node| view.is_loaded(node));
    let size = loaded.clone().map(|node| spares.size_on(view, node, id)).max().unwrap_or(0);
    let is_filled = |node| {
        partition.active() == Some(node)
            || view.position(id, *epoch, node).is_some_and(|it| it.branch_epoch > 0)
    };
    if loaded.clone().any(is_filled) { size } else { size.max(spares.mean_size_without(copies)) }
}
