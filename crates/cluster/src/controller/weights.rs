//! Lowers the weight of a node whose requests wait while its peers' do not, and raises it again (H6).
//!
//! A weak node and a busy one need the same remedy, so nothing here tells them apart.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use braidstream_replication::{Millis, NodeId};

use super::view::{View, backed_off, is_recent};
use crate::balance::Standing;
use crate::{FULL_WEIGHT, Load, LoadReport, LoadRole, LowWeight, Settings, WeightCause};

/// A node is behind if its requests wait for this long, and this many times as long as its peers'.
const LONG_WAIT_MS: Millis = 8;
const WAIT_RATIO: f64 = 3.0;
/// A busy node's wait is measured on thousands of requests, so a smaller difference is no chance.
const BUSY_RATIO: f64 = 1.6;
/// Small writes pass the queues on a narrow network, so the typical wait shows little of those.
const NARROW_RATIO: f64 = 1.2;
/// Peers whose own requests wait this long have little room, so the difference must be larger.
const CROWDED_WAIT_MS: Millis = 30;
const CROWDED_RATIO: f64 = 5.0;
/// Near its limit every node has a queue now and then, as in a checkpoint. One that lacks CPU is weaker
/// than its peers only if it waits this many times as long as they did at their worst...
const PEAK_RATIO: f64 = 2.0;
/// ...in this many rounds, which span a checkpoint.
const PEAK_ROUNDS: usize = 30;
/// Peers whose requests have lately waited this long are near their limit.
const TIGHT_WAIT_MS: Millis = 15;
/// A node whose requests wait evens its load out with a peer's, if it is this many times as high.
const UNEVEN: f64 = 1.15;
/// A node with this many times its share sheds the excess even if its requests do not wait.
const FAR_FROM_EVEN: f64 = 1.25;
/// For how many rounds a node must be behind, or busy, before it sheds. Queues on the network hardly
/// come about by chance, and soon cost clients errors.
const NETWORK_ROUNDS: u32 = 2;
const OTHER_ROUNDS: u32 = 6;
/// Near the limit, a checkpoint alone leaves a queue for some seconds.
const TIGHT_ROUNDS: u32 = 10;
/// Evening the load out cannot overshoot, so it needs little proof.
const UNEVEN_ROUNDS: u32 = 2;
/// In an overload the long queues wander from node to node, and a checkpoint makes requests wait a
/// little for some seconds. So a node's *lasting* wait is the one that it had in this many of the
/// last [`PEAK_ROUNDS`].
const LASTING_ROUNDS: usize = 20;
/// A shorter wait counts only if it is a lasting one.
const MILD_WAIT_MS: Millis = 50;
/// A node whose requests wait this long takes no load, and counts as overloaded for a while.
pub(super) const OVERLOAD_WAIT_MS: Millis = 100;
const OVERLOAD_MEMORY_ROUNDS: u32 = 20;
/// A node with this many times its share waits longer than its peers even if it is as strong. So only
/// an overload counts against it.
const HEAVY_LEVEL: f64 = 1.5;
/// What is left of a weight after a fall, by the wait from which that applies.
const FALLS: [(Millis, f64); 3] =
    [(LowWeight::URGENT_WAIT_MS, 0.0), (100, STEEP_FALL), (0, GENTLE_FALL)];
const STEEP_FALL: f64 = 0.3;
const GENTLE_FALL: f64 = 0.7;
/// A node that lacks CPU carries what it can, however long its queue. If it shed much more than its
/// excess, it would stand idle and overload its peers.
const STEEPEST_CPU_FALL: f64 = 0.55;
/// One fall adds at most this part to the load of peers that have had queues themselves.
const MOST_FOR_TIGHT_PEERS: f64 = 0.05;
/// A node whose wait shrinks to this part in a round is working off a backlog, and needs no help.
const DRAINING: f64 = 0.85;
/// A weight rises by this in every other round, so that each rise shows before the next.
const RISE: u8 = 5;
/// Near the limit, each rise that is taken back makes the next rarer, down to one in four minutes.
const MOST_DOUBT: u32 = 4;

