//! Members that change their addresses (N2).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::Map;
use crate::{CommandError, Member, NodeInfo};

/// The vacated addresses are called in groups of this many. Cluster version 2 keeps only one group.
const GROUP: usize = 64;

/// The moves and removals of members. Snapshots from before them may start at the old addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Departures {
    count: u64,
    /// The control addresses that they left, the latest first.
    vacated: VecDeque<(NodeId, String)>,
}

impl Map {
    /// How often a member has been moved or removed. Unlike the version, only an operator raises
    /// it, so it tells the cluster from old snapshots of it that have run by themselves.
    pub fn departures(&self) -> u64 {
        self.departures.count
    }

    pub(super) fn note_departure(&mut self, node: NodeId) {
        let Some(member) = self.members.get(&node) else { return };
        if self.cluster_version >= 2 && !self.was_given_up(node) {
            let Departures { count, vacated } = Arc::make_mut(&mut self.departures);
            *count += 1;
            let left = (node, member.info.control_address.clone());
            if self.cluster_version >= 3 {
                vacated.retain(|it| *it != left);
            } else {
                vacated.truncate(GROUP - 1);
            }
            vacated.push_front(left);
        }
    }

    /// The control addresses that every member keeps calling, since old nodes may run there: those
    /// that recoveries left, and the latest that moves and removals did.
    pub fn abandoned_addresses(&self) -> BTreeSet<(NodeId, String)> {
        let latest = self.departures.vacated.iter().take(GROUP);
        self.abandoned_addresses.iter().chain(latest).cloned().collect()
    }

    /// The older ones that `caller` calls in this round: a group of its own, so that the members
    /// share the work, and each other group in turn, so that one member is enough.
    pub fn older_addresses(&self, caller: NodeId, round: usize) -> Vec<(NodeId, String)> {
        let older = self.departures.vacated.iter().skip(GROUP).enumerate();
        let groups = older.len().div_ceil(GROUP);
        let rank = self.members.range(..caller).count();
        let is_due = |at: usize| [rank % groups, round % groups].contains(&(at / GROUP));
        older.filter(|&(at, _)| is_due(at)).map(|(_, address)| address.clone()).collect()
    }

    /// A new lineage counts its departures anew. Nothing may lead from a copy to its original.
    pub(super) fn restart_departures(&mut self, is_copy: bool) {
        let vacated = if is_copy { VecDeque::new() } else { self.departures.vacated.clone() };
        self.departures = Arc::new(Departures { count: 0, vacated });
    }

    pub(super) fn move_member(&mut self, to: &NodeInfo) -> Result<(), CommandError> {
        if self.member(to.id).is_none() || self.was_given_up(to.id) {
            return Err(CommandError::UnknownNode(to.id));
        }
        let members = self.members_making_way_for(std::slice::from_ref(to));
        check_addresses_are_free(&members, to)?;
        if self.is_alive(to.id) {
            return Err(CommandError::StillUp(to.id));
        }
        self.members = members.into();
        self.note_departure(to.id);
        self.member_mut(to.id)?.info.take_addresses_of(to);
        // What was heard from the old address must not bring the node back.
        if self.cluster_version >= 2 {
            self.member_mut(to.id)?.revision = self.version + 1;
        }
        Ok(())
    }

    /// A given-up node never runs again, but stays a member until its copies are rebuilt. Here it
    /// has no addresses if one of `takers` needs any, so that no two members share one.
    pub(super) fn members_making_way_for(&self, takers: &[NodeInfo]) -> BTreeMap<NodeId, Member> {
        let mut members = (*self.members).clone();
        for Member { info, .. } in members.values_mut() {
            let is_taker = |it: &NodeInfo| it.shared_address(info).is_some();
            if self.was_given_up(info.id) && takers.iter().any(is_taker) {
                *info = NodeInfo { id: info.id, rack: info.rack.take(), ..NodeInfo::default() };
            }
        }
        members
    }

    /// Replays a registration from the log of an earlier release, where it could move the node.
    pub(super) fn register_at(
        &mut self,
        info: &NodeInfo,
        (token, replaces): (u64, Incarnation),
        displaced: Option<NodeId>,
    ) -> Result<(), CommandError> {
        let mut map = self.clone();
        let left = std::mem::replace(&mut map.member_mut(info.id)?.info, info.clone());
        if let Some(displaced) = displaced {
            if map.is_alive(displaced) {
                return Err(CommandError::Stale);
            }
            map.member_mut(displaced)?.info.take_addresses_of(&left);
        }
        check_addresses_are_free(&map.members, info)?;
        map.register(info, token, replaces)?;
        *self = map;
        Ok(())
    }
}

pub(super) fn check_addresses_are_free(
    members: &BTreeMap<NodeId, Member>,
    info: &NodeInfo,
) -> Result<(), CommandError> {
    for other in members.values().map(|member| &member.info) {
        if let Some(address) = info.shared_address(other) {
            return Err(CommandError::AddressTaken { address: address.clone(), owner: other.id });
        }
    }
    Ok(())
}
