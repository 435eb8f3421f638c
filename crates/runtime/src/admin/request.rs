//! The requests and their answers.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{Health, LineageId, Map, NodeInfo, Plan, Rebalance, SiteChange};
use braidstream_control::{Forcing, Preparation, Remains, RequestError, Ticket};
use braidstream_log::run::{KeyRange, OwnedName};
use braidstream_replication::{Branch, Epoch, NodeId, PartitionId, Seqno};
use serde::{Deserialize, Serialize};

use crate::admin::{NodeStatus, SiteView};
use crate::user_edits::{EditOrder, EditTurn};

/// A node's error for a request that it may have begun, as when it stops.
pub(crate) const DROPPED: &str = "the node dropped the admin request";

/// The format's version is the outer key, as in `{"v1": "map"}`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Versioned<T> {
    V1(T),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Gives [`Response::Status`], also while loading.
    Status { partitions: bool },
    /// Gives [`Response::Map`]: this node's own, however old.
    Map,
    /// Gives [`Response::Members`]: their client addresses, also before the node has registered.
    Members,
    /// Gives [`Response::Founded`]: false if the cluster exists already.
    Found { dry_run: bool },
    /// Gives [`Response::Upgraded`]: false if the cluster had a lineage already.
    Upgrade,
    /// Gives [`Response::Remains`]: what this node would bring to a recovery.
    Remains,
    /// Gives [`Response::Done`], once this node has synced its seal. The ticket is from its remains.
    Seal(Ticket),
    /// States that this node's disk has forgotten nothing. Gives [`Response::Done`]. The ticket is
    /// from its remains.
    Vouch(Ticket),
    /// Gives [`Response::Done`], once this node has synced a new lineage and left its old one.
    PrepareRecovery(Box<Preparation>),
    /// Gives [`Response::Done`]. Send it only once every survivor has been prepared.
    BeginLineage(LineageId),
    /// Has this node remember whom `force-election` has listed as missing. Gives
    /// [`Response::Listed`]: the list before.
    SwapListed(Option<BTreeSet<NodeId>>),
    /// Forwarded to the Raft leader. A change is carried out however late it reaches this node.
    Operate(Operation),
    /// Gives the leader's [`Response::Ticket`], for an order.
    Ticket,
    /// As [`Self::Operate`], but refused if it is late (N4).
    Order(Ticket, Operation),
    /// Gives [`Response::EditTurn`], for a gateway's edit of the users.
    EditTurn,
    /// Gives [`Response::Edited`].
    EditUsers(EditOrder),
    /// Logs a digest mark in those of the partitions that are active here. Gives
    /// [`Response::Marked`] without waiting for the commit.
    Mark { token: u64, partitions: Vec<PartitionId> },
    /// Gives [`Response::Digests`] for the copies here that have applied the mark and worked out
    /// their digest. The asker repeats it for the others. A copy need only keep its latest mark.
    Digests { token: u64, partitions: Vec<PartitionId> },
    /// Gives [`Response::Millis`]: the CPU time that this node has spent on digests.
    DigestEffort,
    /// Gives [`Response::Millis`]: how far this node's steady clock is behind its wall clock. With
    /// that as `accepted_ms`, the steady clock moves there.
    ResetClock { accepted_ms: Option<i64> },
    /// Reads this node's whole copy, and gives [`Response::Ranges`]: one for each bad block.
    BadRanges { partition: PartitionId },
    /// Gives [`Response::Excerpt`]: a page of these ranges, without this copy's own bad blocks.
    Excerpt {
        partition: PartitionId,
        ranges: Vec<KeyRange>,
        lacking: Vec<KeyRange>,
        from: Option<OwnedName>,
    },
    /// Gives [`Response::Done`]. It is a piece of a page's JSON, which may not fit in one request.
    StageExcerpt { offset: usize, piece: String },
    /// Gives [`Response::Done`], once the staged page follows those with the `earlier` checksum.
    KeepExcerpt { earlier: Option<u32>, checksum: u32 },
    /// Gives [`Response::Done`], once this failed active has replaced the bad blocks with these
    /// ranges. Their keys come from the pages with this checksum, or else are lost.
    /// Without `accepts_loss`, it refuses if any would be.
    Mend {
        partition: PartitionId,
        ranges: Vec<KeyRange>,
        checksum: Option<u32>,
        accepts_loss: bool,
    },
    /// Gives [`Response::Site`], from this node's own map.
    Site,
    /// Gives [`Response::Branches`]: those of these records, in the actives here.
    Branches(Vec<(PartitionId, Seqno)>),
    /// Gives [`Response::Done`]. A follower says how far behind this standby is.
    StandbyLag {
        turn: u64,
        #[serde(default)]
        last_forced: u64,
        lag_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Gives [`Response::Plan`], once the moves are queued in the map unless it is a dry run.
    Rebalance { request: Rebalance, dry_run: bool },
    /// Gives [`Response::Done`].
    CancelMoves,
    /// Gives [`Response::Health`].
    Health,
    /// A dry run gives [`Response::Forcing`]. With that as `accepted`, it forces the elections of
    /// the waiting partitions, and gives [`Response::Done`].
    Force {
        dry_run: bool,
        #[serde(default)]
        accepted: Forcing,
    },
    /// Gives [`Response::Done`], once the map says so. The actives move afterwards.
    Drain { node: NodeId, drained: bool },
    /// Gives [`Response::Done`], once the map has a stopped node at these addresses.
    Move(NodeInfo),
    /// Gives [`Response::Done`], once the map has it.
    ChangeSite(Box<SiteChange>),
}

