//! Decides how much each node sheds, to whom, and how much it gets back (rule H6).
//!
//! 1. A node sheds once its requests have waited for a while, and it is short of CPU or network.
//! 2. It sheds to the peers whose requests wait far less, and only what they have room for.
//! 3. Its actives return in steps, after a rest, while its requests wait no longer than its peers'.
//!
//! `journal/balance-by-room.md` has a scenario for each constant.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::room::{Sample, Samples, Scale};
use super::view::{View, is_recent};
use crate::{FULL_WEIGHT, LowWeight, Shedding, WeightCause};

/// Requests that wait this long are worth a move. Below half of it, a node is as quick as any.
const LONG_WAIT_MS: Millis = 8;
/// A node sheds once its waits in a row of rounds add up to this. So a mild wait must outlast a
/// checkpoint.
const PATIENCE_MS: Millis = 400;
/// The fewest rounds that this takes. Queues on the network hardly come about by chance.
const CPU_ROUNDS: Millis = 4;
const NETWORK_ROUNDS: Millis = 2;
/// A node whose wait shrinks to this part in a round is working off a backlog, and needs no help.
const DRAINING: f64 = 0.85;
/// A peer offers its idle time to a node that waits this many times as long...
const RATIO_FOR_IDLE_TIME: f64 = 1.6;
/// ...and all its room at this ratio, which the wandering queues of an overload do not reach.
const RATIO_FOR_ALL_ROOM: f64 = 3.0;
/// Small writes pass the queues on a narrow network, so the typical wait shows little of those.
const RATIO_IF_CHOKED: f64 = 1.2;
/// A node with up to this many times the mean load has its share.
const EVEN: f64 = 1.1;
/// What a weight gains in a round.
const RISE: u8 = 3;

/// What the controller remembers about one node's load.
#[derive(Default)]
pub(super) struct Trend {
    pub samples: Samples,
    /// Counts up to [`PATIENCE_MS`].
    waited_ms: Millis,
    shed_at: Option<Millis>,
    /// How many times in a row it had to shed again after a rest.
    relapses: u32,
}

/// One node beside its peers, in one round.
pub(super) struct Standing<'a> {
    pub view: &'a View,
    pub scale: &'a Scale,
    pub node: NodeId,
    pub trend: &'a Trend,
    pub peers: Vec<(NodeId, &'a Samples)>,
    /// The load of the actives that it has, or is about to have.
    pub load: f64,
    /// The same without a hot partition.
    pub movable: f64,
}

