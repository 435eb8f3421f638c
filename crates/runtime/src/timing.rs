//! The node's monotonic clock, how long its workers and sockets gather batches, and how long a scan lasts.

mod patience;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use braidstream_node::{Clocks, KernelClocks, Nanos, UnixMillis};
use braidstream_replication::{Millis, NodeId};
use nix::time::ClockId;

pub use self::patience::{Patience, Totals};

fn read(clock: ClockId) -> i64 {
    let time = clock.now().expect("Linux has this clock");
    time.tv_sec() * 1_000_000_000 + time.tv_nsec()
}

/// In Unix milliseconds. Only a new boot or a step of the wall clock changes it.
pub fn boot_time() -> i64 {
    // A delay between the two readings can only lower one.
    let readings = [(); 3].map(|()| read(ClockId::CLOCK_REALTIME) - read(ClockId::CLOCK_BOOTTIME));
    readings.into_iter().fold(i64::MIN, i64::max) / 1_000_000
}

pub fn wall_millis() -> UnixMillis {
    read(ClockId::CLOCK_REALTIME).max(0) as u64 / 1_000_000
}

pub fn read_clocks() -> Clocks {
    Clocks::from(KernelClocks {
        raw: read(ClockId::CLOCK_MONOTONIC_RAW),
        monotonic: read(ClockId::CLOCK_MONOTONIC),
        boot: read(ClockId::CLOCK_BOOTTIME),
        wall: read(ClockId::CLOCK_REALTIME),
    })
}

pub struct Timing {
    started: Instant,
    send_period_nanos: AtomicU64,
    scanned_until: AtomicU64,
    cycle_period: AtomicU64,
}

/// The cycle period grows by this much for each waiting reply past the first few...
const PERIOD_PER_REPLY: Nanos = 6_000;
const FEW_REPLIES: u64 = 24;
/// ...and for each thousand replies a second, whichever is less...
const PERIOD_PER_RATE: Nanos = 5_000;
/// ...up to this, since a longer one would slow the clients that await their replies.
const MAX_CYCLE_PERIOD: Nanos = 400_000;
/// If they are [patient](Patience), it grows by this for each thousand writes a second past a few...
const PATIENT_PERIOD_PER_RATE: Nanos = 20_000;
const FEW_WRITES: u64 = 20;
/// ...up to this. A write meets about eight periods, so a longer one costs more of the p99 than it saves CPU.
const MAX_PATIENT_PERIOD: Nanos = 800_000;
const SENDS_PER_CONFIRMATION: u32 = 8;
/// Past this, a longer period saves little more...
const MAX_SEND_PERIOD: Duration = Duration::from_millis(2);
/// ...unless a node has over this many links, since it sends a packet on each in a period.
const FEW_LINKS: u32 = 16;
/// Distance past this is between regions. It says nothing of the load, and every send that is held
/// back for it would add to a wait that is long already.
const MAX_COUNTED_DISTANCE: Duration = Duration::from_millis(2);
/// A client does not say that it has given up a scan, so one counts as over after this long a pause.
const SCAN_PAUSE: Millis = 10_000;

/// Given the round trips to its peers, that within which a node has most members, counting itself.
pub fn distance_to_most(distances_ms: &[(NodeId, Millis)]) -> Duration {
    let mut distances = Vec::from_iter(distances_ms.iter().map(|it| it.1).chain([0]));
    distances.sort_unstable();
    Duration::from_millis(distances[distances.len() / 2])
}

