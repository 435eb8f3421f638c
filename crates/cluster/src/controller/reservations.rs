//! Starts a move only if its targets have the memory for it (rule D2).

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{Millis, NodeId, PartitionId};

use super::view::View;
use crate::Partition;

/// A finished copy keeps its reservation for this long, by when its node's heartbeats count it.
const REPORTING_TIME: Millis = 1_000;

#[derive(Default)]
pub(super) struct Reservations {
    /// The bytes, and until when.
    copies: BTreeMap<(NodeId, PartitionId), (u64, Millis)>,
    totals: BTreeMap<NodeId, u64>,
    /// Until when each node's room is unknown, because of a forced election.
    unsettled: BTreeMap<NodeId, Millis>,
    has_looked_for_forced: bool,
    /// The nodes that, in the last batch, could not have taken a copy even with no other under way.
    pub lacking_room: BTreeSet<NodeId>,
}

impl Reservations {
    /// Call it at the start of each batch, with every partition that may be moving.
    pub fn renew(&mut self, view: &View, partitions: impl Iterator<Item = PartitionId>) {
        self.lacking_room.clear();
        self.totals.clear();
        self.has_looked_for_forced = false;
        self.copies.retain(|_, (_, until)| view.now < *until);
        for (&(node, _), (bytes, _)) in &self.copies {
            *self.totals.entry(node).or_default() += bytes;
        }
        for id in partitions {
            if let Some(partition) = view.map.partition(id).filter(|it| it.is_moving()) {
                self.reserve(view, id, partition);
            }
        }
    }

    pub fn has_room(&mut self, view: &View, id: PartitionId, partition: &Partition) -> bool {
        if !std::mem::replace(&mut self.has_looked_for_forced, true) {
            self.note_forced_copies(view);
        }
        let size = size_of(view, id, partition);
        partition.newcomers().into_iter().all(|node| {
            if self.unsettled.get(&node).is_some_and(|&until| view.now < until) {
                return false;
            }
            let room = room_on(view, node);
            self.lacking_room.extend((size > room).then_some(node));
            self.totals.get(&node).unwrap_or(&0) + size <= room
        })
    }

    /// A forced election makes empty copies that cannot wait for room, so they take theirs first.
    fn note_forced_copies(&mut self, view: &View) {
        let until = view.now + REPORTING_TIME;
        for (id, partition) in view.map.partitions() {
            let assignment = &partition.assignment;
            if partition.forcing.is_some() {
                return self.unsettled.extend(view.nodes.keys().map(|&node| (node, until)));
            } else if assignment.forced_epoch == assignment.epoch {
                let in_step = view.in_step(id, partition);
                let filling = assignment.copies.iter().filter(|node| !in_step.contains(node));
                self.unsettled.extend(filling.map(|&node| (node, until)));
            }
        }
    }

    pub fn reserve(&mut self, view: &View, id: PartitionId, partition: &Partition) {
        let size = size_of(view, id, partition);
        for node in partition.newcomers() {
            let before = self.copies.insert((node, id), (size, view.now + REPORTING_TIME));
            let total = self.totals.entry(node).or_default();
            *total = *total + size - before.map_or(0, |(bytes, _)| bytes);
        }
    }
}

/// Whether `node` lacks the room for a copy of an ordinary size.
pub(super) fn is_full(view: &View, node: NodeId) -> bool {
    let mut all = view.nodes.keys().filter_map(|&other| view.vitals(other));
    all.any(|vitals| vitals.space.largest_other > room_on(view, node))
}

fn room_on(view: &View, node: NodeId) -> u64 {
    view.vitals(node).map_or(0, |vitals| vitals.space.room)
}

fn size_of(view: &View, id: PartitionId, partition: &Partition) -> u64 {
    let source = partition.active().and_then(|active| view.vitals(active));
    source.map_or(0, |vitals| vitals.space.size_of(id))
}
