//! Where a node's time goes, and what its clients get.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::admin::{ClusterStatus, Histogram};

/// How many partitions and keys are named, for a node and for the cluster.
const HOTTEST: usize = 5;
const SHOWN_KEY_BYTES: usize = 100;

/// What a client port has measured.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClientActivity {
    /// From when the port read a request for a partition until its reply could be written.
    pub request_times: Histogram,
    /// By kind. The kinds are metrics' labels, so they must be few, and not of a client's choosing.
    pub error_replies: BTreeMap<String, u64>,
    /// Requests whose evaluation took [`SLOW_REQUEST`](crate::SLOW_REQUEST) or more.
    pub slow_requests: u64,
    /// In the last second. They are users' data, and stay out of the metrics.
    pub hot_keys: Vec<HotKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKey {
    /// From [`HotKey::text_of`].
    pub key: String,
    pub partition: PartitionId,
    /// The node that was asked.
    pub node: NodeId,
    pub requests_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotPartition {
    pub partition: PartitionId,
    pub node: NodeId,
    pub requests_per_second: u64,
    /// The part of the time in which a request was being evaluated. A partition has one thread.
    pub busy_percent: f64,
}

/// The longest of each [delay that health is judged by](braidstream_cluster::Delays), lately.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorstDelays {
    pub disk_ms: Millis,
    pub tables_ms: Millis,
    pub process_ms: Millis,
    pub round_trips_ms: Vec<(NodeId, Millis)>,
}

impl HotKey {
    /// Printable ASCII, with other bytes escaped as `\xff`, and cut if the key is long.
    pub fn text_of(key: &[u8]) -> String {
        match key.split_at_checked(SHOWN_KEY_BYTES) {
            Some((shown, rest @ [_, ..])) => {
                format!("{}... ({} more bytes)", shown.escape_ascii(), rest.len())
            }
            _ => key.escape_ascii().to_string(),
        }
    }

    pub fn hottest(keys: impl IntoIterator<Item = Self>) -> Vec<Self> {
        greatest(keys, |key| key.requests_per_second)
    }
}

impl HotPartition {
    pub fn hottest(partitions: impl IntoIterator<Item = Self>) -> Vec<Self> {
        // Less than a percent may be only a thread that lost its core for a moment.
        greatest(partitions, |it| (it.busy_percent as u64, it.requests_per_second))
    }
}

fn greatest<T, K: Ord>(items: impl IntoIterator<Item = T>, size: impl Fn(&T) -> K) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_by_key(|item| Reverse(size(item)));
    items.truncate(HOTTEST);
    items
}

impl ClusterStatus {
    pub(crate) fn find_hottest(&mut self) {
        let nodes = || self.nodes.iter();
        self.hot_keys = HotKey::hottest(nodes().flat_map(|node| node.clients.hot_keys.clone()));
        self.hot_partitions =
            HotPartition::hottest(nodes().flat_map(|node| node.hot_partitions.clone()));
    }
}
