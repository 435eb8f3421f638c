//! What `status` says about the partitions.

use std::collections::BTreeMap;
use std::fmt;

use braidstream_replication::{Millis, NodeId, NodeList, PartitionId};
use serde::{Deserialize, Serialize};

use super::risk::Risk;
use super::view::View;
use super::votes::Votes;
use crate::Partition;
use crate::partition::nodes_where;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Every partition has an active, and all its copies count, are proven and are in step.
    /// No node is slow, or still on record as absent.
    pub healthy: bool,
    /// Partitions that have an active, but not all their copies in step.
    pub degraded: usize,
    /// Partitions that have no active, grouped by cause.
    pub waiting: Vec<Waiting>,
    /// Partitions whose active is not their home, or the copy that they are lent to.
    pub away_from_home: usize,
    /// Nodes that are up but still loading.
    pub loading: Vec<NodeId>,
    pub max_lag_ms: Millis,
    /// Nodes that have too little memory left for the copies that should move to them.
    #[serde(default)]
    pub lacking_room: Vec<NodeId>,
    /// The racks that lack copies, if none has the memory for any. A rebalance then moves none there.
    #[serde(default)]
    pub full_racks: Vec<String>,
}

/// Partitions that wait for the same nodes. `Display` says why, and what to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub partitions: Vec<PartitionId>,
    pub nodes: Vec<NodeId>,
    pub reason: WaitReason,
    /// Empty unless the reason [needs an operator](WaitReason::needs_operator).
    #[serde(default)]
    pub risk: Risk,
    /// A recovery has given up some of the nodes, so they can never return.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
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
    /// The copies on these nodes are empty, damaged or older than a committed epoch.
    CopiesLost,
}

impl WaitReason {
    /// Whether the wait lasts until somebody brings data back, or forces an election.
    pub fn needs_operator(self) -> bool {
        matches!(self, Self::NodesDown | Self::CopiesLost)
    }
}

pub(super) fn health(view: &View) -> Health {
    let loading = view.nodes.keys().copied().filter(|&node| view.is_loading(node)).collect();
    let mut health = Health { loading, max_lag_ms: view.max_lag(), ..Health::default() };
    let mut waiting: BTreeMap<(WaitReason, NodeList), Vec<PartitionId>> = BTreeMap::new();
    for (id, partition) in view.map.partitions() {
        let Some(active) = partition.active() else {
            waiting.entry(wait_cause(view, id, partition)).or_default().push(id);
            continue;
        };
        let in_step = view.in_step(id, partition);
        let is_well = |&copy: &NodeId| partition.assignment.counts(copy) && in_step.contains(&copy);
        let is_established = view.progress(id, partition).is_some_and(|p| p.established);
        let is_whole = is_established && partition.assignment.copies.iter().all(is_well);
        health.degraded += usize::from(!is_whole || partition.is_new());
        health.away_from_home += usize::from(active != partition.preferred_active());
    }
    for ((reason, nodes), partitions) in waiting {
        let risk = Risk::of(view, if reason.needs_operator() { &partitions } else { &[] });
        let is_given_up = nodes.iter().any(|&node| view.map.was_given_up(node));
        health.waiting.push(Waiting {
            partitions,
            nodes: nodes.to_vec(),
            reason,
            risk,
            is_given_up,
        });
    }
    health.healthy = view.map.is_bootstrapped()
        && health.degraded == 0
        && health.waiting.is_empty()
        && view.map.returning().next().is_none()
        && view.map.members().all(|member| member.slow.is_none());
    health
}

/// Why a partition has no active. Causes that pass by themselves come first.
pub(super) fn wait_cause(
    view: &View,
    id: PartitionId,
    partition: &Partition,
) -> (WaitReason, NodeList) {
    let votes = Votes::collect(view, id, partition);
    let mut silent = votes.silent();
    silent.sort_unstable();
    let loading = nodes_where(&silent, |node| view.is_loading(node));
    let alive = nodes_where(&silent, |node| view.map.is_alive(node));
    if !loading.is_empty() && !votes.is_decisive() {
        (WaitReason::Loading, loading)
    } else if !alive.is_empty() || votes.is_decisive() {
        (WaitReason::Electing, alive)
    } else if !silent.is_empty() {
        (WaitReason::NodesDown, silent)
    } else {
        let mut lost = votes.lost();
        lost.sort_unstable();
        (WaitReason::CopiesLost, lost)
    }
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = name_nodes(&self.nodes);
        match self.partitions.as_slice() {
            [only] => write!(f, "partition {only} has no active: ")?,
            many => write!(f, "{} partitions have no active: ", many.len())?,
        }
        match self.reason {
            WaitReason::Electing => write!(f, "an election is under way"),
            WaitReason::Loading => write!(f, "waiting for {nodes} to finish loading"),
            WaitReason::NodesDown if self.is_given_up => write!(
                f,
                "waiting for {nodes}. Those that `recover` gave up must stay off. Without them, {}",
                self.risk
            ),
            WaitReason::NodesDown => {
                let (verb, them) =
                    if self.nodes.len() == 1 { ("is", "it") } else { ("are", "them") };
                write!(
                    f,
                    "waiting for {nodes}, which {verb} down. Starting {them} loses nothing. Without {them}, {}",
                    self.risk
                )
            }
            WaitReason::CopiesLost => write!(
                f,
                "the data on {nodes} is empty or damaged, or has gone back to an older state. Putting \
                 the latest data folders back loses nothing. Without them, {}",
                self.risk
            ),
        }
    }
}

/// "node 1", or "nodes 1, 2".
pub fn name_nodes(nodes: &[NodeId]) -> String {
    let ids: Vec<String> = nodes.iter().map(NodeId::to_string).collect();
    format!("{} {}", if ids.len() == 1 { "node" } else { "nodes" }, ids.join(", "))
}
