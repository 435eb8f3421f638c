//! What keeps a watched transaction from running without its watch.
//!
//! Libraries resend `MULTI` to `EXEC` after an error that says "not applied", and leave out the
//! `WATCH`. So such a transaction answers nil, which tells the application to start again.

use std::collections::{BTreeSet, VecDeque};

use super::Session;
use crate::resp::{Protocol, write};

const MOVED: &[u8] = b"-MOVED ";
/// The errors after which a request may be sent again.
const RETRYABLE: [&[u8]; 4] = [MOVED, b"-TRYAGAIN ", b"-LOADING ", b"-CLUSTERDOWN "];
/// These follow a `MOVED` while they watch, and then send the `EXEC` to the new node too.
const ROAMING_LIBRARIES: [&str; 2] = ["ioredis", "iovalkey"];
const WATCH_LEFT_BEHIND: &str =
    "ERR keys have moved while some were watched; start again from WATCH";

/// The slots of the `WATCH`es that were refused since the last transaction ended.
#[derive(Default)]
pub(super) struct RefusedWatches(BTreeSet<Option<u16>>);

impl RefusedWatches {
    /// `None` if its keys named no one slot.
    pub fn add(&mut self, slot: Option<u16>) {
        self.0.insert(slot);
    }

    /// Whether one was meant to guard a transaction on `slot`. A client that was redirected has
    /// gone elsewhere with its own, and the connection's next may be another caller's.
    pub fn concern(&self, slot: Option<u16>) -> bool {
        self.0.iter().any(|refused| refused.is_none() || slot.is_none() || *refused == slot)
    }
}

/// The watched `EXEC`s that the node has yet to answer, by sequence number.
#[derive(Default)]
pub(super) struct WatchedExecs(VecDeque<(u32, Protocol)>);

impl WatchedExecs {
    pub fn add(&mut self, sequence: u32, protocol: Protocol) {
        self.0.push_back((sequence, protocol));
    }

    fn take(&mut self, sequence: u32) -> Option<Protocol> {
        self.0.remove(self.0.iter().position(|it| it.0 == sequence)?).map(|it| it.1)
    }
}

impl Session {
    /// What to send in place of a reply after which the client would go on without its watch.
    pub fn safer_reply(&mut self, sequence: u32, reply: &[u8]) -> Option<Vec<u8>> {
        let mut safer = Vec::new();
        if let Some(protocol) = self.watched_execs.take(sequence) {
            RETRYABLE.iter().find(|code| reply.starts_with(code))?;
            write::null_array(&mut safer, protocol);
        } else if self.is_watching
            && reply.starts_with(MOVED)
            && !self.is_gathering(sequence)
            && ROAMING_LIBRARIES.iter().any(|name| self.identity.library.starts_with(name))
        {
            // Only once, or the library would never learn where the keys are.
            self.is_watching = false;
            self.refused_watches.add(None);
            write::error(&mut safer, WATCH_LEFT_BEHIND);
        } else {
            return None;
        }
        Some(safer)
    }
}
