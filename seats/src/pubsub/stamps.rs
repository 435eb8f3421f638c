//! Keeps a gateway's messages in order when it sends them through another node (rule E2).
//!
//! The node that it has lost may still hold earlier ones, and pass them on at any time. Only the
//! process of a subscriber sees both, so that is where a late one is found.

use std::collections::HashMap;

/// Beyond this many publishers, all are forgotten. Each start of a gateway adds a few.
const MAX_PUBLISHERS: usize = 1 << 16;

/// A publisher's messages with the same stamp take the same way.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Stands for one thread of a gateway.
    pub publisher: u64,
    pub lost_links: u64,
}

/// The most lost links that each publisher's stamps have shown.
#[derive(Default)]
pub struct NewestStamps(HashMap<u64, u64>);

impl NewestStamps {
    /// Returns whether a newer stamp has come before it.
    pub fn note(&mut self, Stamp { publisher, lost_links }: Stamp) -> bool {
        if self.0.len() > MAX_PUBLISHERS {
            self.0.clear();
        }
        let newest = self.0.entry(publisher).or_default();
        *newest = lost_links.max(*newest);
        lost_links < *newest
    }
}
