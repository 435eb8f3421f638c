//! What one node says about itself. It needs no Raft leader and no peer to say it.

use std::collections::BTreeMap;
use std::fmt;

use braidstream_cluster::{Lineage, LineageId, LowWeight, Map, Overload, Slowness};
use braidstream_config::{Config, Member};
use braidstream_control::{DiskReport, Standing};
use braidstream_replication::{Epoch, Incarnation, NodeId, PartitionId, Seqno};
use serde::{Deserialize, Serialize};

use crate::admin::{
    ClientActivity, CredentialStatus, Histogram, HotPartition, StandbyStatus, WorstDelays,
};

/// The stretches of Unix time that one process of a node went through.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessTurns {
    pub incarnation: Incarnation,
    /// See [`NodeStatus::clock_turn`].
    pub turn: u64,
    /// See [`NodeStatus::clock_turns`].
    pub turns: Vec<[u64; 2]>,
    /// The Unix time of the machine's boot, by its wall clock at the last save. 0.8.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub booted_at: Option<i64>,
    /// The latest process of any member that it had heard of by then.
    #[serde(default)]
    pub outlived_start_of: Incarnation,
    /// The machine was restarted, or its clock was set, before the next process began. So any time may
    /// have passed in between.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_unwatched: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub id: NodeId,
    pub state: NodeState,
    pub cluster_id: String,
    /// `None` while the node is blank, or has only prepared one.
    pub lineage: Option<Lineage>,
    /// Its lineage was replaced, or conflicts with another. It serves nothing.
    pub fenced: bool,
    pub fenced_by: Option<LineageId>,
    /// Set while a `recover` has not finished here.
    pub prepared_lineage: Option<LineageId>,
    /// Its config has other addresses than its map, so it waits for `move` or `recover`.
    pub misplaced: bool,
    /// How many moves and removals its newest map has.
    pub departures: u64,
    /// The most that a peer has shown it, while it had fewer.
    pub heard_departures: u64,
    pub cluster_partitions: u32,
    /// The name of the state machine that it runs.
    pub application: String,
    /// The program's version.
    pub version: String,
    /// The latest that the program knows. Version 0.6.0 does not say.
    pub cluster_version: Option<u32>,
    /// The node's own addresses and rack.
    pub member: Option<Member>,
    /// The founders' client addresses, by which to find the cluster before there is a map.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub founders: BTreeMap<NodeId, String>,
    /// Drawn at random when the process starts. Version 0.7.0 does not say.
    pub process_id: Option<String>,
    /// 0 until this run has registered through Raft.
    pub incarnation: Incarnation,
    /// What keeps it from serving, worded to follow "node 3".
    pub waiting_reason: Option<String>,
    /// It cannot keep its boot record, so a restart will count as a reboot.
    pub lacks_boot_record: bool,
    pub loaded_bytes: u64,
    pub bytes_to_load: u64,
    /// 0 while the node has no map.
    pub map_version: u64,
    pub raft_leader: Option<NodeId>,
    /// It leads, and has had entries to commit for seconds, but has committed none.
    pub raft_is_stalled: bool,
    pub raft_voters: Vec<NodeId>,
    /// Set while it has no Raft leader, for the advice on how to get one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_report: Option<DiskReport>,
    /// The peers whose version cannot run beside this node's.
    pub incompatible_peers: Vec<NodeId>,
    /// The wall clock minus cluster time.
    pub clock_skew_ms: i64,
    /// What to add to a stored deadline to get a Unix time.
    pub clock_lag_ms: i64,
    /// How often this process's Unix time has gone back, or the lag has changed.
    pub clock_turn: u64,
    /// The first and last Unix time of its latest turns, as far as most members bear them out.
    pub clock_turns: Vec<[u64; 2]>,
    /// What its latest earlier processes saved of theirs, the oldest first.
    pub earlier_clock_turns: Vec<ProcessTurns>,
    /// Since this Unix time it has been in touch with most members, and has needed no correction.
    pub clock_agreed_since: Option<u64>,
    /// Set if the skew is too large, or the members cannot agree.
    pub clock_problem: Option<String>,
    /// Set from when the cluster judges the node slow until it has recovered.
    pub slow: Option<Slowness>,
    /// Set while its work waits long, even if its peers' does too.
    pub overload: Option<Overload>,
    pub drained: bool,
    /// The work of its actives. 100 would fill one thread, or a network of 1 Gbit/s.
    pub load_percent: f64,
    /// The wait of its requests, by which its weight is judged.
    pub typical_wait_ms: u64,
    /// How much load it should have, beside a node with no trouble. It is 0 if slow or drained.
    pub weight_percent: u8,
    /// Why the balancer has lowered its weight.
    pub low_weight: Option<LowWeight>,
    /// How long its map says that it has been away. It stays set until just after it has caught up.
    pub absence_ms: u64,
    /// The worst lag that is this node's fault. The asker works it out from all the nodes' links.
    pub caused_lag_ms: u64,
    /// Set if its cluster is a standby.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standby: Option<StandbyStatus>,
    pub actives: u32,
    pub replicas: u32,
    pub learners: u32,
    /// Copies here, learners aside, that have not caught up or been elected since the start.
    pub unproven: u32,
    /// Replicas here that are catching up, or that missed an election and do not count yet.
    pub behind: u32,
    /// Copies here that stay behind, because the node has no room for what they lack.
    pub without_room: u32,
    /// Copies here that have committed writes which their actives lack.
    pub diverged: u32,
    /// The partitions whose copies here a panic has left unfit for use, until they are rebuilt.
    pub failed_copies: Vec<PartitionId>,
    /// The partitions that its own map calls stopped. It refuses their requests.
    pub stopped_partitions: usize,
    /// It lacks links to most of the members that count, so its actives cannot serve.
    pub outnumbered: bool,
    /// Actives here that are not established, or that have a copy, learners aside, not in step.
    pub not_in_step: u32,
    pub links: Vec<LinkStatus>,
    #[serde(flatten)]
    pub counters: Counters,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(flatten)]
    pub credentials: CredentialStatus,
    #[serde(flatten)]
    pub clients: ClientActivity,
    /// Those whose requests took the most time in the last second.
    pub hot_partitions: Vec<HotPartition>,
    pub log_sync_times: Histogram,
    pub delays: WorstDelays,
    /// Every copy here, if the request asked for them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partitions: Vec<PartitionStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    #[default]
    Loading,
    Up,
    /// Handing over its actives before a clean stop.
    Stopping,
    /// What the asker puts down for a node that did not answer.
    Down,
}

