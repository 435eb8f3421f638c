//! Carries the link thread's reports to the leader, and finds a path to it.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Heartbeat, Overload, OverloadMeter, Reporter, Vitals};
use braidstream_replication::{Incarnation, Millis, NodeId, PartitionId, Report};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::peers::CallError;
use crate::route::Path;
use crate::wire::{Answer, Question, Reply};

/// A link thread that has not set its vitals for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_millis(400);
const PATIENCE: Duration = Duration::from_secs(1);
/// How many peers are asked to relay each heartbeat while there is no working path.
const RELAYS_TRIED: usize = 2;

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    news: Notify,
}

#[derive(Default)]
struct State {
    /// `None` until the node has registered.
    reporter: Option<Reporter>,
    vitals: Option<(Vitals, Instant)>,
    meter: OverloadMeter,
}

impl Outbox {
    pub fn open(&self, node: NodeId, incarnation: Incarnation) {
        let mut state = self.state.lock();
        if state.reporter.is_some() {
            return;
        }
        let mut reporter = Reporter::new(node, incarnation);
        reporter.set_vitals(state.vitals.clone().map(|(vitals, _)| vitals).unwrap_or_default());
        state.reporter = Some(reporter);
        self.news.notify_one();
    }

    pub fn report(&self, reports: impl IntoIterator<Item = (PartitionId, Report)>) {
        self.update(|reporter| {
            reports.into_iter().for_each(|(partition, report)| reporter.record(partition, report));
        });
    }

    pub fn set_vitals(&self, vitals: Vitals) {
        {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let elapsed = state.vitals.as_ref().map_or(Duration::ZERO, |(_, at)| now - *at);
            state.meter.add(&vitals.delays, elapsed.as_millis() as Millis);
            state.vitals = Some((vitals.clone(), now));
        }
        self.update(|reporter| reporter.set_vitals(vitals));
    }

    pub fn overload(&self) -> Option<Overload> {
        self.state.lock().meter.overload()
    }

    fn update(&self, change: impl FnOnce(&mut Reporter)) {
        let Some(reporter) = &mut self.state.lock().reporter else { return };
        change(reporter);
        if reporter.has_news() {
            self.news.notify_one();
        }
    }

    fn take(&self) -> Option<Heartbeat> {
        let mut state = self.state.lock();
        let is_stuck = state.vitals.as_ref().is_some_and(|(_, at)| at.elapsed() > STUCK_AFTER);
        state.reporter.as_mut().filter(|_| !is_stuck).map(Reporter::heartbeat)
    }
}

pub async fn send(node: Arc<Node>) {
    let interval = Duration::from_millis(node.settings.heartbeat_interval);
    let mut routes = node.route.subscribe();
    let mut in_flight = FuturesUnordered::new();
    let mut due = std::pin::pin!(sleep(Duration::ZERO));
    let mut relay_cursor = node.id as usize;
    // News waits for the previous heartbeat's answer, so that a burst travels as one batch.
    let mut is_answered = true;
    loop {
        tokio::select! {
            () = &mut due => {}
            () = node.outbox.news.notified(), if is_answered => {}
            _ = routes.changed() => {}
            Some((via, reply)) = in_flight.next() => {
                is_answered |= handle_reply(&node, via, reply);
                continue;
            }
        }
        if routes.borrow_and_update().has_changed() {
            node.outbox.update(Reporter::resend_all);
        }
        let question = Question::Heartbeat(node.outbox.take());
        for via in recipients(&node, &mut relay_cursor) {
            let reply = node.put(via, question.clone(), PATIENCE);
            in_flight.push(async move { (via, reply.await) });
        }
        is_answered = false;
        due.as_mut().reset(next_beat(&node, interval));
    }
}

/// The next multiple of `interval` on the wall clock. Where clocks agree, the leader then wakes once
/// for everyone's heartbeats. Where they do not, nothing else changes.
pub fn next_beat(node: &Node, interval: Duration) -> Instant {
    let wall_time = node.host.wall_time();
    Instant::now() + interval
        - Duration::from_nanos_u128(wall_time.as_nanos() % interval.as_nanos())
}

/// The leader always, so that a relay is used no longer than it must be.
fn recipients(node: &Node, relay_cursor: &mut usize) -> Vec<NodeId> {
    let path = node.route.path();
    let mut recipients: Vec<_> = path.iter().flat_map(|p| [p.leader.node_id, p.via]).collect();
    recipients.dedup();
    if node.route.is_stale() {
        let mut others = node.peers.known();
        others.retain(|peer| *peer != node.id && !recipients.contains(peer));
        let start = *relay_cursor % others.len().max(1);
        others.rotate_left(start);
        recipients.extend(others.iter().take(RELAYS_TRIED));
        *relay_cursor += RELAYS_TRIED;
    }
    recipients
}

/// Returns whether a leader answered.
fn handle_reply(node: &Node, via: NodeId, reply: Result<Reply, CallError>) -> bool {
    match reply {
        Ok(Reply::Leader { ballot, answer, .. }) => {
            node.route.confirm(Path { leader: ballot, via });
            if let Ok(Answer::Heartbeat(reply)) = answer {
                node.outbox.update(|reporter| reporter.handle_reply(reply));
            }
            return true;
        }
        Ok(Reply::Nothing) | Err(CallError::Gone) => node.route.lose(via),
        Ok(_) | Err(CallError::NoAnswer) => {}
    }
    false
}
