//! The load that each node reports for its actives, and the weight that sets its fair share (rule H6).

use std::fmt;

use braidstream_replication::{Millis, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

/// Microseconds of work a second: the time that requests take on a table thread, and that their
/// changes and replies would take on a network of 1 Gbit/s.
pub type Load = u64;
/// The load that would fill one thread, or one such network. `status` calls it 100%.
pub const FULL_LOAD: Load = 1_000_000;
pub const FULL_WEIGHT: u8 = 100;
pub const VITALS_PER_LOAD_REPORT: usize = 5;

/// What a node's actives did since its last report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The partitions that had requests, in id order.
    pub partitions: Vec<(PartitionId, Load)>,
    /// The replies that the node sent, and all that it sent on its links, snapshots included.
    pub sent: Load,
    /// How long the slowest request of a typical partition usually waited for its answer. Both are
    /// medians, so neither one costly partition nor one stall shows here.
    pub wait_ms: Millis,
    /// The peers for which changes were usually queued, because the network took no more.
    pub queued_for: Vec<NodeId>,
    /// For each peer, the worst lag of the replicas there that are in step.
    pub lags_ms: Vec<(NodeId, Millis)>,
    /// A client seems to be in the middle of a scan, which fails if the node gains or loses an active.
    #[serde(default)]
    pub is_scanned: bool,
    /// How far its checkpoints are behind. From 100 they never rest, and soon slow its writers.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub debt_percent: u8,
    /// Version 0.8.0 neither says nor reads it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<Cores>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cores {
    /// How many the node may use, in thousandths.
    pub milli: u32,
    /// The thousandths of their time that neither the node, another program nor the host has used.
    /// It is no more than any one stage of the node's work had left.
    pub idle_permille: u16,
}

impl Cores {
    pub fn new(count: f64, idle_part: f64) -> Self {
        Self { milli: (count * 1e3) as u32, idle_permille: (idle_part * 1e3) as u16 }
    }

    /// A node with this part of its cores idle has room to spare.
    pub(crate) const AMPLE_IDLE: f64 = 0.25;

    pub(crate) fn idle_part(self) -> f64 {
        f64::from(self.idle_permille) / 1e3
    }

    pub(crate) fn are_ample(self) -> bool {
        self.idle_part() >= Self::AMPLE_IDLE
    }
}

fn is_zero(number: &u8) -> bool {
    *number == 0
}

impl LoadReport {
    pub fn total(&self) -> Load {
        self.partitions.iter().fold(0, |sum, &(_, load)| sum.saturating_add(load))
    }
}

/// A weight below the full one, with the figures for which it last fell. `Display` gives those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowWeight {
    pub percent: u8,
    pub cause: WeightCause,
    pub wait_ms: Millis,
    /// The same wait on a typical peer.
    pub peers_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WeightCause {
    /// Changes queue on half of its links or more, one way or the other.
    Network,
    /// Only its requests wait, as they do for lack of CPU.
    Requests,
}

impl LowWeight {
    /// Requests that wait this long are about to be refused.
    pub(crate) const URGENT_WAIT_MS: Millis = 400;

    /// Whether the node's last changes are unlikely to leave it in time for a handover.
    pub(crate) fn is_urgent(self) -> bool {
        self.wait_ms >= Self::URGENT_WAIT_MS
            && self.percent == 0
            && self.cause == WeightCause::Network
    }
}

impl fmt::Display for LowWeight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cause, wait_ms, peers_ms, .. } = *self;
        if cause == WeightCause::Network {
            write!(f, "its network was full, and ")?;
        }
        write!(f, "its requests waited for {wait_ms} ms, against {peers_ms} ms on its peers")
    }
}
