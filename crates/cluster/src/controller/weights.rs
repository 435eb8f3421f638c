//! Decides how much each node sheds, to whom, and how much it gets back (rule H6).
//!
//! 1. A node sheds once its requests have waited for a while, and it is short of CPU or network.
//! 2. It sheds to the peers whose requests wait far less, and only what they have room for.
//! 3. Its actives return in steps, after a rest, while its requests wait no longer than its peers'.
//!
//! `journal/balance-by-room.md` has the measurements.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::room::{Sample, Samples, Scale};
use super::view::{View, is_recent};
use crate::{FULL_WEIGHT, LowWeight, Returning, Shedding, WeightCause};

/// Requests that wait this long are worth a move. Below half of it, a node is as quick as any.
const LONG_WAIT_MS: Millis = 8;
/// A node whose requests wait this long serves less than it is asked for.
pub(super) const BACKLOG_MS: Millis = 100;
/// A node sheds once its waits in a row of rounds add up to this. So a mild wait must outlast a
/// checkpoint.
const PATIENCE_MS: Millis = 400;
/// The fewest rounds that this takes. Queues on the network hardly come about by chance.
const CPU_ROUNDS: Millis = 4;
const NETWORK_ROUNDS: Millis = 2;
/// A node whose wait shrinks to this part in a round is working off a backlog, and needs no help.
const DRAINING: f64 = 0.85;
/// A node is far behind a peer if it waits this many times as long. The wandering queues of an
/// overload do not reach that.
const RATIO: f64 = 3.0;
/// Evening the load out cannot overshoot, so it needs less proof.
const RATIO_IF_UNEVEN: f64 = 1.6;
/// Small writes pass the queues on a narrow network, so the typical wait shows little of those.
const RATIO_IF_CHOKED: f64 = 1.2;
/// Peers that wait this long may be about to fill their own networks, which no idle time shows.
const CROWDED_MS: f64 = 30.0;
const RATIO_IF_CROWDED: f64 = 5.0;
/// A node with up to this many times the mean load has its share.
const EVEN: f64 = 1.05;
/// One with this many times the mean may have a loader or a hot partition, which delay mostly
/// themselves. So only a backlog counts.
const HEAVY: f64 = 1.5;
/// What a weight gains in a round.
const RISE: u8 = 3;

