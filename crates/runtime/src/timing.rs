//! The node's monotonic clock, and how long its sockets hold sends back.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use braidstream_node::Clocks;
use braidstream_replication::Millis;
use nix::time::ClockId;

/// Unlike `Instant`, the monotonic one goes on while the machine is suspended.
pub fn read_clocks() -> Clocks {
    let read = |clock: ClockId| {
        let time = clock.now().expect("Linux has this clock");
        time.tv_sec() * 1_000 + time.tv_nsec() / 1_000_000
    };
    Clocks { monotonic: read(ClockId::CLOCK_BOOTTIME), wall: read(ClockId::CLOCK_REALTIME) }
}

pub struct Timing {
    started: Instant,
    send_period_nanos: AtomicU64,
    sends_per_confirmation: u32,
    /// With 0, a shard begins a turn whenever it has news.
    turns_per_send: u32,
}

const SENDS_PER_CONFIRMATION: u32 = 8;
const TURNS_PER_SEND: u32 = 2;
/// Past this, a longer period saves little more.
const MAX_SEND_PERIOD: Duration = Duration::from_millis(2);

impl Timing {
    pub fn new() -> Self {
        let setting = |name| std::env::var(name).ok().and_then(|value| value.parse().ok());
        Self {
            started: Instant::now(),
            send_period_nanos: AtomicU64::new(0),
            sends_per_confirmation: setting("BRAIDSTREAM_SENDS")
                .unwrap_or(SENDS_PER_CONFIRMATION)
                .max(1),
            turns_per_send: setting("BRAIDSTREAM_TURNS").unwrap_or(TURNS_PER_SEND),
        }
    }

    /// The next beat, on which all busy shards begin a turn.
    pub fn next_turn(&self, now: u64) -> u64 {
        (now + 1).next_multiple_of(self.turn_nanos())
    }

    /// Half a turn after a beat, when the shards have mostly stepped.
    pub fn next_send(&self) -> Instant {
        let (turn, now) = (self.turn_nanos(), self.nanos());
        let nanos = match u64::from(self.turns_per_send) {
            0 => now + self.send_period_nanos.load(Relaxed),
            turns => (now.saturating_sub(turn / 2) + 1).next_multiple_of(turn * turns) + turn / 2,
        };
        self.started + Duration::from_nanos(nanos)
    }

    fn turn_nanos(&self) -> u64 {
        let period = self.send_period_nanos.load(Relaxed);
        period.checked_div(self.turns_per_send.into()).unwrap_or(0).max(1)
    }

    pub fn nanos(&self) -> u64 {
        self.started.elapsed().as_nanos() as u64
    }

    pub fn millis(&self, instant: Instant) -> Millis {
        instant.saturating_duration_since(self.started).as_millis() as Millis
    }

    pub fn send_period(&self) -> Duration {
        Duration::from_nanos(self.send_period_nanos.load(Relaxed))
    }

    /// A fraction of the time that replies wait for the other copies. So it follows the network and
    /// the load, and never delays a client that waits for each reply.
    pub fn set_confirmation_time(&self, time: Duration) {
        let period = (time / self.sends_per_confirmation).min(MAX_SEND_PERIOD);
        self.send_period_nanos.store(period.as_nanos() as u64, Relaxed);
    }
}
