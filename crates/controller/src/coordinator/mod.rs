//! The Raft leader's decisions.
#![allow(unused_variables)]

use braidstream_replication::{Millis, NodeId, PartitionId, Position};
use serde::{Deserialize, Serialize};

use crate::{Command, Heartbeat, HeartbeatReply, Map, Settings};

/// Turns heartbeats into commands. Make a new one whenever this node becomes the Raft leader.
///
/// After any `handle_*` call, and at [`Self::next_poll`], call [`Self::poll`] and propose its
/// commands in order. Their results need not be reported: a command that is lost is made again.
pub struct Coordinator;

impl Coordinator {
    pub fn new(settings: Settings, map: Map, now: Millis) -> Self {
        todo!()
    }
    /// Takes the map after commands were applied. Versions may be skipped.
    pub fn handle_map(&mut self, map: Map, now: Millis) {}
    pub fn handle_heartbeat(&mut self, heartbeat: Heartbeat, now: Millis) -> HeartbeatReply {
        todo!()
    }
    /// A control connection with `node` was reset or refused.
    pub fn handle_connection_lost(&mut self, node: NodeId) {}
    /// Tells a new coordinator for how long its predecessor, `node`, had already been silent.
    pub fn handle_earlier_silence(&mut self, node: NodeId, silent_for: Millis) {}
    pub fn poll(&mut self, now: Millis) -> Vec<Command> {
        todo!()
    }
    pub fn next_poll(&self) -> Millis {
        todo!()
    }
    pub fn health(&self) -> Health {
        todo!()
    }
    /// What forcing the elections of all waiting partitions would do.
    pub fn plan_force(&self) -> ForcePlan {
        todo!()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Every partition has an active, and all its copies count, are proven and are in step.
    pub healthy: bool,
    /// Partitions that have an active, but not all their copies in step.
    pub degraded: usize,
    /// Partitions that have no active, grouped by cause.
    pub waiting: Vec<Waiting>,
    /// Partitions whose active is not their home.
    pub away_from_home: usize,
    /// Nodes that are up but still loading.
    pub loading: Vec<NodeId>,
    pub max_lag_ms: Millis,
}

/// Partitions that wait for the same nodes. `Display` says why, and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub partitions: Vec<PartitionId>,
    pub nodes: Vec<NodeId>,
    pub reason: WaitReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// The nodes are up, and about to answer.
    Electing,
    /// The nodes are loading their data.
    Loading,
    /// The nodes are down, and may hold writes that the others lack.
    NodesDown,
    /// The copies on these nodes are empty or damaged.
    CopiesLost,
}

/// The dry run of a forced election, and the command that carries it out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcePlan {
    pub losses: Vec<PossibleLoss>,
    pub command: Command,
}

/// What forcing one partition's election may lose. `Display` says it in words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleLoss {
    pub partition: PartitionId,
    /// The best copy left. Writes after its position may be lost; with `None`, all of them are.
    pub survivor: Option<(NodeId, Position)>,
    /// The copies that are down, empty or damaged.
    pub missing: Vec<NodeId>,
}
