//! Members that change their addresses (N2).

use std::collections::BTreeMap;
use std::mem::replace;
use std::sync::Arc;

use braidstream_replication::NodeId;

use super::Map;
use crate::{CommandError, Member, NodeInfo};

/// A data folder from before this many of its node's moves is taken for a copy's.
const MAX_FORMER_ADDRESSES: usize = 16;

impl Map {
    /// Whether the member `node` has this control address, or has had it.
    pub fn was_ever_at(&self, node: NodeId, address: &str) -> bool {
        let former = self.additions.former_addresses.get(&node).into_iter().flatten();
        let present = self.member(node).map(|member| &member.info.control_address);
        former.chain(present).any(|it| it == address)
    }

    pub(super) fn relocate(&mut self, info: NodeInfo) {
        let Some(member) = Arc::make_mut(&mut self.members).get_mut(&info.id) else { return };
        let old = replace(&mut member.info, info);
        if old.control_address != member.info.control_address {
            let all = Arc::make_mut(&mut self.additions.former_addresses);
            let former = all.entry(old.id).or_default();
            former.retain(|it| *it != old.control_address);
            former.push(old.control_address);
            former.drain(..former.len().saturating_sub(MAX_FORMER_ADDRESSES));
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
