//! Members that change their addresses (N2).

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;

use braidstream_replication::{Incarnation, NodeId};

use super::Map;
use crate::{CommandError, Member, NodeInfo};

/// For each member. A data folder from before the oldest of them is not judged.
const MAX_LEFT_ADDRESSES: usize = 16;

impl Map {
    /// The newest incarnation that has been elected anywhere, or 0. It dates a map, even one made
    /// from uncommitted entries, since a leader elects only processes whose registration is committed.
    pub fn last_elected(&self) -> Incarnation {
        self.additions.last_elected.unwrap_or(0)
    }

    /// Whether an earlier map of this cluster, with that [`Self::last_elected`], could have had the
    /// member `node` at this control address.
    pub fn may_have_had(&self, node: NodeId, address: &str, last_elected: Incarnation) -> bool {
        let mut left = self.additions.left_addresses.get(&node).into_iter().flatten();
        self.member(node).is_some_and(|member| member.info.control_address == address)
            || last_elected <= self.additions.moves_unknown_until.unwrap_or(self.last_incarnation)
            || left.any(|(it, until)| it == address && last_elected <= *until)
    }

    /// The member's control address, and those that it has left.
    pub fn control_addresses_of(&self, node: NodeId) -> impl Iterator<Item = &str> {
        let left = self.additions.left_addresses.get(&node).into_iter().flatten();
        let present = self.member(node).map(|member| &member.info.control_address);
        present.into_iter().chain(left.map(|(address, _)| address)).map(String::as_str)
    }

    pub(super) fn relocate(&mut self, info: NodeInfo) {
        let Some(member) = Arc::make_mut(&mut self.members).get_mut(&info.id) else { return };
        let unknown_until = self.additions.moves_unknown_until.get_or_insert(self.last_incarnation);
        let old = replace(&mut member.info, info);
        if old.control_address != member.info.control_address {
            let left = Arc::make_mut(&mut self.additions.left_addresses).entry(old.id).or_default();
            left.retain(|(it, _)| *it != old.control_address);
            left.push((old.control_address, self.last_incarnation));
            if left.len() > MAX_LEFT_ADDRESSES {
                *unknown_until = left.remove(0).1.max(*unknown_until);
            }
        }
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

    /// Each member keeps addresses of its own, so that the last of a cycle finds its new ones free.
    pub(super) fn trade_addresses(
        &mut self,
        node: NodeId,
        dead: NodeId,
    ) -> Result<(), CommandError> {
        let info = |id| Ok(self.member(id).ok_or(CommandError::UnknownNode(id))?.info.clone());
        let (own, other) = (info(node)?, info(dead)?);
        if self.is_alive(dead) {
            return Err(CommandError::Stale);
        }
        self.relocate(NodeInfo { id: node, rack: own.rack.clone(), ..other.clone() });
        self.relocate(NodeInfo { id: dead, rack: other.rack, ..own });
        Ok(())
    }
}
