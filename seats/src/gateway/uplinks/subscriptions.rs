//! Keeps a gateway subscribed, at every node, to all that its clients are.
//!
//! Each node sends only the messages and events that begin there, so each comes once. Whenever some
//! node may have had one and not sent it, the gateway's subscribers are disconnected (rule E1).

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use braidstream_net::mailbox::Outbox;
use braidstream_replication::NodeId;

use super::{Links, Message};
use crate::gateway::link::{Link, SILENCE};
use crate::gateway::wire;
use crate::pubsub::board;
use crate::pubsub::courier::{self, Audience, drop_subscribers};
use crate::pubsub::handovers::ASK_FOR_FLUSH;

/// How long a live node may be out of reach before subscribers are told.
const UNHEARD_TIME: Duration = Duration::from_secs(1);

/// Lets a client have the reply to its subscription.
pub type Confirm = Box<dyn FnOnce() + Send>;

/// One thread of the gateway has this.
pub struct Subscriptions {
    /// Counts the questions that each node echoes once it has taken all before them.
    round: u64,
    echoed: BTreeMap<NodeId, u64>,
    unconfirmed: VecDeque<(u64, Instant, Confirm)>,
    /// The last round in which it has asked the nodes to [flush](crate::pubsub::handovers) their events.
    flush_round: u64,
    flushed: BTreeMap<NodeId, u64>,
    /// Some subscriber may be counting on every message.
    is_relied_on: bool,
    /// When it last had a link to every live node.
    whole_at: Instant,
}

impl Subscriptions {
    pub fn new(outbox: Outbox<Message>) -> Self {
        board::take_changes();
        ASK_FOR_FLUSH.get_or_init(|| Box::new(move |round| outbox.send(Message::Flush(round))));
        let (flush_round, flushed) = Default::default();
        let (round, echoed, unconfirmed, is_relied_on) = Default::default();
        Self {
            round,
            echoed,
            unconfirmed,
            flush_round,
            flushed,
            is_relied_on,
            whole_at: Instant::now(),
        }
    }

    pub fn confirm_soon(&mut self, confirm: Confirm, now: Instant) {
        self.unconfirmed.push_back((self.round + 1, now, confirm));
    }

    pub fn handle_link_up(&mut self, link: &mut Link) {
        if self.is_relied_on {
            self.drop_all("a node has been out of reach");
        }
        for topic in board::all_topics() {
            wire::put_listen(&mut link.output, topic.kind, &topic.name, topic.clients());
        }
        wire::put_echo(&mut link.output, self.round);
    }

    pub fn handle_link_down(&mut self, node: NodeId) {
        if self.echoed.remove(&node).is_some() && self.echoed.is_empty() {
            courier::forget_epochs();
        }
        if self.is_relied_on {
            self.drop_all("the link to a node has ended");
        }
        self.flushed.remove(&node);
        self.report_flushes();
    }

    pub fn flush(&mut self, round: u64, links: &mut Links) {
        for (&node, link) in links {
            wire::put_flush(&mut link.output, round);
            self.flushed.entry(node).or_insert(self.flush_round);
        }
        self.flush_round = round;
        self.report_flushes();
    }

    pub fn handle_flushed(&mut self, node: NodeId, round: u64) {
        self.flushed.insert(node, round);
        self.report_flushes();
    }

    fn report_flushes(&self) {
        if self.flush_round > 0 {
            courier::send_flushed(self.flushed.values().copied().min().unwrap_or(self.flush_round));
        }
    }

    pub fn handle_echo(&mut self, node: NodeId, round: u64) {
        self.echoed.insert(node, round);
    }

    pub fn drop_all(&mut self, reason: &str) {
        self.is_relied_on = false;
        drop_subscribers(Audience::All, reason);
    }

    /// `live` is the members that the map calls alive.
    pub fn step(&mut self, links: &mut Links, live: &[NodeId], is_beat: bool, now: Instant) {
        let is_asked = self.unconfirmed.back().is_some_and(|it| it.0 > self.round);
        if is_asked || is_beat {
            self.round += u64::from(is_asked);
            let mut frames = Vec::new();
            for (kind, name) in board::take_changes() {
                let clients = board::find_topic(kind, &name).map_or(0, |it| it.clients());
                wire::put_listen(&mut frames, kind, &name, clients);
            }
            if is_asked {
                wire::put_echo(&mut frames, self.round);
            }
            links.values_mut().for_each(|link| link.output.extend_from_slice(&frames));
        }
        if !is_beat && self.unconfirmed.is_empty() {
            return;
        }
        if live.iter().all(|node| links.contains_key(node)) {
            self.whole_at = now;
        } else if self.is_relied_on && now - self.whole_at > UNHEARD_TIME {
            self.drop_all("a live node is out of reach");
        }
        let nodes = live.iter().chain(links.keys());
        let echoed = nodes.map(|node| self.echoed.get(node).copied().unwrap_or(0)).min();
        while let Some((.., confirm)) = self.unconfirmed.pop_front_if(|it| Some(it.0) <= echoed) {
            self.is_relied_on = true;
            confirm();
        }
        if self.unconfirmed.front().is_some_and(|it| now - it.1 > 2 * SILENCE) {
            self.drop_all("some node has not taken a subscription");
            self.unconfirmed.drain(..).for_each(|(.., confirm)| confirm());
        }
    }
}
