//! What a replicator tells its host.

use crate::wire::{BadFrame, EndReason, StreamId};
use crate::{NodeId, PartitionId, Report, Seqno};

/// Names one connection to its host. Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// One end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    /// The active.
    Producer,
    /// A replica, a learner or an observer.
    Consumer,
}

/// What [`Replicator::poll_event`](crate::Replicator::poll_event) returns. A host must act on
/// `Report` and `LinkDown`, and may ignore the rest.
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Event {
    /// For the controller.
    Report(PartitionId, Report),
    /// The handshake is done.
    LinkUp { link: LinkId, peer: NodeId },
    /// The host closes the connection, and dials again if it was the one that dialed.
    LinkDown { link: LinkId, peer: Option<NodeId>, cause: LinkError },
    /// Delivered once for each stream, on each side of it. A refused open counts as a stream.
    StreamEnded {
        partition: PartitionId,
        link: LinkId,
        peer: NodeId,
        stream: StreamId,
        side: Side,
        reason: EndReason,
    },
    /// The copy dropped its uncommitted records after `to`.
    RolledBack { partition: PartitionId, from: Seqno, to: Seqno },
    /// The active lacks records that this copy has committed. They are kept, and the copy stays
    /// out of step, unless an operator forced the election, in which case they are `discarded`.
    Diverged { partition: PartitionId, commit: Seqno, shared: Seqno, discarded: bool },
    /// A snapshot has replaced the copy's state.
    SnapshotInstalled { partition: PartitionId, to: Seqno },
    /// The copy's state has failed. Its log is intact.
    StateFailed { partition: PartitionId },
    /// The state that failed has been replaced.
    StateRebuilt { partition: PartitionId },
    /// A peer has heard of a longer log than this node has loaded (rule F10).
    DiskWentBack,
    /// A state or snapshot that is no longer needed, and may be slow to drop.
    Retired(Box<dyn Send>),
}

/// Why a link ended. Nothing that concerns one stream is among these (rule S5).
#[allow(missing_docs, reason = "each variant has its message")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("the connection was closed")]
    Disconnected,
    #[error("the peer was silent for too long")]
    Silence,
    #[error("the peer does not read what it is sent")]
    NotReading,
    #[error("a newer link to the same peer exists")]
    Superseded,
    #[error(transparent)]
    Frame(BadFrame),
    #[error("a frame does not divide into messages")]
    Framing,
    #[error("the peer does not speak the replication protocol")]
    NoHello,
    #[error("the peer speaks version {0} of the replication protocol")]
    OtherVersion(u64),
    #[error("the peer belongs to another cluster")]
    OtherCluster,
    #[error("the peer has {0} partitions")]
    OtherPartitionCount(u64),
    #[error("the connection joins the wrong nodes; the peer is node {0}")]
    WrongNode(NodeId),
}
