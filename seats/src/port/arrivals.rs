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
}

impl Arrivals {
    /// `is_first` says that no whole request waits before these bytes.
    pub fn note_read(&mut self, bytes: usize, is_first: bool, now: Instant) {
        self.note_moved(bytes);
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
    /// only when the requests that were read have run out too.
    pub fn note_left(&mut self, in_socket: bool, in_buffer: bool, now: Instant) {
        self.backlog = match self.backlog {
            None => in_socket.then_some(UnreadInput { since: now, moved_bytes: 0 }),
            backlog => backlog.filter(|_| in_socket || in_buffer),
        };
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
        arrivals.note_left(false, true, at(0));
        arrivals.note_read(10, false, at(1));
        arrivals.note_left(true, true, at(2));
        arrivals.note_read(10, false, at(3));
        arrivals.note_left(false, true, at(3));
        arrivals.note_read(10, false, at(4));
        assert_eq!([30, 29, 10, 0].map(|it| arrivals.date(it)), [0, 1, 2, 2].map(|s| Some(at(s))));
        arrivals.note_left(false, false, at(5));
        arrivals.note_read(10, true, at(6));
        assert_eq!(arrivals.date(0), Some(at(6)));
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_backlog_outlasts_the_moment_in_which_its_sender_refills_the_socket() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let resumed = start + Duration::from_secs(1);
        arrivals.note_left(true, true, start);
        arrivals.note_read(10, true, resumed);
        assert_eq!(arrivals.date(0), Some(start));
        arrivals.note_left(false, false, resumed);
        arrivals.note_read(10, true, resumed + Duration::from_micros(100));
        assert_eq!(arrivals.date(0), Some(start), "known bug: the rest is dated anew");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_trickle_that_follows_a_burst_is_dated_by_itself() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let later = start + Duration::from_millis(1500);
        // Each `WATCH` holds up the next read, so something is always left.
        for now in (0..=150).map(|step| start + Duration::from_millis(10 * step)) {
            arrivals.note_read(100, true, now);
            arrivals.note_left(true, false, now);
        }
        let age = later - arrivals.date(0).unwrap();
        assert!(age < Duration::from_secs(1), "known bug: a new request is {age:?} old");
    }
}
