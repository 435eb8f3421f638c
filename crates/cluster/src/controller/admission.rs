//! Lets a move run only while its targets have the room for it (rule D2).

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{NodeId, PartitionId};

use super::view::View;
use crate::{Partition, Room};

/// The room in the map, less that of the nodes that decline copies.
pub(super) fn room(view: &View) -> Room {
    let mut room = Room::for_moves(&view.map);
    for &node in view.nodes.keys() {
        view.declined_by(node).for_each(|id| room.note_declined(id, node));
    }
    room
}

/// Serves one batch of steps. Most batches have no move, so it adds up nothing until it is asked.
pub(super) struct MoveAdmission<'a> {
    view: &'a View,
    room: OnceCell<Room>,
    assigned: Option<BTreeMap<NodeId, u64>>,
    /// The nodes that a move could not start for.
    pub lacking_room: BTreeSet<NodeId>,
}

impl<'a> MoveAdmission<'a> {
    pub fn new(view: &'a View) -> Self {
        Self { view, room: OnceCell::new(), assigned: None, lacking_room: BTreeSet::new() }
    }

    pub fn may_start(&mut self, id: PartitionId, partition: &Partition) -> bool {
        let (view, mut full) = (self.view, partition.newcomers());
        let room = self.room.get_or_init(|| room(view));
        let has_memory = |node| view.vitals(node).is_some_and(|it| !it.space.is_short_of_memory);
        full.retain(|&mut node| !(room.fits(id, node) && has_memory(node)));
        self.lacking_room.extend(&full);
        full.is_empty() && partition.newcomers().iter().all(|&node| room.is_known(node))
    }

    pub fn note_start(&mut self, id: PartitionId, partition: &Partition) {
        if let Some(room) = self.room.get_mut() {
            room.take_for_move(id, partition);
        }
    }

    /// Whether a learner's node has run out of room since the move began. If so, that room counts
    /// as given back, so that no more moves are stopped than must be.
    pub fn must_stop(&mut self, id: PartitionId, partition: &Partition) -> bool {
        let (view, learners) = (self.view, &partition.assignment.learners);
        if learners.is_empty() {
            return false;
        }
        let assigned = self.assigned.get_or_insert_with(|| view.map.assigned_bytes());
        let is_overfilled = |node: &NodeId| {
            // A disk seems smaller while copies are arriving, so its node must confirm that it is full.
            let declines = view.declined_by(*node).next().is_some();
            let capacity = view.map.capacity(*node);
            let most = capacity.and_then(|it| if declines { Some(it.bytes) } else { it.limit });
            most.is_some_and(|most| assigned[node] > most)
        };
        let must_stop = learners.iter().any(is_overfilled);
        for &node in learners.iter().filter(|_| must_stop) {
            assigned.entry(node).and_modify(|it| *it = it.saturating_sub(view.map.size(id)));
        }
        must_stop
    }
}
