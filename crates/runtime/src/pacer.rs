//! Spaces out a busy data thread's turns.
//!
//! Each turn sends a packet to every peer and client that it has news for, and wakes their threads.
//! Fewer turns make fewer, larger packets. Slow networks tend to be those whose packets cost the
//! most CPU, so they get the longest pauses.

use std::time::Duration;

use braidstream_replication::Millis;

/// Loopback and a plain data centre network are well below this.
const DISTANT: Duration = Duration::from_micros(500);
/// Among near peers the interval grows with the load, by this for each request a millisecond. So
/// it stays small beside the latency of clients that wait for each reply.
const NEAR_STEP: Duration = Duration::from_micros(5);
const MAX_NEAR_INTERVAL: Duration = Duration::from_micros(750);
const INTERVAL: Duration = Duration::from_millis(3);
/// A larger cluster has more clients, so each turn sends more packets. Its interval is doubled.
const MANY_PEERS: usize = 20;
/// Below this the packets cost little, and one client that waits for each reply is never slowed.
const MIN_REQUESTS_PER_MILLI: u64 = 5;

#[derive(Default)]
pub struct Pacer {
    interval: Duration,
    reviewed_at: Millis,
    requests: u64,
}

impl Pacer {
    /// The least time between the starts of two turns, unless the first left work undone.
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// `requests` is a running total, and `round_trips` has each link's least.
    pub fn review(&mut self, now: Millis, requests: u64, round_trips: &[Duration]) {
        let per_milli = (requests - self.requests) / (now - self.reviewed_at).max(1);
        let distant = round_trips.iter().filter(|&&round_trip| round_trip >= DISTANT).count();
        let interval = if per_milli < MIN_REQUESTS_PER_MILLI {
            Duration::ZERO
        } else if distant * 2 <= round_trips.len() {
            (NEAR_STEP * per_milli as u32).min(MAX_NEAR_INTERVAL)
        } else if distant < MANY_PEERS {
            INTERVAL
        } else {
            2 * INTERVAL
        };
        *self = Self { interval, reviewed_at: now, requests };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_node_is_paced_by_its_load_and_its_peers_distance() {
        let (mut pacer, mut now, mut total) = (Pacer::default(), 0, 0);
        for (requests, near, far, micros) in [
            (100, 7, 0, 0),
            (1_000, 0, 0, 50),
            (9_000, 7, 1, 450),
            (90_000, 7, 0, 750),
            (9_000, 1, 6, 3_000),
            (100, 0, 7, 0),
            (9_000, 2, 45, 6_000),
            (0, 2, 45, 0),
        ] {
            (now, total) = (now + 100, total + requests);
            pacer.review(now, total, &[vec![DISTANT / 10; near], vec![DISTANT * 2; far]].concat());
            assert_eq!(pacer.interval(), Duration::from_micros(micros), "at {now} ms");
        }
    }
}
