//! What each node tells the controller.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_replication::wire::LogMark;
use braidstream_replication::{HeardMarks, Incarnation, Millis, NodeId, PartitionId, Report};
use serde::{Deserialize, Serialize};

use crate::{ClockReport, LoadReport, Space};

const NEWSWORTHY_STALL: Millis = 100;

/// The state of a node as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// The node has finished loading its data.
    pub loaded: bool,
    /// The node wants to exit, and will once the map calls it stopped.
    pub stopping: bool,
    /// Some client would still send its next request here, so the node's removal must not end yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_clients: bool,
    /// The peers to which it has a working link.
    pub links_up: Vec<NodeId>,
    /// How far it last heard the logs of the peers get that it has no link to, or that have restarted.
    #[serde(default, skip_serializing_if = "HeardMarks::is_empty")]
    pub marks: HeardMarks,
    /// The [relayed marks](HeartbeatReply::marks) that its answers take into account. Version 0.7.0
    /// does not say, and is not waited for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checked_marks: Option<Vec<LogMark>>,
    /// The worst lag of its live streams. Streams that are catching up do not count.
    pub lag_ms: Millis,
    pub delays: Delays,
    pub space: Space,
    pub clocks: Option<ClockReport>,
    /// It does not count yet, and has not had the time from most members.
    #[serde(default)]
    pub clock_is_unconfirmed: bool,
    /// The version of the map that its data path goes by.
    #[serde(default)]
    pub map_version: u64,
    /// Only some vitals have one, and only one heartbeat carries it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<LoadReport>,
}

/// How long a node's work has taken since its last vitals (rule H1). Work that is still not done
/// counts with its age, so a hang shows while it lasts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    /// The longest that a journal batch waited for its sync, or the age of an unfinished read.
    pub disk_ms: Millis,
    /// The quickest of the disk's last few reads, which may be older than the last vitals.
    #[serde(default)]
    pub reads_ms: Millis,
    /// The longest that writes waited for late checkpoints. `disk_ms` leaves that out.
    #[serde(default)]
    pub checkpoints_ms: Millis,
    /// Version 0.8.0 does not say.
    #[serde(default)]
    pub checkpoints: CheckpointProgress,
    /// The longest that a table thread left its queue unread. One slow request does not count.
    pub tables_ms: Millis,
    /// The usual time from a request's arrival to its evaluation. It follows the load, which moves
    /// with the actives, so it shows overload and is never held against the node.
    pub queue_ms: Millis,
    /// The most by which the link thread ran later than it meant to.
    pub process_ms: Millis,
    /// For each peer with a link, the longest wait for the answer to a ping.
    pub round_trips_ms: Vec<(NodeId, Millis)>,
    /// The shortest such wait since each link began.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub distances_ms: Vec<(NodeId, Millis)>,
    /// The requests that the node's actives answered.
    pub requests: u64,
}

/// What shows whether checkpoints are late because their node is sick, or because it is busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckpointProgress {
    Moving,
    #[default]
    Unclear,
    Hung,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Counts this incarnation's heartbeats, so that a lost or late one is noticed.
    pub sequence: u64,
    pub vitals: Vitals,
    /// `reports` and `sizes` have everything, and not only the changes since the previous heartbeat.
    pub complete: bool,
    pub reports: Vec<(PartitionId, Report)>,
    /// The bytes of its copies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sizes: Vec<(PartitionId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// The controller is new, or has missed a heartbeat.
    pub wants_all: bool,
    /// How far its peers have heard the logs of the node's last processes get, unless it has checked
    /// these already. Its answers count only once it has (rule F10).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub marks: Vec<LogMark>,
}

