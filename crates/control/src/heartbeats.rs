//! Carries the link thread's reports to the leader, and finds a path to it.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::Reporter;
use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::peers::CallError;
use crate::route::Path;
use crate::wire::{Answer, Question, Reply};

const TIMEOUT: Duration = Duration::from_secs(1);
/// How many peers are asked to relay each heartbeat while there is no working path.
const RELAYS_TRIED: usize = 2;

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
            () = node.process.outbox.news.notified(), if is_answered => {}
            _ = routes.changed() => {}
            Some((via, was_complete, reply)) = in_flight.next() => {
                is_answered |= handle_reply(&node, via, was_complete, reply);
                continue;
            }
        }
        if routes.borrow_and_update().has_changed() {
            node.process.outbox.update(Reporter::resend_all);
        }
        let question =
            node.process.outbox.take().map_or(Question::Running(node.id), Question::Heartbeat);
        let is_complete = matches!(&question, Question::Heartbeat(it) if it.complete);
        for via in recipients(&node, &mut relay_cursor) {
            let reply = node.put(via, question.clone(), TIMEOUT);
            in_flight.push(async move { (via, is_complete, reply.await) });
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

/// Returns whether a leader is ready for more news. One that asks for everything when it has just
/// been sent everything has not seen the registration yet, and must be given time for that.
fn handle_reply(
    node: &Node,
    via: NodeId,
    was_complete: bool,
    reply: Result<Reply, CallError>,
) -> bool {
    match reply {
        Ok(Reply::Leader { ballot, answer, .. }) => {
            node.route.confirm(Path { leader: ballot, via });
            let Ok(Answer::Heartbeat(reply)) = answer else { return true };
            let was_ignored = was_complete && reply.wants_all;
            node.process.outbox.handle_reply(reply);
            return !was_ignored;
        }
        Ok(Reply::Nothing) | Err(CallError::Gone) => node.route.lose(via),
        Ok(_) | Err(CallError::NoAnswer) => {}
    }
    false
}
