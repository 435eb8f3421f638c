//! The cluster's status, summed up from what each node says about itself.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{
    Lineage, Map, MoveCounts, Partition, RackRisk, Site, Tolerance, Waiting, awaited_voters,
    name_nodes, rack_risks,
};
use braidstream_replication::NodeId;
use serde::Serialize;

use crate::admin::{Condition, HotKey, HotPartition, NodeState, NodeStatus, lag};

/// The version of the JSON form of [`ClusterStatus`].
pub const STATUS_FORMAT: u32 = 1;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterStatus {
    pub format: u32,
    /// `None` if only blank nodes have answered.
    pub lineage: Option<Lineage>,
    /// Every partition has an active, and all its copies are proven and in step. No node has a
    /// condition.
    pub healthy: bool,
    /// Why it is not healthy, and anything else that is wrong.
    pub problems: Vec<String>,
    /// The nodes that are slow, overloaded, full, skewed or lagging. `problems` has the same in words.
    pub conditions: Vec<Condition>,
    /// The racks whose loss would stop writes. `problems` has the same in words.
    pub rack_risks: Vec<RackRisk>,
    /// What could fail now with no write stopped. `None` without a Raft leader or a majority.
    pub tolerance: Option<Tolerance>,
    /// How many each partition should have, on the nodes that there are.
    pub copies: usize,
    pub preferred_racks: Vec<String>,
    pub max_lag_ms: u64,
    /// Whether it sells.
    pub site: Site,
    /// Set on a standby whose follower has reported to some node since that started.
    pub standby_lag_seconds: Option<f64>,
    pub partitions: usize,
    pub without_active: usize,
    /// Why partitions have no active, if the Raft leader could say.
    pub waiting: Vec<Waiting>,
    /// Partitions whose active is not on the node where it belongs, unless that is drained.
    pub away_from_home: usize,
    /// Partitions that the balancer has lent to another copy. They belong there for now.
    pub lent: usize,
    pub moves: MoveCounts,
    /// Links that are up at both ends.
    pub links: usize,
    pub streams: u64,
    pub map_version: u64,
    pub raft_leader: Option<NodeId>,
    /// The hottest of all the nodes', first to last.
    pub hot_partitions: Vec<HotPartition>,
    pub hot_keys: Vec<HotKey>,
    /// In id order. A node that did not answer has only its id, and the state `down`.
    pub nodes: Vec<NodeStatus>,
    /// The nodes whose memory moves wait for. `problems` has the same in words.
    #[serde(skip)]
    pub lacking_room: Vec<NodeId>,
    /// The newest map that any node had.
    #[serde(skip)]
    pub map: Map,
}

impl ClusterStatus {
    /// Unix time minus cluster time. It only grows. A map that came as JSON does not have it.
    pub fn clock_lag_ms(&self) -> i64 {
        self.nodes.iter().max_by_key(|node| node.map_version).map_or(0, |node| node.clock_lag_ms)
    }

    /// `answers` has each member's status, or why there is none.
    pub fn judge(map: Map, answers: BTreeMap<NodeId, Result<NodeStatus, String>>) -> Self {
        let mut status = Self {
            format: STATUS_FORMAT,
            healthy: true,
            copies: map.policy().copies.min(map.members().filter(|it| it.is_staying()).count()),
            preferred_racks: map.policy().preferred_racks.clone(),
            partitions: map.partition_count(),
            without_active: count(&map, |entry| entry.active().is_none()),
            away_from_home: count(&map, |entry| {
                let preferred = entry.preferred_active();
                entry.active().is_some_and(|id| id != preferred) && !map.is_drained(preferred)
            }),
            lent: count(&map, |entry| entry.lent_to.is_some()),
            moves: map.move_counts(),
            map_version: map.version(),
            map,
            ..Self::default()
        };
        for (id, answer) in answers {
            let fault = match &answer {
                Ok(node) => node.absence().or_else(|| status.fault_of(node)),
                Err(why) => Some(format!("is down ({why})")),
            };
            if let Some(fault) = fault {
                status.healthy &= !status.map.uses(id) && !status.map.counts(id);
                status.problems.push(format!("node {id} {fault}"));
            }
            let down = || NodeStatus { id, state: NodeState::Down, ..NodeStatus::default() };
            status.nodes.push(answer.unwrap_or_else(|_| down()));
        }
        status.count_late_maps();
        status.judge_panics();
        status.judge_conditions();
        status.judge_versions();
        status.judge_partitions();
        status.sum_up_nodes();
        status.judge_returns();
        status.judge_racks();
        status.judge_site();
        status.note_boot_records();
        status.find_hottest();
        status
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn address_of(&self, id: NodeId) -> Option<String> {
        let in_map = self.map.member(id).map(|member| member.info.client_address.clone());
        in_map.or_else(|| Some(self.node(id)?.member.as_ref()?.client.to_string()))
    }

    /// Whether every node that has answered is fenced, or waits for `move` or `recover`.
    pub fn needs_operator(&self) -> bool {
        let running = || self.nodes.iter().filter(|node| node.state != NodeState::Down);
        running().next().is_some() && running().all(NodeStatus::needs_operator)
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
        } else if node.outnumbered {
            Some("has no links to most members, and can serve nothing without them".into())
        } else {
            None
        }
    }

