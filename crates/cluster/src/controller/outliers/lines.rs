//! Tells a narrow line from one that its load fills. Pings pass bulk, so round trips show neither.

use std::collections::VecDeque;

use braidstream_replication::{Millis, NodeId};

use super::{BUSY_ALLOWANCE, BUSY_RATIO, Limit, View, limit};
use crate::{COPIES, Delays, SlowCause, Slowness};

/// How long what a node sent shows how wide its line is. It is over before a slow node can recover.
const SENT_MEMORY_MS: Millis = 5000;
/// One sample may span a stall, so this many must show it.
const SENT_SAMPLES: usize = 10;
/// A peer's probes must show this many times the width, since a shaper lets short bursts through.
const WIDTH_RATIO: u64 = 4;
/// For the same reason the peer must have sent as much, short of this fraction.
const LIKE_LOAD: u64 = 4;
/// What nodes receive is compared over this time, since one sample has few large writes.
const RECEIVED_MEMORY_MS: Millis = 500;

/// Each node's recent counts of bytes, oldest first.
type Samples = VecDeque<(Millis, NodeId, u64)>;

#[derive(Default)]
pub(super) struct Lines {
    sent: Samples,
    received: Samples,
    client_sent: Samples,
    client_received: Samples,
}

/// Whose bytes a rule counts.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    Links,
    LinksAndClients,
}

impl Load {
    fn bytes(self, links: u64, clients: u64) -> u64 {
        if self == Load::Links { links } else { links.saturating_add(clients) }
    }
}

impl Lines {
    pub fn sample(&mut self, view: &View) {
        let add = |samples: &mut Samples, memory_ms, bytes: fn(&Delays) -> u64| {
            while samples.pop_front_if(|(at, ..)| view.now - *at > memory_ms).is_some() {}
            let sample = |&node: &NodeId| Some((view.now, node, bytes(&view.vitals(node)?.delays)));
            samples.extend(view.nodes.keys().filter_map(sample));
        };
        add(&mut self.sent, SENT_MEMORY_MS, |it| it.sent_bytes);
        add(&mut self.received, RECEIVED_MEMORY_MS, |it| it.received_bytes);
        add(&mut self.client_sent, SENT_MEMORY_MS, |it| it.client_sent_bytes);
        add(&mut self.client_received, RECEIVED_MEMORY_MS, |it| it.client_received_bytes);
    }

    /// Clients may or may not use the links' line, so a rule must hold both ways.
    pub fn narrowness(&self, view: &View, node: NodeId) -> Option<Slowness> {
        [narrow_uplink, narrow_downlink].into_iter().find_map(|rule| {
            rule(view, node, self, Load::Links)?;
            rule(view, node, self, Load::LinksAndClients)
        })
    }

    fn received(&self, node: NodeId, load: Load) -> u64 {
        load.bytes(total(&self.received, node), total(&self.client_received, node))
    }
}

fn total(samples: &Samples, node: NodeId) -> u64 {
    samples.iter().filter(|&&(_, of, _)| of == node).map(|&(.., bytes)| bytes).sum()
}

/// A full line is held against a node only if its peers show that theirs carry more, with ease.
///
/// Clients that wait for their answers soon all wait at that node, and its peers then get about as
/// much to send as it does. So for such peers, what they carried just before counts too, and so
/// does what their probes show. Probes are not held against a node with more of the load.
/// Nor is anything held against one that receives far more, since a full downlink drops acknowledgements.
/// What peers send to their clients shows nothing, since it may never cross their lines.
fn narrow_uplink(view: &View, node: NodeId, lines: &Lines, load: Load) -> Option<Slowness> {
    let Lines { sent, client_sent, .. } = lines;
    let (cause, delays) = (SlowCause::Network, |node| Some(&view.vitals(node)?.delays));
    let Limit { floor_ms, ratio, .. } = limit(cause);
    let own = delays(node).filter(|it| it.backlog_ms >= floor_ms * BUSY_ALLOWANCE)?;
    let peers = view.nodes.keys().filter(|&&peer| view.is_responsive(&view.nodes[&peer]));
    let own_sent = load.bytes(own.sent_bytes, own.client_sent_bytes);
    let own_lately = load.bytes(total(sent, node), total(client_sent, node));
    // On its links alone, a node with a narrow uplink always receives more than the peers it starves.
    let own_received = if load == Load::Links { 0 } else { lines.received(node, load) };
    let peers =
        peers.filter(|&&peer| lines.received(peer, load) >= own_received - own_received / 3);
    let carried_more = |peer| {
        let far_more = own_sent.saturating_mul(BUSY_RATIO);
        sent.iter().filter(|&&(_, of, bytes)| of == peer && bytes > far_more).count()
            >= SENT_SAMPLES
    };
    let is_wider = |peer, theirs: &Delays| {
        theirs.line_bytes > own_sent.saturating_mul(WIDTH_RATIO)
            && total(sent, peer) >= own_lately - own_lately / LIKE_LOAD
    };
    let backlog_if_faster = |&peer: &NodeId| {
        let theirs = delays(peer).filter(|_| peer != node)?;
        let keeps_step = theirs.sent_bytes.saturating_mul(ratio) >= own_sent;
        (theirs.sent_bytes > own_sent
            || (keeps_step && (carried_more(peer) || is_wider(peer, theirs))))
        .then_some(theirs.backlog_ms)
    };
    let backlogs = Vec::from_iter(peers.filter_map(backlog_if_faster));
    let peers_ms = backlogs.iter().copied().max().filter(|_| backlogs.len() >= COPIES - 1)?;
    (own.backlog_ms >= peers_ms.saturating_mul(ratio)).then_some(Slowness {
        cause,
        delay_ms: own.backlog_ms,
        peers_ms,
    })
}

/// Most peers' changes queue for this node and not for most others, two of which receive more.
/// On equal lines nobody receives more than the node whose line is full.
fn narrow_downlink(view: &View, node: NodeId, lines: &Lines, load: Load) -> Option<Slowness> {
    let cause = SlowCause::Network;
    let Limit { floor_ms, ratio, .. } = limit(cause);
    let is_responsive =
        |node: &NodeId| view.nodes.get(node).is_some_and(|it| view.is_responsive(it));
    let links_up = &view.vitals(node).filter(|_| is_responsive(&node))?.links_up;
    let peers = Vec::from_iter(links_up.iter().copied().filter(is_responsive));
    let backlogs_of = |&peer: &NodeId| {
        let theirs = &view.vitals(peer)?.delays;
        let &(_, to_node) = theirs.backlogs_ms.iter().find(|(to, _)| *to == node)?;
        let least = theirs.backlog_ms.saturating_mul(ratio).max(floor_ms * BUSY_ALLOWANCE);
        (to_node >= least).then_some((to_node, theirs.backlog_ms))
    };
    let backlogs = Vec::from_iter(peers.iter().filter_map(backlogs_of));
    let &(delay_ms, peers_ms) =
        backlogs.iter().min().filter(|_| 2 * backlogs.len() > peers.len())?;
    let own_bytes = lines.received(node, load);
    let faster = peers.iter().filter(|&&peer| lines.received(peer, load) > own_bytes);
    (faster.count() >= COPIES - 1).then_some(Slowness { cause, delay_ms, peers_ms })
}
