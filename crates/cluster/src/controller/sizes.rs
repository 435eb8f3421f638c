//! Keeps the map's sizes and capacities close to what the nodes report (rule D2).

use std::collections::BTreeMap;

use braidstream_replication::{NodeId, PartitionId};

use super::view::View;
use crate::{Capacity, Command, Partition, Phase, SizeChanges, Vitals};

/// All the sizes together may be wrong by this fraction of the smallest capacity.
const CAPACITY_PER_DRIFT: u64 = 100;
/// A disk's room changes all the time. Until a copy needs it, it may be wrong by this fraction.
const FREE_PER_DRIFT: u64 = 4;

/// Records all that has changed, once the map has drifted too far.
pub(super) fn record_sizes(view: &View) -> Option<Command> {
    let map = &view.map;
    let sizes = map.partitions().filter_map(|(id, it)| Some((id, reported_size(view, id, it)?)));
    let sizes = Vec::from_iter(sizes.filter(|&(id, bytes)| bytes != map.size(id)));
    let capacities = view.nodes.keys().filter_map(|&it| Some((it, reported_capacity(view, it)?)));
    let capacities =
        BTreeMap::from_iter(capacities.filter(|&(node, it)| map.capacity(node) != Some(it)));

    let drift = sizes.iter().map(|&(id, bytes)| bytes.abs_diff(map.size(id)));
    let smallest = view.nodes.keys().filter_map(|&node| Some(map.capacity(node)?.bytes)).min();
    let sizes_have_drifted =
        drift.fold(0, u64::saturating_add) > smallest.unwrap_or(0) / CAPACITY_PER_DRIFT;
    (sizes_have_drifted || capacities_have_drifted(view, &capacities))
        .then(|| Command::SetSizes(SizeChanges { as_of: map.version(), sizes, capacities }))
}

/// Whether the map should be checked at once, before any further move starts.
pub(super) fn capacity_jumps(before: &Vitals, now: &Vitals) -> bool {
    let [from, to] = [before, now].map(|it| if it.loaded { it.space.capacity.bytes } else { 0 });
    from.abs_diff(to) > from / CAPACITY_PER_DRIFT
}

fn capacities_have_drifted(view: &View, reported: &BTreeMap<NodeId, Capacity>) -> bool {
    let assigned = view.map.assigned_bytes();
    let is_room_wanted =
        view.map.partitions().any(|(_, it)| it.movement.is_some() || it.phase() == Phase::Stopped);
    reported.iter().any(|(node, now)| {
        let Some(before) = view.map.capacity(*node) else { return true };
        let free = if is_room_wanted { 0 } else { before.bytes.saturating_sub(assigned[node]) };
        let tolerated = (before.bytes / CAPACITY_PER_DRIFT).max(free / FREE_PER_DRIFT);
        now.limit != before.limit || now.bytes.abs_diff(before.bytes) > tolerated
    })
}

/// The largest of the copies that are in step, since one that has just been filled reports late.
fn reported_size(view: &View, id: PartitionId, partition: &Partition) -> Option<u64> {
    let largest = |nodes: &[NodeId]| nodes.iter().filter_map(|&node| view.size(id, node)).max();
    if partition.phase() == Phase::Stopped {
        // The copies that are left may be old or empty, so they can only raise it.
        largest(&partition.assignment.holders()).filter(|&bytes| bytes > view.map.size(id))
    } else {
        let in_step = view.in_step(id, partition);
        let has_said = |node| in_step.contains(&node) && view.size(id, node).is_some();
        largest(&in_step).filter(|_| partition.has_majority(has_said))
    }
}

fn reported_capacity(view: &View, node: NodeId) -> Option<Capacity> {
    let space = &view.vitals(node).filter(|vitals| vitals.loaded)?.space;
    // A node that leaves copies behind keeps to its limit in that way, and the others may grow.
    let limit = space.capacity.limit.filter(|_| space.declined.is_empty());
    Some(Capacity { limit, ..space.capacity })
}
