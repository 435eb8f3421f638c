//! Why the control plane stops, and why a request to the leader fails.

use std::io;
use std::path::{Path, PathBuf};

use braidstream_cluster::{CLUSTER_VERSION, CommandError, LineageId, Map, PlanError};
use braidstream_config::ClusterId;
use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use crate::tickets::Late;

/// Every error after which a command may still take effect has these words. Errors reach the
/// operator's program as text, so that is how it tells them from refusals.
pub const OUTCOME_UNKNOWN: &str = "the outcome is unknown";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot open the control port: {0}")]
    Port(String),
    #[error("cannot use {path}: {cause}")]
    Disk { path: PathBuf, cause: String },
    #[error("{path} belongs to node {node} of cluster {cluster}; check `data_dir` in the config")]
    ForeignData { path: PathBuf, cluster: ClusterId, node: NodeId },
    #[error("{path} has format {version}, which this build cannot read; run the one that wrote it")]
    OtherFormat { path: PathBuf, version: u32 },
    #[error(
        "{path} has good checksums, but this build cannot decode it; run the one that wrote it"
    )]
    Undecodable { path: PathBuf },
    #[error(
        "{path} has data, but has lost both files that name its lineage, `lineage` and `raft/log`; \
         move the folder away, and the node is refilled from its peers"
    )]
    UnknownLineage { path: PathBuf },
    #[error(
        "the data in {path} is of lineage {lineage}, and its `raft` folder is of another; put a \
         whole data folder there, or an empty one"
    )]
    MixedLineages { path: PathBuf, lineage: LineageId },
    #[error("the cluster refused this node's config: {0}")]
    Refused(CommandError),
    #[error("another process has started as this node; check that `node_id` is not used twice")]
    Superseded,
    #[error("this machine was reverted to an earlier state; start the node again")]
    Reverted,
    /// The planned end of a node that an operator removed.
    #[error("this node has been removed from the cluster")]
    Removed,
    #[error("this node has been moved to another address; start it there")]
    Moved,
    #[error(
        "the cluster is at version {0}, and this build knows only {CLUSTER_VERSION}; \
         run a later release"
    )]
    LaterCluster(u32),
    #[error("Raft has stopped: {0}")]
    Raft(String),
    /// [`Control::stop`](crate::Control::stop) was called.
    #[error("the node is stopping")]
    Stopped,
}

impl Error {
    pub(crate) fn disk(path: &Path, cause: &io::Error) -> Self {
        Self::Disk { path: path.into(), cause: cause.to_string() }
    }

    /// This build would drop the fields of a later map, and pass it on without them.
    pub(crate) fn check_version(map: &Map) -> Result<(), Self> {
        match map.cluster_version() {
            ..=CLUSTER_VERSION => Ok(()),
            later => Err(Self::LaterCluster(later)),
        }
    }

    pub(crate) fn raft(cause: impl ToString) -> Self {
        Self::Raft(cause.to_string())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    #[error(
        "this node finds no Raft leader, so nothing was changed; start or reconnect the voters {0:?}"
    )]
    NoLeader(Vec<NodeId>),
    #[error("the Raft leader did not answer, so {OUTCOME_UNKNOWN}")]
    NoAnswer,
    #[error("the founders {0:?} do not answer, so nothing was changed; founding needs them all")]
    FoundersMissing(Vec<NodeId>),
    #[error(transparent)]
    Refused(#[from] CommandError),
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error("the Raft group has a leader again, so this node was not recovered")]
    HasLeader,
    #[error("it would no longer do what was listed, so nothing was changed; try again")]
    PlanChanged,
    #[error("the node is stopping, so {OUTCOME_UNKNOWN}")]
    Stopping,
    #[error(
        "the command came late, after another, or to a new leader, so nothing was changed; try again"
    )]
    Late,
    #[error("one rebalance may add {limit} nodes at most, and remove as many")]
    TooManyNodes { limit: usize },
    #[error("a node died or returned meanwhile, so {OUTCOME_UNKNOWN}: a part may have been forced")]
    PartlyForced,
    #[error(
        "the founders {silent:?} do not answer node {asker}, so {OUTCOME_UNKNOWN}; \
         connect them, and try again"
    )]
    FoundersApart { asker: NodeId, silent: Vec<NodeId> },
    #[error("nothing was changed: the node {0}")]
    CannotUpgrade(String),
    #[error(
        "nothing was changed: a takeover gave up node {node}, which runs at {address}. If these \
         folders are the real cluster, switch that node off. If they are a drill, delete them"
    )]
    GivenUpNodeRuns { node: NodeId, address: String },
    #[error(
        "the upgrade is not finished, so {OUTCOME_UNKNOWN}; start the other nodes: the node {0}"
    )]
    UpgradeUnfinished(String),
    #[error(
        "node {node} has `copies = {copies}` and the founders {differing:?} do not, so nothing was \
         changed; make their configs agree, and restart them"
    )]
    CopiesDiffer { node: NodeId, copies: usize, differing: Vec<NodeId> },
}

impl From<Late> for RequestError {
    fn from(Late: Late) -> Self {
        Self::Late
    }
}