/// What the controller remembers about one node's load.
#[derive(Default)]
pub(super) struct Trend {
    pub samples: Samples,
    /// Counts up to [`PATIENCE_MS`].
    pub waited_ms: Millis,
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
        let is_heavy = self.load >= HEAVY * self.scale.mean && !self.has_too_much();
        if latest.wait_ms < if is_heavy { BACKLOG_MS } else { LONG_WAIT_MS } {
            None
        } else if latest.full_links >= 0.5 && !is_computing {
            Some(WeightCause::Network)
        } else {
            let is_loaded = latest.load >= view.settings.noticeable_load;
            (is_loaded && (latest.is_short_of_cpu() || is_held_up)).then_some(WeightCause::Requests)
        }
    }

    /// The peers that a node with this wait is far behind, each with the most that it can carry.
    fn far_ahead(&self, cause: WeightCause, wait_ms: f64) -> BTreeMap<NodeId, f64> {
        let is_choked = cause == WeightCause::Network && self.latest().is_choked();
        let is_behind = |peer_ms: f64| match () {
            _ if !is_choked && self.has_too_much() => wait_ms >= RATIO_IF_UNEVEN * peer_ms,
            _ if !is_choked => wait_ms >= RATIO * peer_ms,
            _ if peer_ms >= CROWDED_MS => wait_ms >= RATIO_IF_CROWDED * peer_ms,
            _ => wait_ms >= RATIO_IF_CHOKED * peer_ms,
        };
        let peers_ms = self.peers_wait_ms();
        self.takers(|peer| {
            let is_ahead = is_behind(peers_ms.max(peer.worse_wait_ms()));
            let load = peer.latest().load as f64;
            is_ahead.then(|| load + self.scale.room(self.view, peer, load))
        })
    }

    /// The peers to which it can shed its lack of idle time, if it has one.
    fn more_idle(&self) -> BTreeMap<NodeId, f64> {
        let lacks = self.scale.lacks_idle_time(&self.trend.samples);
        self.takers(|peer| {
            let is_ahead = lacks && peer.latest().wait_ms <= self.latest().wait_ms;
            is_ahead.then(|| self.scale.idle_limit(peer))
        })
    }

    fn takers(&self, limit: impl Fn(&Samples) -> Option<f64>) -> BTreeMap<NodeId, f64> {
        let offer = |&(peer, samples): &(NodeId, &Samples)| {
            let limit = limit(samples).filter(|_| !samples.has_been_choked())?;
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

    /// The node's new [`Trend::waited_ms`].
    pub fn waited_ms(&self) -> Millis {
        let (wait_ms, before) = (self.latest().wait_ms, self.trend.waited_ms);
        let is_uneven = !self.more_idle().is_empty();
        let is_behind = |&cause: &_| !self.far_ahead(cause, wait_ms as f64).is_empty();
        let sum = match self.shortage().filter(|it| is_uneven || is_behind(it)) {
            Some(WeightCause::Network) => before + PATIENCE_MS / NETWORK_ROUNDS,
            Some(_) if is_uneven || self.has_too_much() => before + PATIENCE_MS / CPU_ROUNDS,
            Some(WeightCause::Requests) => before + wait_ms.min(PATIENCE_MS / CPU_ROUNDS),
            None => before / 2,
        };
        sum.min(PATIENCE_MS)
    }

    /// What the node should shed now.
    pub fn shedding(&self) -> Option<Shedding> {
        let cause = self.shortage().filter(|_| self.waited_ms() == PATIENCE_MS)?;
        let (samples, mean) = (&self.trend.samples, self.scale.mean);
        let wait = self.latest().wait_ms as f64;
        let (lasting_wait, part) = match cause {
            WeightCause::Network => (wait, (0.3 + wait / 500.0).min(1.0)),
            _ if self.has_too_much() => (wait.min(samples.usual_wait_ms()), 0.0),
            _ if wait < DRAINING * samples.ago(1).wait_ms as f64 => return None,
            // It carries what it can, however long its queue, so it must not shed most of that.
            WeightCause::Requests => {
                (wait.min(samples.usual_wait_ms()), (0.1 + wait / 500.0).min(0.45))
            }
        };
        let (takers, keeps) = match self.far_ahead(cause, lasting_wait) {
            none if none.is_empty() && self.has_too_much() => (self.more_idle(), mean),
            none if none.is_empty() => (self.more_idle(), mean.min(self.scale.even_load(samples))),
            // With twice the mean, it may be as strong as any.
            takers if self.load >= 2.0 * mean => (takers, mean),
            takers => (takers, mean.min(self.load * (1.0 - part))),
        };
        Some(Shedding { from: self.node, keeps, is_weak: keeps < mean, takers })
    }

    /// The node's weight once it has shed all but `load`.
    pub fn weight_with(&self, load: f64, is_weak: bool) -> Option<LowWeight> {
        let percent = (f64::from(FULL_WEIGHT) * (load / self.scale.mean)) as u8;
        let (wait_ms, peers_ms) = (self.latest().wait_ms, self.peers_wait_ms() as Millis);
        let cause = self.shortage().filter(|_| load * EVEN < self.scale.mean)?;
        // A weight that is low for the network lets elections end handovers, so that needs proof.
        let low = LowWeight { percent, cause, wait_ms, peers_ms };
        (is_weak || cause == WeightCause::Requests).then_some(low)
    }

    /// The node's new weight, and how far it gets its lent actives back.
    pub fn recovery(&self) -> Option<(Option<LowWeight>, Returning)> {
        let Self { view, node, trend, .. } = *self;
        let quick_ms = self.peers_wait_ms().max(LONG_WAIT_MS as f64 / 2.0);
        // Under a light load, waits are the machine's noise.
        let is_light = self.latest().load < view.settings.noticeable_load;
        let is_quick =
            trend.samples.worse_wait_ms() <= quick_ms && self.scale.has_idle_time(&trend.samples);
        if trend.is_resting(view) || !(is_quick || (is_light && self.shortage().is_none())) {
            return None;
        }
        let raised =
            |low: LowWeight| LowWeight { percent: low.percent.saturating_add(RISE), ..low };
        let low = view.map.low_weight(node).map(raised).filter(|it| it.percent < FULL_WEIGHT);
        let share = self.share(low.map_or(FULL_WEIGHT, |it| it.percent));
        let light = view.settings.busy_load as f64 / 2.0;
        let limit = match low {
            Some(_) => share,
            None => self.scale.idle_limit(&trend.samples).max(EVEN * share).max(light),
        };
        Some((low, Returning { home: node, limit, share }))
    }
}

impl Trend {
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
