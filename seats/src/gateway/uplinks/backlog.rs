//! The messages that a gateway thread's clients have published, and its links have yet to send.

use std::cell::Cell;
use std::collections::BTreeMap;

use braidstream_replication::NodeId;

use super::Links;

/// Past this, publishers wait. It is small, since requests to that node queue behind the messages.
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

#[derive(Default)]
pub struct Backlog(BTreeMap<NodeId, Unsent>);

#[derive(Default)]
struct Unsent {
    /// Since the link last had none.
    bytes: usize,
    /// The count of sent bytes at which the last has left.
    end: u64,
}

impl Backlog {
    /// Has `put` append messages to a link's output. Returns false if they are lost instead.
    pub fn send(
        &mut self,
        node: NodeId,
        links: &mut Links,
        put: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let Some(link) = links.get_mut(&node) else { return false };
        let (unsent, before) = (self.0.entry(node).or_default(), link.unsent_bytes());
        if unsent.bytes.min(before) > MAX_BYTES {
            return false;
        }
        put(&mut link.output);
        unsent.bytes += link.unsent_bytes() - before;
        unsent.end = link.total_sent + link.unsent_bytes() as u64;
        true
    }

    /// Call it once the links have sent what they can.
    pub fn review(&mut self, links: &Links) {
        self.0.retain(|node, it| links.get(node).is_some_and(|link| link.total_sent < it.end));
        IS_BEHIND.set(self.0.values().any(|it| it.bytes > BEHIND_BYTES));
    }
}
