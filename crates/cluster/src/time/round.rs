//! One poll of the members' clocks.

use serde::{Deserialize, Serialize};

use super::Nanos;

/// A node's clocks at one moment, as Unix times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub wall: Nanos,
    /// `None` until the node has learnt cluster time.
    pub cluster: Option<Nanos>,
}

/// The readings that one node has gathered, its own among them.
///
/// A reading was taken at some moment between the question and the answer, so it gives a range
/// that is sure to hold the truth. Delays widen the range, and cannot move it away from the truth.
#[derive(Clone, Debug)]
pub struct Round {
    members: usize,
    pub(super) walls: Vec<Bounds>,
    pub(super) cluster_times: Vec<Bounds>,
}

/// Bounds on some clock minus this node's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    pub low: Nanos,
    pub high: Nanos,
}

impl Round {
    /// `members` includes this node.
    pub fn new(members: usize) -> Self {
        Self { members, walls: Vec::new(), cluster_times: Vec::new() }
    }

    /// `asked` and `answered` are from this node's monotonic clock.
    pub fn add(&mut self, reading: Reading, asked: Nanos, answered: Nanos) {
        let bounds = |time: Nanos| Bounds {
            low: time.saturating_sub(answered),
            high: time.saturating_sub(asked),
        };
        self.walls.push(bounds(reading.wall));
        self.cluster_times.extend(reading.cluster.map(bounds));
    }

    /// Whether the rest need not be waited for: it takes three to outvote one.
    pub fn is_decisive(&self) -> bool {
        self.cluster_times.len() >= 3 && 2 * self.cluster_times.len() > self.members
    }

    /// Whether another member has answered, if there is one.
    pub fn has_company(&self) -> bool {
        self.walls.len() >= self.members.min(2)
    }

    pub(super) fn has_majority(&self) -> bool {
        2 * self.walls.len() > self.members
    }

    pub(super) fn has_everyone(&self) -> bool {
        self.walls.len() == self.members
    }
}

impl Bounds {
    /// Bounds on the middle clock. Of an even number, the earlier of the two in the middle.
    pub fn lower_median(clocks: &[Self]) -> Self {
        Self::ranked(clocks, (clocks.len() - 1) / 2)
    }

    pub fn upper_median(clocks: &[Self]) -> Self {
        Self::ranked(clocks, clocks.len() / 2)
    }

    fn ranked(clocks: &[Self], rank: usize) -> Self {
        let nth = |bound: fn(&Self) -> Nanos| {
            *Vec::from_iter(clocks.iter().map(bound)).select_nth_unstable(rank).1
        };
        Self { low: nth(|clock| clock.low), high: nth(|clock| clock.high) }
    }

    pub fn width(self) -> Nanos {
        self.high.saturating_sub(self.low)
    }

    pub fn middle(self) -> Nanos {
        self.low.midpoint(self.high)
    }

    /// What must be added to `offset` to bring it within the bounds.
    pub fn reach_from(self, offset: Nanos) -> Nanos {
        offset.max(self.low).min(self.high).saturating_sub(offset)
    }
}
