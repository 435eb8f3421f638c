//! Sends the messages of one gateway thread's clients. All go through one node, which keeps their
//! order and passes them on to the others.
//!
//! Sharded ones take that way too. The gateway may not reach their slot's node, or know which it is.

use std::cell::Cell;
use std::time::Instant;

use braidstream_replication::NodeId;

use super::Links;
use crate::gateway::link::SILENCE;
use crate::gateway::wire;
use crate::port::LOST_MESSAGES;
use crate::pubsub::messages::{self, Message};
use crate::pubsub::stamps::Stamp;

/// With this much unsent, publishers wait. It is small, since requests to that node queue behind it.
const BEHIND_BYTES: usize = 1 << 20;
/// Each publisher may have sent more before it waits. Past this their messages are lost (rule E1).
const MAX_BYTES: usize = 64 << 20;

thread_local! {
    /// The port and its links take turns on one thread.
    static IS_BEHIND: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread's publishers must wait.
pub fn is_behind() -> bool {
    IS_BEHIND.get()
}

pub struct Publisher {
    carrier: Option<Carrier>,
    stamp: Stamp,
    has_lost_messages: bool,
}

struct Carrier {
    node: NodeId,
    used_at: Instant,
    /// Of messages, since its link last had none to send.
    unsent_bytes: usize,
    /// The link's count of sent bytes at which the last has left.
    end: u64,
    /// It has said that the other nodes do not keep up.
    is_behind: bool,
}

impl Publisher {
    pub fn new() -> Self {
        Self { carrier: None, stamp: Stamp::of_new_publisher(), has_lost_messages: false }
    }

    pub fn publish(&mut self, unstamped: &[u8], links: &mut Links, now: Instant) {
        self.report_losses(links, now);
        let (mut stamped, stamp) = (Vec::new(), Some(self.stamp));
        messages::read(unstamped).for_each(|it| Message { stamp, ..it }.put(&mut stamped));
        self.has_lost_messages = self.has_lost_messages || !self.send(&stamped, links, now);
    }

    /// It goes ahead of any later message, so that no subscriber reads past a gap (rule E1).
    pub fn report_losses(&mut self, links: &mut Links, now: Instant) {
        self.has_lost_messages = self.has_lost_messages && !self.send(LOST_MESSAGES, links, now);
    }

    /// Returns false if no link can take them.
    fn send(&mut self, messages: &[u8], links: &mut Links, now: Instant) -> bool {
        let Some(&first) = links.keys().next() else { return false };
        let new = Carrier { node: first, used_at: now, unsent_bytes: 0, end: 0, is_behind: false };
        let carrier = self.carrier.get_or_insert(new);
        let link = links.get_mut(&carrier.node).expect("a carrier ends with its link");
        if carrier.unsent_bytes.min(link.unsent_bytes()) > MAX_BYTES {
            return false;
        }
        wire::put_messages(&mut link.output, messages);
        carrier.unsent_bytes += messages.len();
        (carrier.used_at, carrier.end) = (now, link.total_sent + link.unsent_bytes() as u64);
        true
    }

    /// Call it once the links have sent what they can.
    pub fn review(&mut self, links: &Links) {
        IS_BEHIND.set(self.carrier.as_mut().is_some_and(|carrier| {
            if links[&carrier.node].total_sent >= carrier.end {
                carrier.unsent_bytes = 0;
            }
            carrier.is_behind || carrier.unsent_bytes > BEHIND_BYTES
        }));
    }

    /// Gives up its carrier, if no message or loss is still on its way. `has_heard` says whether a node
    /// has read all that was sent by some time.
    pub fn finish(&mut self, has_heard: impl Fn(NodeId, Instant) -> bool) -> bool {
        self.carrier.take_if(|it| !self.has_lost_messages && has_heard(it.node, it.used_at));
        self.carrier.is_none() && !self.has_lost_messages
    }

    pub fn handle_behind(&mut self, is_behind: bool) {
        self.carrier.iter_mut().for_each(|it| it.is_behind = is_behind);
    }

    pub fn handle_link_down(&mut self, node: NodeId) {
        self.stamp.way += 1;
        if let Some(carrier) = self.carrier.take_if(|it| it.node == node) {
            self.has_lost_messages |= carrier.used_at.elapsed() < 2 * SILENCE;
        }
    }
}
