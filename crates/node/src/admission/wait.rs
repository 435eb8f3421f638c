//! Every reason for which a request waits, how long it may, and what it is told then.

use braidstream_replication::{Millis, NodeId};
use strum::{EnumCount, EnumDiscriminants, VariantNames};

use crate::Refusal;

/// What a request waits for. The names are labels of a metric, so they must stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumDiscriminants, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Wait {
    /// The node to load its data, or this copy to catch up.
    Loading { until: Millis },
    /// An election or a handover to end, or a majority to return.
    Active { until: Millis },
    /// The node that it will be sent to, to show that it is alive (rule W9).
    Redirection(NodeId),
    /// A copy that has failed to be replaced or rebuilt (rule I7).
    Repair { since: Millis },
    /// This node's disk, which is too far behind.
    Log { until: Millis },

    /// A job that has had its table for so long that nothing waits for it.
    StuckTable,
    /// Its table, which is in a job or has changes to apply first.
    Table,
    /// Its partition's earlier changes to commit.
    Backlog,
    /// A checkpoint to free memory, here or on another copy's node.
    Memory,
    /// A copy to catch up (rule D1).
    SlowCopy,

    /// A majority to tell the time (rule T2).
    Majority,
    /// A later version of cluster time than this, which left something in doubt.
    Clocks(u64),
    /// The same, if most members did not have this node's users (rule U2).
    Users(u64),
    /// Blocks that are being read from disk.
    Blocks,
    /// Room for a change that takes this much.
    WriteBudget(u64),
    /// Room for a reply of this size.
    ReplyMemory(usize),
    /// Its client, to read some of its earlier replies.
    EarlierReplies,

    /// The requests ahead of it in its shard.
    Turn,
    /// Those ahead of it in the client port. Its time was up when it reached the shard.
    Port,
}

impl Wait {
    /// When a request that still waits for this is refused.
    #[inline]
    pub fn deadline(self, arrived_at: Millis, hold_limit: Millis) -> Millis {
        match self {
            Self::Loading { until } | Self::Active { until } | Self::Log { until } => {
                until.min(arrived_at + hold_limit)
            }
            Self::Repair { since } => since.min(arrived_at) + hold_limit,
            Self::StuckTable => 0,
            _ => arrived_at + hold_limit,
        }
    }

    pub fn refusal(self) -> Refusal {
        match self {
            Self::Loading { .. } => Refusal::Loading,
            Self::Repair { .. } => Refusal::CopyFailed,
            Self::Clocks(_) => Refusal::TimeInDoubt,
            Self::Active { .. }
            | Self::Redirection(_)
            | Self::Log { .. }
            | Self::Majority
            | Self::Users(_) => Refusal::Unavailable,
            Self::StuckTable
            | Self::Table
            | Self::Backlog
            | Self::Memory
            | Self::SlowCopy
            | Self::Blocks
            | Self::WriteBudget(_)
            | Self::ReplyMemory(_)
            | Self::EarlierReplies
            | Self::Turn
            | Self::Port => Refusal::Overloaded,
        }
    }
}

/// How many requests were refused because a wait was too long, by what they waited for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Refusals([u64; Wait::COUNT]);

impl Refusals {
    pub(crate) fn count(&mut self, wait: Wait) {
        self.0[WaitDiscriminants::from(wait) as usize] += 1;
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }

    pub fn by_cause(self) -> impl Iterator<Item = (&'static str, u64)> {
        Wait::VARIANTS.iter().copied().zip(self.0)
    }
}
