//! What keeps a watched transaction from running without its watch.
//!
//! Libraries resend `MULTI` to `EXEC` after an error that says "not applied", and leave out the
//! `WATCH`. So such a transaction answers nil, which tells the application to start again.

use std::collections::{BTreeSet, VecDeque};

use super::client::{Identity, PHPREDIS};
use super::{Failure, Session};
use crate::resp::{Protocol, write};

/// The errors after which a request may be sent again.
const RETRYABLE: [&[u8]; 4] = [b"-MOVED ", b"-TRYAGAIN ", b"-LOADING ", b"-CLUSTERDOWN "];
/// These send `EXEC` on another connection than its `WATCH`, after a move or a lost connection, or
/// let other callers end the watch. No node can know that such an `EXEC` was meant to be guarded.
const UNSAFE_WATCHERS: [&str; 6] =
    ["ioredis", "iovalkey", "Glide", "redis-rs", "node-redis", PHPREDIS];
/// Earlier versions of redis-py go on with a new connection when the watching one is lost or moved.
const FIRST_SAFE_REDIS_PY: (u32, u32) = (8, 2);
const MOVED_SINCE_WATCH: &str =
    "ERR keys have moved since WATCH; start again, after UNWATCH if this repeats";

/// The `WATCH`es that were refused since the last transaction ended.
#[derive(Default)]
pub(super) struct RefusedWatches {
    slots: BTreeSet<Option<u16>>,
}

impl RefusedWatches {
    /// `None` if its keys named no one slot.
    pub fn add(&mut self, slot: Option<u16>) {
        self.slots.insert(slot);
    }

    /// Whether one was meant to guard a transaction on `slot`. A client that was redirected has
    /// gone elsewhere with its own, and the connection's next may be another caller's.
    pub fn concern(&self, slot: Option<u16>) -> bool {
        self.slots.iter().any(|refused| refused.is_none() || slot.is_none() || *refused == slot)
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
        } else if self.must_stay && reply.starts_with(b"-MOVED ") && self.is_routed(sequence) {
            // phpredis hides the refusal, so its `EXEC` is sure to come. Others may never send one,
            // and must then be able to learn where the keys are.
            self.must_stay = self.identity.library == PHPREDIS;
            write::error(&mut safer, MOVED_SINCE_WATCH);
        } else {
            return None;
        }
        Some(safer)
    }

    pub(super) fn check_library_can_watch(&mut self) -> Result<(), Failure> {
        let Some(name) = unsafe_watcher(&self.identity) else { return Ok(()) };
        self.must_stay = true;
        Err(Failure(format!(
            "ERR WATCH is refused, since {name} does not keep a connection for one caller, so \
             EXEC could run unguarded; use a script or SET IFEQ"
        )))
    }
}

fn unsafe_watcher(Identity { library, library_version, .. }: &Identity) -> Option<&'static str> {
    if library.starts_with("redis-py") {
        let mut numbers = library_version.split('.').map(|it| it.parse().ok());
        let version = numbers.next().flatten().zip(numbers.next().flatten());
        return version.is_none_or(|it| it < FIRST_SAFE_REDIS_PY).then_some("redis-py before 8.2");
    }
    UNSAFE_WATCHERS.into_iter().find(|name| library.starts_with(name))
}