/// What the controller remembers about one node's load.
#[derive(Default)]
pub(super) struct Trend {
    /// The rounds in which it has lately been behind, less those in which it was not.
    behind_rounds: u32,
    /// For how many rounds in a row it has been busy with more than its share.
    busy_rounds: u32,
    /// For how many rounds in a row its wait has been short.
    calm_rounds: u64,
    /// For how many rounds in a row it has had both more than its share and a long wait.
    uneven_rounds: u32,
    /// When it last shed for that reason.
    uneven_at: Option<Millis>,
    /// Its wait in the last round.
    wait_ms: Millis,
    /// Its wait and its load in each of the last [`PEAK_ROUNDS`].
    rounds: VecDeque<(Millis, Load)>,
    overloaded_rounds_left: u32,
    shed_at: Option<Millis>,
    /// How many times in a row it had to shed again soon after it could take load.
    relapses: u32,
    /// Its weight has risen near the limit, and not fallen since.
    has_risen: bool,
    /// How many times the pause before such a rise is doubled.
    doubt: u32,
}

/// A node's waits, and its mean load, in the last [`PEAK_ROUNDS`].
#[derive(Clone, Copy, Default)]
pub(super) struct Recent {
    peak_ms: Millis,
    lasting_ms: Millis,
    load: Load,
}

/// A node's wait beside that of a typical peer.
#[derive(Clone, Copy)]
pub(super) struct Waits {
    own_ms: Millis,
    peers_ms: Millis,
    /// The longest that a typical peer's has lately been. Only for [`WeightCause::Requests`] is it
    /// more than `peers_ms`.
    peers_peak_ms: Millis,
    /// The node's [lasting](LASTING_ROUNDS) wait, and a typical peer's.
    lasting_ms: Millis,
    peers_lasting_ms: Millis,
    /// It has lately had less load than a typical peer.
    carries_less: bool,
    /// The shortest of any peer.
    least_ms: Millis,
    peers: usize,
    cause: WeightCause,
    is_busy: bool,
    /// It has queues on most of its links, while most peers carry more load and have not.
    is_narrow: bool,
}

impl Waits {
    /// `None` unless the node and two peers have reported lately. Those that are `serving` have actives.
    pub fn measure(
        view: &View,
        node: NodeId,
        serving: &BTreeSet<NodeId>,
        recent: &BTreeMap<NodeId, Recent>,
        are_most_overloaded: bool,
    ) -> Option<Self> {
        let peers = view.nodes.keys().filter(|&&peer| peer != node && view.takes_actives(peer));
        // A peer that has been relieved has a short wait, however weak it is, and one with no actives
        // has none. So they count only for want of others.
        let relief =
            |peer: &NodeId| (!serving.contains(peer), view.map.low_weight(*peer).is_some());
        let mut reliefs = Vec::from_iter(peers.clone().map(relief));
        reliefs.sort_unstable();
        let most_relief = *reliefs.get(1)?;
        let peers = peers.filter(|peer| relief(peer) <= most_relief);
        let mut waits = Vec::from_iter(peers.clone().filter_map(|&peer| wait_of(view, peer)));
        waits.sort_unstable();
        let peers_ms = *waits.get(waits.len() / 2).filter(|_| waits.len() > 1)?;
        // Changes also queue for a node that lacks CPU, and overloaded peers cannot take all that it has.
        let cause = match full_part_of_links(view, node) >= 0.5 && !are_most_overloaded {
            true => WeightCause::Network,
            false => WeightCause::Requests,
        };
        let typical = |measure: fn(&Recent) -> u64| {
            let mut all =
                Vec::from_iter(peers.clone().filter_map(|it| recent.get(it).map(measure)));
            all.sort_unstable();
            all.get(all.len() / 2).copied().unwrap_or(0)
        };
        let peers_peak_ms = match cause {
            WeightCause::Requests => typical(|it| it.peak_ms).max(peers_ms),
            WeightCause::Network => peers_ms,
        };
        let (peers_lasting_ms, peers_load) = (typical(|it| it.lasting_ms), typical(|it| it.load));
        let own = recent.get(&node).copied().unwrap_or_default();
        let load = view.load(node)?.total();
        let is_busy = load >= view.settings.busy_load;
        let is_choked = |node| full_part_of_links(view, node) > 0.5;
        let does_better = |&&peer: &&NodeId| {
            view.load(peer).is_some_and(|it| it.total() > load) && !is_choked(peer)
        };
        let is_narrow = is_choked(node) && 2 * peers.filter(does_better).count() > waits.len();
        Some(Self {
            own_ms: wait_of(view, node)?,
            peers_ms,
            peers_peak_ms,
            lasting_ms: own.lasting_ms,
            peers_lasting_ms,
            carries_less: own.load < peers_load,
            least_ms: waits[0],
            peers: waits.len(),
            cause,
            is_busy,
            is_narrow,
        })
    }

