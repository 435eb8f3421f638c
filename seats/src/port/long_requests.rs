//! While memory is short, a thread takes one long request at a time (rule D2).
//!
//! The others wait in their sockets. If all were read side by side, they could fill the budget
//! before any had ended.

use std::collections::VecDeque;
use std::time::Instant;

use crate::port::limits::{ANSWER_TIME, LONG_READ_TIME};

#[derive(Default)]
pub(crate) struct LongRequests {
    /// The connections that wait to be read on.
    waiting: VecDeque<usize>,
    /// The one whose turn it is, and until when.
    current: Option<(usize, Instant)>,
}

/// How far a connection has got with its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Reading,
    /// The node holds the request until it answers.
    Unanswered,
    Done,
}

impl LongRequests {
    pub fn add(&mut self, index: usize) {
        self.waiting.push_back(index);
    }

    /// When a slow sender must make way.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.current.map(|(_, until)| until).filter(|&it| it > now && !self.waiting.is_empty())
    }

    /// Ends the turn if that is due, and returns whose it was.
    pub fn end_turn(
        &mut self,
        now: Instant,
        progress: impl FnOnce(usize) -> Progress,
    ) -> Option<usize> {
        let ended = self.current.take_if(|(index, until)| match progress(*index) {
            Progress::Reading => now >= *until,
            // A pipeline may never run out of requests.
            Progress::Unanswered => now >= *until + ANSWER_TIME,
            Progress::Done => true,
        });
        ended.map(|(index, _)| index)
    }

    /// The next connection that may go on, and whether it has the turn. With plenty, all may.
    pub fn next(&mut self, now: Instant, has_plenty: bool) -> Option<(usize, bool)> {
        let has_turn = self.current.is_none();
        let index = self.waiting.pop_front_if(|_| has_turn || has_plenty)?;
        self.current.get_or_insert((index, now + LONG_READ_TIME));
        Some((index, has_turn))
    }
}
