//! What a controller tells the copies of a partition, and what they tell it.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::wire::LogMark;
use crate::{Epoch, Incarnation, Millis, NodeId, Seqno};

/// The most nodes that may hold one partition at a time, learners included.
pub const MAX_COPIES: usize = 10;

const MAX_HANDOVER_DOUBLINGS: u32 = 4;

/// Some of a partition's nodes.
pub type NodeList = ArrayVec<NodeId, MAX_COPIES>;

/// The process that is a partition's active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    /// The node that it runs on.
    pub node: NodeId,
    /// A later run of the same node is not appointed.
    pub incarnation: Incarnation,
}

/// One partition's entry in the cluster map. Every node is given the same one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// 0 until the first election.
    pub epoch: Epoch,
    /// `None` is an election: every holder promises `epoch` and reports its [`Position`].
    pub active: Option<Appointment>,
    /// The copies of which a majority commits.
    pub copies: NodeList,
    /// In a move's joint phase, the new copies, of which a majority is needed too.
    pub next_copies: NodeList,
    /// Nodes being filled. They count in no majority.
    pub learners: NodeList,
    /// Copies that missed the election. They still enlarge a majority, but cannot be part of one.
    pub excluded: NodeList,
    /// Asks the active to stop admitting requests until this node holds its whole log.
    pub handover_to: Option<NodeId>,
    /// How many handovers have been withdrawn in this epoch, because they did not end in time.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub withdrawn_handovers: u32,
    /// The last epoch whose election an operator forced. Copies from before it may be discarded.
    pub forced_epoch: Epoch,
}

impl Assignment {
    /// What one of a handover's time limits is now. Slow commits and far copies need more than the
    /// `first` attempt gets, so each withdrawn one doubles it.
    pub fn handover_limit(&self, first: Millis) -> Millis {
        first << self.withdrawn_handovers.min(MAX_HANDOVER_DOUBLINGS)
    }

    /// Every node that should hold the partition, once each.
    pub fn holders(&self) -> NodeList {
        let mut holders = NodeList::new();
        for &node in self.copies.iter().chain(&self.next_copies).chain(&self.learners) {
            if !holders.contains(&node) {
                holders.push(node);
            }
        }
        holders
    }

    /// Whether `node` should keep a copy, counted or not.
    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.counts(node) || self.excluded.contains(&node) || self.learners.contains(&node)
    }

    /// Whether `node` can be part of a majority.
    pub fn counts(&self, node: NodeId) -> bool {
        (self.copies.contains(&node) || self.next_copies.contains(&node))
            && !self.excluded.contains(&node)
    }

    /// The highest value that a majority has reached, in both memberships during a move.
    #[inline]
    pub fn majority_value(&self, value_of: impl Fn(NodeId) -> u64) -> u64 {
        let reached_by = |members: &NodeList| {
            let counted = |node| if self.excluded.contains(&node) { 0 } else { value_of(node) };
            // Each record asks this two or three times, and sorting would mispredict branches.
            if let [a, b, c] = members[..] {
                let (a, b, c) = (counted(a), counted(b), counted(c));
                return a.min(b).max(a.max(b).min(c));
            }
            let mut values: ArrayVec<u64, MAX_COPIES> =
                members.iter().copied().map(counted).collect();
            values.sort_unstable();
            values.get(members.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        if self.next_copies.is_empty() {
            reached_by(&self.copies)
        } else {
            reached_by(&self.copies).min(reached_by(&self.next_copies))
        }
    }
}

/// A copy's answer in an election, given once its promise and its whole log are synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The epoch of the copy's last branch record, or 0 if it is empty.
    pub branch_epoch: Epoch,
    /// The copy's last record, committed or not.
    pub seqno: Seqno,
    /// The [rank](Self::rank) of the part of its log that it knows to be committed.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub committed: (Epoch, Seqno),
    /// The copy has been elected or has caught up with an active, and has forgotten nothing since.
    pub proven: bool,
    /// Only version 0.7.0 says this, since it trusts every boot record. If its proof was handed on: the
    /// first incarnation that may have earned it, and where this process found its log to end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inherited: Option<LogMark>,
    /// Loading found damage, and the copy has not been proven since.
    pub damaged: bool,
    /// Its disk is known to have gone back to an older state, and it has not been proven since.
    #[serde(default)]
    pub gone_back: bool,
    /// Its log counts as any other, but it could not serve.
    #[serde(default)]
    pub state_failed: bool,
    /// How many committed changes it has read beyond a gap, and would keep if it were elected (rule D8).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub salvaged: u64,
}

fn is_zero<N: Default + PartialEq>(number: &N) -> bool {
    *number == N::default()
}

impl Position {
    /// The copy with the highest rank wins an election.
    pub fn rank(&self) -> (Epoch, Seqno) {
        (self.branch_epoch, self.seqno)
    }
}

/// How far an active's epoch has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The active's branch record is committed.
    pub established: bool,
    /// The holders, the active included, that have synced this epoch's branch record, are proven,
    /// and follow the live log.
    pub in_step: NodeList,
    /// In a handover, the final seqno, once it is committed and synced on the successor.
    pub drained_at: Option<Seqno>,
    /// The active's state has failed, so it can serve nothing and should hand over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub state_failed: bool,
}

/// What a copy has to say in one epoch. A later report replaces an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// From every holder, in an election.
    Position(Epoch, Position),
    /// From the active.
    Progress(Epoch, Progress),
}
