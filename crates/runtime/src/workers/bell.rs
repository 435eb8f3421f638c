//! Wakes the leader from its `poll`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use rustix::event::{EventfdFlags, eventfd};

/// Ringing it costs no system call while the leader is awake.
pub struct Bell {
    /// Readable once it has been rung.
    pub descriptor: OwnedFd,
    is_awaited: AtomicBool,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let descriptor = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        Ok(Self { descriptor, is_awaited: AtomicBool::new(false) })
    }

    /// Call it once the leader could see the news.
    pub fn ring(&self) {
        // Pairs with the fence in `listen`: the leader sees the news, or we see it waiting.
        fence(Ordering::SeqCst);
        if self.is_awaited.load(Ordering::Relaxed) && self.is_awaited.swap(false, Ordering::Relaxed)
        {
            // It fails only if it has been rung 2^64 times.
            _ = rustix::io::write(&self.descriptor, &1u64.to_ne_bytes());
        }
    }

    /// Call it before the last look for work.
    pub fn listen(&self) {
        self.is_awaited.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
    }

    pub fn stop_listening(&self, is_readable: bool) {
        self.is_awaited.store(false, Ordering::Relaxed);
        if is_readable {
            _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        }
    }
}
