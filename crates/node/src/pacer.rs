//! Spaces out a busy data thread's turns when its peers are far away.
//!
//! Each turn sends a packet to every peer and client that it has news for. Fewer turns make fewer,
//! larger packets, and a pause of one round trip adds little to a write that waits for several.

use std::time::Duration;

use braidstream_replication::Millis;

const MAX_INTERVAL: Millis = 3;
/// Below this the packets cost little, and one client that waits for each reply is never slowed.
const MIN_REQUESTS_PER_MILLI: u64 = 5;

#[derive(Default)]
pub struct Pacer {
    interval: Millis,
    reviewed_at: Millis,
    requests: u64,
}

impl Pacer {
    /// The least time between the starts of two turns, unless the first left work undone.
    pub fn interval(&self) -> Duration {
        Duration::from_millis(self.interval)
    }

    /// `requests` is a running total. `round_trip` is the nearest peer's, rounded down.
    pub fn review(&mut self, now: Millis, requests: u64, round_trip: Millis) {
        let is_busy = requests - self.requests > (now - self.reviewed_at) * MIN_REQUESTS_PER_MILLI;
        let interval =
            if is_busy && round_trip > 0 { (round_trip + 1).min(MAX_INTERVAL) } else { 0 };
        *self = Self { interval, reviewed_at: now, requests };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_node_with_distant_peers_is_paced() {
        let (mut pacer, mut now, mut total) = (Pacer::default(), 0, 0);
        for (requests, round_trip, millis) in
            [(9_000, 0, 0), (9_000, 1, 2), (9_000, 80, 3), (100, 80, 0), (9_000, 2, 3), (0, 2, 0)]
        {
            (now, total) = (now + 100, total + requests);
            pacer.review(now, total, round_trip);
            assert_eq!(pacer.interval(), Duration::from_millis(millis), "at {now} ms");
        }
    }
}
