//! Cluster time as a node's threads read it.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use nix::time::ClockId;

use super::{MILLISECOND, Nanos};

const UNSET: Nanos = Nanos::MIN;

/// Reads cluster time without a lock. Clones share it.
#[derive(Clone, Debug)]
pub struct ClusterClock(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    /// Cluster time minus the monotonic clock.
    offset: AtomicI64,
    /// The latest that any thread has read, in milliseconds.
    latest: AtomicI64,
}

impl ClusterClock {
    pub(crate) fn unset() -> Self {
        Self(Arc::new(Shared { offset: UNSET.into(), latest: 0.into() }))
    }

    /// Unix milliseconds, or 0 until the node has learnt the time. It never goes backwards, on any
    /// thread: a clock that is set back stands still instead.
    pub fn now(&self) -> u64 {
        let now = self.exact().unwrap_or(0) / MILLISECOND;
        let latest = self.0.latest.load(Relaxed);
        // Written once a millisecond, so that readers share the cache line.
        if now > latest {
            self.0.latest.fetch_max(now, Relaxed);
        }
        now.max(latest) as u64
    }

    /// The time as steered, which may go backwards.
    pub(crate) fn exact(&self) -> Option<Nanos> {
        let offset = self.0.offset.load(Relaxed);
        (offset != UNSET).then(|| monotonic().saturating_add(offset))
    }

    pub(crate) fn set_offset(&self, offset: Nanos) {
        self.0.offset.store(offset, Relaxed);
    }
}

/// Unlike `Instant`, this goes on while the machine is suspended.
pub(crate) fn monotonic() -> Nanos {
    read(ClockId::CLOCK_BOOTTIME)
}

pub(crate) fn wall() -> Nanos {
    read(ClockId::CLOCK_REALTIME)
}

fn read(clock: ClockId) -> Nanos {
    let time = clock.now().expect("Linux has this clock");
    time.tv_sec().saturating_mul(1_000 * MILLISECOND).saturating_add(time.tv_nsec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_back_stands_still() {
        let clock = ClusterClock::unset();
        assert_eq!(clock.now(), 0);
        clock.set_offset(60_000 * MILLISECOND);
        let before = clock.now();
        assert!(before >= 60_000);
        clock.clone().set_offset(0);
        assert_eq!(clock.now(), before);
    }
}
