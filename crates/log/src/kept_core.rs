//! Keeps a process's busy threads off the core of the one that limits it (`journal/backlogs.md`).
//!
//! The kernel often queues a waking thread behind its waker, though another core is idle. The kept core
//! follows its thread, so the kernel can still move that away from another program. A refusal costs only speed.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

const NONE: usize = usize::MAX;

static KEPT: AtomicUsize = AtomicUsize::new(NONE);

thread_local! {
    static AVOIDED: Cell<usize> = const { Cell::new(NONE) };
}

/// Keeps the core that this thread is on now, in place of any other.
pub fn keep() {
    confine(NONE);
    KEPT.store(sched_getcpu(), Relaxed);
}

pub fn release() {
    KEPT.store(NONE, Relaxed);
    confine(NONE);
}

/// Call it between a thread's steps. It costs nothing unless the kept core has changed.
pub fn avoid() {
    confine(KEPT.load(Relaxed));
}

fn confine(avoided: usize) {
    // The main thread is never confined, so it shows what the operator allows by now.
    if AVOIDED.replace(avoided) != avoided
        && let Ok(mut cores) = sched_getaffinity(Some(getpid()))
    {
        if avoided < CpuSet::MAX_CPU {
            cores.unset(avoided);
        }
        _ = sched_setaffinity(None, &cores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_gives_up_one_core_at_a_time_and_never_its_last() {
        let run = || {
            let all = sched_getaffinity(None).unwrap();
            for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)) {
                confine(core);
                let left = sched_getaffinity(None).unwrap();
                assert_eq!(left.count(), (all.count() - 1).max(1));
                assert_eq!(left.is_set(core), all.count() == 1);
            }
            confine(NONE);
            assert_eq!(sched_getaffinity(None).unwrap().count(), all.count());
        };
        std::thread::spawn(run).join().unwrap();
    }
}