    fn is_crowded(self) -> bool {
        self.peers_ms >= CROWDED_WAIT_MS
    }

    fn is_long(self) -> bool {
        self.own_ms >= LONG_WAIT_MS && self.is_at_least(self.long_ratio())
    }

    /// Whether the peers have lately had queues too.
    fn are_peers_tight(self) -> bool {
        self.cause == WeightCause::Requests && self.peers_peak_ms >= TIGHT_WAIT_MS
    }

    /// Whether their queues have gone by themselves, as this node's may.
    fn have_peers_recovered(self) -> bool {
        self.are_peers_tight() && self.peers_peak_ms as f64 >= PEAK_RATIO * self.peers_ms as f64
    }

    /// One peer with room is enough. After a failover, most of the others may have none.
    fn could_be_relieved(self) -> bool {
        self.own_ms >= TIGHT_WAIT_MS
            && self.least_ms < CROWDED_WAIT_MS
            && self.own_ms as f64 >= BUSY_RATIO * self.least_ms as f64
    }

    fn shows_weakness(self) -> bool {
        let is_unusual = self.own_ms as f64 >= PEAK_RATIO * self.peers_peak_ms as f64;
        self.is_long() && (is_unusual || !self.are_peers_tight())
    }

    /// Chance and checkpoints are no part of a lasting wait. So a small ratio is proof enough, however
    /// long the peers wait, as they all do on machines whose hosts withhold time.
    fn stays_long(self) -> bool {
        let ratio = if self.is_busy { BUSY_RATIO } else { WAIT_RATIO };
        self.lasting_ms >= LONG_WAIT_MS
            && self.lasting_ms as f64 >= ratio * self.peers_lasting_ms as f64
            && self.is_at_least(ratio)
    }

    /// In an overload the long queues wander, and by chance stay longer at one node than at the next.
    /// So only a wait that lasts beyond the peers' worst means anything, and far beyond if that was long.
    fn stands_out_in_overload(self) -> bool {
        let ratio = if self.peers_peak_ms >= OVERLOAD_WAIT_MS { PEAK_RATIO } else { 1.0 };
        self.lasting_ms as f64 >= ratio * self.peers_peak_ms as f64
    }

    /// Between short and long a weight stays as it is, which is where a weak node comes to rest.
    fn is_short(self) -> bool {
        if self.are_peers_tight() {
            return self.own_ms <= self.peers_peak_ms;
        }
        self.own_ms <= LONG_WAIT_MS / 2 || !self.is_at_least(self.long_ratio().cbrt())
    }

    fn long_ratio(self) -> f64 {
        match () {
            _ if self.is_crowded() => CROWDED_RATIO,
            _ if self.is_busy => BUSY_RATIO,
            _ if self.is_narrow => NARROW_RATIO,
            _ => WAIT_RATIO,
        }
    }

