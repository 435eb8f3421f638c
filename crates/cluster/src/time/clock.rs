//! Cluster time as a node's threads read it.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use nix::time::ClockId;

use super::{MILLISECOND, Nanos};

/// Reads cluster time without a lock. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ClusterClock(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Cluster time minus the monotonic clock.
    offset: AtomicI64,
    /// The latest that any thread has read, in milliseconds.
    latest: AtomicI64,
}

impl ClusterClock {
    /// Unix milliseconds. It never goes backwards, on any thread.
    pub fn now(&self) -> u64 {
        let now = (read(ClockId::CLOCK_BOOTTIME) + self.0.offset.load(Relaxed)) / MILLISECOND;
        let latest = self.0.latest.load(Relaxed);
        // Written once a millisecond, so that readers share the cache line.
        if now > latest {
            self.0.latest.fetch_max(now, Relaxed);
        }
        now.max(latest) as u64
    }

    pub(crate) fn from_wall_clock() -> Self {
        let (clock, monotonic) = (Self::default(), read(ClockId::CLOCK_BOOTTIME));
        clock.0.offset.store(read(ClockId::CLOCK_REALTIME) - monotonic, Relaxed);
        clock
    }
}

fn read(clock: ClockId) -> Nanos {
    let time = clock.now().expect("Linux has this clock");
    time.tv_sec().saturating_mul(1_000 * MILLISECOND).saturating_add(time.tv_nsec())
}
