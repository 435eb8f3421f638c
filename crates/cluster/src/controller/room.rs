//! Estimates how much more load each node could carry, from its recent reports (rule H6).

use std::collections::VecDeque;

use braidstream_replication::{Millis, NodeId};

use super::view::View;
use crate::{Cores, Load};

/// A node's usual figures are the means of this many rounds, which span a checkpoint.
const WINDOW: usize = 20;
/// A node lacks idle time if it has less than this part of what the others have.
const LACKING: f64 = 2.0 / 3.0;
/// Under this part, idle time is within the noise of the kernel's ticks.
const LEAST_IDLE: f64 = 0.04;
/// Busy cores may still have room, since a backlog makes batches larger and each request cheaper.
/// Requests then wait about this long, divided by the part of the node that is free.
const LEAST_WAIT_MS: f64 = 2.0;
/// From this wait on, only idle time counts as room.
const CROWDED_WAIT_MS: f64 = 20.0;

/// One round's figures.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub wait_ms: Millis,
    pub load: Load,
    /// A node that does not measure them counts as having none idle.
    cores: Cores,
    /// The part of its links on which changes queue, one way or the other.
    pub full_links: f64,
    /// Its checkpoints are behind.
    is_in_debt: bool,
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
            is_in_debt: report.debt_percent >= 100,
        })
    }

    fn idle_part(&self) -> f64 {
        self.cores.idle_part()
    }

    pub fn is_short_of_cpu(self) -> bool {
        !self.cores.are_ample()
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

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ago(&self, rounds: usize) -> Sample {
        self.0.get(rounds).copied().unwrap_or_default()
    }

    pub fn latest(&self) -> Sample {
        self.ago(0)
    }

    fn mean(&self, figure: impl Fn(&Sample) -> f64) -> f64 {
        self.0.iter().map(figure).sum::<f64>() / self.0.len().max(1) as f64
    }

    fn usual_load(&self) -> f64 {
        self.mean(|it| it.load as f64)
    }

    pub fn usual_wait_ms(&self) -> f64 {
        self.mean(|it| it.wait_ms as f64)
    }

    fn usual_idle_part(&self) -> f64 {
        self.mean(Sample::idle_part)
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
    /// The idle part that each node should have: the mean, unless that is ample.
    even_idle: f64,
}

impl Scale {
    pub fn new<'a>(mean: f64, nodes: impl Iterator<Item = &'a Samples> + Clone) -> Self {
        let load: f64 = nodes.clone().map(Samples::usual_load).sum();
        let busy = |it: &Samples| it.mean(|it| (1.0 - it.idle_part()) * f64::from(it.cores.milli));
        let load_per_busy = load / nodes.clone().map(busy).sum::<f64>().max(1.0);
        // A node with no actives is idle because they may not go there.
        let serving = nodes.filter(|it| it.latest().load > 0).map(Samples::usual_idle_part);
        let idle = serving.clone().sum::<f64>() / serving.count().max(1) as f64;
        Self { mean, load_per_busy, even_idle: idle.min(Cores::AMPLE_IDLE) }
    }

    /// Whether the node has far less idle time than the others, both now and usually.
    pub fn lacks_idle_time(&self, node: &Samples) -> bool {
        let idle = node.usual_idle_part().max(node.latest().idle_part());
        self.even_idle >= LEAST_IDLE && idle < LACKING * self.even_idle
    }

    /// Whether it usually has as much as they, as far as that can be told.
    pub fn has_idle_time(&self, node: &Samples) -> bool {
        self.even_idle < LEAST_IDLE || node.usual_idle_part() >= self.even_idle
    }

    /// The load with which the node would be as idle as the others.
    pub fn even_load(&self, node: &Samples) -> f64 {
        node.mean(|it| self.even_load_in(it)).max(0.0)
    }

    fn even_load_in(&self, sample: &Sample) -> f64 {
        let spare = (sample.idle_part() - self.even_idle) * f64::from(sample.cores.milli);
        sample.load as f64 + spare * self.load_per_busy
    }

    /// The same for a node that is to take load, and may have got busier.
    pub fn idle_limit(&self, node: &Samples) -> f64 {
        self.even_load(node).min(self.even_load_in(&node.latest()))
    }

    /// The most that the node could carry beside its `load`, at the price of longer waits.
    pub fn room(&self, view: &View, node: &Samples, load: f64) -> f64 {
        let idle = self.idle_limit(node) - load;
        // Its answers stay quick until the brake comes on.
        if node.0.iter().any(|it| it.is_in_debt) {
            return idle;
        }
        let free = LEAST_WAIT_MS / node.worse_wait_ms().max(LEAST_WAIT_MS);
        let by_waits = (free - LEAST_WAIT_MS / CROWDED_WAIT_MS) * self.mean;
        idle.max(by_waits).max(view.settings.busy_load as f64 - load)
    }
}
