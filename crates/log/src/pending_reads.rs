//! Knows how long the oldest unfinished read has taken. A disk may hang on reads and still sync.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Store;

/// When each began, in order. There is at most one for each thread.
#[derive(Debug, Default)]
pub(crate) struct PendingReads(Mutex<Vec<Instant>>);

impl PendingReads {
    pub fn during<T>(&self, read: impl FnOnce() -> T) -> T {
        let mut pending = self.0.lock();
        let began = Instant::now();
        pending.push(began);
        drop(pending);
        let result = read();
        let mut pending = self.0.lock();
        let index = pending.partition_point(|&other| other < began);
        pending.remove(index);
        result
    }

    pub fn longest(&self) -> Duration {
        self.0.lock().first().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Store {
    /// See [`Disk::read_delay`](crate::Disk::read_delay).
    pub fn read_delay(&self) -> Duration {
        self.shared.files.disk.read_delay()
    }
}
