//! Some libraries fetch the slot map only after a `MOVED`, and a dead node sends none. After a
//! failover, they are reminded with one that points back at the node that they asked.

use std::time::{Duration, Instant};

const BLIND_LIBRARIES: [&str; 3] = ["go-redis", "node-redis", "redis-rs"];
/// One is not enough: the library may ask the dead node for the map, or one that is behind.
const REMINDERS: u32 = 6;
/// Doubles after each reminder.
const FIRST_GAP: Duration = Duration::from_millis(250);

pub(super) struct Reminders {
    failovers_seen: u64,
    sent: u32,
    due: Instant,
}

impl Reminders {
    pub fn new(failovers: u64, now: Instant) -> Self {
        Self { failovers_seen: failovers, sent: REMINDERS, due: now }
    }

    /// Whether to send one now. If so, it counts as sent.
    pub fn take_due(&mut self, failovers: u64, library: &str, now: Instant) -> bool {
        if failovers != self.failovers_seen {
            *self = Self::new(failovers, now);
            if BLIND_LIBRARIES.iter().any(|name| library.starts_with(name)) {
                self.sent = 0;
            }
        }
        let is_due = self.sent < REMINDERS && now >= self.due;
        if is_due {
            self.due = now + FIRST_GAP * (1 << self.sent);
            self.sent += 1;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reminders_back_off_and_end() {
        let start = Instant::now();
        let mut reminders = Reminders::new(0, start);
        let is_due =
            |ms: &u64| reminders.take_due(1, "redis-rs", start + Duration::from_millis(*ms));
        let times: Vec<_> = (0..100_000).filter(is_due).collect();
        assert_eq!(times, [0, 250, 750, 1750, 3750, 7750]);
    }
}
