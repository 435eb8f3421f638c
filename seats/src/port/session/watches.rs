//! What keeps a watched transaction from running without its watch.
//!
//! Libraries resend `MULTI` to `EXEC` after an error that says "not applied", and leave out the
//! `WATCH`. So such a transaction answers nil, which tells the application to start again.

use std::collections::{BTreeSet, VecDeque};

use crate::resp::{Protocol, write};

/// The errors after which a request may be sent again.
const RETRYABLE: [&[u8]; 4] = [b"-MOVED ", b"-TRYAGAIN ", b"-LOADING ", b"-CLUSTERDOWN "];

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
pub(crate) struct WatchedExecs(VecDeque<(u32, Protocol)>);

impl WatchedExecs {
    pub(super) fn add(&mut self, sequence: u32, protocol: Protocol) {
        self.0.push_back((sequence, protocol));
    }

    /// The nil that takes this reply's place, if it would invite a resend of one of them.
    pub fn replacement(&mut self, sequence: u32, reply: &[u8]) -> Option<Vec<u8>> {
        let (_, protocol) = self.0.remove(self.0.iter().position(|it| it.0 == sequence)?)?;
        RETRYABLE.iter().any(|code| reply.starts_with(code)).then(|| {
            let mut nil = Vec::new();
            write::null_array(&mut nil, protocol);
            nil
        })
    }
}
