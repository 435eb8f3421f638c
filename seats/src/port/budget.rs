//! The memory that all of a node's clients may take together (rule D2).

use std::sync::atomic::{AtomicUsize, Ordering};

/// Shared by the port's threads, and by the gateways' links.
pub(crate) struct Budget {
    limit: usize,
    /// What connections hold, and what their open requests are expected to bring.
    charged: AtomicUsize,
}

impl Budget {
    /// It is the gap between the ceiling, where writes stop, and what a process may ever hold.
    pub fn new(memory_limit: u64) -> Self {
        Self { limit: (128 << 20) + (memory_limit / 20) as usize, charged: AtomicUsize::new(0) }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Replaces one connection's charge.
    pub fn charge(&self, old: usize, new: usize) {
        if old != new {
            self.charged.fetch_add(new.wrapping_sub(old), Ordering::Relaxed);
        }
    }

    /// What one connection may have outstanding. Only the last quarter is rationed, in equal shares.
    pub fn ration(&self, connections: impl FnOnce() -> usize) -> Option<usize> {
        self.is_short().then(|| (self.limit / 4 / connections().max(1)).max(1))
    }

    /// Whether the last quarter is in use.
    pub fn is_short(&self) -> bool {
        self.charged.load(Ordering::Relaxed) > self.limit - self.limit / 4
    }

    /// Whether memory may be used for what is merely useful. That never brings on rations.
    pub fn has_plenty(&self) -> bool {
        self.charged.load(Ordering::Relaxed) < self.limit / 2
    }

    /// Whether a thread whose connections hold this much must close one.
    pub fn is_overdrawn_by(&self, held: usize, threads: usize) -> bool {
        held > self.limit / threads && self.charged.load(Ordering::Relaxed) > self.limit
    }
}