    fn is_at_least(self, ratio: f64) -> bool {
        self.own_ms as f64 >= ratio * self.peers_ms as f64
    }
}

/// A request takes one round trip to learn the time, and one to commit. Those are no wait.
pub(super) fn wait_of(view: &View, node: NodeId) -> Option<Millis> {
    Some(view.load(node)?.wait_ms.saturating_sub(2 * view.distances.longest_from(node)))
}

/// The part of its links on which changes queue, one way or the other.
fn full_part_of_links(view: &View, node: NodeId) -> f64 {
    let queues = |from, to| view.load(from).is_some_and(|it| it.queued_for.contains(&to));
    view.vitals(node).map_or(0.0, |vitals| {
        let full = vitals.links_up.iter().filter(|&&it| queues(node, it) || queues(it, node));
        full.count() as f64 / vitals.links_up.len().max(1) as f64
    })
}

/// A scan goes from node to node, so one anywhere concerns them all.
pub(super) fn is_scanned(view: &View) -> bool {
    view.nodes.keys().any(|&node| view.load(node).is_some_and(|it| it.is_scanned))
}

/// Whether relief is worth the failure of a scan. A scanner's own long pipelines wait too, but only
/// on the few partitions that it has reached.
fn outweighs_scans(view: &View, node: NodeId, waits: Waits) -> bool {
    let actives = view.map.partitions().filter(|(_, it)| it.active() == Some(node)).count();
    let in_use = view.load(node).map_or(0, |it| it.partitions.len());
    waits.is_long() && (waits.cause == WeightCause::Network || 2 * in_use > actives)
}

