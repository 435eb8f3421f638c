//! Keeps busy workers off each other's cores (`journal/slowest-requests.md`).
//!
//! A worker wakes thousands of times a second. If no core is idle then, the kernel often queues it
//! behind another worker, while a checkpoint has a whole core. A refusal here costs only speed.

use std::io;
use std::thread::{Builder, JoinHandle};

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// One of several equal parts of the process's cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreShare {
    pub index: usize,
    pub of: usize,
}

impl Default for CoreShare {
    /// All the cores.
    fn default() -> Self {
        Self { index: 0, of: 1 }
    }
}

impl CoreShare {
    /// Confines a thread to it. `None` is the calling one.
    pub fn apply(self, thread: Option<Pid>) {
        // The main thread is never confined, so it shows what the operator allows by now.
        let Ok(allowed) = sched_getaffinity(Some(getpid())) else { return };
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        // Nodes that share their cores must not all put their busiest worker on the same ones.
        let rotation = getpid().as_raw_nonzero().get() as usize;
        let mut own = CpuSet::new();
        self.among(&cores, rotation).for_each(|core| own.set(core));
        _ = sched_setaffinity(thread, &own);
    }

    /// The cores are dealt out in turn, so that each share has some near those of the others.
    fn among(self, cores: &[usize], rotation: usize) -> impl Iterator<Item = usize> {
        let parts = self.of.min(cores.len());
        cores.iter().copied().skip((self.index + rotation) % parts).step_by(parts)
    }
}

/// Starts a thread that may use all the cores. One that a table or a port starts in another way
/// would keep only those that its worker had at the time.
pub fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    Builder::new().name(name.into()).spawn(|| {
        CoreShare::default().apply(None);
        run();
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_use_every_core_once_unless_there_are_too_few() {
        let shares = |of, cores: &[usize]| {
            let share = |index| Vec::from_iter(CoreShare { index, of }.among(cores, 1));
            Vec::from_iter((0..of).map(share))
        };
        assert_eq!(shares(1, &[4, 5, 9]), [vec![4, 5, 9]]);
        assert_eq!(shares(2, &[4, 5, 9]), [vec![5], vec![4, 9]]);
        assert_eq!(shares(3, &[4, 5]), [[5], [4], [5]]);
    }

    #[test]
    fn a_thread_that_a_confined_one_starts_has_all_the_cores() {
        let cores = || sched_getaffinity(None).unwrap().count();
        let (all, (sender, seen)) = (cores(), std::sync::mpsc::channel());
        CoreShare { index: 0, of: all as usize }.apply(None);
        assert_eq!(cores(), 1);
        spawn_thread("free", move || sender.send(cores()).unwrap()).unwrap();
        assert_eq!(seen.recv(), Ok(all));
    }
}
