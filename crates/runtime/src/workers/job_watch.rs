//! Shows the watchdog whether a thread is in a slow job (rule I3).
//!
//! A wait for a core does not count. If it did, a busy machine would make every client look costly,
//! and more and more threads would take the few cores (rule P4).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_node::Nanos;
use parking_lot::Mutex;
use rustix::process::Pid;

use crate::cpu_clock::CpuClock;

pub const SLOW_JOB: Nanos = 5_000_000;
const NEVER: Nanos = Nanos::MAX;

/// It has a cache line to itself, since each job writes it.
#[repr(align(128))]
pub struct JobWatch {
    began: AtomicU64,
    /// As it was read shortly before that.
    cpu: Mutex<CpuClock>,
}

impl JobWatch {
    pub fn id(&self) -> Pid {
        self.cpu.lock().thread
    }

    /// 0 if it has no job.
    pub fn job_age(&self, now: Nanos) -> Nanos {
        now.saturating_sub(self.began.load(Relaxed))
    }

    /// Whether a long job has only been waiting for a core. It may read a file.
    pub fn lacks_a_core(&self) -> bool {
        let cpu = *self.cpu.lock();
        cpu.since_reading() < SLOW_JOB && cpu.is_runnable()
    }
}

/// The thread's own side of a [`JobWatch`].
pub struct JobTimer {
    pub watch: Arc<JobWatch>,
    cpu: CpuClock,
}

impl JobTimer {
    pub fn of_this_thread(now: Nanos) -> Self {
        let cpu = CpuClock::of_this_thread(now);
        Self {
            watch: Arc::new(JobWatch { began: AtomicU64::new(NEVER), cpu: Mutex::new(cpu) }),
            cpu,
        }
    }

    /// It lasts until the next one begins, or [`Self::end_jobs`].
    #[inline]
    pub fn begin_job(&self, now: Nanos) {
        self.watch.began.store(now, Relaxed);
    }

    pub fn end_jobs(&self) {
        self.watch.began.store(NEVER, Relaxed);
    }

    /// See [`CpuClock::read_if_due`].
    #[inline]
    pub fn read_cpu(&mut self, now: Nanos) -> Option<Nanos> {
        self.cpu.read_if_due(now).inspect(|_| *self.watch.cpu.lock() = self.cpu)
    }
}
