//! While memory is short, a thread reads only one long request at a time (rule D2). It picks the one
//! that would end first if all were read side by side, as in fair queueing. So shorter requests
//! overtake longer ones, and none starves.
//!
//! The others wait in their sockets. If all were really read at once, they could fill the budget
//! before any had ended. A fast sender's socket also runs empty now and then, so near the end of
//! the budget the thread waits for it. Those waits share one allowance, which bounds what any
//! number of slow senders can cost the rest.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::port::limits::{LONG_FLIGHT_BYTES, LONG_REQUEST_BYTES, LONG_WAIT_BUDGET, READ_BYTES};

/// The `shared_bytes` at which a request would end, and its connection.
pub(crate) type QueuePosition = (u64, usize);

#[derive(Default)]
pub(crate) struct LongRequests {
    /// The connections that wait to be read on.
    waiting: BTreeSet<QueuePosition>,
    /// How much each waiting request would have got so far, if the reads had been shared equally.
    shared_bytes: u64,
    /// The long requests that the node still holds.
    unanswered: Vec<Unanswered>,
    /// The place of the request that was read last, and until when nobody passes it.
    kept: Option<(QueuePosition, Instant)>,
    /// How much longer places may be kept, until the next sweep.
    wait_budget: Duration,
}

struct Unanswered {
    connection: usize,
    /// Of the requests that its turn started.
    sequences: Range<u32>,
    bytes: usize,
}

impl LongRequests {
    /// For a request that begins to wait, and has announced this many more bytes.
    pub fn new_place(&self, connection: usize, missing_bytes: usize) -> QueuePosition {
        (self.shared_bytes + missing_bytes as u64, connection)
    }

    pub fn add(&mut self, place: QueuePosition) {
        self.waiting.insert(place);
    }

    pub fn keep(&mut self, place: QueuePosition, now: Instant) {
        self.kept = Some((place, now + self.wait_budget));
    }

    pub fn renew_wait_budget(&mut self) {
        (self.kept, self.wait_budget) = (None, LONG_WAIT_BUDGET);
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

    /// When the next connection may go on, unless that takes an answer or more input.
    pub fn next_turn(&self, has_plenty: bool, now: Instant) -> Option<Instant> {
        let first = *self.waiting.first()?;
        let flight_bytes = || self.unanswered.iter().map(|it| it.bytes).sum::<usize>();
        match self.kept {
            _ if has_plenty => Some(now),
            _ if flight_bytes() >= LONG_FLIGHT_BYTES => None,
            Some((kept, until)) if first > kept => Some(until),
            _ => Some(now),
        }
    }

    /// The next connection that may go on.
    pub fn next(&mut self, has_plenty: bool, now: Instant) -> Option<QueuePosition> {
        self.next_turn(has_plenty, now).filter(|&at| at <= now)?;
        if let Some((_, until)) = self.kept.take() {
            self.wait_budget = until.saturating_duration_since(now);
        }
        self.shared_bytes += READ_BYTES.div_ceil(self.waiting.len()) as u64;
        self.waiting.pop_first()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_places_share_one_allowance() {
        let (mut requests, start) = (LongRequests::default(), Instant::now());
        let [oldest, second, third] = [0, 1, 2].map(|connection| (0, connection));
        let (half_way, end) = (start + LONG_WAIT_BUDGET / 2, start + LONG_WAIT_BUDGET);
        requests.renew_wait_budget();
        requests.add(second);
        requests.add(third);
        requests.keep(oldest, start);
        assert_eq!(requests.next(false, start), None);
        requests.add(oldest);
        assert_eq!(requests.next(false, half_way), Some(oldest));
        requests.keep(oldest, half_way);
        assert_eq!(requests.next_turn(false, half_way), Some(end));
        assert_eq!(requests.next(false, end), Some(second));
        requests.keep(second, end);
        assert_eq!(requests.next(false, end), Some(third));
    }

    #[test]
    fn a_request_passes_longer_ones_but_a_stream_of_such_starves_none() {
        let (mut requests, now) = (LongRequests::default(), Instant::now());
        (0..400).for_each(|connection| requests.add(requests.new_place(connection, 8_000_000)));
        let passes = (0..100_000).take_while(|_| {
            let short = requests.new_place(400, READ_BYTES);
            requests.add(short);
            requests.next(false, now) == Some(short)
        });
        // Together they get about as much as the uploads have asked for.
        assert!((40_000..50_000).contains(&passes.count()));
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_request_has_its_turn_in_time_to_be_answered() {
        let (mut requests, start) = (LongRequests::default(), Instant::now());
        (0..=400).for_each(|connection| requests.add(requests.new_place(connection, 8_000_000)));
        // Each upload takes 10 ms.
        let mut turns = (0..200).map(|turn| start + Duration::from_millis(10 * turn));
        let has_turn = turns.any(|now| matches!(requests.next(false, now), Some((_, 400))));
        assert!(has_turn, "known bug: it is still unread after 2 s");
    }
}
