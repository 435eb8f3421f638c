//! While memory is short, a thread reads on the oldest long request that has input (rule D2).
//!
//! The others wait in their sockets. If all were read side by side, they could fill the budget
//! before any had ended. Nobody waits for a sender: one whose socket is empty is not in the queue.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use crate::port::limits::{LONG_FLIGHT_BYTES, LONG_REQUEST_BYTES};

#[derive(Default)]
pub(crate) struct LongRequests {
    /// The connections that wait to be read on, by when their request first had to.
    waiting: BTreeSet<(Instant, usize)>,
    /// The requests that came from there, and that the node still holds.
    unanswered: Vec<Unanswered>,
}

struct Unanswered {
    connection: usize,
    /// Of the requests that its turn started.
    sequences: Range<u32>,
    bytes: usize,
}

impl LongRequests {
    pub fn add(&mut self, connection: usize, since: Instant) {
        self.waiting.insert((since, connection));
    }

    pub fn note_started(&mut self, connection: usize, sequences: Range<u32>, bytes: usize) {
        if bytes >= LONG_REQUEST_BYTES {
            self.unanswered.push(Unanswered { connection, sequences, bytes });
        }
    }

    pub fn forget_answered(&mut self, awaited_bytes: impl Fn(usize, &Range<u32>) -> usize) {
        self.unanswered.retain_mut(|it| {
            it.bytes = awaited_bytes(it.connection, &it.sequences);
            it.bytes >= LONG_REQUEST_BYTES
        });
    }

    pub fn has_next(&self, has_plenty: bool) -> bool {
        let flight_bytes = || self.unanswered.iter().map(|it| it.bytes).sum::<usize>();
        !self.waiting.is_empty() && (has_plenty || flight_bytes() < LONG_FLIGHT_BYTES)
    }

    /// The next connection that may go on.
    pub fn next(&mut self, has_plenty: bool) -> Option<usize> {
        let (_, connection) = self.has_next(has_plenty).then(|| self.waiting.pop_first())??;
        Some(connection)
    }
}