/// One end of a link.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkStatus {
    pub peer: NodeId,
    pub up: bool,
    pub streams_in: u32,
    pub streams_out: u32,
    pub bytes_received: u64,
    pub bytes_sent: u64,
    /// The bytes that the peer has granted this node, and that it has not used.
    pub credit_available: u64,
    /// The age of the oldest change committed here that a replica on the peer has not applied.
    pub lag_ms: u64,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub links_opened: u64,
    pub catch_up_bytes_received: u64,
    pub catch_up_bytes_sent: u64,
    pub wire_bytes_received: u64,
    pub wire_bytes_sent: u64,
    /// The records of actives here, without any framing.
    pub record_bytes_logged: u64,
    /// Writes committed by actives here.
    pub writes: u64,
    pub reads: u64,
    pub expiries: u64,
    /// Requests that were refused because a wait was too long, by what they waited for.
    pub refusals: BTreeMap<String, u64>,
    pub aborts: u64,
    pub rollbacks: u64,
    /// Panics that the node has contained.
    pub panics: u64,
    /// Catch-up snapshots installed here.
    pub snapshots: u64,
    pub log_syncs: u64,
    /// The time that those took, compressing and writing included.
    pub log_sync_micros: u64,
    pub log_written_bytes: u64,
    pub checkpoint_written_bytes: u64,
    /// The part of that which merges wrote.
    pub merge_written_bytes: u64,
    pub block_reads: u64,
    pub scrubbed_bytes: u64,
    pub damaged_runs: u64,
    /// By reason.
    pub stream_ends: BTreeMap<String, u64>,
    /// The workers' turns by kind of stage, and the time that those took.
    pub stage_turns: BTreeMap<String, u64>,
    pub stage_micros: BTreeMap<String, u64>,
}

/// Present sizes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    pub replication_buffer_bytes: u64,
    /// What counts against `memory_limit_bytes`.
    pub memory_bytes: u64,
    pub memory_limit_bytes: u64,
    /// About what all its keys would take in memory, including those that are only on disk.
    pub data_bytes: u64,
    /// What that may come to, by the node's limits and the room on its disk.
    pub data_capacity_bytes: u64,
    /// The partitions that have a copy here refuse to grow.
    pub is_full: bool,
    /// All that the process holds.
    pub resident_memory_bytes: u64,
    /// Large replies that their clients have not taken yet.
    pub reserved_reply_bytes: u64,
    /// In the partitions that are active here.
    pub keys: u64,
    pub log_bytes: u64,
    pub checkpoint_bytes: u64,
    /// What the data may still take of the disk.
    pub disk_room_bytes: u64,
    pub runs: u64,
    /// The most runs that one copy has.
    pub deepest_stack: u64,
    pub index_bytes: u64,
    pub block_cache_bytes: u64,
    /// How far upkeep is behind. Up to 100 it gets more time, and from there to 200 writers are slowed.
    pub checkpoint_debt_percent: u64,
    pub merge_debt_percent: u64,
    /// How hard they are slowed.
    pub brake_percent: u64,
    pub client_connections: u64,
}

/// One copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionStatus {
    pub partition: PartitionId,
    pub role: Role,
    pub epoch: Epoch,
    /// The tag of that epoch's branch, if the copy has it. A cluster that has lost its data uses
    /// the same epochs again, with other tags.
    pub branch_tag: Option<u64>,
    /// The commit point.
    pub seqno: Seqno,
    /// On an active, the worst lag of its replicas. Otherwise 0.
    pub lag_ms: u64,
    /// On an active, whether it is established with all its copies in step. Otherwise, whether
    /// this copy is proven and serves stale reads.
    pub in_step: bool,
    pub catch_up_bytes_received: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Active,
    Replica,
    Learner,
}

