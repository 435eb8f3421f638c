//! The nodes of the cluster.

use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{LowWeight, Slowness};

/// What a node's config says about it. Addresses are `host:port`, or empty for a given-up node
/// whose addresses another has taken.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub client_address: String,
    pub link_address: String,
    pub control_address: String,
    pub rack: Option<String>,
}

impl NodeInfo {
    /// The first of its addresses that `other` has too, if that is another node.
    pub fn shared_address(&self, other: &NodeInfo) -> Option<&String> {
        let is_shared = |it: &&String| !it.is_empty() && other.addresses().contains(it);
        self.addresses().into_iter().find(is_shared).filter(|_| self.id != other.id)
    }

    pub fn addresses(&self) -> [&String; 3] {
        [&self.client_address, &self.link_address, &self.control_address]
    }

    pub fn has_addresses_of(&self, other: &NodeInfo) -> bool {
        self.addresses() == other.addresses()
    }

    pub(crate) fn take_addresses_of(&mut self, other: &NodeInfo) {
        *self = NodeInfo { id: self.id, rack: self.rack.take(), ..other.clone() };
    }

    pub(crate) fn shares_rack_with(&self, other: &NodeInfo) -> bool {
        self.rack.is_some() && self.rack == other.rack
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Up,
    /// Handing over its actives before a clean stop.
    Stopping,
    /// Has handed over, and may exit.
    Stopped,
    /// Declared dead, or never started. Its heartbeats bring it back.
    Down,
    /// Dead for so long that its copies are rebuilt elsewhere and another node votes in its place.
    Lost,
}

impl MemberState {
    pub fn is_alive(self) -> bool {
        matches!(self, Self::Up | Self::Stopping)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Stopping => "stopping",
            Self::Stopped => "stopped",
            Self::Down => "down",
            Self::Lost => "lost",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub info: NodeInfo,
    /// 0 until the node first registers.
    pub incarnation: Incarnation,
    /// The random number with which that incarnation's process registered.
    pub token: u64,
    pub state: MemberState,
    /// The version of the map that last changed `state` or `incarnation`. It does not repeat,
    /// even if the node is removed and added again.
    pub revision: u64,
    /// Its copies are moving away, and then it leaves the map.
    pub removing: bool,
    /// An operator keeps actives off it. That outlasts restarts.
    #[serde(default)]
    pub drained: bool,
    /// It is much slower than its peers, or was a moment ago. A restart clears this.
    pub slow: Option<Slowness>,
    /// It should have less load than its peers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub low_weight: Option<LowWeight>,
    /// It was added, and has never been given a copy. See [`Map::counts`](crate::Map::counts).
    #[serde(default)]
    pub is_new: bool,
}

impl Member {
    pub(crate) fn new(info: NodeInfo) -> Self {
        let state = MemberState::Down;
        Self {
            info,
            incarnation: 0,
            token: 0,
            state,
            revision: 0,
            removing: false,
            drained: false,
            slow: None,
            low_weight: None,
            is_new: false,
        }
    }

    pub(crate) fn takes_copies(&self) -> bool {
        self.is_staying() && self.state == MemberState::Up
    }

    pub fn takes_actives(&self) -> bool {
        self.state == MemberState::Up && self.slow.is_none() && !self.drained
    }

    /// Whether placement may count on this node.
    pub fn is_staying(&self) -> bool {
        !self.removing && self.state != MemberState::Lost
    }
}
