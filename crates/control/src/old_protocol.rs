//! Rule N3 for machines that still run a release without lineages: just enough of its handshake to
//! tell one that it was given up. It then marks its folder, and exits.
//!
//! The types have the field names of control protocol 5. Protocols 3 and 4 differ only in the side.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;

use braidstream_cluster::LineageId;
use braidstream_config::ClusterId;
use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::framing;
use crate::guard::RunId;
use crate::handshake::{self, Introduction, MAX_INTRODUCTION_BYTES};
use crate::host::Connection;
use crate::standing::Standing;

/// The protocol versions of 0.2.0 to 0.5.0. Earlier releases had no takeover, and no message that stops
/// a node.
pub const VERSIONS: RangeInclusive<u32> = 3..=5;

#[derive(Serialize, Deserialize)]
pub struct OldIntroduction {
    node: NodeId,
    run: RunId,
    application: String,
    incarnation: Incarnation,
    address: String,
    founders: Vec<String>,
    founding: Option<u64>,
    is_probe: bool,
    side: Option<AnySide>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum AnySide {
    Protocol5(Side),
    Protocol4 {
        members: BTreeSet<NodeId>,
        #[serde(default)]
        removed: BTreeSet<NodeId>,
        splits: Vec<Split>,
    },
}

/// A takeover, in protocol 4.
#[derive(Serialize, Deserialize)]
struct Split {
    survivors: BTreeSet<NodeId>,
    given_up: BTreeMap<NodeId, String>,
}

/// A Raft group, and the takeovers that led to it.
#[derive(Serialize, Deserialize)]
struct Side {
    members: BTreeMap<NodeId, String>,
    removed: BTreeSet<NodeId>,
    partings: Vec<Takeover>,
    has_leader: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Takeover {
    survivors: Option<BTreeSet<NodeId>>,
    given_up: BTreeSet<NodeId>,
    is_idle: bool,
}

#[derive(Serialize)]
enum Denial {
    GivenUp,
}

impl OldIntroduction {
    /// Reads what follows the version in the header.
    pub async fn read(stream: &mut Connection, cluster: ClusterId) -> io::Result<Self> {
        handshake::read_cluster(stream, cluster).await?;
        let peer: Self = framing::read_within(stream, MAX_INTRODUCTION_BYTES).await?;
        stream.holder().check_claim(peer.node)?;
        Ok(peer)
    }

    fn side(&self) -> Option<&Side> {
        match &self.side {
            Some(AnySide::Protocol5(side)) => Some(side),
            _ => None,
        }
    }

    /// The control addresses of this node and of its fellow members.
    pub fn addresses(&self) -> impl Iterator<Item = (NodeId, String)> {
        let members = self.side().into_iter().flat_map(|side| side.members.clone());
        members.chain([(self.node, self.address.clone())])
    }

    /// Whether the cluster of `own` has gone on without this node.
    pub fn was_left_by(&self, own: &Introduction, is_caller: bool) -> bool {
        let Standing::Member(lineage) = &own.standing else { return false };
        // Clusters of the first release have no id, which counts as 0.
        let is_same_cluster = lineage.origin == Some(LineageId(self.founding.unwrap_or(0)))
            && self.application == own.application;
        // A drill may have given up the real nodes, but they never call it.
        let is_left = is_caller && own.roster.given_up.contains(&self.node)
            || self.addresses().any(|it| own.abandoned.contains(&it));
        is_same_cluster
            && is_left
            && own.roster.has(&own.info)
            && !own.roster.has_control_address(self.node, &self.address)
            && !own.roster.removed.contains(&self.node)
    }

    /// If so, it serves and believes nothing that `node` says.
    pub fn goes_on_without(&self, node: NodeId) -> bool {
        self.side().is_some_and(|side| side.has_leader && side.removed.contains(&node))
    }

    /// A side for which this node stops. Protocol 3 has no sides, and skips the field.
    fn winning_side(&self, own: &Introduction) -> AnySide {
        let (node, removed) = (own.id(), BTreeSet::new());
        let Some(theirs) = self.side() else {
            // It ranks two sides only if it has dropped all the survivors, so it is named as one.
            let given_up = [(self.node, self.address.clone())].into();
            let splits = vec![Split { survivors: [node, self.node].into(), given_up }];
            return AnySide::Protocol4 { members: [node].into(), removed, splits };
        };
        // All of its own takeovers, and then one that gave it up.
        let last = Takeover {
            survivors: Some([node].into()),
            given_up: [self.node].into(),
            is_idle: false,
        };
        AnySide::Protocol5(Side {
            members: [(node, own.info.control_address.clone())].into(),
            removed,
            partings: theirs.partings.iter().cloned().chain([last]).collect(),
            has_leader: true,
        })
    }

    /// A caller stops on the verdict, and a node that is probed on the side.
    pub async fn dismiss(
        &self,
        stream: &mut Connection,
        own: &Introduction,
        is_caller: bool,
    ) -> io::Result<()> {
        let answer = Self {
            node: own.id(),
            run: own.run,
            application: own.application.clone(),
            incarnation: own.incarnation,
            address: own.info.control_address.clone(),
            founders: self.founders.clone(),
            founding: self.founding,
            is_probe: !is_caller,
            side: Some(self.winning_side(own)),
        };
        framing::write(stream, &answer).await?;
        if is_caller && !self.is_probe {
            framing::write(stream, &Err::<(), _>(Denial::GivenUp)).await?;
        }
        Ok(())
    }
}
