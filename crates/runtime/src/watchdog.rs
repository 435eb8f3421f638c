//! A watchdog timer. A working thread keeps resetting it, so the watchdog's thread wakes only when that
//! one has stalled or gone idle.
//!
//! Setting a timer is far cheaper than waking a thread, and a busy thread never lets it run out.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_node::Nanos;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

const TIMEOUT: Nanos = 3_000_000;
/// The timer is not set more often than this.
const ARMING_INTERVAL: Nanos = 1_000_000;

pub struct Watchdog {
    timer: OwnedFd,
    next_arming: AtomicU64,
}

impl Watchdog {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer, next_arming: AtomicU64::new(0) })
    }

    /// Has its thread call `check` whenever the timer runs out. The timer is set again if that returns true.
    pub fn start(&self, check: impl Fn() -> bool + Send + 'static) -> io::Result<()> {
        let timer = self.timer.try_clone()?;
        let watch = move || {
            loop {
                // Only a signal can make it fail, and an early check is harmless.
                _ = rustix::io::read(&timer, &mut [0; 8]);
                if check() {
                    set(&timer);
                }
            }
        };
        std::thread::Builder::new().name("watchdog".into()).spawn(watch).map(drop)
    }

    /// Call it before work that may turn out to be slow, once the check can see that work.
    #[inline]
    pub fn arm(&self, now: Nanos) {
        if now >= self.next_arming.load(Relaxed) {
            self.next_arming.store(now + ARMING_INTERVAL, Relaxed);
            set(&self.timer);
        }
    }
}

fn set(timer: &OwnedFd) {
    let it_value = Timespec { tv_sec: 0, tv_nsec: TIMEOUT as _ };
    // The caller's `now` may be so old that the timer has run out since. Such work is found later.
    let it_interval = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &Itimerspec { it_value, it_interval })
        .expect("the timer and the times are valid");
}
