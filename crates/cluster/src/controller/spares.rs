//! Finds nodes for the second copies of forced elections.

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, PartitionId};

use super::view::View;

/// The live nodes that can take new copies.
pub(super) struct Spares {
    headroom: BTreeMap<NodeId, u64>,
    usual_sizes: BTreeMap<NodeId, u64>,
    /// The bytes and the number of copies on each node that has loaded.
    loads: BTreeMap<NodeId, (u64, usize)>,
    /// Stands in for a copy whose node is down or loading, and so names no sizes.
    mean_size: u64,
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
        let copies_on = |node| copies.get(&node).copied().unwrap_or(0);
        let loaded = view.nodes.keys().filter(|&&node| view.is_loaded(node));
        let loaded = Vec::from_iter(loaded.filter_map(|&it| Some((it, &view.vitals(it)?.space))));
        let usual_sizes = loaded.iter().map(|&(node, it)| (node, it.usual_size(copies_on(node))));
        let loads = loaded.iter().map(|&(node, it)| (node, (it.used, copies_on(node)))).collect();
        let mean_size = mean_size(&loads, &[]);
        let headroom_of = |node| {
            let unloaded = if view.is_loaded(node) { 0 } else { copies_on(node) as u64 };
            view.vitals(node).map_or(0, |it| it.space.headroom).saturating_sub(unloaded * mean_size)
        };
        let staying = view.map.members().filter(|it| it.is_staying()).map(|it| it.info.id);
        Self {
            headroom: staying
                .filter(|&it| view.is_up(it))
                .map(|it| (it, headroom_of(it)))
                .collect(),
            usual_sizes: usual_sizes.collect(),
            loads,
            mean_size,
            taken: BTreeMap::new(),
            are_overfilled: false,
        }
    }

    pub fn size_on(&self, view: &View, node: NodeId, id: PartitionId) -> u64 {
        let large = view.vitals(node).and_then(|vitals| vitals.space.large.get(&id));
        large.or(self.usual_sizes.get(&node)).copied().unwrap_or(self.mean_size)
    }

    pub fn mean_size_without(&self, nodes: &[NodeId]) -> u64 {
        mean_size(&self.loads, nodes)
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

fn mean_size(loads: &BTreeMap<NodeId, (u64, usize)>, left_out: &[NodeId]) -> u64 {
    let loads = loads.iter().filter(|(node, _)| !left_out.contains(node)).map(|(_, load)| load);
    loads.clone().map(|it| it.0).sum::<u64>() / loads.map(|it| it.1).sum::<usize>().max(1) as u64
}