impl Trend {
    /// Takes one round's figures. Returns the node's new weight, and its part in this round.
    pub fn review(
        &mut self,
        view: &View,
        node: NodeId,
        mut waits: Waits,
        mut standing: Standing,
        are_most_overloaded: bool,
    ) -> (Option<LowWeight>, LoadRole) {
        let (weight, settings) = (view.map.low_weight(node), &view.settings);
        if settings.pin_actives {
            return (None, LoadRole::Takes);
        }
        // The report after a fall mixes old waits with the handovers', and can look calm by chance.
        let has_fallen_too_little = weight.is_some()
            && waits.own_ms >= OVERLOAD_WAIT_MS
            && self.shed_at.is_some_and(|at| (view.now - at) / settings.load_interval() == 2);
        // The handovers also empty its links for a moment, though they are no wider.
        if has_fallen_too_little && weight.is_some_and(|it| it.cause == WeightCause::Network) {
            waits.cause = WeightCause::Network;
        }
        if weight.is_none() && is_scanned(view) && !outweighs_scans(view, node, waits) {
            standing.movable = 0;
        }
        // Under a light load, waits are the machine's noise, and less load would not shorten them.
        let is_loaded = waits.cause == WeightCause::Network
            || view.load(node).map_or(0, LoadReport::total) >= settings.noticeable_load;
        let is_heavy = standing.level >= HEAVY_LEVEL && waits.own_ms < OVERLOAD_WAIT_MS;
        let is_excused = weight.is_none() && is_heavy;
        // Near the limit the queues form at the busiest nodes, however strong they are.
        let is_near_limit = are_most_overloaded || waits.are_peers_tight();
        let stays_behind = waits.stays_long()
            && (waits.carries_less || !is_near_limit)
            && (waits.stands_out_in_overload() || !are_most_overloaded);
        let is_weak = waits.shows_weakness() || stays_behind;
        let is_behind = is_weak && is_loaded && !is_excused && standing.movable > 0;
        let last_wait_ms = std::mem::replace(&mut self.wait_ms, waits.own_ms);
        let is_draining = waits.cause == WeightCause::Requests
            && waits.own_ms >= CROWDED_WAIT_MS
            && (waits.own_ms as f64) < DRAINING * last_wait_ms as f64;
        let can_even_out = !are_most_overloaded && standing.movable >= settings.busy_load;
        let is_busy = can_even_out && !waits.is_crowded() && standing.level > FAR_FROM_EVEN;
        // Far above its share it may be a slow machine, on which the same requests are more load.
        let is_uneven = can_even_out
            && (standing.level < HEAVY_LEVEL || waits.are_peers_tight())
            && standing.level > standing.lowest_level * UNEVEN
            && standing.level > 1.0
            && waits.could_be_relieved();
        self.uneven_rounds = if is_uneven { self.uneven_rounds + 1 } else { 0 };
        if self.uneven_rounds >= UNEVEN_ROUNDS {
            self.uneven_at = Some(view.now);
        }
        self.behind_rounds =
            if is_behind { self.behind_rounds + 1 } else { self.behind_rounds.saturating_sub(1) };
        self.busy_rounds = if is_busy { self.busy_rounds + 1 } else { 0 };
        self.calm_rounds = if waits.is_short() || !is_loaded { self.calm_rounds + 1 } else { 0 };
        // A few lucky rounds would raise the weight, bit by bit, until it had to fall again.
        let is_calm = self.calm_rounds * settings.load_interval()
            >= view.return_delay(self.relapses + 1)
            && (!waits.are_peers_tight() || self.calm_rounds >= (PEAK_ROUNDS as u64) << self.doubt);

        let is_mild =
            waits.cause == WeightCause::Requests && weight.is_none() && waits.own_ms < MILD_WAIT_MS;
        let may_pass = waits.have_peers_recovered() && waits.own_ms < LowWeight::URGENT_WAIT_MS;
        let rounds_needed = match waits.cause {
            WeightCause::Network if has_fallen_too_little => 1,
            WeightCause::Requests if weight.is_none() && may_pass => TIGHT_ROUNDS,
            WeightCause::Requests if weight.is_none() => OTHER_ROUNDS,
            _ => NETWORK_ROUNDS,
        };
        let is_acute = waits.shows_weakness()
            && !(is_mild || are_most_overloaded)
            && self.behind_rounds >= rounds_needed;
        let lasting_time = LASTING_ROUNDS as Millis * settings.load_interval();
        let has_lasted =
            stays_behind && self.shed_at.is_none_or(|at| view.now - at >= lasting_time);
        if is_behind && !is_draining && (is_acute || has_lasted) {
            // The next report is mostly from before the handovers.
            self.behind_rounds = 0;
            if std::mem::take(&mut self.has_risen) {
                self.doubt = (self.doubt + 2).min(MOST_DOUBT);
            }
            self.note_shedding(view, node);
            (Some(lowered(weight, waits, standing)), LoadRole::Sheds)
        } else if self.busy_rounds >= OTHER_ROUNDS {
            self.note_shedding(view, node);
            (weight, LoadRole::Sheds)
        } else if self.uneven_rounds >= UNEVEN_ROUNDS || (is_behind && weight.is_some()) {
            (weight, LoadRole::Sheds)
        } else if self.is_resting(view, node) || is_behind || waits.own_ms >= OVERLOAD_WAIT_MS {
            (weight, LoadRole::Keeps)
        } else if is_calm && self.calm_rounds.is_multiple_of(2) {
            // Near the limit, a rise shows only in the node's next checkpoint.
            if waits.are_peers_tight() && weight.is_some() {
                self.calm_rounds = 0;
                self.doubt = self.doubt.saturating_sub(self.has_risen.into());
                self.has_risen = true;
            }
            (weight.and_then(raised), LoadRole::Takes)
        } else {
            let has_room = weight.is_none() || (waits.are_peers_tight() && waits.is_short());
            (weight, if has_room { LoadRole::Takes } else { LoadRole::Keeps })
        }
    }

