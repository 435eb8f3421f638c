//! Finds the nodes that are much slower than their peers, and says when they have recovered (H1, H4).

use std::collections::BTreeMap;

use braidstream_replication::{Incarnation, Millis, NodeId};

use super::view::View;
use crate::{
    COPIES, CheckpointProgress, Command, Cores, Load, LoadReport, Member, SlowCause, Slowness,
};

/// When one kind of delay makes a node slow.
struct Limit {
    /// Shorter delays are never held against a node.
    floor_ms: Millis,
    /// How many times its peers' delay it must be.
    ratio: u64,
    /// How long that must last. Clients suffer at once only from a stalling process.
    duration_ms: Millis,
}

fn limit(cause: SlowCause) -> Limit {
    match cause {
        SlowCause::Process => Limit { floor_ms: 80, ratio: 5, duration_ms: 500 },
        SlowCause::Disk => Limit { floor_ms: 100, ratio: 10, duration_ms: 900 },
        SlowCause::Tables => Limit { floor_ms: 250, ratio: 10, duration_ms: 900 },
        SlowCause::Network => Limit { floor_ms: 35, ratio: 3, duration_ms: 1000 },
        // Shorter waits go round the nodes in any overload.
        SlowCause::Checkpoints => Limit { floor_ms: 750, ratio: 10, duration_ms: 500 },
    }
}

/// The least delay that counts against this node. Writes that outrun working checkpoints are load,
/// which would follow its actives to its peers. So the balancer gets time to move what they can carry.
fn floor_ms(view: &View, node: NodeId, cause: SlowCause) -> Millis {
    let usual = limit(cause).floor_ms;
    // If it and most of its peers have idle cores, there is no overload, and its disk holds them up.
    let has_idle = |node| view.load(node).and_then(|it| it.cores).is_some_and(Cores::are_ample);
    let idle_peers = || view.nodes.keys().filter(|&&it| it != node && has_idle(it)).count();
    let is_idle = || has_idle(node) && 2 * idle_peers() >= view.nodes.len();
    match view.vitals(node).map(|it| it.delays.checkpoints) {
        _ if cause != SlowCause::Checkpoints => usual,
        Some(CheckpointProgress::Moving) if !is_idle() => usual * BUSY_ALLOWANCE,
        Some(CheckpointProgress::Hung) => HUNG_CHECKPOINTS_MS,
        _ => usual,
    }
}

/// No overload makes a checkpoint hang, so a short wait for one that does is enough.
const HUNG_CHECKPOINTS_MS: Millis = 100;
/// A majority commits without a slow sync, but every request that needs a block waits for a slow read.
/// So a disk whose reads all take this long is judged by its peers' reads alone.
const SLOW_READS_MS: Millis = 50;
/// A slow node must come this close to its peers to count as well, so that it does not waver.
const RECOVERY_RATIO: u64 = 2;
/// A node that has much more to do than its peers may take this many times longer.
const BUSY_ALLOWANCE: u64 = 4;
/// A node is busy if it has this many times its peers' load.
const BUSY_RATIO: u64 = 2;
/// This many requests between two vitals can delay its link thread.
const BUSY_REQUESTS: u64 = 1000;
/// Time within the limits cancels this many times as much outside them, so noise adds up to nothing.
const FORGIVENESS: u64 = 2;
/// What a former leader's two stalls count for. The rest is time to hear whether its peers stalled too.
const EARLIER_STALLS_MS: Millis = 400;

pub(super) struct OutlierDetector {
    scores: BTreeMap<NodeId, Score>,
    sampled_at: Millis,
}

/// The evidence against one incarnation.
struct Score {
    incarnation: Incarnation,
    /// For how long each of [`SlowCause::ALL`] has been over its limit.
    over_ms: [Millis; SlowCause::ALL.len()],
    /// The likeliest cause in the latest sample that was over a limit.
    latest: Option<Slowness>,
    well_since: Millis,
    proposed_at: Option<Millis>,
}

impl OutlierDetector {
    pub fn new(now: Millis) -> Self {
        Self { scores: BTreeMap::new(), sampled_at: now }
    }

