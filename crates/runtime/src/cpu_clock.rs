//! A thread's CPU time and state, which tell a slow job from one that waits for a core.

use std::time::Duration;

use braidstream_node::Nanos;
use nix::time::ClockId;
use rustix::thread::{Pid, gettid};

/// A reading is a system call, which costs as much as a cheap job.
const READING_INTERVAL: Nanos = 100_000;

/// Any thread may read it.
#[derive(Clone, Copy)]
pub struct CpuClock {
    clock: ClockId,
    pub thread: Pid,
    /// The last reading, and when it was taken.
    used: Nanos,
    read_at: Nanos,
}

impl CpuClock {
    pub fn of_this_thread(now: Nanos) -> Self {
        let mut clock = 0;
        // SAFETY: the thread is alive, and the call writes only through this pointer.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        assert_eq!(error, 0, "Linux has a clock for each thread");
        let this =
            Self { clock: ClockId::from_raw(clock), thread: gettid(), used: 0, read_at: now };
        Self { used: this.since_reading(), ..this }
    }

    /// What the thread has used since the last reading.
    pub fn since_reading(&self) -> Nanos {
        let used = Duration::from(self.clock.now().expect("its thread never exits"));
        used.as_nanos() as Nanos - self.used
    }

    /// Whether the thread has a core or waits only for one. In doubt it does not.
    pub fn is_runnable(&self) -> bool {
        let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", self.thread));
        stat.is_ok_and(|stat| stat.rsplit_once(") ").is_some_and(|(_, it)| it.starts_with('R')))
    }

    /// Takes a new reading and returns what it adds, unless the last was a moment ago.
    #[inline]
    pub fn read_if_due(&mut self, now: Nanos) -> Option<Nanos> {
        (now >= self.read_at + READING_INTERVAL).then(|| {
            let time = self.since_reading();
            (self.used, self.read_at) = (self.used + time, now);
            time
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_its_own_threads_work_and_not_its_waits() {
        const WORK: Nanos = 20_000_000;
        let mut clock = CpuClock::of_this_thread(0);
        while clock.since_reading() < WORK {}
        let seen_by_another = std::thread::spawn(move || clock.since_reading());
        assert!(seen_by_another.join().unwrap() >= WORK);
        assert_eq!(clock.read_if_due(1), None);
        assert!(clock.read_if_due(READING_INTERVAL).unwrap() >= WORK);
        std::thread::sleep(Duration::from_nanos(2 * WORK));
        assert!(clock.since_reading() < WORK);
    }

    #[test]
    fn a_thread_that_waits_for_another_is_not_runnable() {
        let clock = CpuClock::of_this_thread(0);
        assert!(clock.is_runnable());
        let sees_it_wait = move || {
            (0..10_000).any(|_| {
                std::thread::sleep(Duration::from_millis(1));
                !clock.is_runnable()
            })
        };
        assert!(std::thread::spawn(sees_it_wait).join().unwrap());
    }
}
