//! What a stop owes one client: time to read its replies, and word of where its keys have gone (rule W10).

use std::sync::Arc;
use std::time::Instant;

use crate::port::limits::{READ_TIME, RECENT_USE};

/// Whether closing the socket could cost the client the reply to a write.
#[derive(Default)]
pub(crate) struct UnreadReplies {
    /// Such a reply has come since the output was last empty.
    is_in_output: bool,
    /// The last sign that the client had yet to read one.
    seen_at: Option<Instant>,
}

impl UnreadReplies {
    #[inline]
    pub fn note_write(&mut self) {
        self.is_in_output = true;
    }

    #[inline]
    pub fn note_sent(&mut self, is_flushed: bool, now: Instant) {
        if self.is_in_output {
            (self.is_in_output, self.seen_at) = (!is_flushed, Some(now));
        }
    }

    /// A client that still sends has not read as far as the end.
    pub fn note_late_input(&mut self, now: Instant) {
        if self.may_remain(now) {
            self.seen_at = Some(now);
        }
    }

    pub fn may_remain(&self, now: Instant) -> bool {
        self.seen_at.is_some_and(|at| now - at < READ_TIME)
    }
}

/// Counts the cluster libraries that would send their next request to this node.
#[derive(Default)]
pub(crate) struct Regulars(Arc<()>);

impl Regulars {
    pub fn count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

/// A connection's place among the [`Regulars`], with when it was last served.
#[derive(Default)]
pub(crate) struct Regular(Option<(Instant, Arc<()>)>);

impl Regular {
    #[inline]
    pub fn note_served(&mut self, at: Instant, all: &Regulars) {
        self.0.get_or_insert_with(|| (at, all.0.clone())).0 = at;
    }

    pub fn leave(&mut self) {
        self.0 = None;
    }

    pub fn leave_if_quiet(&mut self, now: Instant) {
        self.0.take_if(|it| now - it.0 >= RECENT_USE);
    }
}
