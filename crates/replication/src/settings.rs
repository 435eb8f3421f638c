//! Who a replicator is, and the bounds that it works within.

use crate::{Incarnation, Millis, NodeId};

/// Which run of which node a replicator is.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    /// Peers with another value are refused.
    pub cluster: u128,
    /// From [`FIRST_OBSERVER_ID`](crate::FIRST_OBSERVER_ID) up, the replicator is an observer.
    pub node: NodeId,
    /// Must be higher than that of any earlier run of this node, whatever its disk remembers.
    pub incarnation: Incarnation,
    /// From 1 to 65,536.
    pub partitions: usize,
    /// Random bits for the tags of history ids.
    pub random: u64,
}

/// The defaults suit a real network. Tests shrink them to reach the limits with little data.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Unsynced data that a peer may send on one link. On a far link, this window and the next two
    /// are up to [`MAX_STRETCH`](crate::MAX_STRETCH) times as large.
    pub link_window_bytes: u64,
    /// How much of that one stream may hold.
    pub stream_window_bytes: u64,
    /// How much of that may be snapshots, which live changes have to queue behind. A snapshot
    /// takes an eighth of it, and more only on a far link or to outrun its partition's writes.
    pub catch_up_window_bytes: u64,
    /// The bulk that a link sends at a time, until it has measured its line.
    pub first_burst_bytes: u64,
    /// One stream's turn on a link. A stream with a sixteenth of that to send goes first.
    pub batch_bytes: usize,
    /// A frame takes no more batches once it is this long. A longer record is sent in fragments.
    pub frame_bytes: usize,
    /// Committed records that the node keeps in memory for copies that are behind. Observers have
    /// as much again.
    pub retained_bytes: usize,
    /// Unsynced journal at which the node stops admitting changes.
    pub journal_backlog_bytes: usize,
    /// How long a commit notice waits for a batch to travel with.
    pub notice_delay: Millis,
    /// How long committed changes may be gathered, to be applied together. Unless it is 0, call
    /// [`Replicator::apply`](crate::Replicator::apply) before you rely on a state being current.
    pub apply_delay: Millis,
    /// How often a link is pinged when no read needs it.
    pub heartbeat_interval: Millis,
    /// A link that is silent for this long is ended.
    pub silence_limit: Millis,
    /// A snapshot or an open that makes no progress for this long is given up.
    pub stall_limit: Millis,
    /// The pause of an epoch's first handover ends by itself after this long.
    pub pause_limit: Millis,
}

impl Settings {
    /// A stream with no more than this to send goes before the others.
    pub fn small_write_bytes(&self) -> usize {
        self.batch_bytes / 16
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            link_window_bytes: 8 << 20,
            stream_window_bytes: 4 << 20,
            catch_up_window_bytes: 4 << 20,
            first_burst_bytes: 64 << 10,
            batch_bytes: 64 << 10,
            frame_bytes: 256 << 10,
            retained_bytes: 32 << 20,
            journal_backlog_bytes: 64 << 20,
            notice_delay: 25,
            apply_delay: 0,
            heartbeat_interval: 200,
            silence_limit: 3_000,
            stall_limit: 10_000,
            pause_limit: 500,
        }
    }
}