    /// Samples the nodes' latest delays, and returns the changes that the map needs.
    pub fn poll(&mut self, view: &View) -> Vec<Command> {
        let elapsed = view.now - self.sampled_at;
        // If this process is the one that stalls, the next regular sample may be a stall away.
        let reports_stall = |&node: &NodeId| {
            view.vitals(node)
                .is_some_and(|it| it.delays.process_ms >= limit(SlowCause::Process).floor_ms)
        };
        let is_urgent = elapsed > 0 && view.nodes.keys().any(reports_stall);
        if elapsed < view.settings.heartbeat_interval / 2 && !is_urgent {
            return Vec::new();
        }
        self.sampled_at = view.now;
        // A stalled process leaves long gaps between samples. Each is capped, so that one stall
        // cannot mark a node slow.
        self.sample(view, elapsed.min(limit(SlowCause::Process).duration_ms / 2));

        let live = || view.map.members().filter(|member| member.state.is_alive());
        let looks_slow = |member: &&Member| {
            member.slow.is_some() || self.scores.get(&member.info.id).is_some_and(Score::is_suspect)
        };
        let is_overloaded = live().filter(looks_slow).count() * 2 >= live().count();
        let mut commands = Vec::new();
        for (&node, score) in &mut self.scores {
            let marked = view.map.slowness(node);
            let slow = match marked {
                None if is_overloaded => None,
                Some(_) if view.now - score.well_since >= view.settings.recovery_time => None,
                _ => score.verdict(marked),
            };
            let is_proposed = |at| view.now - at < view.settings.proposal_timeout;
            if slow != marked && !score.proposed_at.is_some_and(is_proposed) {
                score.proposed_at = Some(view.now);
                commands.push(Command::SetSlow { node, incarnation: score.incarnation, slow });
            }
        }
        commands
    }

    fn sample(&mut self, view: &View, elapsed: Millis) {
        let is_judged = |node| view.is_loaded(node) || view.unreported_stall(node).is_some();
        self.scores.retain(|&node, score| {
            is_judged(node) && view.process(node).incarnation == score.incarnation
        });
        let delays = SlowCause::ALL.map(|cause| delays(view, cause));
        let reads = longest_first(view, |&node| {
            Some((node, view.vitals(node).filter(|vitals| vitals.loaded)?.delays.reads_ms))
        });
        for &node in view.nodes.keys().filter(|&&node| is_judged(node)) {
            let score = self.scores.entry(node).or_insert_with(|| Score {
                incarnation: view.process(node).incarnation,
                over_ms: SlowCause::ALL.map(|cause| match (cause, view.unreported_stall(node)) {
                    (SlowCause::Process, Some(_)) => EARLIER_STALLS_MS,
                    _ => 0,
                }),
                latest: None,
                well_since: view.now,
                proposed_at: None,
            });
            let over = SlowCause::ALL.map(|cause| {
                let floor_ms = floor_ms(view, node, cause);
                match excess(view, node, cause, floor_ms, &delays[cause as usize]) {
                    None if cause == SlowCause::Disk => {
                        excess(view, node, cause, SLOW_READS_MS, &reads)
                    }
                    other => other,
                }
            });
            score.add(over, elapsed);
            if score.is_suspect() {
                score.well_since = view.now;
            }
        }
    }
}

impl Score {
    fn add(&mut self, over: [Option<Slowness>; SlowCause::ALL.len()], elapsed: Millis) {
        for cause in SlowCause::ALL {
            let time = &mut self.over_ms[cause as usize];
            *time = match over[cause as usize] {
                // A stall is reported when it is over, so it has already lasted. One is not enough.
                Some(stall) if cause == SlowCause::Process && *time == 0 => {
                    stall.delay_ms.min(limit(cause).duration_ms / 2)
                }
                Some(_) => (*time + elapsed).min(limit(cause).duration_ms),
                None => time.saturating_sub(elapsed * FORGIVENESS),
            };
        }
        // A passing blip of one kind does not explain a lasting delay of another.
        let lasting = over.into_iter().flatten().find(|slowness| self.is_half_way(slowness.cause));
        self.latest = lasting.or(self.latest);
    }

    fn is_half_way(&self, cause: SlowCause) -> bool {
        self.over_ms[cause as usize] * 2 >= limit(cause).duration_ms
    }

    fn is_suspect(&self) -> bool {
        SlowCause::ALL.into_iter().any(|cause| self.is_half_way(cause))
    }

    /// A node keeps the mark that it has, until that cause has passed and another has lasted.
    fn verdict(&self, marked: Option<Slowness>) -> Option<Slowness> {
        let has_lasted = |cause| self.over_ms[cause as usize] == limit(cause).duration_ms;
        let has_passed = marked.is_none_or(|slowness| self.over_ms[slowness.cause as usize] == 0);
        if has_passed && SlowCause::ALL.into_iter().any(has_lasted) { self.latest } else { marked }
    }
}

