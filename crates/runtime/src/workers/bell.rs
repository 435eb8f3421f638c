//! Wakes the worker that has a stage.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering, fence};

use rustix::event::{EventfdFlags, eventfd};

use super::{StageId, WorkerId};

pub struct Bells {
    /// By worker.
    bells: Vec<Bell>,
    /// By stage. Only a stage's owner changes it.
    owners: Vec<AtomicUsize>,
}

/// Ringing it costs no system call while its worker is awake.
#[repr(align(128))]
pub struct Bell {
    /// Readable once it has been rung.
    pub descriptor: OwnedFd,
    is_awaited: AtomicBool,
}

impl Bells {
    /// The first worker has all the stages.
    pub fn new(workers: usize, stages: usize) -> io::Result<Self> {
        let bell = |_| {
            let descriptor = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
            Ok(Bell { descriptor, is_awaited: AtomicBool::new(false) })
        };
        let owners = (0..stages).map(|_| AtomicUsize::new(0)).collect();
        Ok(Self { bells: (0..workers).map(bell).collect::<io::Result<_>>()?, owners })
    }

    pub fn workers(&self) -> usize {
        self.bells.len()
    }

    pub fn owner_of(&self, stage: StageId) -> WorkerId {
        self.owners[stage].load(Ordering::Acquire)
    }

    pub fn stages_of(&self, worker: WorkerId) -> impl Iterator<Item = StageId> {
        (0..self.owners.len()).filter(move |&it| self.owners[it].load(Ordering::Acquire) == worker)
    }

    pub fn hand_over(&self, stage: StageId, worker: WorkerId) {
        self.owners[stage].store(worker, Ordering::Release);
        self.ring(stage);
    }

    /// For the kernel to ring.
    pub fn descriptor_of(&self, stage: StageId) -> BorrowedFd<'_> {
        self.bells[self.owner_of(stage)].descriptor.as_fd()
    }

    /// Call it once the stage's worker could see the news.
    pub fn ring(&self, stage: StageId) {
        // Pairs with the fence in `listen`: the worker sees the news, or we see it waiting.
        fence(Ordering::SeqCst);
        let Bell { descriptor, is_awaited } =
            &self.bells[self.owners[stage].load(Ordering::Relaxed)];
        if is_awaited.load(Ordering::Relaxed) && is_awaited.swap(false, Ordering::Relaxed) {
            // It fails only if it has been rung 2^64 times.
            _ = rustix::io::write(descriptor, &1u64.to_ne_bytes());
        }
    }

    /// Call it before the worker's last look at its stages.
    pub fn listen(&self, worker: WorkerId) -> &Bell {
        self.bells[worker].is_awaited.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        &self.bells[worker]
    }
}

impl Bell {
    pub fn stop_listening(&self, is_readable: bool) {
        self.is_awaited.store(false, Ordering::Relaxed);
        if is_readable {
            _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        }
    }
}
