//! The partitions' sizes and the nodes' capacities (rule D2). They outlast any process and leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use braidstream_replication::{Assignment, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use super::Map;
use crate::{Capacity, CommandError, SizeChanges};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Sizes {
    as_of: u64,
    partitions: Vec<u64>,
    pub capacities: BTreeMap<NodeId, Capacity>,
}

impl Map {
    /// The bytes of one copy of a partition.
    pub fn size(&self, id: PartitionId) -> u64 {
        self.sizes.partitions.get(usize::from(id)).copied().unwrap_or(0)
    }

    /// `None` until the node has first loaded.
    pub fn capacity(&self, node: NodeId) -> Option<Capacity> {
        self.sizes.capacities.get(&node).copied()
    }

    /// For each member, the bytes of all the copies that it holds in this map. It makes no
    /// difference whether they are filled yet, or whether the node is up.
    pub fn assigned_bytes(&self) -> BTreeMap<NodeId, u64> {
        let mut assigned = BTreeMap::from_iter(self.members.keys().map(|&node| (node, 0u64)));
        for (id, partition) in self.partitions() {
            for node in partition.assignment.holders() {
                assigned.entry(node).and_modify(|it| *it = it.saturating_add(self.size(id)));
            }
        }
        assigned
    }

    /// The nodes that are away or catching up, and whose copies have grown to their limit. They
    /// count as full, so that what they return to fits.
    pub fn outgrown(&self) -> Vec<NodeId> {
        let assigned = std::cell::LazyCell::new(|| self.assigned_bytes());
        let is_outgrown = |node: &NodeId| {
            let limit = self.capacity(*node).and_then(|capacity| capacity.limit);
            self.member(*node).is_some_and(|member| member.is_staying())
                && limit.is_some_and(|limit| assigned[node] >= limit)
        };
        self.behind.iter().copied().filter(is_outgrown).collect()
    }

    pub(super) fn note_caught_up(&mut self) {
        let is_behind = |&node: &NodeId| {
            let lags_in = |it: &Assignment| match it.active {
                Some(_) => it.excluded.contains(&node),
                None => it.is_held_by(node),
            };
            !self.is_alive(node) || self.partitions().any(|(_, it)| lags_in(&it.assignment))
        };
        self.behind = Arc::new(self.behind.iter().copied().filter(is_behind).collect());
    }

    pub(super) fn set_sizes(&mut self, changes: &SizeChanges) -> Result<(), CommandError> {
        if changes.as_of < self.sizes.as_of {
            return Err(CommandError::Stale);
        }
        let count = self.partition_count();
        let sizes = Arc::make_mut(&mut self.sizes);
        sizes.as_of = changes.as_of;
        sizes.partitions.resize(count, 0);
        for &(id, bytes) in changes.sizes.iter().filter(|(id, _)| usize::from(*id) < count) {
            sizes.partitions[usize::from(id)] = bytes;
        }
        sizes.capacities.extend(&changes.capacities);
        sizes.capacities.retain(|node, _| self.members.contains_key(node));
        Ok(())
    }
}