/// One kind of delay, for each node that has it, longest first.
fn delays(view: &View, cause: SlowCause) -> Vec<(NodeId, Millis)> {
    let delay = |&node: &NodeId| {
        if let Some(stall) = view.unreported_stall(node).filter(|_| cause == SlowCause::Process) {
            return Some((node, stall));
        }
        let reported = &view.vitals(node).filter(|vitals| vitals.loaded)?.delays;
        Some((node, reported.own(cause).or_else(|| round_trip_to(view, node))?))
    };
    longest_first(view, delay)
}

fn longest_first(
    view: &View,
    delay: impl Fn(&NodeId) -> Option<(NodeId, Millis)>,
) -> Vec<(NodeId, Millis)> {
    let mut delays: Vec<_> = view.nodes.keys().filter_map(delay).collect();
    delays.sort_unstable_by_key(|&(node, delay)| (std::cmp::Reverse(delay), node));
    delays
}

/// The lower median of what its peers measure, so that one bad link is held against neither end.
/// The distance between their racks is taken off.
/// A node that is silent, or linked to only one peer, has none: failover deals with it.
fn round_trip_to(view: &View, node: NodeId) -> Option<Millis> {
    let vitals = view.vitals(node).filter(|_| view.is_responsive(&view.nodes[&node]))?;
    let measured_by = |&peer: &NodeId| {
        let round_trips = &view.vitals(peer)?.delays.round_trips_ms;
        let (_, round_trip) = round_trips.iter().find(|(to, _)| *to == node)?;
        Some(round_trip.saturating_sub(view.distances.between(node, peer)))
    };
    let mut round_trips: Vec<Millis> = vitals.links_up.iter().filter_map(measured_by).collect();
    round_trips.sort_unstable();
    (round_trips.len() > 1).then(|| round_trips[(round_trips.len() - 1) / 2])
}

/// The node's delay, if it is over the limit.
///
/// A costly partition slows all its copies alike. So a node is compared with the second slowest of
/// its peers, which is as slow as itself if the cause is a partition or is shared by all.
fn excess(
    view: &View,
    node: NodeId,
    cause: SlowCause,
    floor_ms: Millis,
    delays: &[(NodeId, Millis)],
) -> Option<Slowness> {
    let ratio = limit(cause).ratio;
    let &(_, delay_ms) = delays.iter().find(|&&(of, delay)| of == node && delay >= floor_ms)?;
    let peers = delays.iter().filter(|&&(peer, _)| peer != node && !view.is_slow(peer));
    let &(_, peers_ms) = peers.take(COPIES - 1).last()?;
    let threshold = if view.is_slow(node) {
        peers_ms.saturating_mul(RECOVERY_RATIO)
    } else if cause != SlowCause::Process && has_extra_work(view, node, cause) {
        peers_ms.saturating_mul(ratio).max(floor_ms * BUSY_ALLOWANCE)
    } else {
        peers_ms.saturating_mul(ratio)
    };
    (delay_ms >= threshold).then_some(Slowness { cause, delay_ms, peers_ms })
}

/// Whether the node is being filled with copies, or has far more to do or to send than its second busiest peer.
/// The balancer deals with load, and would leave a hot partition where it is.
fn has_extra_work(view: &View, node: NodeId, cause: SlowCause) -> bool {
    let has_far_more = |measure: fn(&LoadReport) -> Load, least: Load| {
        let load = |node| view.load(node).map_or(0, measure);
        let peers = view.nodes.keys().filter(|&&peer| peer != node && !view.is_slow(peer));
        let mut loads = Vec::from_iter(peers.map(|&peer| load(peer)));
        loads.sort_unstable();
        let usual = loads.into_iter().rev().take(COPIES - 1).min().unwrap_or(0);
        load(node) >= usual.saturating_mul(BUSY_RATIO).max(least)
    };
    // A few costly requests delay no ping.
    let has_many_requests = view.vitals(node).is_some_and(|it| it.delays.requests >= BUSY_REQUESTS);
    let may_be_load = cause != SlowCause::Network || has_many_requests;
    (may_be_load && has_far_more(LoadReport::total, view.settings.busy_load / 2))
        || has_far_more(|report| report.sent, view.settings.noticeable_load)
        || view.is_catching_up(node)
        || view.map.partitions().any(|(_, entry)| entry.assignment.learners.contains(&node))
}
