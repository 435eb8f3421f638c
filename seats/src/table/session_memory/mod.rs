//! Keeps the [sessions](super::sessions) of all of a node's tables within one bound, and frees them
//! with no further write (rule G8).
//!
//! Sessions and their replies have a pool each, so that long replies push out no session. From half
//! full, a pool keeps what is unused for ever less time. From three quarters, a table may grow only
//! to its even share of the last quarter.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::table::Table;
use crate::table::sessions::{Sessions, Visits};

/// An unused session lasts this long. A gateway renews its own well before.
pub const SESSION_LIFETIME: Visits = 90;
/// By now a gateway has given up the requests.
const REPLY_LIFETIME: Visits = 20;
/// A failover takes less, so a crowded pool spares this much.
const SHORTEST_LIFETIME: Visits = 3;

/// One node's. The default has no bound.
pub struct SessionMemory {
    sessions: Pool,
    replies: Pool,
}

struct Pool {
    held: AtomicUsize,
    quarter: usize,
    /// What each table may hold, whatever the others do.
    share: usize,
}

impl Default for SessionMemory {
    fn default() -> Self {
        Self::new(u64::MAX, 1)
    }
}

impl SessionMemory {
    /// Sessions get a quarter of the node's memory limit, and their replies an eighth.
    pub fn new(memory_limit: u64, partitions: usize) -> Self {
        let pool = |bytes: u64| {
            let quarter = (bytes / 4) as usize;
            Pool { held: 0.into(), quarter, share: quarter / partitions }
        };
        Self { sessions: pool(memory_limit / 4), replies: pool(memory_limit / 8) }
    }
}

impl Pool {
    fn lifetime(&self, usual: Visits) -> Visits {
        let room = (3 * self.quarter).saturating_sub(self.held.load(Relaxed)).min(self.quarter);
        let part = room as f64 / self.quarter.max(1) as f64;
        SHORTEST_LIFETIME.max((f64::from(usual) * part) as Visits)
    }

    /// The most that a table may hold, which has been charged so much.
    fn allowance(&self, charged: usize) -> usize {
        let room = (3 * self.quarter).saturating_sub(self.held.load(Relaxed));
        self.share.max(charged + room)
    }

    /// All shards write the counter, so it is told only of a change that matters.
    #[inline]
    fn is_stale(&self, charged: usize, bytes: usize) -> bool {
        bytes.abs_diff(charged) > charged / 8 + (self.share / 4).min(512)
    }

    fn charge(&self, charged: &mut usize, bytes: usize) {
        self.held.fetch_add(bytes.wrapping_sub(std::mem::replace(charged, bytes)), Relaxed);
    }
}

/// What one table has been charged.
#[derive(Default)]
pub struct Charge {
    memory: Arc<SessionMemory>,
    session_bytes: usize,
    reply_bytes: usize,
}

impl Charge {
    /// For another table of the same node.
    pub fn sibling(&self) -> Self {
        Self { memory: self.memory.clone(), session_bytes: 0, reply_bytes: 0 }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.sessions.charge(&mut self.session_bytes, 0);
        self.memory.replies.charge(&mut self.reply_bytes, 0);
    }
}

impl Table {
    /// Its successors use the same.
    pub fn keep_sessions_in(&mut self, memory: Arc<SessionMemory>) {
        self.session_charge = Charge { memory, session_bytes: 0, reply_bytes: 0 };
        self.charge_sessions();
    }

    /// What its sessions take, with their replies.
    #[inline]
    pub fn session_bytes(&self) -> usize {
        self.sum_sessions(|it| it.own_bytes() + it.reply_bytes())
    }

    /// Call it about once a second. It counts calls, so a process that was paused forgets nothing.
    /// Returns whether it had any.
    pub fn age_sessions(&mut self) -> bool {
        if self.session_bytes() + self.session_charge.session_bytes == 0 {
            return false;
        }
        let SessionMemory { sessions, replies } = &*self.session_charge.memory;
        let lifetimes = (sessions.lifetime(SESSION_LIFETIME), replies.lifetime(REPLY_LIFETIME));
        self.each_sessions().for_each(|it| it.age(lifetimes));
        self.settle_charge();
        true
    }

    /// Call it when its sessions may have grown. They give up what has no room.
    #[inline]
    pub(super) fn charge_sessions(&mut self) {
        let Charge { memory, session_bytes, reply_bytes } = &self.session_charge;
        if memory.sessions.is_stale(*session_bytes, self.sum_sessions(Sessions::own_bytes))
            || memory.replies.is_stale(*reply_bytes, self.sum_sessions(Sessions::reply_bytes))
        {
            self.settle_charge();
        }
    }

    fn settle_charge(&mut self) {
        let Charge { memory, session_bytes, reply_bytes } = &self.session_charge;
        let (own, replies) =
            (memory.sessions.allowance(*session_bytes), memory.replies.allowance(*reply_bytes));
        let copies = self.each_sessions().count();
        if self.sum_sessions(Sessions::own_bytes) > own {
            self.each_sessions().for_each(|it| it.forget_down_to(own / copies));
        }
        if self.sum_sessions(Sessions::reply_bytes) > replies {
            self.each_sessions().for_each(|it| it.drop_replies_down_to(replies / copies));
        }
        let held = [Sessions::own_bytes, Sessions::reply_bytes].map(|it| self.sum_sessions(it));
        let Charge { memory, session_bytes, reply_bytes } = &mut self.session_charge;
        if held != [*session_bytes, *reply_bytes] {
            memory.sessions.charge(session_bytes, held[0]);
            memory.replies.charge(reply_bytes, held[1]);
        }
    }

    /// The committed ones, and at an active also those with the staged records.
    fn each_sessions(&mut self) -> impl Iterator<Item = &mut Sessions> {
        std::iter::once(&mut self.metadata.sessions).chain(self.pending.sessions.as_deref_mut())
    }

    #[inline]
    fn sum_sessions(&self, bytes: impl Fn(&Sessions) -> usize) -> usize {
        bytes(&self.metadata.sessions) + self.pending.sessions.as_deref().map_or(0, bytes)
    }
}

#[cfg(test)]
mod tests;