/// On the wire, just the content: the asker knows which kind to expect.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum Response {
    Status(Box<NodeStatus>),
    Map(Map),
    Founded(bool),
    Upgraded(bool),
    Remains(Box<Remains>),
    Plan(Plan),
    Health(Health),
    Members(BTreeMap<NodeId, String>),
    Ticket(Ticket),
    EditTurn(EditTurn),
    Edited(Result<(), RequestError>),
    Forcing(Forcing),
    Listed(Option<BTreeSet<NodeId>>),
    Marked(Vec<PartitionId>),
    Digests(Vec<Digest>),
    Millis(i64),
    Ranges(Vec<KeyRange>),
    Excerpt(ExcerptPage),
    Site(Box<SiteView>),
    Branches(Vec<Option<Branch>>),
    Done,
}

/// A copy's contents at a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub partition: PartitionId,
    pub seqno: Seqno,
    pub digest: u64,
}

/// Part of an [excerpt](braidstream_log::run::Excerpt) of a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcerptPage {
    /// Those at which a log has the copy's state, the last first.
    pub records: Vec<(Epoch, Seqno)>,
    pub lacking: Vec<KeyRange>,
    /// Where it starts, unless it is the first.
    pub from: Option<OwnedName>,
    pub blocks: Vec<Vec<u8>>,
    pub partial_keys: Vec<Vec<u8>>,
    /// Where the next starts, unless it is the last.
    pub next: Option<OwnedName>,
}

impl Request {
    /// True of every request but those listed here, which only look, and see no user or value.
    pub fn needs_admin_password(&self) -> bool {
        !matches!(
            self,
            Self::Status { .. }
                | Self::Map
                | Self::Members
                | Self::SwapListed(_)
                | Self::Mark { .. }
                | Self::Digests { .. }
                | Self::DigestEffort
                | Self::Operate(
                    Operation::Health
                        | Operation::Rebalance { dry_run: true, .. }
                        | Operation::Force { dry_run: true, .. }
                )
        )
    }

    /// Whether the asker must be told if it may have been carried out in spite of an error.
    pub(crate) fn is_change(&self) -> bool {
        self.needs_admin_password()
            && !matches!(
                self,
                Self::Ticket
                    | Self::EditTurn
                    | Self::Remains
                    | Self::Site
                    | Self::Branches(_)
                    | Self::StandbyLag { .. }
                    | Self::BadRanges { .. }
                    | Self::Excerpt { .. }
                    | Self::StageExcerpt { .. }
                    | Self::KeepExcerpt { .. }
                    | Self::Found { dry_run: true }
                    | Self::ResetClock { accepted_ms: None }
            )
    }

    /// An excerpt changes nothing, but it shows values.
    pub(crate) fn is_audited(&self) -> bool {
        match self {
            Self::EditUsers(order) => !order.changes.rules.is_empty(),
            _ => self.is_change() || matches!(self, Self::Excerpt { .. }),
        }
    }

    /// For the log, so it has no keys or values.
    pub(crate) fn summary(&self) -> String {
        let name = <&str>::from(self);
        match self {
            Self::Operate(operation) | Self::Order(_, operation) => format!("{operation:?}"),
            Self::ResetClock { .. } | Self::Found { .. } => format!("{self:?}"),
            Self::EditUsers(EditOrder { authors, changes, .. }) => {
                format!("{name} by {authors:?} of {:?}", changes.rules.keys())
            }
            Self::Excerpt { partition, .. } => format!("{name} {{ partition: {partition} }}"),
            Self::Mend { partition, accepts_loss, .. } => {
                format!("{name} {{ partition: {partition}, accepts_loss: {accepts_loss} }}")
            }
            _ => name.into(),
        }
    }

    pub fn from_json(json: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(json).map(|Versioned::V1(request)| request)
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(&Versioned::V1(self)).expect("requests are plain data")
    }
}

impl Response {
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("responses are plain data")
    }
}
