//! Where partitions should live, and the plans that take them there.

mod ring;

use braidstream_replication::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

pub(crate) use ring::ring_layout;

use crate::{Map, NodeInfo, Placement, Refusal};

/// An operator's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rebalance {
    /// Adds and removes these nodes, which may be none, and evens out placement.
    EvenOut { add: Vec<NodeInfo>, remove: Vec<NodeId> },
    /// Moves the active of this many partitions to nodes that hold no copy of them.
    Shuffle(usize),
}

/// The answer to a dry run. Propose it as [`Command::Rebalance`](crate::Command::Rebalance).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The map's plan id when this plan was made.
    pub(crate) replaces: u64,
    pub(crate) evens_out: bool,
    pub added: Vec<NodeInfo>,
    pub removed: Vec<NodeId>,
    pub moves: Vec<(PartitionId, Placement)>,
    /// How many copies have to be built on nodes that lack them.
    pub copies_to_build: usize,
    /// How many partitions get another active.
    pub actives_to_move: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{0} moves are still under way; wait for them, or cancel them")]
    Busy(usize),
    #[error("node {0} is not up; start it, or remove it")]
    NotUp(NodeId),
    #[error("that would leave {left} nodes for {copies} copies of each partition; add nodes first")]
    TooFewNodes { left: usize, copies: usize },
    #[error("{asked} partitions cannot move to nodes that hold no copy of them; {possible} can")]
    CannotShuffle { asked: usize, possible: usize },
}

pub fn plan_rebalance(_map: &Map, _request: &Rebalance) -> Result<Plan, PlanError> {
    todo!()
}
