//! The state of one term of leadership. [`crate::leader`] acts on it.

use std::sync::Arc;

use braidstream_cluster::Controller;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::tickets::{Tickets, Turns};
use crate::types::{Ballot, Raft};

pub struct Leader {
    pub ballot: Ballot,
    pub raft: Raft,
    pub since: Instant,
    pub controller: Mutex<Controller>,
    pub has_input: Notify,
    pub tickets: Tickets,
    pub turns: Turns,
    /// When it last committed an entry, or had none to commit.
    pub progressed_at: Mutex<Instant>,
    /// Held while a rebalance is planned.
    pub planning: Arc<tokio::sync::Mutex<()>>,
}
