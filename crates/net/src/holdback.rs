//! Batches sends by holding them back, while the thread goes on (rule I5).
//!
//! A send costs a system call, a packet and the receiver's wake-up, however little it carries. So a
//! socket sends once in a period, and what comes up meanwhile leaves together when the period ends.
//! A quiet socket sends at once. A thread's sockets share their periods, so one timer serves all.

use std::time::{Duration, Instant};

pub struct Holdback {
    period: u64,
    ends: Instant,
    /// A period that nothing has been sent in has no end yet.
    has_begun: bool,
    is_holding: bool,
    now: Instant,
    length: Duration,
}

/// When one socket last sent.
#[derive(Clone, Copy, Default)]
pub struct LastSend(u64);

impl Default for Holdback {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            period: 1,
            ends: now,
            has_begun: false,
            is_holding: false,
            now,
            length: Duration::ZERO,
        }
    }
}

impl Holdback {
    /// Call it before each round of sends, with the length that a new period would have. Returns
    /// whether the sends that were held back may now go.
    pub fn advance(&mut self, now: Instant, length: Duration) -> bool {
        (self.now, self.length) = (now, length);
        let has_ended = self.has_begun && now >= self.ends;
        if has_ended {
            (self.period, self.has_begun, self.is_holding) = (self.period + 1, false, false);
        }
        has_ended
    }

    /// Asks for a socket that has something to send. If it may, that counts as its send.
    pub fn admit(&mut self, last: &mut LastSend) -> bool {
        let may_send = std::mem::replace(&mut last.0, self.period) != self.period;
        if !std::mem::replace(&mut self.has_begun, true) {
            self.ends = self.now + self.length;
        }
        self.is_holding |= !may_send;
        may_send
    }

    /// When to try again, if a send is being held back.
    pub fn release(&self) -> Option<Instant> {
        self.is_holding.then_some(self.ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_socket_sends_at_once_and_a_busy_one_once_in_a_period() {
        let (mut holdback, start) = (Holdback::default(), Instant::now());
        let (at, length) =
            (|micros| start + Duration::from_micros(micros), Duration::from_micros(100));
        let (mut busy, mut quiet) = (LastSend::default(), LastSend::default());
        let sent = (0..250).step_by(10).filter(|&micros| {
            holdback.advance(at(micros), length);
            holdback.admit(&mut busy)
        });
        assert_eq!(sent.collect::<Vec<_>>(), [0, 100, 200]);
        assert_eq!(holdback.release(), Some(at(300)));
        assert!(holdback.admit(&mut quiet));
        assert!(holdback.advance(at(1_000), length));
        assert_eq!(holdback.release(), None);
    }
}
