//! When a lane logs a fence with nothing in doubt (rule G8). That tells every copy which replies the
//! gateway has, and opens the session again on any copy that has forgotten it.

use braidstream_replication::Millis;

use super::Timeouts;

/// Once the replies since the last fence take this much, freeing them is worth a write.
const WORTHWHILE_BYTES: usize = 4 << 10;
/// What a copy keeps for a request beside its reply.
const REQUEST_BYTES: usize = 32;

#[derive(Default)]
pub struct Renewal {
    fenced_at: Millis,
    answered_at: Millis,
    /// The most that the copies may still hold.
    left_bytes: usize,
    /// The router will look at it again.
    pub is_watched: bool,
}

impl Renewal {
    pub fn note_fence(&mut self, sent_at: Millis) {
        (self.fenced_at, self.left_bytes) = (sent_at, 0);
    }

    /// Takes the length of a reply that may have been logged.
    #[inline]
    pub fn note_reply(&mut self, bytes: usize, now: Millis) {
        (self.answered_at, self.left_bytes) = (now, self.left_bytes + REQUEST_BYTES + bytes);
    }

    /// Whether a copy could forget the session before it is asked about a write that is sent now.
    #[inline]
    pub fn is_overdue(&self, now: Millis, timeouts: &Timeouts) -> bool {
        now >= self.fenced_at + timeouts.session
    }

    /// Whether the lane's next rest should be used for it, so that no write has to wait.
    #[inline]
    pub fn is_wanted(&self, timeouts: &Timeouts) -> bool {
        self.left_bytes >= WORTHWHILE_BYTES
            || self.answered_at >= self.fenced_at + timeouts.session / 3 * 2
    }

    pub fn has_rested(&self, now: Millis, timeouts: &Timeouts) -> bool {
        now >= self.answered_at + timeouts.rest
    }
}