impl NodeStatus {
    /// A loading node, with everything that its config says.
    pub fn new(config: &Config, application: &str) -> Self {
        let founders = config.members.iter().map(|member| (member.id, member.client.to_string()));
        Self {
            id: config.node_id,
            cluster_id: config.cluster_id.to_string(),
            cluster_partitions: config.partitions,
            application: application.into(),
            version: env!("CARGO_PKG_VERSION").into(),
            cluster_version: Some(braidstream_cluster::CLUSTER_VERSION),
            member: Some(config.me().clone()),
            founders: founders.collect(),
            process_id: Some(format!("{:016x}", rand::random::<u64>())),
            usage: Usage { memory_limit_bytes: config.memory_limit(), ..Usage::default() },
            ..Self::default()
        }
    }

    pub fn take_standing(&mut self, standing: Standing) {
        self.lineage = standing.lineage().cloned();
        // The data path still has the last map of the lineage that it has left.
        if standing.is_suspended() {
            (self.actives, self.replicas, self.learners) = (0, 0, 0);
            (self.unproven, self.behind, self.not_in_step) = (0, 0, 0);
            self.stopped_partitions = 0;
            self.partitions.clear();
        }
        match standing {
            Standing::Fenced { by, .. } => {
                (self.fenced, self.fenced_by) = (true, by.map(|it| it.id))
            }
            Standing::Prepared { next } => self.prepared_lineage = Some(next),
            Standing::Blank | Standing::Founding(_) | Standing::Member(_) => {}
        }
    }

    pub fn take_marks_from(&mut self, map: &Map) {
        (self.slow, self.drained) = (map.slowness(self.id), map.is_drained(self.id));
        (self.weight_percent, self.low_weight) = (map.weight(self.id), map.low_weight(self.id));
    }

    /// The worst lag of any replica that an active here feeds.
    pub fn max_lag_ms(&self) -> u64 {
        self.links.iter().map(|link| link.lag_ms).max().unwrap_or(0)
    }

    pub fn links_up(&self) -> usize {
        self.links.iter().filter(|link| link.up).count()
    }

    pub fn percent_loaded(&self) -> u64 {
        self.loaded_bytes.saturating_mul(100) / self.bytes_to_load.max(1)
    }

    /// Whether it is fenced, or waits for `move` or `recover`. It serves nothing meanwhile.
    pub fn needs_operator(&self) -> bool {
        self.fenced || self.misplaced || self.prepared_lineage.is_some()
    }

    pub fn knows_cluster_version(&self, version: u32) -> bool {
        self.cluster_version.unwrap_or(1) >= version
    }

    /// Why the node is not fit for clients, if it is not.
    pub fn unready_reason(&self) -> Option<String> {
        let unfit = self.conditions().into_iter().find(|it| it.kind.makes_unready());
        let cut_off = self.is_cut_off().then(|| "is cut off from the other nodes".into());
        // A slow node looks cut off while the others take its actives.
        let behind = (self.behind > 0).then(|| not_caught_up(self.behind));
        self.absence().or(unfit.map(|condition| condition.detail)).or(cut_off).or(behind)
    }

    /// An active needs a stream to answer anything. Its links can outlast its streams, if only the
    /// control plane is cut and the others have taken its actives.
    fn is_cut_off(&self) -> bool {
        let is_useful = |link: &LinkStatus| link.up && (self.actives == 0 || link.streams_out > 0);
        self.outnumbered || (!self.links.is_empty() && !self.links.iter().any(is_useful))
    }

    /// Why the node is not a full member of its cluster, if it is not.
    pub(crate) fn absence(&self) -> Option<String> {
        match self.state {
            _ if self.waiting_reason.is_some() => self.waiting_reason.clone(),
            NodeState::Loading => Some(format!("is loading ({}%)", self.percent_loaded())),
            NodeState::Stopping | NodeState::Down => Some(format!("is {}", self.state)),
            NodeState::Up if self.incarnation == 0 || self.map_version == 0 => {
                Some("has not registered with the Raft group".into())
            }
            NodeState::Up if self.diverged > 0 => Some(format!(
                "has {} copies with committed writes that their actives lack, and its log names them; \
                 to give those writes up, stop it, move its data folder away, and start it",
                self.diverged
            )),
            NodeState::Up if self.without_room > 0 => Some(format!(
                "has no room to catch up {} copies; delete keys, give it more room, or add a node",
                self.without_room
            )),
            NodeState::Up if self.unproven > 0 => Some(not_caught_up(self.unproven)),
            NodeState::Up => None,
        }
    }
}

fn not_caught_up(copies: u32) -> String {
    format!("has {copies} copies that have not caught up")
}

impl fmt::Display for NodeState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Loading => "loading",
            Self::Up => "up",
            Self::Stopping => "stopping",
            Self::Down => "down",
        })
    }
}
