//! Whether a node's incarnations have all shared one boot record (F9).
//!
//! A process that ran as the same node without that record, perhaps on another machine, may have
//! acknowledged writes that this machine has never seen. But it had to register in the map first. So
//! nothing is missing if each process here registered directly after another process here.

use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use crate::{LineageId, Map};

const MAX_TOKENS: usize = 16;

/// A line of processes, each of which registered in the place of the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The token of the first.
    origin: u64,
    lineage: Option<LineageId>,
    /// The last that is known to have registered, and then those that asked to replace one of these.
    tokens: Vec<u64>,
}

impl Succession {
    /// The process with `token` is about to ask to replace the incarnation in `map`. Save the result
    /// first, since the request may take effect after that process has died.
    pub fn prepare(&mut self, map: &Map, node: NodeId, token: u64) {
        // A recovery may have lost the last registrations.
        if self.lineage != lineage_of(map) {
            self.tokens.clear();
        }
        let Some(replaced) = map.member(node).map(|it| it.token).filter(|&it| it != token) else {
            return;
        };
        // An earlier request can no longer succeed, unless it named the same incarnation.
        self.tokens.retain(|&it| it != token);
        if self.tokens.contains(&replaced) {
            self.tokens.push(token);
        }
        if self.tokens.len() > MAX_TOKENS {
            self.tokens.remove(1);
        }
    }

    /// `map` names the process with `token`. Unless that has joined the line, it begins a new one.
    pub fn confirm(&mut self, map: &Map, token: u64) {
        let origin = if self.tokens.contains(&token) { self.origin } else { token };
        *self = Self { origin, lineage: lineage_of(map), tokens: vec![token] };
    }

    /// Names the line. It stays the same for as long as no other process comes between.
    pub fn origin(&self) -> u64 {
        self.origin
    }
}

fn lineage_of(map: &Map) -> Option<LineageId> {
    map.lineage().map(|it| it.id)
}
