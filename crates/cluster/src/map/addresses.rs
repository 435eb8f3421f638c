//! Members that change their addresses (N2).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::Map;
use crate::{CommandError, Member, NodeInfo};

/// Every member calls each of them twice a second.
const MAX_VACATED_ADDRESSES: usize = 64;

/// The moves and removals of members. Snapshots from before them may start at the old addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Departures {
    count: u64,
    /// The control addresses that the latest ones left.
    pub vacated: VecDeque<(NodeId, String)>,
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
            vacated.push_front((node, member.info.control_address.clone()));
            vacated.truncate(MAX_VACATED_ADDRESSES);
        }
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
