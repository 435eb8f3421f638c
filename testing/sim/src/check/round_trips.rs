//! How far apart a link's ends really are, which bounds the windows that they may ask for.

use std::collections::VecDeque;

use braidstream_replication::{MAX_STRETCH, Millis};

/// A link gets one more window for each round trip of this length.
const ROUND_TRIP_PER_WINDOW: Millis = 20;

/// Times one side's pings by its machine's clock.
#[derive(Default)]
pub struct RoundTrips {
    /// A first ping is made at the handshake, and may then wait for room in the socket.
    first_made_at: Option<Millis>,
    unanswered: VecDeque<Millis>,
    shortest: Option<Millis>,
}

impl RoundTrips {
    pub fn note_handshake(&mut self, now: Millis) {
        self.first_made_at = Some(now);
    }

    pub fn note_ping(&mut self, now: Millis) {
        self.unanswered.push_back(self.first_made_at.take().unwrap_or(now));
    }

    pub fn note_pongs(&mut self, count: usize, now: Millis) {
        let trips = self.unanswered.drain(..count).map(|sent_at| now - sent_at);
        self.shortest = trips.chain(self.shortest).min();
    }

    pub fn largest_stretch(&self) -> u64 {
        MAX_STRETCH.min(1 + self.shortest.unwrap_or(0) / ROUND_TRIP_PER_WINDOW)
    }
}
