//! When a connection's requests arrived. Their time limit runs from then, however long they wait
//! for their turn in the port.
//!
//! Nobody can tell how long input has waited in its sender's socket, so it is not left there. The port
//! reads [`PIPELINE_BYTES`] ahead, and a request has the date of its read. Time spent behind more than
//! that, in requests and replies, does not count: a long pipeline that flows is not waiting.
//!
//! Nor does a wait for the connection's turn make a request older than [`COUNTED_TURN_WAIT`], while
//! the node serves that connection. A refusal takes CPU too, so a node that refused all that it was too
//! busy to start would soon do nothing else (rule P3). The port refuses such a request only in time that
//! the shards do not need it for.

use std::collections::VecDeque;
use std::time::Instant;

use braidstream_node::Refusal;
use braidstream_replication::prefetch::prefetch;

use crate::port::limits::*;

/// The time is noted whenever this much more has moved.
const STEP_BYTES: usize = PIPELINE_BYTES / 16;

#[derive(Default)]
pub(crate) struct Arrivals {
    read_bytes: u64,
    /// The last may still be in the socket.
    runs: VecDeque<Run>,
    /// The times of the steps within the last [`PIPELINE_BYTES`], and the bytes since the latest.
    steps: VecDeque<Instant>,
    moved_bytes: usize,
    /// The time of the step before those. No request counts as older.
    floor: Option<Instant>,
    /// Since when the connection has waited only for its turn, with no refusal or long silence.
    ready_since: Option<Instant>,
    /// Its last turn or answer.
    served_at: Option<Instant>,
    /// While the node's last answer is that it is overloaded, the port refuses what came before this.
    late_before: Option<Instant>,
}

/// Input that came at once.
struct Run {
    end: u64,
    came_at: Instant,
    /// That, or later by the waits that do not count.
    date: Instant,
}