impl Timing {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            send_period_nanos: AtomicU64::new(0),
            scanned_until: AtomicU64::new(0),
            cycle_period: AtomicU64::new(0),
        }
    }

    pub fn nanos(&self) -> u64 {
        self.started.elapsed().as_nanos() as u64
    }

    pub fn millis(&self, instant: Instant) -> Millis {
        instant.saturating_duration_since(self.started).as_millis() as Millis
    }

    pub fn instant(&self, millis: Millis) -> Instant {
        self.started + Duration::from_millis(millis)
    }

    pub fn note_scan(&self, now: Instant) {
        self.scanned_until.store(self.millis(now) + SCAN_PAUSE, Relaxed);
    }

    pub fn is_scanned(&self, now: Instant) -> bool {
        self.millis(now) < self.scanned_until.load(Relaxed)
    }

    /// A worker begins its cycles no more often than this, so that its batches grow (rule I5).
    pub fn cycle_period(&self) -> Nanos {
        self.cycle_period.load(Relaxed)
    }

    /// Takes the recent replies of a millisecond, and how long they waited for the other copies. If few
    /// wait at a time, a pause would only slow the clients that await them. At a low rate it saves little.
    pub fn set_reply_rate(&self, per_milli: u64, wait: Duration, patient_writes: u64) {
        let waiting = per_milli * wait.as_micros() as u64 / 1_000;
        let period = (waiting.saturating_sub(FEW_REPLIES) * PERIOD_PER_REPLY)
            .min(per_milli * PERIOD_PER_RATE);
        let writes = patient_writes.saturating_sub(FEW_WRITES);
        let patient = (writes * PATIENT_PERIOD_PER_RATE).min(MAX_PATIENT_PERIOD);
        self.cycle_period.store(period.min(MAX_CYCLE_PERIOD).max(patient), Relaxed);
    }

    /// A send that is held back leaves with the next cycle, which comes half a period later on average.
    pub fn send_period(&self) -> Duration {
        let period = self.send_period_nanos.load(Relaxed);
        Duration::from_nanos(period.saturating_sub(self.cycle_period() / 2))
    }

    /// A fraction of the time that replies wait for the other copies. So it follows the network and
    /// the load, and never delays a client that waits for each reply.
    pub fn set_confirmation_time(&self, time: Duration, distance: Duration, links: u32) {
        let time = time.min(time.saturating_sub(distance) + MAX_COUNTED_DISTANCE);
        let longest = MAX_SEND_PERIOD * links.max(FEW_LINKS) / FEW_LINKS;
        let period = (time / SENDS_PER_CONFIRMATION).min(longest);
        self.send_period_nanos.store(period.as_nanos() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_lasts_until_it_has_paused_for_long() {
        let timing = Timing::new();
        assert!(!timing.is_scanned(timing.instant(0)));
        timing.note_scan(timing.instant(5_000));
        assert_eq!([14_999, 15_000].map(|it| timing.is_scanned(timing.instant(it))), [true, false]);
    }

    #[test]
    fn cycles_are_spaced_only_while_many_replies_wait_and_the_rate_is_high() {
        let timing = Timing::new();
        let loads = [(30, 400), (60, 700), (90, 1_500), (10, 50_000), (0, 0)];
        let periods = loads.map(|(per_milli, wait_micros)| {
            timing.set_reply_rate(per_milli, Duration::from_micros(wait_micros), 0);
            timing.cycle_period() / 1_000
        });
        assert_eq!(periods, [0, 108, 400, 50, 0]);
    }

    #[test]
    fn patient_clients_get_longer_cycles_at_high_rates() {
        let timing = Timing::new();
        let periods = [100, 50, 5].map(|per_milli| {
            timing.set_reply_rate(per_milli, Duration::from_micros(300), per_milli);
            timing.cycle_period() / 1_000
        });
        assert_eq!(periods, [800, 600, 0]);
    }

    #[test]
    fn sends_are_held_back_for_load_but_hardly_for_distance() {
        let period_micros = |wait_ms, distances: [Millis; 2]| {
            let (timing, distances) = (Timing::new(), distances.map(|it| (0, it)));
            timing.set_confirmation_time(
                Duration::from_millis(wait_ms),
                distance_to_most(&distances),
                2,
            );
            timing.send_period().as_micros()
        };
        assert_eq!([period_micros(12, [0, 55]), period_micros(12, [2, 2])], [1_500; 2]);
        assert_eq!([period_micros(12, [12, 55]), period_micros(18, [55, 12])], [250, 1_000]);
    }

    #[test]
    fn many_links_send_less_often_only_while_replies_are_late() {
        let periods = [(8, 48), (80, 48), (80, 8)].map(|(wait_ms, links)| {
            let timing = Timing::new();
            timing.set_confirmation_time(Duration::from_millis(wait_ms), Duration::ZERO, links);
            timing.send_period().as_millis()
        });
        assert_eq!(periods, [1, 6, 2]);
    }
}