impl Standing<'_> {
    fn latest(&self) -> Sample {
        self.trend.samples.latest()
    }

    /// What the node has run out of, if its requests wait.
    fn shortage(&self) -> Option<WeightCause> {
        let (Self { view, node, .. }, latest) = (self, self.latest());
        let is_held_up = view.vitals(*node).is_some_and(|it| it.delays.longest_own().is_some());
        // Changes also queue for a node that has no time to send them.
        let is_computing = latest.is_short_of_cpu() && latest.load >= view.settings.busy_load;
        if latest.wait_ms < LONG_WAIT_MS {
            None
        } else if latest.full_links >= 0.5 && !is_computing {
            Some(WeightCause::Network)
        } else {
            let is_loaded = latest.load >= view.settings.noticeable_load;
            (is_loaded && (latest.is_short_of_cpu() || is_held_up)).then_some(WeightCause::Requests)
        }
    }

    /// The peers that would relieve a node with this wait, each with the load that it may reach.
    fn takers(&self, cause: WeightCause, wait_ms: f64) -> BTreeMap<NodeId, f64> {
        let is_choked = cause == WeightCause::Network && self.latest().is_choked();
        let ratio = if is_choked { RATIO_IF_CHOKED } else { RATIO_FOR_ALL_ROOM };
        let offer = |&(peer, samples): &(NodeId, &Samples)| {
            let limit = match wait_ms / samples.worse_wait_ms() {
                _ if samples.has_been_choked() => return None,
                it if it >= ratio => self.scale.limit(self.view, samples),
                it if it >= RATIO_FOR_IDLE_TIME => self.scale.limit_by_idle_time(samples),
                _ => return None,
            };
            // A relieved node looks as if it had room, however narrow its network is.
            let share = self.view.map.low_weight(peer).map(|it| self.share(it.percent));
            Some((peer, share.map_or(limit, |it| it.min(limit))))
        };
        self.peers.iter().filter_map(offer).collect()
    }

    fn has_too_much(&self) -> bool {
        self.load > EVEN * self.scale.mean && self.movable >= self.view.settings.busy_load as f64
    }

    fn share(&self, weight: u8) -> f64 {
        self.scale.mean * f64::from(weight) / f64::from(FULL_WEIGHT)
    }

    fn peers_wait_ms(&self) -> f64 {
        // A peer with no load has no wait, however weak it is.
        let serving = self.peers.iter().filter(|(_, it)| it.latest().load > 0);
        let mut waits = Vec::from_iter(serving.map(|(_, it)| it.usual_wait_ms()));
        waits.sort_by(f64::total_cmp);
        waits.get(waits.len() / 2).copied().unwrap_or(0.0)
    }

    /// Whether its peers together have room for all its load.
    pub fn could_be_spared(&self) -> bool {
        let room = |it: &Samples| self.scale.limit(self.view, it) - it.latest().load as f64;
        self.peers.iter().map(|it| room(it.1)).sum::<f64>() >= self.trend.samples.usual_load()
    }

    /// The node's new [`Trend::waited_ms`].
    pub fn waited_ms(&self) -> Millis {
        let (wait_ms, before) = (self.latest().wait_ms, self.trend.waited_ms);
        let cause = self.shortage().filter(|&it| !self.takers(it, wait_ms as f64).is_empty());
        let sum = match cause {
            Some(WeightCause::Network) => before + PATIENCE_MS / NETWORK_ROUNDS,
            // Evening the load out cannot overshoot, so it needs less proof.
            Some(WeightCause::Requests) if self.has_too_much() => before + PATIENCE_MS / CPU_ROUNDS,
            Some(WeightCause::Requests) => before + wait_ms.min(PATIENCE_MS / CPU_ROUNDS),
            None => before / 2,
        };
        sum.min(PATIENCE_MS)
    }

    /// What the node should shed now, and the weight that goes with it.
    pub fn shedding(&self) -> Option<(Shedding, Option<LowWeight>)> {
        let cause = self.shortage().filter(|_| self.waited_ms() == PATIENCE_MS)?;
        let (samples, mean) = (&self.trend.samples, self.scale.mean);
        let wait_ms = self.latest().wait_ms;
        let wait = wait_ms as f64;
        let (lasting_wait, part) = match cause {
            WeightCause::Network => (wait, (0.3 + wait / 500.0).min(1.0)),
            _ if wait < DRAINING * samples.ago(1).wait_ms as f64 => return None,
            _ if self.has_too_much() => (wait.min(samples.usual_wait_ms()), 0.0),
            // It carries what it can, however long its queue, so it must not shed most of that.
            WeightCause::Requests => {
                (wait.min(samples.usual_wait_ms()), (0.1 + wait / 500.0).min(0.45))
            }
        };
        // With twice the mean, it may be as strong as any.
        let keeps = if self.load >= 2.0 * mean { mean } else { mean.min(self.load * (1.0 - part)) };
        let percent = (f64::from(FULL_WEIGHT) * (keeps / mean)) as u8;
        let peers_ms = self.peers_wait_ms() as Millis;
        let low = (percent < FULL_WEIGHT).then_some(LowWeight { percent, cause, wait_ms, peers_ms });
        let takers = self.takers(cause, lasting_wait);
        Some((Shedding { from: self.node, keeps, is_weak: low.is_some(), takers }, low))
    }

    /// The node's new weight, and the load up to which it gets its lent actives back.
    pub fn recovery(&self) -> Option<(Option<LowWeight>, f64)> {
        let Self { view, node, trend, .. } = *self;
        let quick_ms = self.peers_wait_ms().max(LONG_WAIT_MS as f64 / 2.0);
        // Under a light load, waits are the machine's noise.
        let is_light = self.latest().load < view.settings.noticeable_load;
        let is_quick = trend.samples.worse_wait_ms() <= quick_ms;
        if trend.is_resting(view) || !(is_quick || (is_light && self.shortage().is_none())) {
            return None;
        }
        let raised = |low: LowWeight| LowWeight { percent: low.percent.saturating_add(RISE), ..low };
        Some(match view.map.low_weight(node).map(raised).filter(|it| it.percent < FULL_WEIGHT) {
            Some(low) => (Some(low), self.share(low.percent)),
            None => (None, (EVEN * self.scale.mean).max(view.settings.busy_load as f64 / 2.0)),
        })
    }
}

impl Trend {
    pub fn set_waited(&mut self, waited_ms: Millis) {
        self.waited_ms = waited_ms;
    }

    /// A node that has shed gets nothing back for as long as one that was slow.
    fn is_resting(&self, view: &View) -> bool {
        let rest = view.settings.recovery_time + view.return_delay(self.relapses);
        self.shed_at.is_some_and(|at| view.now - at < rest)
    }

    pub fn note_shedding(&mut self, view: &View) {
        if !self.is_resting(view) {
            self.relapses = if is_recent(self.shed_at, view.now) { self.relapses + 1 } else { 0 };
        }
        (self.shed_at, self.waited_ms) = (Some(view.now), 0);
    }
}