impl Arrivals {
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.runs.as_slices().0.as_ptr());
    }

    /// `is_first` says that no whole request waits before these bytes.
    pub fn note_read(&mut self, bytes: usize, is_first: bool, is_drained: bool, now: Instant) {
        while self.runs.pop_front_if(|run| is_first && run.end <= self.read_bytes).is_some() {}
        self.read_bytes += bytes as u64;
        if is_drained {
            self.note_caught_up();
        }
        self.note_arrived(self.read_bytes, now);
    }

    #[inline]
    fn note_arrived(&mut self, position: u64, now: Instant) {
        match self.runs.back_mut() {
            Some(run) if run.end >= position => {}
            Some(run) if now - run.came_at < NEGLIGIBLE_WAIT => run.end = position,
            _ => self.runs.push_back(Run { end: position, came_at: now, date: now }),
        }
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Counts a request that has started, or replies that were sent.
    #[inline]
    pub fn note_moved(&mut self, bytes: usize, now: Instant) {
        self.moved_bytes += bytes;
        while self.moved_bytes >= STEP_BYTES {
            self.moved_bytes -= STEP_BYTES;
            if self.steps.len() == PIPELINE_BYTES / STEP_BYTES {
                self.floor = self.steps.pop_front();
            }
            self.steps.push_back(now);
        }
    }

    /// Time behind a blocked command, `KEYS` or a flush does not count, since the client asked for that.
    pub fn note_unblocked(&mut self, now: Instant) {
        self.steps.clear();
        self.floor = Some(now);
    }

    /// This much is in the socket, and stays there for lack of memory. Only that has this date, or a
    /// connection that is never empty would pass it on to fresh requests for good.
    pub fn note_left_unread(&mut self, bytes: u64, now: Instant) {
        self.note_arrived(self.read_bytes + bytes, now);
    }

    /// The socket is empty. With TLS, it had more bytes than came of them.
    #[inline]
    pub fn note_caught_up(&mut self) {
        let unread = self.runs.iter_mut().rev().take_while(|run| run.end > self.read_bytes);
        unread.for_each(|run| run.end = self.read_bytes);
    }

    #[inline]
    pub fn note_ready(&mut self, wants_turn: bool, now: Instant) {
        self.ready_since = wants_turn.then(|| self.ready_since.unwrap_or(now));
    }

    /// Takes the wait for this turn off the requests that it has made late.
    #[inline]
    pub fn note_turn(&mut self, now: Instant) {
        self.served_at = Some(now);
        let Some(since) = self.ready_since.take() else { return };
        let Some(oldest) = now.checked_sub(COUNTED_TURN_WAIT) else { return };
        let old = self.runs.iter_mut().take_while(|run| run.date < oldest);
        for run in old.filter(|run| Some(run.date) >= self.late_before) {
            run.date = oldest.min(run.date + (now - since));
        }
    }

    #[inline]
    pub fn note_answer(&mut self, refusal: Option<Refusal>, now: Instant) {
        let before = self.served_at.replace(now);
        self.ready_since
            .take_if(|_| refusal.is_some() || before.is_some_and(|it| now - it > SILENCE));
        self.late_before = match refusal {
            Some(Refusal::Overloaded) => now.checked_sub(PORT_PATIENCE),
            _ => None,
        };
    }

    /// Whether the port refuses a request of this date by itself.
    #[inline]
    pub fn is_late(&self, date: Option<Instant>) -> bool {
        date.is_some() && date < self.late_before
    }

    /// The date of the request that has this much read input behind it.
    #[inline]
    pub fn date(&mut self, bytes_behind: usize) -> Option<Instant> {
        let position = self.read_bytes - bytes_behind as u64;
        while self.runs.pop_front_if(|run| run.end < position).is_some() {}
        self.runs.front().map(|run| run.date).max(self.floor)
    }

    /// Whether the input up to this position has been here for [`OVERDUE`], with all its waits.
    pub fn is_overdue(&self, position: u64, now: Instant) -> bool {
        let run = self.runs.iter().find(|run| run.end >= position);
        run.and_then(|run| Some(run.came_at).max(self.floor)).is_some_and(|it| now - it >= OVERDUE)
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
        arrivals.note_read(10, true, true, at(0));
        arrivals.note_read(10, false, false, at(1));
        arrivals.note_left_unread(20, at(2));
        arrivals.note_read(10, false, false, at(3));
        arrivals.note_read(10, false, true, at(4));
        assert_eq!([30, 29, 10, 0].map(|it| arrivals.date(it)), [0, 1, 2, 2].map(|s| Some(at(s))));
        arrivals.note_caught_up();
        arrivals.note_read(10, true, true, at(6));
        assert_eq!(arrivals.date(0), Some(at(6)));
    }

    #[test]
    fn a_connection_that_is_never_empty_has_no_old_date() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let at = |step| start + Duration::from_millis(100) * step;
        arrivals.note_left_unread(3_000, start);
        for step in 1..50 {
            arrivals.note_read(1_000, true, false, at(step));
            assert_eq!(arrivals.date(0), Some(at(step.saturating_sub(3))));
            arrivals.note_left_unread(3_000, at(step));
        }
    }

    #[test]
    fn the_framing_of_tls_gives_no_later_request_an_old_date() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let later = start + Duration::from_secs(9);
        arrivals.note_left_unread(1_100, start);
        arrivals.note_read(1_000, true, true, start);
        arrivals.note_read(20, true, true, later);
        assert_eq!(arrivals.date(0), Some(later));
    }

    #[test]
    fn only_a_wait_for_a_turn_with_no_refusal_or_stall_in_it_stops_counting() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let age_at_3_s = |ready_at, silence: u64, refusal| {
            let mut arrivals = Arrivals::default();
            arrivals.note_read(10, true, true, start);
            arrivals.note_ready(true, at(ready_at));
            arrivals.note_answer(None, at(1_500 - silence));
            arrivals.note_answer(refusal, at(1_500));
            arrivals.note_ready(true, at(1_500));
            arrivals.note_turn(at(3_000));
            (at(3_000) - arrivals.date(0).unwrap()).as_millis()
        };
        assert_eq!(age_at_3_s(0, 100, None), COUNTED_TURN_WAIT.as_millis());
        assert_eq!(age_at_3_s(1_400, 100, None), 1_400);
        assert_eq!(age_at_3_s(0, 1_000, None), 1_500);
        assert_eq!(age_at_3_s(0, 100, Some(Refusal::Unavailable)), 1_500);
    }

    #[test]
    fn a_wait_counts_only_behind_the_last_2_mib() {
        let start = Instant::now();
        let (mut arrivals, at) = (Arrivals::default(), |s| start + Duration::from_secs(s));
        arrivals.note_read(10, true, true, at(0));
        let dates = [1, 2, 3, 4].map(|second| {
            arrivals.note_moved(PIPELINE_BYTES / 2, at(second));
            arrivals.date(0)
        });
        assert_eq!(dates, [0, 0, 1, 2].map(|s| Some(at(s))));
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn unread_input_keeps_its_date_while_its_sender_refills_the_socket() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let resumed = start + Duration::from_secs(1);
        arrivals.note_left_unread(10, start);
        arrivals.note_read(10, true, true, resumed);
        assert_eq!(arrivals.date(0), Some(start));
        arrivals.note_caught_up();
        arrivals.note_read(10, true, true, resumed + Duration::from_micros(100));
        assert_eq!(arrivals.date(0), Some(start), "known bug: the rest is dated anew");
    }

    #[test]
    fn a_trickle_that_follows_a_burst_is_dated_by_itself() {
        let (mut arrivals, start) = (Arrivals::default(), Instant::now());
        let later = start + Duration::from_millis(1500);
        // Memory is short, and each `WATCH` holds up the next read, so something is always left.
        for now in (0..=150).map(|step| start + Duration::from_millis(10 * step)) {
            arrivals.note_read(100, true, true, now);
            arrivals.note_left_unread(100, now);
        }
        assert!(later - arrivals.date(0).unwrap() < Duration::from_millis(10) + NEGLIGIBLE_WAIT);
    }
}