    /// To a node's clients, a stopped partition has no active until that node has the newer map.
    fn count_late_maps(&mut self) {
        let live = self.nodes.iter().filter(|node| self.map.is_alive(node.id));
        self.without_active =
            live.map(|node| node.stopped_partitions).fold(self.without_active, usize::max);
    }

    /// A node with failed copies stays ready. One partition can fail on all its nodes, and they must
    /// go on serving the others.
    fn judge_panics(&mut self) {
        for NodeStatus { id, failed_copies, counters, .. } in &self.nodes {
            if let [first, ..] = failed_copies[..] {
                self.healthy = false;
                self.problems.push(format!(
                    "node {id} has {} failed copies, such as that of partition {first}; each is rebuilt from a good copy, or else when the node restarts",
                    failed_copies.len()
                ));
            }
            // A copy that is behind may get no snapshot from it, so no other restart need help.
            let is_active = |it| self.map.partition(it).is_some_and(|it| it.active() == Some(*id));
            if let Some(stopped) = failed_copies.iter().find(|&&it| is_active(it)) {
                let remedy = match counters.damaged_runs {
                    0 => format!("restart node {id}"),
                    _ => format!(
                        "node {id} has a bad block that the other copies need: run `braidstream mend`"
                    ),
                };
                self.problems.push(format!(
                    "partition {stopped} serves nothing, since its active has failed; if that lasts, {remedy}"
                ));
            }
            if let panics @ 1.. = counters.panics {
                self.problems.push(format!(
                    "node {id} has survived {panics} panics since it started; its log names the bug"
                ));
            }
        }
    }

    /// They are listed first, being the likely cause of the other problems.
    fn judge_conditions(&mut self) {
        // A slow node may have an old map, or may not have answered in time.
        self.nodes.iter_mut().for_each(|node| node.take_marks_from(&self.map));
        let caused = lag::blame(&self.nodes);
        for node in &mut self.nodes {
            node.caused_lag_ms = caused.get(&node.id).copied().unwrap_or(0);
        }
        let is_running =
            |node: &&NodeStatus| node.state != NodeState::Down || self.map.is_alive(node.id);
        self.conditions =
            self.nodes.iter().filter(is_running).flat_map(NodeStatus::conditions).collect();
        self.healthy &= self.conditions.is_empty();
        let sentences = self.conditions.iter().map(|it| format!("node {} {}", it.node, it.detail));
        self.problems.splice(..0, sentences);
    }

    /// An earlier version's node cannot say this of itself.
    fn judge_versions(&mut self) {
        let peers = self.nodes.iter().flat_map(|node| &node.incompatible_peers);
        let version = self.map.cluster_version();
        let outdated =
            self.nodes.iter().filter(|it| !it.fenced && !it.knows_cluster_version(version));
        let others = peers.copied().chain(outdated.map(|node| node.id));
        let mut others = Vec::from_iter(BTreeSet::from_iter(others));
        others.retain(|&id| self.node(id).is_some_and(|node| node.state != NodeState::Down));
        if !others.is_empty() {
            let nodes = name_nodes(&others);
            let problem = format!(
                "the version on {nodes} cannot run beside the others'; start all the nodes with the same version"
            );
            self.problems.insert(0, problem);
        }
    }

