//! An application's notes to all the other nodes. Each arrives at most once.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use braidstream_replication::NodeId;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::node::Node;
use crate::wire::{Reply, Request};

/// Notes for a peer that is this far behind are dropped.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// Heartbeats share the connection. So one small call is open at a time, with a pause after it.
const CALL_BYTES: usize = 128 << 10;
const PAUSE: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_millis(1500);
/// A connection that has been idle for this long may lead to a machine that has restarted since.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// One finds that the connection is dead, one may end it, and one dials again.
const PINGS: usize = 3;

type Listener = Box<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Default)]
pub struct Broadcasts {
    /// A peer has an entry while a task is sending to it.
    queues: Mutex<HashMap<NodeId, Queue>>,
    answered_at: Mutex<HashMap<NodeId, Instant>>,
    pub listener: OnceLock<Listener>,
}

#[derive(Default)]
struct Queue {
    notes: VecDeque<Bytes>,
    bytes: usize,
    dropped: usize,
}

impl Broadcasts {
    pub fn receive(&self, notes: &[Bytes]) -> Reply {
        if let Some(listener) = self.listener.get() {
            notes.iter().for_each(|note| listener(note));
        }
        Reply::Nothing
    }

    fn has_answered_lately(&self, peer: NodeId) -> bool {
        self.answered_at.lock().get(&peer).is_some_and(|at| at.elapsed() < IDLE_AFTER)
    }

    /// The next call's notes. With none, the peer's task must end.
    fn take(&self, peer: NodeId) -> Option<Vec<Bytes>> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&peer)?;
        let (mut notes, rest) = (Vec::new(), queue.bytes.saturating_sub(CALL_BYTES));
        while let Some(note) = queue.notes.pop_front_if(|_| queue.bytes > rest) {
            queue.bytes -= weight(&note);
            notes.push(note);
        }
        if notes.is_empty() {
            if let dropped @ 1.. = queues.remove(&peer)?.dropped {
                tracing::warn!(peer, dropped, "a node did not take its broadcasts in time");
            }
            return None;
        }
        Some(notes)
    }
}

fn weight(note: &Bytes) -> usize {
    size_of::<Bytes>() + note.len()
}

pub fn send(node: &Arc<Node>, note: &Bytes) {
    let map = node.map.borrow().clone();
    let mut queues = node.broadcasts.queues.lock();
    for member in map.members().filter(|it| it.state.is_alive() && it.info.id != node.id) {
        let queue = queues.entry(member.info.id).or_insert_with(|| {
            node.spawn(drain(node.clone(), member.info.id));
            Queue::default()
        });
        if queue.bytes < MAX_QUEUED_BYTES {
            queue.bytes += weight(note);
            queue.notes.push_back(note.clone());
        } else {
            queue.dropped += 1;
        }
    }
}

async fn drain(node: Arc<Node>, peer: NodeId) {
    while let Some(notes) = node.broadcasts.take(peer) {
        // A call that got no answer may have arrived, so it is not repeated. A ping can be.
        for _ in 0..PINGS {
            if node.broadcasts.has_answered_lately(peer) {
                break;
            }
            call(&node, peer, Request::Ping).await;
        }
        call(&node, peer, Request::Broadcast(notes)).await;
        tokio::time::sleep(PAUSE).await;
    }
}

async fn call(node: &Node, peer: NodeId, request: Request) {
    if node.peers.call(peer, request, PATIENCE).await.is_ok() {
        node.broadcasts.answered_at.lock().insert(peer, Instant::now());
    }
}
