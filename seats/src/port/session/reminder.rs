//! Some libraries fetch the slot map only after a `MOVED`, and a dead node sends none. After a
//! failover, they are reminded with one that points back at the node that they asked.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::port::shared::lock;

const BLIND_LIBRARIES: [&str; 3] = ["go-redis", "node-redis", "redis-rs"];
/// One is not enough: the library may ask the dead node for the map, or one that is behind.
const REMINDERS: u32 = 6;
/// Doubles after each reminder.
const FIRST_GAP: Duration = Duration::from_millis(250);
/// Longer than go-redis takes to try a command again.
const HOST_GAP: Duration = Duration::from_millis(100);

/// When each host that runs go-redis was last reminded.
///
/// That library closes a connection that points it back, and tries again on the next in its pool,
/// three times at most. If each of those had a reminder too, the application would get the fourth.
#[derive(Default)]
pub(crate) struct RemindedHosts(Mutex<HashMap<IpAddr, Instant>>);

impl RemindedHosts {
    pub fn admit(&self, host: IpAddr, now: Instant) -> bool {
        let mut hosts = lock(&self.0);
        let is_recent = |at: &Instant| now < *at + HOST_GAP;
        if hosts.get(&host).is_some_and(is_recent) {
            return false;
        }
        hosts.retain(|_, at| is_recent(at));
        hosts.insert(host, now);
        true
    }
}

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
    pub fn take_due(
        &mut self,
        failovers: u64,
        library: &str,
        now: Instant,
        admit_host: impl FnOnce() -> bool,
    ) -> bool {
        if failovers != self.failovers_seen {
            *self = Self::new(failovers, now);
            if BLIND_LIBRARIES.iter().any(|name| library.starts_with(name)) {
                self.sent = 0;
            }
        }
        let is_due = self.sent < REMINDERS
            && now >= self.due
            && (!library.starts_with("go-redis") || admit_host());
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
        let is_due = |ms: &u64| {
            reminders.take_due(1, "redis-rs", start + Duration::from_millis(*ms), || false)
        };
        let times: Vec<_> = (0..100_000).filter(is_due).collect();
        assert_eq!(times, [0, 250, 750, 1750, 3750, 7750]);
    }

    #[test]
    fn a_go_redis_pool_is_reminded_on_one_connection_at_a_time() {
        let (start, hosts) = (Instant::now(), RemindedHosts::default());
        let mut pools = [1, 2].map(|host| (host, [(); 4].map(|()| Reminders::new(0, start))));
        for (ms, expected) in [(0, Some(0)), (99, None), (100, Some(1)), (200, Some(2))] {
            let now = start + Duration::from_millis(ms);
            for (host, pool) in &mut pools {
                let admit = || hosts.admit([10, 0, 0, *host].into(), now);
                let reminded =
                    (0..4).filter(|at| pool[*at].take_due(1, "go-redis(,go1)", now, admit));
                assert_eq!(Vec::from_iter(reminded), Vec::from_iter(expected), "at {ms} ms");
            }
        }
    }
}
