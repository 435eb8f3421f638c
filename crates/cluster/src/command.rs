//! The entries of the Raft log.

use braidstream_replication::{Epoch, Incarnation, Millis, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::placement::first_layout;
use crate::{
    ClockLeads, Lineage, LowWeight, MAX_PARTITIONS, MAX_USERS_BYTES, MemberState, NodeInfo,
    Placement, Plan, SiteChange, SizeChanges, Slowness, Step, TimeBase, UserChanges,
};

/// A change to the map. Each names the state it was made for, so a late or repeated one is
/// harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// As [`Self::Found`], on a plain ring. Earlier releases began their logs with it.
    Bootstrap { members: Vec<NodeInfo>, partitions: u32 },
    /// Gives a starting process a new incarnation, which is the death of the one before (F2).
    ///
    /// `token` is random, and the same in all of one process's attempts. `replaces` is the node's
    /// incarnation as last seen, or 0; on [`CommandError::StaleIncarnation`] try again with `current`.
    /// A dead process's late attempt cannot name its successor, so it cannot displace it.
    /// Afterwards [`Map::incarnation_of`](crate::Map::incarnation_of) gives the result.
    Register { info: NodeInfo, token: u64, replaces: Incarnation },
    /// Changes a member's state, if it is still at `revision`.
    SetState { node: NodeId, revision: u64, state: MemberState },
    /// Drops a member that is being removed and holds nothing any more.
    Forget { node: NodeId },
    /// Steps that no longer apply are skipped, and the others are taken.
    Steps(Vec<PartitionStep>),
    /// Queues the moves of a plan. Only earlier releases added nodes with it, and those count as
    /// soon as they have run.
    Rebalance(Plan),
    /// Cancels all moves and removals, if [`Map::plan_id`](crate::Map::plan_id) is still this.
    /// The policy goes back to what it was before them.
    CancelMoves { plan_id: u64 },
    /// Marks a member as slow, or with `None` as recovered, unless it has restarted since (H2).
    SetSlow { node: NodeId, incarnation: Incarnation, slow: Option<Slowness> },
    /// Sets a member's weight, or with `None` gives it the full one (H6).
    SetWeight { node: NodeId, low: Option<LowWeight> },
    /// Keeps actives off a member, or lets it have them again.
    SetDrained { node: NodeId, drained: bool },
    /// Raises the lag. Only earlier releases wrote it, in place of [`Self::SetTimeBase`].
    RaiseClockLag { to: u64 },
    /// Creates the cluster. Each partition has its first election once all its nodes have started.
    /// It carries the layout, so that a later release can choose another and still replay this.
    /// The layout also shows the number of copies.
    Found { members: Vec<NodeInfo>, layout: Vec<Placement> },
    /// As [`Self::Rebalance`], and the nodes that it adds count only once they are given a copy.
    Grow(Plan),
    /// Saves [`Map::absence`](crate::Map::absence), if the member is still at `revision`.
    SetAbsence { node: NodeId, revision: u64, absence: Millis },
    /// Lowers the lag, if it is still `from`. Only earlier releases wrote it.
    LowerClockLag { from: u64, to: u64 },
    /// The registration of earlier releases, which also moved the node. If it took the addresses of
    /// the dead member `other`, that one got those that it left.
    RegisterAt { info: NodeInfo, token: u64, replaces: Incarnation, other: Option<NodeId> },
    /// Replaces [`Map::time_base`](crate::Map::time_base), if that is still `from`.
    SetTimeBase { from: TimeBase, to: TimeBase },
    /// Replaces [`Map::clock_leads`](crate::Map::clock_leads), if this is their next revision.
    SetClockLeads(ClockLeads),
    /// Gives a member that is not running new addresses (N2). Its rack comes from its config.
    Move(NodeInfo),
    /// Gives the map its lineage, unless it has one.
    SetLineage(Lineage),
    /// Records sizes and capacities, unless newer ones are on record (D2).
    SetSizes(SizeChanges),
    /// Sets or deletes users, unless any user has changed meanwhile.
    SetUsers(UserChanges),
    /// Raises [`Map::cluster_version`](crate::Map::cluster_version). Every member must know it.
    RaiseClusterVersion(u32),
    /// Replaces [`Map::site`](crate::Map::site), unless that has changed meanwhile.
    ChangeSite(Box<SiteChange>),
    /// Sets [`Map::has_gateways`](crate::Map::has_gateways), for good.
    AdmitGateways,
}

impl From<Plan> for Command {
    fn from(plan: Plan) -> Self {
        if plan.added.is_empty() { Self::Rebalance(plan) } else { Self::Grow(plan) }
    }
}

impl Command {
    pub fn found(members: Vec<NodeInfo>, partitions: u32) -> Self {
        Self::found_with_copies(members, partitions, crate::COPIES)
    }

    pub fn found_with_copies(members: Vec<NodeInfo>, partitions: u32, copies: usize) -> Self {
        Self::Found { layout: first_layout(&members, partitions as usize, copies), members }
    }
}

/// A step that is taken only while the partition is in `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionStep {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub step: Step,
}

/// Why a command left the map as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    #[error("the cluster already exists")]
    AlreadyBootstrapped,
    #[error("the cluster does not exist yet")]
    NotBootstrapped,
    #[error("a cluster needs at least one node")]
    NoMembers,
    #[error("the partition count must be from 1 to {MAX_PARTITIONS}, not {0}")]
    PartitionCount(u32),
    #[error("node id {0} is too large")]
    IdTooLarge(NodeId),
    #[error("two nodes have the id {0}")]
    IdTaken(NodeId),
    #[error("the address {address} already belongs to node {owner}")]
    AddressTaken { address: String, owner: NodeId },
    #[error("node {0} is not a member of the cluster")]
    UnknownNode(NodeId),
    #[error("the node's incarnation is now {current}")]
    StaleIncarnation { current: Incarnation },
    #[error("the cluster changed in the meantime; try again")]
    Stale,
    #[error("partition {0} has no other copy on a node that is not drained")]
    LastUndrainedCopy(PartitionId),
    #[error("node {0} is still running; stop it first")]
    StillUp(NodeId),
    #[error("node {0} still has a Raft vote, which it loses a few seconds after it stops")]
    StillVotes(NodeId),
    #[error("node {0} is recorded at other addresses")]
    WrongAddress(NodeId),
    #[error(
        "all users' rules may take {MAX_USERS_BYTES} bytes at most, and so may all libraries of functions"
    )]
    UsersTooLarge,
    #[error("this cluster does not sell, so it takes its users and functions from its source")]
    NotSelling,
}
