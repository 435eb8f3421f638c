//! Estimates how much more load each node could carry, from its recent reports (rule H6).

use std::collections::VecDeque;

use braidstream_replication::{Millis, NodeId};

use super::view::View;
use crate::{Cores, Load};

/// A node's usual figures are the means of this many rounds, which span a checkpoint.
const WINDOW: usize = 20;
/// A node keeps one part in so many of its cores for bursts. With less idle, it is short of CPU.
const RESERVE: Load = 4;
/// Busy cores may still have room, since a backlog makes batches larger and each request cheaper.
/// Requests then wait about this long, divided by the part of the node that is free.
const LEAST_WAIT_MS: f64 = 2.0;

/// One round's figures.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub wait_ms: Millis,
    pub load: Load,
    /// A node that does not measure them counts as having none idle.
    cores: Cores,
    /// The part of its links on which changes queue, one way or the other.
    pub full_links: f64,
}

impl Sample {
    pub fn of(view: &View, node: NodeId) -> Option<Self> {
        let (report, links) = (view.load(node)?, &view.vitals(node)?.links_up);
        let queues = |from, to| view.load(from).is_some_and(|it| it.queued_for.contains(&to));
        let full = links.iter().filter(|&&it| queues(node, it) || queues(it, node)).count();
        Some(Self {
            wait_ms: wait_of(view, node)?,
            load: report.total(),
            cores: report.cores.unwrap_or_default(),
            full_links: full as f64 / links.len().max(1) as f64,
        })
    }

    /// Its idle time beyond the reserve.
    fn spare(self) -> Load {
        self.cores.idle.saturating_sub(self.cores.all / RESERVE)
    }

    pub fn is_short_of_cpu(self) -> bool {
        self.spare() == 0
    }

    /// One narrow node fills a link of each peer, which in a cluster of three is half of them.
    pub fn is_choked(self) -> bool {
        self.full_links > 0.5
    }
}

/// A request takes one round trip to learn the time, and one to commit. Those are no wait.
pub(super) fn wait_of(view: &View, node: NodeId) -> Option<Millis> {
    Some(view.load(node)?.wait_ms.saturating_sub(2 * view.distances.longest_from(node)))
}

/// A node's samples, the latest first.
#[derive(Default)]
pub(super) struct Samples(VecDeque<Sample>);

impl Samples {
    pub fn add(&mut self, sample: Sample) {
        self.0.push_front(sample);
        self.0.truncate(WINDOW);
    }

    pub fn ago(&self, rounds: usize) -> Sample {
        self.0.get(rounds).copied().unwrap_or_default()
    }

    pub fn latest(&self) -> Sample {
        self.ago(0)
    }

    fn mean(&self, figure: fn(&Sample) -> u64) -> f64 {
        self.0.iter().map(|it| figure(it) as f64).sum::<f64>() / self.0.len().max(1) as f64
    }

    pub fn usual_load(&self) -> f64 {
        self.mean(|it| it.load)
    }

    pub fn usual_wait_ms(&self) -> f64 {
        self.mean(|it| it.wait_ms)
    }

    /// A node that is to take load is judged by the longer of its latest wait and its usual one.
    pub fn worse_wait_ms(&self) -> f64 {
        self.usual_wait_ms().max(self.latest().wait_ms as f64)
    }

    pub fn has_been_choked(&self) -> bool {
        self.0.iter().any(|it| it.is_choked())
    }
}

/// What turns a node's figures into room. It comes from all the nodes, since one may have no load.
pub(super) struct Scale {
    /// The load of a mean node.
    pub mean: f64,
    /// The load that goes with a unit of busy time. That time also has the replicas' work and what
    /// others took, so this errs towards too little room.
    load_per_busy: f64,
}

impl Scale {
    pub fn new<'a>(mean: f64, nodes: impl Iterator<Item = &'a Samples> + Clone) -> Self {
        let load: f64 = nodes.clone().map(Samples::usual_load).sum();
        let busy = |it: &Samples| it.mean(|it| it.cores.all.saturating_sub(it.cores.idle));
        Self { mean, load_per_busy: load / nodes.map(busy).sum::<f64>().max(1.0) }
    }

    /// The load that would use up the node's spare time.
    pub fn limit_by_idle_time(&self, node: &Samples) -> f64 {
        let usual = node.mean(|it| it.cores.idle) - node.mean(|it| it.cores.all / RESERVE);
        let latest = node.latest();
        let limit = |load: f64, spare: f64| load + spare * self.load_per_busy;
        limit(node.usual_load(), usual).min(limit(latest.load as f64, latest.spare() as f64))
    }

    /// The most that the node could carry, at the price of longer waits.
    pub fn limit(&self, view: &View, node: &Samples) -> f64 {
        let free = LEAST_WAIT_MS / node.worse_wait_ms().max(LEAST_WAIT_MS);
        let by_waits = node.latest().load as f64 + free * self.mean;
        self.limit_by_idle_time(node).max(by_waits).max(view.settings.busy_load as f64)
    }
}
