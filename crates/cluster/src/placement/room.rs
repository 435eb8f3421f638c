//! Which copies fit on which nodes (rule D2).
//!
//! There is one rule: a copy fits if it and the [copies that the node has been
//! assigned](Map::assigned_bytes) stay within a share of the node's capacity.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::{NodeId, NodeList, PartitionId};

use crate::partition::{majority_of, nodes_where};
use crate::{Map, Member, Partition};

/// Moves leave the rest of a node's capacity for writes.
const PERCENT_FOR_MOVES: u64 = 90;

/// The default knows of no node, and then every copy fits.
#[derive(Clone, Debug, Default)]
pub struct Room {
    map: Map,
    /// The bytes that new copies may take, on the nodes whose capacity is known.
    free: BTreeMap<NodeId, u64>,
    declined: BTreeSet<(PartitionId, NodeId)>,
}

impl Room {
    /// What a forced election may use.
    pub(crate) fn to_capacity(map: &Map) -> Self {
        Self::within(map, 100)
    }

    /// What no move may pass.
    pub(crate) fn for_any_move(map: &Map) -> Self {
        Self::within(map, PERCENT_FOR_MOVES)
    }

    /// What is left of that once the partitions without a live majority have been served. No copy is
    /// ever given back, so their forced elections would otherwise find the room gone.
    pub fn for_moves(map: &Map) -> Self {
        // A node that is down may or may not be back by then, so the room must do in either case.
        let mut room = Self::beside_second_copies(map, Member::is_staying);
        for (node, free) in Self::beside_second_copies(map, Member::takes_copies).free {
            room.free.entry(node).and_modify(|it| *it = free.min(*it));
        }
        room
    }

    fn beside_second_copies(map: &Map, may_take: fn(&Member) -> bool) -> Self {
        let mut room = Self::for_any_move(map);
        let mut forced = None;
        for (id, partition) in map.partitions().filter(|(_, entry)| entry.active().is_none()) {
            let holders = partition.assignment.holders();
            let mut alive = nodes_where(&holders, |node| map.is_alive(node));
            if alive.is_empty() {
                // Its last copy may only be restarting.
                let stays = |&node: &NodeId| map.member(node).is_some_and(Member::is_staying);
                alive.extend(holders.into_iter().find(stays));
            }
            let forced = forced.get_or_insert_with(|| Self::to_capacity(map));
            for node in forced.complete_majority(id, &alive, may_take).into_iter().flatten() {
                room.take(id, node);
            }
        }
        room
    }

    /// Whether the survivors together have the capacity for a majority of every partition's copies.
    pub fn has_majorities_on(map: &Map, survives: impl Fn(NodeId) -> bool) -> bool {
        let mut free = Self::to_capacity(map).free;
        free.retain(|&node, _| survives(node));
        let needed = map.partitions().map(|(id, partition)| {
            let wanted = majority_of(&partition.assignment.copies).min(free.len());
            let left = nodes_where(&partition.assignment.holders(), &survives).len();
            if left == 0 {
                0
            } else {
                u128::from(map.size(id)) * wanted.saturating_sub(left) as u128
            }
        });
        needed.sum::<u128>() <= free.values().copied().map(u128::from).sum()
    }

    fn within(map: &Map, percent: u64) -> Self {
        let free_on = |(node, assigned)| {
            let share = u128::from(map.capacity(node)?.bytes) * u128::from(percent) / 100;
            Some((node, (share as u64).saturating_sub(assigned)))
        };
        let free = map.assigned_bytes().into_iter().filter_map(free_on).collect();
        Self { map: map.clone(), free, declined: BTreeSet::new() }
    }

    /// A node that cannot catch up a copy should lose it, and gets no other.
    pub(crate) fn note_declined(&mut self, id: PartitionId, node: NodeId) {
        self.declined.insert((id, node));
        self.free.insert(node, 0);
    }

    pub(crate) fn is_known(&self, node: NodeId) -> bool {
        self.free.contains_key(&node)
    }

    pub(super) fn is_declined(&self, id: PartitionId, node: NodeId) -> bool {
        self.declined.contains(&(id, node))
    }

    pub fn fits(&self, id: PartitionId, node: NodeId) -> bool {
        !self.is_declined(id, node)
            && self.free.get(&node).is_none_or(|&free| self.needed(id, node) <= free)
    }

    pub(crate) fn fits_move(&self, id: PartitionId, partition: &Partition) -> bool {
        partition.newcomers().iter().all(|&node| self.fits(id, node))
    }

    pub(crate) fn take_for_move(&mut self, id: PartitionId, partition: &Partition) {
        partition.newcomers().into_iter().for_each(|node| self.take(id, node));
    }

    pub(super) fn take(&mut self, id: PartitionId, node: NodeId) {
        let needed = self.needed(id, node);
        self.free.entry(node).and_modify(|free| *free = free.saturating_sub(needed));
    }

    /// Even an empty copy needs some room, since a full node would stop its writes.
    fn needed(&self, id: PartitionId, node: NodeId) -> u64 {
        match self.map.assignment(id) {
            Some(assignment) if !assignment.is_held_by(node) => self.map.size(id).max(1),
            _ => 0,
        }
    }

    /// Takes the room on enough other nodes to make `present` a majority, as far as there are
    /// any. They take turns, unless one lacks the room. `None` if the copies do not fit.
    pub(crate) fn complete_majority(
        &mut self,
        id: PartitionId,
        present: &[NodeId],
        may_take: fn(&Member) -> bool,
    ) -> Option<NodeList> {
        let wanted = majority_of(&self.map.assignment(id)?.copies).saturating_sub(present.len());
        let takers = self.map.members().filter(|it| may_take(it)).map(|it| it.info.id);
        let mut others = Vec::from_iter(takers.filter(|it| !present.contains(it)));
        let turn = usize::from(id) % others.len().max(1);
        others.rotate_left(turn);
        let fits =
            |&node: &NodeId| self.map.size(id) == 0 || (self.is_known(node) && self.fits(id, node));
        let added = NodeList::from_iter(others.iter().copied().filter(fits).take(wanted));
        if added.len() < wanted.min(others.len()) {
            return None;
        }
        added.iter().for_each(|&node| self.take(id, node));
        Some(added)
    }
}
