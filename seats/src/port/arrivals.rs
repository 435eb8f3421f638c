//! When a connection's requests arrived. Their time limit runs from then, however long they wait
//! for their turn in the port.
//!
//! Input is read ahead, so that its date is known. A guess would be too old for a client that sends a
//! request for each reply: its new requests would be refused, as fast as it could replace them.

use std::collections::VecDeque;
use std::time::Instant;

use crate::port::limits::{BACKLOG_BYTES, NEGLIGIBLE_WAIT};

#[derive(Default)]
pub(crate) struct Arrivals {
    read_bytes: u64,
    /// Where each run of the input ends, and when it came.
    runs: VecDeque<(u64, Instant)>,
    backlog: Option<UnreadInput>,
}

/// Input that could not be read ahead. It counts as having arrived when its wait began, or each
/// window of a long pipeline would be given the whole time limit afresh.
#[derive(Clone, Copy)]
struct UnreadInput {
    since: Instant,
    /// Read and written since then.
    moved_bytes: usize,
    /// When the input first ran out, unless more has since been left in the socket.
    drained_at: Option<Instant>,
}

impl Arrivals {
    /// `is_first` says that no whole request waits before these bytes.
    pub fn note_read(&mut self, bytes: usize, is_first: bool, now: Instant) {
        self.note_moved(bytes);
        self.backlog.take_if(|it| it.drained_at.is_some_and(|at| now - at >= NEGLIGIBLE_WAIT));
        self.read_bytes += bytes as u64;
        if is_first {
            self.runs.clear();
        }
        let date = self.backlog.map_or(now, |backlog| backlog.since);
        match self.runs.back_mut() {
            Some((end, began)) if date - *began < NEGLIGIBLE_WAIT => *end = self.read_bytes,
            _ => self.runs.push_back((self.read_bytes, date)),
        }
    }

    /// A long pipeline that flows is not waiting, though its input never runs out.
    pub fn note_moved(&mut self, bytes: usize) {
        self.backlog.take_if(|backlog| {
            backlog.moved_bytes += bytes;
            backlog.moved_bytes >= BACKLOG_BYTES
        });
    }

    /// A backlog begins with input that is left in the socket. Its sender may be blocked, so it ends
    /// only when the requests that were read have run out too, and TCP has had a moment to bring
    /// more. A client that has every reply may begin anew at once, so then it ends at once.
    pub fn note_left(&mut self, in_socket: bool, in_buffer: bool, is_idle: bool, now: Instant) {
        if in_socket {
            let new = UnreadInput { since: now, moved_bytes: 0, drained_at: None };
            self.backlog.get_or_insert(new).drained_at = None;
        } else if !in_buffer && let Some(backlog) = &mut self.backlog {
            backlog.drained_at.get_or_insert(now);
            self.backlog.take_if(|_| is_idle);
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    /// The date of the request that has this much read input behind it.
    #[inline]
    pub fn date(&mut self, bytes_behind: usize) -> Option<Instant> {
        let position = self.read_bytes - bytes_behind as u64;
        while self.runs.pop_front_if(|(end, _)| *end < position).is_some() {}
        self.runs.front().map(|&(_, date)| date)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn input_has_the_date_of_its_read_unless_it_was_left_in_the_socket() {
        let start = Instant::now();
        let (mut arrivals, at) = (Arrivals::default(), |s| start + Duration::from_secs(s));
        arrivals.note_read(10, true, at(0));
        arrivals.note_left(false, true, false, at(0));
        arrivals.note_read(10, false, at(1));
        arrivals.note_left(true, true, false, at(2));
        arrivals.note_read(10, false, at(3));
        arrivals.note_left(false, true, false, at(3));
        arrivals.note_read(10, false, at(4));
        assert_eq!([30, 29, 10, 0].map(|it| arrivals.date(it)), [0, 1, 2, 2].map(|s| Some(at(s))));
        arrivals.note_left(false, false, false, at(5));
        arrivals.note_read(10, true, at(6));
        assert_eq!(arrivals.date(0), Some(at(6)));
    }

    /// Whether reads this many milliseconds after a backlog ran out have its date.
    fn inherit<const N: usize>(is_idle: bool, delays: [u64; N]) -> [bool; N] {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let resumed = start + Duration::from_secs(1);
        arrivals.note_left(true, true, false, start);
        arrivals.note_read(10, true, resumed);
        arrivals.note_left(false, false, is_idle, resumed);
        delays.map(|delay| {
            let now = resumed + Duration::from_millis(delay);
            arrivals.note_read(10, true, now);
            arrivals.note_left(false, false, false, now);
            arrivals.date(0) == Some(start)
        })
    }

    #[test]
    fn a_backlog_outlasts_the_moment_in_which_its_sender_refills_the_socket() {
        assert_eq!(inherit(false, [0, 20, 30]), [true, true, false]);
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_backlog_outlasts_a_long_round_trip() {
        assert_eq!(inherit(false, [80]), [true], "known bug: the rest is dated anew");
    }

    #[test]
    fn a_client_that_has_every_reply_begins_anew() {
        assert_eq!(inherit(true, [0]), [false]);
    }
}
