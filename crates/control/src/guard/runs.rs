//! Which process may vote for each node.
//!
//! A voter's earlier process may still run, on another machine behind the same host name. So each
//! takes a higher number before it votes, and every Raft message carries the numbers that its sender
//! knows. A process that has heard of a higher one than its own neither gives nor counts a reply.

use std::collections::BTreeMap;

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

/// Tells one process from every other.
pub type RunId = u64;

/// A process's claim to its node's vote. The greater replaces the lesser, and the id breaks a tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Run {
    pub number: u64,
    pub id: RunId,
}

impl Run {
    /// Older than any run that a process claims.
    pub const ZERO: Self = Self { number: 0, id: 0 };

    pub fn after(earlier: Option<Self>, id: RunId) -> Self {
        Self { number: earlier.map_or(1, |it| it.number.saturating_add(1)), id }
    }
}

/// The newest run heard of for each node that has been a voter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Runs(BTreeMap<NodeId, Run>);

impl Runs {
    pub fn of(node: NodeId, run: Run) -> Self {
        Self([(node, run)].into())
    }

    pub fn get(&self, node: NodeId) -> Option<Run> {
        self.0.get(&node).copied()
    }

    /// Whether `other` has nothing newer.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(&node, &run)| self.get(node) >= Some(run))
    }

    pub fn merge(&mut self, other: &Self) {
        for (&node, &run) in &other.0 {
            self.0.entry(node).and_modify(|known| *known = run.max(*known)).or_insert(run);
        }
    }
}
