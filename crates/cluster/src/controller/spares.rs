//! Finds nodes for the second copies of forced elections.

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, PartitionId};

use super::view::View;

/// The live nodes that can take new copies.
pub(super) struct Spares {
    headroom: BTreeMap<NodeId, u64>,
    usual_sizes: BTreeMap<NodeId, u64>,
    /// The bytes of the copies that fitted.
    pub taken: BTreeMap<NodeId, u64>,
    pub are_overfilled: bool,
}

impl Spares {
    pub fn new(view: &View) -> Self {
        // A move's target may hold none of it yet, and would make the copies seem smaller.
        let mut copies = BTreeMap::<NodeId, usize>::new();
        for node in view.map.partitions().flat_map(|(_, partition)| partition.all_copies()) {
            *copies.entry(node).or_default() += 1;
        }
        let (mut headroom, mut usual_sizes) = (BTreeMap::new(), BTreeMap::new());
        for member in view.map.members().filter(|member| view.is_up(member.info.id)) {
            let node = member.info.id;
            let space = view.vitals(node).map(|it| it.space.clone()).unwrap_or_default();
            let usual_size = space.usual_size(copies.get(&node).copied().unwrap_or(0));
            usual_sizes.extend(view.is_loaded(node).then_some((node, usual_size)));
            headroom.extend(member.is_staying().then_some((node, space.headroom)));
        }
        Self { headroom, usual_sizes, taken: BTreeMap::new(), are_overfilled: false }
    }

    /// Until a node has loaded, its copies are taken to be like those of the others.
    pub fn size_on(&self, view: &View, node: NodeId, id: PartitionId) -> u64 {
        let large = view.vitals(node).and_then(|vitals| vitals.space.large.get(&id));
        let usual = || self.usual_sizes.get(&node).or_else(|| self.usual_sizes.values().max());
        large.or_else(usual).copied().unwrap_or(0)
    }

    /// They take turns, unless one lacks the room.
    pub fn take(&mut self, id: PartitionId, size: u64, copies: &[NodeId]) -> Option<NodeId> {
        let mut free = Vec::from_iter(self.headroom.iter_mut().filter(|it| !copies.contains(it.0)));
        let turn = usize::from(id) % free.len().max(1);
        free.rotate_left(turn);
        let (&node, headroom) = free.into_iter().min_by_key(|(_, headroom)| **headroom < size)?;
        if *headroom < size {
            self.are_overfilled = true;
        } else {
            *headroom -= size;
            *self.taken.entry(node).or_default() += size;
        }
        Some(node)
    }
}
