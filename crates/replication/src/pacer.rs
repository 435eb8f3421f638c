//! Keeps the network's queue short, so that pings and small writes do not wait behind bulk (rule S7).
//!
//! Bulk leaves in bursts, each between two pings. The time between their answers is what the burst
//! took on the line, however far away the peer is. A burst begins only once the one before has begun
//! to arrive, so the line stays busy, and at most two are queued.

use std::collections::VecDeque;

use crate::{Millis, Settings};

/// How long a burst should take, or half of the shortest round trip if that is longer. A link that
/// came up behind a queue would keep that queue for good if its bursts took the whole round trip.
const BURST_TIME: Millis = 8;
/// A burst that left slowly still filled a queue if both its pings waited for this many bursts.
const STANDING_QUEUE_BURSTS: u64 = 4;
/// The most that one measurement shrinks a burst by, since a peer's hiccup looks like a slow line.
const MAX_SHRINKAGE: u64 = 8;
/// A packet or two. Less would be mostly headers.
const SMALLEST_BURST_BYTES: u64 = 2 << 10;
/// A peer that leaves more pings than this unanswered is timed by the oldest ones.
const MAX_TIMED_PINGS: usize = 4096;

/// A link's windows grow by their own size for each round trip of this length, up to `MAX_STRETCH` times it.
const ROUND_TRIP_PER_WINDOW: Millis = 20;
/// This bounds the memory that a peer's data can take while the disk is stuck.
pub const MAX_STRETCH: u64 = 4;
/// A link's first pings wait behind the opens of all its streams, which would pass for distance.
const PONGS_TO_JUDGE_DISTANCE: u64 = 8;

/// What a ping says of a burst.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mark {
    Nothing,
    Start,
    End { bytes: u64 },
}

pub(crate) struct Pacer {
    /// The unanswered pings, with when each was sent.
    pings: VecDeque<(Millis, Mark)>,
    last_round_trip: Millis,
    shortest_round_trip: Millis,
    pongs: u64,

    burst_bytes: u64,
    largest_burst: u64,
    /// How much of the open burst has been sent, if one is open.
    sent: Option<u64>,
    awaits_start: bool,
    /// When the latest start was answered, and how long that took.
    started: (Millis, Millis),

    /// The small writes that have passed the bursts since `small_since`, about a round trip ago.
    small_bytes: u64,
    small_since: Millis,
    smallest_reserve: u64,
}

impl Pacer {
    pub fn new(settings: &Settings) -> Self {
        let burst_bytes = settings.first_burst_bytes.max(SMALLEST_BURST_BYTES);
        Self {
            pings: VecDeque::new(),
            last_round_trip: 0,
            shortest_round_trip: Millis::MAX,
            pongs: 0,
            burst_bytes,
            largest_burst: burst_bytes.max(settings.link_window_bytes),
            sent: None,
            awaits_start: false,
            started: (0, 0),
            small_bytes: 0,
            small_since: 0,
            smallest_reserve: 4 * settings.small_write_bytes() as u64,
        }
    }

    pub fn note_ping(&mut self, mark: Mark, now: Millis) {
        match mark {
            Mark::Start => (self.sent, self.awaits_start) = (Some(0), true),
            Mark::End { .. } => self.sent = None,
            Mark::Nothing if self.pings.len() >= MAX_TIMED_PINGS => return,
            Mark::Nothing => {}
        }
        self.pings.push_back((now, mark));
    }

    pub fn note_pong(&mut self, now: Millis) {
        let Some((sent_at, mark)) = self.pings.pop_front() else { return };
        (self.last_round_trip, self.pongs) = (now - sent_at, self.pongs + 1);
        self.shortest_round_trip = self.shortest_round_trip.min(self.last_round_trip);
        if sent_at >= self.small_since {
            (self.small_bytes, self.small_since) = (0, now);
        }
        match mark {
            Mark::Nothing => {}
            Mark::Start => (self.started, self.awaits_start) = ((now, self.last_round_trip), false),
            Mark::End { bytes } => self.resize_bursts(bytes, now),
        }
    }

    /// A burst that took long because there was little to send says little of the line. On a busy
    /// machine any ping may be late, and the bursts would shrink until ordinary writes wait for them.
    fn resize_bursts(&mut self, bytes: u64, now: Millis) {
        let ((started_at, first_trip), last_trip) = (self.started, self.last_round_trip);
        let (took, target) = (now - started_at, BURST_TIME.max(self.shortest_round_trip / 2));
        let left_at_once = (now - last_trip) - (started_at - first_trip) <= target / 2;
        let met_a_queue =
            first_trip.min(last_trip) - self.shortest_round_trip > STANDING_QUEUE_BURSTS * target;
        let fitting = bytes.saturating_mul(target) / took.max(1);
        let resized = match took < target {
            true => fitting.clamp(self.burst_bytes, 2 * self.burst_bytes),
            false if left_at_once => {
                fitting.clamp(self.burst_bytes / MAX_SHRINKAGE, self.burst_bytes)
            }
            false if met_a_queue => fitting.clamp(self.burst_bytes / 2, self.burst_bytes),
            false => self.burst_bytes,
        };
        self.burst_bytes = resized.clamp(SMALLEST_BURST_BYTES, self.stretch() * self.largest_burst);
    }

    /// How long the last ping took, or the oldest unanswered one has taken if that is longer.
    pub fn round_trip(&self, now: Millis) -> Millis {
        self.last_round_trip.max(self.pings.front().map_or(0, |(sent_at, _)| now - sent_at))
    }

    /// The shortest round trip so far, which has the least of any queue in it.
    pub fn distance(&self) -> Option<Millis> {
        Some(self.shortest_round_trip).filter(|&it| it != Millis::MAX)
    }

    /// The [distance](Self::distance), or 0 until enough pings have measured it.
    pub fn settled_distance(&self) -> Millis {
        if self.pongs < PONGS_TO_JUDGE_DISTANCE { 0 } else { self.shortest_round_trip }
    }

    /// What this link's windows are multiplied by. A window passes once in a round trip, so a far
    /// link needs larger ones for the same rate.
    pub fn stretch(&self) -> u64 {
        MAX_STRETCH.min(1 + self.settled_distance() / ROUND_TRIP_PER_WINDOW)
    }

    pub fn burst_bytes(&self) -> u64 {
        self.burst_bytes
    }

    pub fn may_start(&self) -> bool {
        self.sent.is_none() && !self.awaits_start
    }

    /// What is left of the open burst. A message may start while any is.
    pub fn room(&self) -> u64 {
        self.sent.map_or(0, |sent| self.burst_bytes.saturating_sub(sent))
    }

    pub fn charge(&mut self, bytes: u64) {
        self.sent = self.sent.map(|sent| sent + bytes);
    }

    /// The ping that the open burst needs, if it is complete.
    pub fn due_end(&self) -> Option<Mark> {
        self.sent.filter(|&sent| sent >= self.burst_bytes).map(|bytes| Mark::End { bytes })
    }

    /// Small writes can fill a line too. Past a burst's worth in a round trip, they count as bulk.
    pub fn has_room_for_small(&self) -> bool {
        self.small_bytes < self.burst_bytes.max(self.smallest_reserve)
    }

    pub fn charge_small(&mut self, bytes: u64) {
        self.small_bytes += bytes;
    }
}
