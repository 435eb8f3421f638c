//! What the nodes' answers add up to.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{Map, MoveCounts, Partition, Waiting};
use braidstream_replication::NodeId;
use serde::Serialize;

use crate::admin::{NodeState, NodeStatus};

/// The version of the JSON form of [`ClusterStatus`].
pub const STATUS_FORMAT: u32 = 1;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterStatus {
    pub format: u32,
    /// Every partition has an active, and all its copies are proven and in step.
    pub healthy: bool,
    /// Why it is not healthy, and anything else that is wrong.
    pub problems: Vec<String>,
    pub max_lag_ms: u64,
    pub partitions: usize,
    pub without_active: usize,
    /// Why partitions have no active, if the Raft leader could say.
    pub waiting: Vec<Waiting>,
    /// Partitions whose active is not on the node where it belongs.
    pub away_from_home: usize,
    pub moves: MoveCounts,
    /// Links that are up at both ends.
    pub links: usize,
    pub streams: u64,
    pub map_version: u64,
    pub raft_leader: Option<NodeId>,
    /// In id order. A node that did not answer has only its id, and the state `down`.
    pub nodes: Vec<NodeStatus>,
    /// The newest map that any node had.
    #[serde(skip)]
    pub map: Map,
}

impl ClusterStatus {
    /// `answers` has each member's status, or why there is none.
    pub fn judge(map: Map, answers: BTreeMap<NodeId, Result<NodeStatus, String>>) -> Self {
        let mut status = Self {
            format: STATUS_FORMAT,
            healthy: true,
            partitions: map.partition_count(),
            without_active: count(&map, |entry| entry.active().is_none()),
            away_from_home: count(&map, |entry| entry.active().is_some_and(|id| id != entry.home)),
            moves: map.move_counts(),
            map_version: map.version(),
            map,
            ..Self::default()
        };
        for (id, answer) in answers {
            let fault = match &answer {
                Ok(node) => node.unready_reason().or_else(|| status.fault_of(node)),
                Err(why) => Some(format!("is down ({why})")),
            };
            if let Some(fault) = fault {
                status.healthy &= !status.map.uses(id);
                status.problems.push(format!("node {id} {fault}"));
            }
            if let Ok(NodeStatus { clock_problem: Some(problem), .. }) = &answer {
                status.healthy = false;
                status.problems.push(format!("node {id} {problem}"));
            }
            let down = || NodeStatus { id, state: NodeState::Down, ..NodeStatus::default() };
            status.nodes.push(answer.unwrap_or_else(|_| down()));
        }
        status.judge_partitions();
        status.sum_up_nodes();
        status
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn address_of(&self, id: NodeId) -> Option<String> {
        let in_map = self.map.member(id).map(|member| member.info.client_address.clone());
        in_map.or_else(|| Some(self.node(id)?.member.as_ref()?.client.to_string()))
    }

    /// Healthy, with no move left and every active where it belongs.
    pub fn is_settled(&self) -> bool {
        self.healthy && self.moves.remaining() == 0 && self.away_from_home == 0
    }

    /// A node's own word counts only if it speaks of the same run and the same copies as the map.
    fn fault_of(&self, node: &NodeStatus) -> Option<String> {
        let member = self.map.member(node.id)?;
        let actives = count(&self.map, |entry| entry.active() == Some(node.id));
        let copies = count(&self.map, |entry| entry.assignment.counts(node.id));
        if member.incarnation != node.incarnation || !member.state.is_alive() {
            Some("answers, but the other nodes have not heard from it".into())
        } else if node.actives as usize != actives
            || (node.actives as usize + node.replicas as usize) < copies
        {
            Some(format!("has not yet taken up map version {}", self.map_version))
        } else {
            None
        }
    }

    fn judge_partitions(&mut self) {
        let mut problems = Vec::new();
        if !self.map.is_bootstrapped() {
            problems
                .push("no node has a cluster map yet; a new cluster waits for its founders".into());
        }
        if self.without_active > 0 {
            let electing = self.map.partitions().filter(|(_, entry)| entry.active().is_none());
            let absent: BTreeSet<_> = electing
                .flat_map(|(_, entry)| entry.assignment.holders())
                .filter(|&id| self.node(id).is_none_or(|node| node.state != NodeState::Up))
                .collect();
            let mut problem = format!("{} partitions have no active", self.without_active);
            if !absent.is_empty() {
                problem += &format!("; of their nodes, {:?} are not up", Vec::from_iter(absent));
            }
            problems.push(problem);
        }
        let reported: usize = self.nodes.iter().map(|node| node.not_in_step as usize).sum();
        let short = reported.max(count(&self.map, |entry| !entry.assignment.excluded.is_empty()));
        if short > 0 {
            problems.push(format!("{short} partitions have a copy that is not in step"));
        }
        self.healthy &= problems.is_empty();
        self.problems.extend(problems);
    }

    fn sum_up_nodes(&mut self) {
        let ends = || self.nodes.iter().flat_map(|node| node.links.iter().map(|l| (node.id, l)));
        let up: BTreeSet<_> = ends().filter(|(_, l)| l.up).map(|(id, l)| (id, l.peer)).collect();
        self.links = up.iter().filter(|&&(a, b)| a < b && up.contains(&(b, a))).count();
        self.streams = ends().map(|(_, link)| u64::from(link.streams_in)).sum();
        self.max_lag_ms = self.nodes.iter().map(NodeStatus::max_lag_ms).max().unwrap_or(0);
        // A deposed leader may not know it yet, but its map falls behind.
        let leaders = self.nodes.iter().filter(|node| node.raft_leader == Some(node.id));
        self.raft_leader = leaders.max_by_key(|node| node.map_version).map(|node| node.id);
        if self.raft_leader.is_none() {
            self.problems.push(
                "the Raft group has no leader, so nothing can fail over or move; \
                 a majority of its voters must be up"
                    .into(),
            );
        }
    }
}

fn count(map: &Map, test: impl Fn(&Partition) -> bool) -> usize {
    map.partitions().filter(|(_, entry)| test(entry)).count()
}