    fn judge_partitions(&mut self) {
        let mut problems = Vec::new();
        if !self.map.is_bootstrapped() {
            problems.push("no node has a cluster map yet".into());
        }
        for node in self.map.outgrown() {
            problems.push(format!(
                "node {node} is away or behind, and its partitions have reached its `data_limit`, so \
                 they refuse to grow; delete keys, start it with a higher limit, or remove it"
            ));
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
        // A node with an old map also reports actives that have left it.
        let actives = |id| count(&self.map, |entry| entry.active() == Some(id));
        let reported: usize =
            self.nodes.iter().map(|node| actives(node.id).min(node.not_in_step as usize)).sum();
        let short = reported.max(count(&self.map, |entry| !entry.assignment.excluded.is_empty()));
        if short > 0 {
            let mut problem = format!("{short} partitions have a copy that is not in step");
            let excluded = self.map.partitions().flat_map(|(_, entry)| &entry.assignment.excluded);
            let behind = Vec::from_iter(BTreeSet::from_iter(excluded.copied()));
            if !behind.is_empty() {
                problem += &format!("; waiting for {}", name_nodes(&behind));
            }
            problems.push(problem);
        }
        if let new @ 1.. = count(&self.map, |entry| entry.is_new() && entry.active().is_some()) {
            problems.push(format!(
                "{new} new partitions serve nothing until all their copies exist; start or replace any founder that is down"
            ));
        }
        let wanted = self.copies;
        let lacking = count(&self.map, |entry| entry.assignment.copies.len() < wanted);
        if lacking > 0 {
            problems.push(format!("{lacking} partitions have fewer than {wanted} copies"));
        }
        self.healthy &= problems.is_empty();
        self.problems.extend(problems);
    }

    /// What the Raft leader has yet to do for a node that is back, before another may go.
    fn judge_returns(&mut self) {
        let Some(leader) = self.raft_leader.and_then(|id| self.node(id)) else { return };
        let voters = leader.raft_voters.iter().copied().collect();
        let returning = self.nodes.iter().filter(|node| self.healthy && node.absence_ms > 0);
        let problems = [
            (Vec::from_iter(awaited_voters(&self.map, &voters)), "give a vote to"),
            (returning.map(|node| node.id).collect(), "record the return of"),
        ];
        for (nodes, task) in problems.into_iter().filter(|(nodes, _)| !nodes.is_empty()) {
            self.healthy = false;
            self.problems.push(format!("the Raft leader has yet to {task} {}", name_nodes(&nodes)));
        }
    }

    /// A cluster in two racks is as well as it can be, so only a risk that will pass is unhealthy.
    fn judge_racks(&mut self) {
        let leader = self.raft_leader.and_then(|id| self.node(id));
        let voters = leader.map(|it| it.raft_voters.clone()).unwrap_or_default();
        self.rack_risks = rack_risks(&self.map, &voters);
        let is_up = |id| self.node(id).is_some_and(|node| node.absence().is_none());
        self.tolerance = Tolerance::of(&self.map, &voters, is_up);
        self.healthy &= !self.rack_risks.iter().any(RackRisk::is_passing);
        self.problems.extend(self.rack_risks.iter().map(ToString::to_string));
    }

    /// The cluster stays healthy, since it survives a reboot.
    fn note_boot_records(&mut self) {
        for NodeStatus { id, .. } in self.nodes.iter().filter(|it| it.lacks_boot_record) {
            self.problems.push(format!(
                "node {id} cannot keep its boot record, so a restart counts as a reboot; see that \
                 the record's folder is its own and has room, and restart it"
            ));
        }
    }

    /// Corrects the advice on racks, which knew nothing of memory.
    pub(super) fn note_full_racks(&mut self, racks: &[String]) {
        for risk in &mut self.rack_risks {
            let before = risk.to_string();
            risk.full_racks = racks.to_vec();
            if let Some(problem) = self.problems.iter_mut().find(|it| **it == before) {
                *problem = risk.to_string();
            }
        }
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
            self.healthy = false;
            // Such nodes have each named the command that fits.
            if !self.needs_operator() {
                self.problems.push(self.advice_without_leader());
            }
        } else if self.nodes.iter().any(|node| node.raft_is_stalled) {
            self.healthy = false;
            let problem = "Raft commits nothing, so nothing can fail over; check the voters' disks";
            self.problems.push(problem.into());
        }
    }
}

fn count(map: &Map, test: impl Fn(&Partition) -> bool) -> usize {
    map.partitions().filter(|(_, entry)| test(entry)).count()
}
