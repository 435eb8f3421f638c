//! The messages between nodes. `tests/pinned.txt` has the bytes of each.
//!
//! Versions with the same protocol number run side by side, so a change here, or to a type inside,
//! must keep to these rules or raise that number:
//!
//! - A new field has a default. Earlier versions skip it.
//! - A new request or reply may meet [`Reply::NotUnderstood`], which its caller sees as no answer.
//! - Every node applies every command, and passes the map on. So the leader may use a new command,
//!   or a new field of a command or of the map, only once it has raised the map's
//!   [cluster version](braidstream_cluster::CLUSTER_VERSION).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{
    Health, Heartbeat, HeartbeatReply, LineageId, NodeInfo, Plan, PossibleLoss, Rebalance,
    SiteChange, UserChanges,
};
use braidstream_replication::wire::LogMark;
use braidstream_replication::{Incarnation, NodeId};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::arrivals::{Arrival, Precedents};
use crate::broadcasts::Batch;
use crate::error::RequestError;
use crate::guard::Runs;
use crate::roster::Roster;
use crate::tickets::Ticket;
use crate::types::{Applied, Ballot, DurableState, Entry, LogId, Types, Vote};

/// How long a node holds a call that waits for something to happen.
pub const HOLD: Duration = Duration::from_secs(5);
pub const HELD_CALL_PATIENCE: Duration = Duration::from_secs(7);

/// A request or its reply.
#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    /// Rises from each request to the next, also across connections.
    pub call: u64,
    /// Names the sender's [Raft log](braidstream_cluster::Lineage::log), unless it is blank.
    pub log: Option<LineageId>,
    /// The last mark that the sender has of the receiver, if it has no link to return it on (F10).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heard: Option<LogMark>,
    /// With a Raft request, the sender's own last mark.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub told: Option<LogMark>,
    pub body: T,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// A starting voter asks what this node has promised and stored (F5).
    Recovery(Runs),
    Raft(RaftRequest, Runs),
    /// A leader makes itself known. The call is held, so that it fails when this process dies.
    Announce(Ballot),
    /// Held until this node has the committed entry with this index.
    Feed(u64),
    /// `may_relay` lets a node that is not the leader pass the question on, once.
    Leader {
        question: Question,
        may_relay: bool,
    },
    /// Asks a founder whether it is blank. Given the opener's id, a blank one may then vote for it.
    Found(Option<LineageId>),
    /// Asks the opener to found the cluster (N1).
    Open,
    Ping,
    /// Numbered notes for the application.
    Notes(Batch),
    /// Asks which founders do not answer this node.
    SilentFounders,
    /// An operator has run `upgrade` on the caller (N3).
    Upgrade,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Recovery {
        durable_state: DurableState,
        /// Has the addresses of the voters that `durable_state` names.
        roster: Arc<Roster>,
        runs: Runs,
        #[serde(default)]
        is_proven: bool,
    },
    Raft(RaftReply, Runs),
    Entries(Vec<Entry>),
    /// In place of entries that the node no longer has.
    Applied(Applied),
    /// `next_index` follows the last entry that the leader had applied when it answered.
    Leader {
        ballot: Ballot,
        next_index: u64,
        answer: Result<Answer, RequestError>,
    },
    /// The node did not act on the request, or had nothing to say while it held it.
    Nothing,
    /// The node passed the question on, and got no answer.
    RelayFailed,
    /// From a founder that knows of no cluster, with the `copies` of its config.
    Blank {
        copies: usize,
    },
    /// The request is from a later version.
    NotUnderstood,
    SilentFounders(Vec<NodeId>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum RaftRequest {
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Snapshot(Vote, Applied),
    Transfer(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub enum RaftReply {
    Vote(VoteResponse<Types>),
    Appended(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
    Snapshot(SnapshotResponse<Types>),
    Transfer(TransferLeaderResponse<Types>),
}

#[derive(Clone, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every question is a heartbeat")]
pub enum Question {
    Heartbeat(Heartbeat),
    /// In place of a heartbeat, from a node that is unregistered or stuck. It still wants to know
    /// its leader. Only a leader of 0.6.0 reads the id.
    Running(NodeId),
    Register {
        info: NodeInfo,
        token: u64,
        replaces: Incarnation,
    },
    Health,
    PlanMoves(Rebalance),
    PlanForce,
    Ticket,
    Order(Ticket, Order),
    /// A ticket for an edit of the users, once the edits before it are over. From cluster version 4.
    Turn,
    /// From a node that a gateway waits for. From cluster version 4.
    AdmitGateways,
}

/// An operator's change.
#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    Rebalance(Rebalance),
    CancelMoves,
    Force(Forcing),
    Drain {
        node: NodeId,
        drained: bool,
    },
    Move(NodeInfo),
    SetUsers(UserChanges),
    ChangeSite(Box<SiteChange>),
    /// In place of [`Self::SetUsers`], from cluster version 4.
    Edit(UserChanges, Vec<Arrival>),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    Heartbeat(HeartbeatReply),
    Health(Health),
    Plan(Plan),
    Forcing(Forcing),
    Ticket(Ticket),
    Turn(Ticket, Precedents),
}

/// What forcing the waiting partitions' elections would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forcing {
    pub losses: Vec<PossibleLoss>,
    /// How many more partitions may lose writes, once their live copies have all answered.
    pub undecided: usize,
    /// How many go on waiting, since the second copies that they need would not all fit.
    #[serde(default)]
    pub without_room: usize,
    /// The dead members that would stop counting, so that holds go on.
    pub uncounted: Vec<NodeId>,
    /// The nodes that are taken for dead, with their client addresses.
    pub left_out: BTreeMap<NodeId, String>,
}

impl Request {
    pub fn is_answered_promptly(&self) -> bool {
        !matches!(self, Self::Announce(_) | Self::Feed(_))
    }
}
