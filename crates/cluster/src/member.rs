//! The nodes of the cluster.

use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Slowness;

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
    pub(crate) fn shared_address(&self, other: &NodeInfo) -> Option<&String> {
        let is_shared = |it: &&String| !it.is_empty() && other.addresses().contains(it);
        self.addresses().into_iter().find(is_shared).filter(|_| self.id != other.id)
    }

    fn addresses(&self) -> [&String; 3] {
        [&self.client_address, &self.link_address, &self.control_address]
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
#[serde(remote = "Self")]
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
    /// It was added, and has never been given a copy. See [`Map::counts`](crate::Map::counts).
    #[serde(default)]
    pub is_new: bool,
}

// JSON has the fields by name. The Raft files have no names, so there they keep their old layout.
impl Serialize for Member {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => Self::serialize(self, serializer),
            false => StoredMember::from(self.clone()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => StoredMember::deserialize(deserializer).map(Self::from),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredMember {
    info: NodeInfo,
    incarnation: Incarnation,
    token: u64,
    state: MemberState,
    revision: u64,
    flags: StoredFlags,
}

/// Version 0.1.0 stored `removing` here. Its `false` and `true` read as the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredFlags {
    None,
    Removing,
    All { removing: bool, drained: bool, slow: Option<Slowness> },
    New { removing: bool, drained: bool, slow: Option<Slowness> },
}

impl From<StoredMember> for Member {
    fn from(
        StoredMember { info, incarnation, token, state, revision, flags }: StoredMember,
    ) -> Self {
        let is_new = matches!(flags, StoredFlags::New { .. });
        let (removing, drained, slow) = match flags {
            StoredFlags::None => (false, false, None),
            StoredFlags::Removing => (true, false, None),
            StoredFlags::All { removing, drained, slow }
            | StoredFlags::New { removing, drained, slow } => (removing, drained, slow),
        };
        Self { info, incarnation, token, state, revision, removing, drained, slow, is_new }
    }
}

impl From<Member> for StoredMember {
    fn from(member: Member) -> Self {
        let Member { info, incarnation, token, state, revision, removing, drained, slow, is_new } =
            member;
        let flags = match is_new {
            true => StoredFlags::New { removing, drained, slow },
            false => StoredFlags::All { removing, drained, slow },
        };
        Self { info, incarnation, token, state, revision, flags }
    }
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
            is_new: false,
        }
    }

    /// Whether placement may count on this node.
    pub fn is_staying(&self) -> bool {
        !self.removing && self.state != MemberState::Lost
    }
}
