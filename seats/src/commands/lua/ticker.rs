//! A thread that makes running scripts look at the clock.
//!
//! A count of instructions cannot do that: one may take a nanosecond, and the next may copy
//! megabytes. Without a count, Lua also runs with no hook until it sees a tick.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Duration;

use super::budget::Budget;

const TICK: Duration = Duration::from_millis(2);

/// No script has run since the last tick, and the thread is parked.
const IDLE: u8 = 0;
const RUNNING: u8 = 1;
/// A script has ended since the last tick. Its transaction may have more.
const ENDED: u8 = 2;

pub(super) struct Ticker {
    target: Arc<Target>,
    thread: Thread,
}

struct Target {
    activity: AtomicU8,
    is_check_due: Arc<AtomicBool>,
    is_dropped: AtomicBool,
}

impl Ticker {
    pub fn start(budget: &Budget) -> io::Result<Self> {
        let target = Arc::new(Target {
            activity: AtomicU8::new(IDLE),
            is_check_due: budget.is_check_due.clone(),
            is_dropped: AtomicBool::new(false),
        });
        let ticked = target.clone();
        let tick = move || ticked.tick_until_dropped();
        let thread = braidstream_runtime::spawn_thread("script-ticker", tick)?.thread().clone();
        Ok(Self { target, thread })
    }

    #[inline]
    pub fn script_started(&self) {
        if self.target.activity.swap(RUNNING, Relaxed) == IDLE {
            self.thread.unpark();
        }
    }

    #[inline]
    pub fn script_ended(&self) {
        self.target.activity.store(ENDED, Relaxed);
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        self.target.is_dropped.store(true, Relaxed);
        self.script_started();
    }
}

impl Target {
    fn tick_until_dropped(&self) {
        loop {
            while self.activity.load(Relaxed) == IDLE {
                thread::park();
            }
            thread::sleep(TICK);
            if self.is_dropped.load(Relaxed) {
                return;
            }
            self.is_check_due.store(true, Relaxed);
            let _ = self.activity.compare_exchange(ENDED, IDLE, Relaxed, Relaxed);
        }
    }
}
