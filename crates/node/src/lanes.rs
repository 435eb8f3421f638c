//! A shard's side of the links: one lane of bytes in each connection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use braidstream_replication::{LinkId, NodeId, Replicator, State};
use parking_lot::Mutex;

use crate::inbox::Outbox;
use crate::link_thread::LinkMessage;

/// A shard draws no more frames while this much waits for the link thread.
pub const MAX_OUTGOING_BYTES: usize = 256 << 10;
/// The link thread stops reading a connection while this much waits for one shard.
pub const MAX_INCOMING_BYTES: usize = 512 << 10;
/// Buffers that a large value grew past this are given back.
pub const KEPT_BYTES: usize = 1 << 20;

/// What the link thread and the shards share of one connection.
pub struct Braid {
    pub lanes: Vec<Queues>,
    pub is_closed: AtomicBool,
}

#[derive(Default)]
#[repr(align(128))]
pub struct Queues {
    pub outgoing: Mutex<Vec<u8>>,
    pub incoming: Mutex<Vec<u8>>,
}

struct Lane {
    braid: Arc<Braid>,
    /// The start of a frame.
    input: Vec<u8>,
}

pub struct Lanes {
    shard: usize,
    link_thread: Outbox<LinkMessage>,
    lanes: BTreeMap<LinkId, Lane>,
    scratch: Vec<u8>,
}

impl Lanes {
    pub fn new(shard: usize, link_thread: Outbox<LinkMessage>) -> Self {
        Self { shard, link_thread, lanes: BTreeMap::new(), scratch: Vec::new() }
    }

    pub fn add<S: State>(
        &mut self,
        braid: Arc<Braid>,
        dialed: Option<NodeId>,
        replicator: &mut Replicator<S>,
    ) {
        self.lanes.insert(replicator.handle_connected(dialed), Lane { braid, input: Vec::new() });
        // The hello goes out before the peer's is read, so that a refused peer learns why.
        self.transmit(replicator);
    }

    /// One lane's end is the whole connection's.
    pub fn remove(&mut self, link: LinkId) {
        if let Some(lane) = self.lanes.remove(&link) {
            lane.braid.is_closed.store(true, SeqCst);
            self.link_thread.send(LinkMessage::Wake);
        }
    }

    pub fn receive<S: State>(&mut self, replicator: &mut Replicator<S>) {
        for (&link, lane) in &mut self.lanes {
            let is_closed = lane.braid.is_closed.load(SeqCst);
            let count =
                move_bytes(&mut lane.braid.lanes[self.shard].incoming.lock(), &mut lane.input);
            if count >= MAX_INCOMING_BYTES {
                self.link_thread.send(LinkMessage::Wake);
            }
            if count > 0 {
                let taken = replicator.handle_bytes(link, &lane.input);
                lane.input.drain(..taken);
                if taken > 0 {
                    lane.input.shrink_to(KEPT_BYTES);
                }
            }
            if is_closed {
                replicator.handle_disconnected(link);
            }
        }
    }

    /// The link thread wakes this shard when it empties a queue that was full.
    pub fn transmit<S: State>(&mut self, replicator: &mut Replicator<S>) {
        let mut has_sent = false;
        for (&link, lane) in &self.lanes {
            let outgoing = &lane.braid.lanes[self.shard].outgoing;
            let mut queued = outgoing.lock().len();
            while queued < MAX_OUTGOING_BYTES && replicator.poll_transmit(link, &mut self.scratch) {
                let mut outgoing = outgoing.lock();
                move_bytes(&mut self.scratch, &mut outgoing);
                (queued, has_sent) = (outgoing.len(), true);
            }
        }
        self.scratch.shrink_to(KEPT_BYTES);
        if has_sent {
            self.link_thread.send(LinkMessage::Wake);
        }
    }

    pub fn buffer_bytes(&self) -> usize {
        let lane_bytes = |lane: &Lane| {
            let queues = &lane.braid.lanes[self.shard];
            let outgoing = queues.outgoing.lock().capacity();
            lane.input.capacity() + outgoing + queues.incoming.lock().capacity()
        };
        self.lanes.values().map(lane_bytes).sum()
    }
}

/// Empties `from` onto the end of `to`, without a copy if `to` is empty. Returns the count.
fn move_bytes(from: &mut Vec<u8>, to: &mut Vec<u8>) -> usize {
    let count = from.len();
    if to.is_empty() && count > 0 {
        std::mem::swap(from, to);
    } else {
        to.append(from);
    }
    count
}