    /// Call it once in each round. Returns whether the node counts as overloaded.
    pub fn note_overload(&mut self, view: &View, node: NodeId) -> bool {
        let load = view.load(node).map_or(0, LoadReport::total);
        self.rounds.push_front((wait_of(view, node).unwrap_or(0), load));
        self.rounds.truncate(PEAK_ROUNDS);
        self.overloaded_rounds_left = match wait_of(view, node) {
            Some(OVERLOAD_WAIT_MS..) => OVERLOAD_MEMORY_ROUNDS,
            _ => self.overloaded_rounds_left.saturating_sub(1),
        };
        self.overloaded_rounds_left > 0 || view.is_overloaded(node)
    }

    pub fn has_been_uneven(&self, view: &View) -> bool {
        is_recent(self.uneven_at, view.now)
    }

    pub fn is_tight(&self) -> bool {
        self.recent().peak_ms >= TIGHT_WAIT_MS
    }

    pub fn recent(&self) -> Recent {
        let mut waits = Vec::from_iter(self.rounds.iter().map(|&(wait, _)| wait));
        waits.sort_unstable_by_key(|&it| Reverse(it));
        let longest_in = |rounds: usize| waits.get(rounds - 1).copied().unwrap_or(0);
        let load = self.rounds.iter().map(|&(_, load)| load / waits.len() as Load).sum();
        Recent { peak_ms: longest_in(1), lasting_ms: longest_in(LASTING_ROUNDS), load }
    }

    /// A node that has shed takes nothing for as long as one that was slow. One that was only busy, and
    /// still is, has no fault to be repaired, so it can wait longer.
    fn is_resting(&self, view: &View, node: NodeId) -> bool {
        let Settings { recovery_time, busy_load, .. } = view.settings;
        let is_only_busy = view.map.low_weight(node).is_none()
            && view.load(node).is_some_and(|it| it.total() >= busy_load / 2);
        let relapses = if is_only_busy { 2 * self.relapses } else { 0 };
        let rest = backed_off(recovery_time, relapses) + view.return_delay(self.relapses);
        self.shed_at.is_some_and(|at| view.now - at < rest)
    }

    fn note_shedding(&mut self, view: &View, node: NodeId) {
        if !self.is_resting(view, node) {
            self.relapses = if is_recent(self.shed_at, view.now) { self.relapses + 1 } else { 0 };
        }
        self.shed_at = Some(view.now);
    }
}

/// Clients that await their answers send a weak node less than its share, so the fall starts from
/// what the node really carries.
fn lowered(weight: Option<LowWeight>, waits: Waits, standing: Standing) -> LowWeight {
    let Waits { own_ms, peers_ms, cause, .. } = waits;
    let before = f64::from(weight.map_or(FULL_WEIGHT, |it| it.percent));
    let fall = FALLS.iter().find(|&&(from_ms, _)| own_ms >= from_ms).map_or(1.0, |it| it.1);
    // A node that carries more than its peers may be as strong as any, and sheds the difference anyway.
    let fall = match standing.fitting_weight >= FULL_WEIGHT.into() {
        // Below twice its share, that difference is too small to end a long wait.
        true if weight.is_none() && standing.level < 2.0 => fall.max(STEEP_FALL),
        true => GENTLE_FALL,
        false => fall,
    };
    let fall = if cause == WeightCause::Requests { fall.max(STEEPEST_CPU_FALL) } else { fall };
    let percent = if waits.are_peers_tight() {
        // Peers may be unable to take more, or be next to fall. If each fall started from the last,
        // all the weights would sink to 0.
        let carried = standing.fitting_weight.max(standing.percent_of_busiest);
        let fall = fall.max(1.0 - MOST_FOR_TIGHT_PEERS * waits.peers as f64);
        before.min(carried.min(FULL_WEIGHT.into()) * fall)
    } else {
        before.min(standing.fitting_weight) * fall
    } as u8;
    LowWeight { percent, cause, wait_ms: own_ms, peers_ms }
}

fn raised(weight: LowWeight) -> Option<LowWeight> {
    let percent = weight.percent.saturating_add(RISE);
    (percent < FULL_WEIGHT).then_some(LowWeight { percent, ..weight })
}