/// Keeps a node's latest report for each partition, and builds its heartbeats.
///
/// Send a heartbeat at once when there is news, and otherwise every
/// [`heartbeat_interval`](crate::Settings::heartbeat_interval). Send none while the data path is
/// stuck. Heartbeats and replies may be lost, repeated or reordered.
#[derive(Clone, Debug)]
pub struct Reporter {
    node: NodeId,
    incarnation: Incarnation,
    sequence: u64,
    vitals: Vitals,
    vitals_are_news: bool,
    latest: BTreeMap<PartitionId, Report>,
    unsent: BTreeSet<PartitionId>,
    sizes: Vec<u64>,
    sent_sizes: Vec<u64>,
    send_all: bool,
    relayed_marks: Option<Vec<LogMark>>,
}

impl Reporter {
    pub fn new(node: NodeId, incarnation: Incarnation) -> Self {
        Self {
            node,
            incarnation,
            sequence: 0,
            vitals: Vitals::default(),
            vitals_are_news: false,
            latest: BTreeMap::new(),
            unsent: BTreeSet::new(),
            sizes: Vec::new(),
            sent_sizes: Vec::new(),
            send_all: true,
            relayed_marks: None,
        }
    }

    pub fn record(&mut self, partition: PartitionId, report: Report) {
        if self.latest.get(&partition) != Some(&report) {
            self.latest.insert(partition, report);
            self.unsent.insert(partition);
        }
    }

    /// Any change but that of the lag, the clock, the delays, the load, the space and the map is news.
    /// So are a stall of the process, which may not be running when its next heartbeat is due, and
    /// the end of its stalls.
    pub fn set_vitals(&mut self, mut vitals: Vitals) {
        let load = vitals.load.take().or(self.vitals.load.take());
        self.sizes = std::mem::take(&mut vitals.space.sizes);
        self.vitals_are_news |=
            vitals.delays.process_ms.max(self.vitals.delays.process_ms) >= NEWSWORTHY_STALL;
        (self.vitals.lag_ms, self.vitals.clocks) = (vitals.lag_ms, vitals.clocks);
        self.vitals.map_version = vitals.map_version;
        self.vitals.delays.clone_from(&vitals.delays);
        self.vitals.space.clone_from(&vitals.space);
        self.vitals_are_news |= self.vitals != vitals;
        self.vitals = Vitals { load, ..vitals };
    }

    /// Call this when the Raft leader changes: it saves the new one a round trip.
    pub fn resend_all(&mut self) {
        self.send_all = true;
    }

    pub fn handle_reply(&mut self, reply: HeartbeatReply) {
        self.send_all |= reply.wants_all;
        self.relayed_marks = Some(reply.marks).filter(|it| !it.is_empty());
    }

    /// The [marks](HeartbeatReply::marks) in the last reply, if it had any.
    pub fn take_relayed_marks(&mut self) -> Option<Vec<LogMark>> {
        self.relayed_marks.take()
    }

    pub fn has_news(&self) -> bool {
        self.send_all || self.vitals_are_news || !self.unsent.is_empty()
    }

    pub fn heartbeat(&mut self) -> Heartbeat {
        let complete = std::mem::take(&mut self.send_all);
        let mut partitions = std::mem::take(&mut self.unsent);
        if complete {
            partitions.extend(self.latest.keys());
        }
        self.vitals_are_news = false;
        self.sequence += 1;
        Heartbeat {
            node: self.node,
            incarnation: self.incarnation,
            sequence: self.sequence,
            vitals: Vitals { load: self.vitals.load.take(), ..self.vitals.clone() },
            complete,
            reports: partitions.into_iter().map(|id| (id, self.latest[&id].clone())).collect(),
            sizes: self.take_changed_sizes(complete),
        }
    }

    /// A complete heartbeat leaves out only the copies that are empty.
    fn take_changed_sizes(&mut self, complete: bool) -> Vec<(PartitionId, u64)> {
        let sent = std::mem::replace(&mut self.sent_sizes, self.sizes.clone());
        let known = |id| sent.get(usize::from(id)).copied().filter(|_| !complete).unwrap_or(0);
        (0..).zip(self.sizes.iter().copied()).filter(|&(id, bytes)| bytes != known(id)).collect()
    }
}
