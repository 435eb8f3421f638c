//! Plans who takes over the actives of a node that can have none, so that the load is even at once
//! (rule H7). It is only advice: an election still goes to the longest log.

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, NodeList, PartitionId};

use super::view::View;
use crate::partition::{nodes_where, same_nodes};
use crate::{Load, Partition};

/// Each block is shared out as if the others were settled. A few passes settle them all.
const PASSES: usize = 8;

struct Orphan {
    id: PartitionId,
    load: Load,
    candidates: NodeList,
    heir: NodeId,
}

/// Takes each partition's load.
pub(super) fn choose_heirs(view: &View, loads: &[Load]) -> BTreeMap<PartitionId, NodeId> {
    let mut carried = BTreeMap::<NodeId, Load>::new();
    let mut orphans = Vec::new();
    for ((id, partition), &load) in view.map.partitions().zip(loads) {
        let active = partition.last_active.filter(|&it| view.takes_actives(it));
        let candidates =
            if active.is_none() { candidates(view, partition) } else { NodeList::new() };
        let Some(node) = active.or(candidates.first().copied()) else { continue };
        *carried.entry(node).or_default() += load;
        if active.is_none() {
            orphans.push(Orphan { id, load, candidates, heir: node });
        }
    }
    for _ in 0..PASSES {
        let blocks = orphans.chunk_by_mut(|a, b| same_nodes(&a.candidates, &b.candidates));
        blocks.for_each(|block| share_out(view, block, &mut carried));
    }
    orphans.into_iter().map(|it| (it.id, it.heir)).collect()
}

/// The copies between which nothing but load decides.
fn candidates(view: &View, partition: &Partition) -> NodeList {
    let home = partition.lent_to.unwrap_or(partition.destination().home);
    let is_fit = |copy| partition.assignment.counts(copy) && view.takes_actives(copy);
    let fit = nodes_where(&partition.assignment.copies, is_fit);
    let standing = |copy| (copy != home, view.map.tier(copy));
    let best = fit.iter().map(|&copy| standing(copy)).min();
    nodes_where(&fit, |copy| Some(standing(copy)) == best)
}

/// Each candidate gets one run of neighbours, which keeps clients' slot maps short.
fn share_out(view: &View, block: &mut [Orphan], carried: &mut BTreeMap<NodeId, Load>) {
    for orphan in &*block {
        *carried.entry(orphan.heir).or_default() -= orphan.load;
    }
    let mut due = Vec::from_iter(block[0].candidates.iter().map(|&node| (node, 0)));
    for orphan in &*block {
        let level = |&(node, added): &(NodeId, Load)| {
            let load = carried.get(&node).unwrap_or(&0) + added + orphan.load;
            load / Load::from(view.map.weight(node)).max(1)
        };
        if let Some((_, added)) = due.iter_mut().min_by_key(|it| level(it)) {
            *added += orphan.load;
        }
    }
    let (mut turn, mut given) = (0, 0);
    for orphan in block {
        while turn + 1 < due.len() && given + orphan.load / 2 >= due[turn].1 {
            (turn, given) = (turn + 1, 0);
        }
        (orphan.heir, given) = (due[turn].0, given + orphan.load);
        *carried.entry(orphan.heir).or_default() += orphan.load;
    }
}
