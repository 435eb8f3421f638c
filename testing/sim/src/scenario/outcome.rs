//! What a scenario's clients saw, and what the controller did meanwhile.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use braidstream_cluster::{Map, SlowCause, WeightCause};
use braidstream_node::Refusal;
use braidstream_replication::{Millis, NodeId, PartitionId};

use super::load::Connection;
use super::{Load, first_active_on};
use crate::check::Client;

#[derive(Debug, Default)]
pub struct Outcome {
    /// In the order in which the loads were added.
    pub loads: Vec<Traffic>,
    /// These two count each partition by itself. A handover that succeeds ends in an election.
    pub handovers: u64,
    pub elections: u64,
    /// How many partitions have had a forced election.
    pub forced: usize,
    /// When each node was first called slow, and why.
    pub called_slow: BTreeMap<NodeId, (Millis, SlowCause)>,
    /// When each node's weight first fell, and why.
    pub lightened: BTreeMap<NodeId, (Millis, WeightCause)>,
    /// Each partition's active at the end.
    pub actives: Vec<Option<NodeId>>,
    /// When each node first had no active left.
    pub relieved_at: BTreeMap<NodeId, Millis>,
    /// The last time at which each node had a copy that counted in no majority.
    pub excluded_until: BTreeMap<NodeId, Millis>,
    /// For each node that sent its clients away, the last unbroken time in which it did.
    pub cut_off: BTreeMap<NodeId, Range<Millis>>,
}

/// The requests of one load.
pub struct Traffic {
    partitions: Vec<PartitionId>,
    duration: Millis,
    sent: usize,
    /// In the order of their arrival.
    replies: Vec<Reply>,
}

pub struct Reply {
    pub client: Client,
    pub partition: PartitionId,
    pub sent_at: Millis,
    pub latency: Millis,
    pub refusal: Option<Refusal>,
    pub is_out_of_memory: bool,
}

impl Outcome {
    pub(super) fn new(loads: &[Load], duration: Millis) -> Self {
        let traffic = |load: &Load| Traffic {
            partitions: load.partitions.clone(),
            duration,
            sent: 0,
            replies: Vec::new(),
        };
        Self { loads: loads.iter().map(traffic).collect(), ..Self::default() }
    }

    pub(super) fn note_map(&mut self, map: &Map, time: Millis) {
        self.actives = Vec::from_iter(map.partitions().map(|(_, it)| it.last_active));
        self.forced = map.partitions().filter(|(_, it)| it.assignment.forced_epoch > 0).count();
        let excluded = map.partitions().flat_map(|(_, it)| &it.assignment.excluded);
        self.excluded_until.extend(excluded.map(|&node| (node, time)));
        for node in map.members().map(|member| member.info.id) {
            if let Some(slowness) = map.slowness(node) {
                self.called_slow.entry(node).or_insert((time, slowness.cause));
            }
            if let Some(low) = map.low_weight(node) {
                self.lightened.entry(node).or_insert((time, low.cause));
            }
            if first_active_on(map, node).is_none() {
                self.relieved_at.entry(node).or_insert(time);
            }
        }
    }

    pub(super) fn note_cut_off(&mut self, node: NodeId, time: Millis) {
        let start = self.cut_off.get(&node).filter(|it| it.end == time).map_or(time, |it| it.start);
        self.cut_off.insert(node, start..time + 1);
    }

    pub(super) fn note_traffic(
        &mut self,
        connections: &[Connection],
        replies: Vec<Reply>,
        start: Millis,
    ) {
        connections.iter().for_each(|it| self.loads[it.load_index].sent += it.sent);
        for reply in replies {
            let load = connections[reply.client.1 as usize].load_index;
            self.loads[load].replies.push(Reply { sent_at: reply.sent_at - start, ..reply });
        }
    }
}

impl Traffic {
    pub fn successes(&self) -> usize {
        self.successful().count()
    }

    /// The requests that were refused, had an unknown outcome, or got no reply. A redirection is
    /// neither a success nor a failure.
    pub fn failures(&self) -> usize {
        self.sent - self.successes() - self.refusals(|it| matches!(it, Refusal::Moved(_)))
    }

    pub fn out_of_memory(&self) -> usize {
        self.replies.iter().filter(|it| it.is_out_of_memory).count()
    }

    pub fn refusals(&self, is_counted: impl Fn(Refusal) -> bool) -> usize {
        self.replies.iter().filter(|it| it.refusal.is_some_and(&is_counted)).count()
    }

    /// The longest that any of the load's partitions went without a successful reply. The times
    /// before its first and after its last count too.
    pub fn longest_gap(&self) -> Millis {
        let mut last = BTreeMap::from_iter(self.partitions.iter().map(|&it| (it, 0)));
        let mut longest = 0;
        for reply in self.successful() {
            let at = reply.sent_at + reply.latency;
            longest = longest.max(at - last.insert(reply.partition, at).unwrap_or(0));
        }
        last.values().map(|&at| self.duration.saturating_sub(at)).fold(longest, Millis::max)
    }

    /// A percentile of the latencies of the successful requests that were sent at `since` or later.
    /// If there were none it is `Millis::MAX`, which meets no bound.
    pub fn latency(&self, percentile: usize, since: Millis) -> Millis {
        let counted = self.successful().filter(|it| it.sent_at >= since);
        let mut latencies = Vec::from_iter(counted.map(|it| it.latency));
        latencies.sort_unstable();
        let rank = (latencies.len() * percentile).div_ceil(100);
        latencies.get(rank.saturating_sub(1)).copied().unwrap_or(Millis::MAX)
    }

    /// The longest that a request waited for any reply. A pipeline waits as long behind it.
    pub fn longest_wait(&self) -> Millis {
        self.replies.iter().map(|it| it.latency).max().unwrap_or(Millis::MAX)
    }

    fn successful(&self) -> impl Iterator<Item = &Reply> {
        self.replies.iter().filter(|it| it.refusal.is_none() && !it.is_out_of_memory)
    }
}

impl fmt::Debug for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Traffic")
            .field("successes", &self.successes())
            .field("failures", &self.failures())
            .field("longest_gap", &self.longest_gap())
            .field("p50", &self.latency(50, 0))
            .field("p99", &self.latency(99, 0))
            .finish()
    }
}
