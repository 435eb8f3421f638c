//! Knows how long reads take. A disk may be slow to read, or hang, and still sync.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{ReadDelay, Store};

const REMEMBERED_READS: usize = 4;
/// The scrubber reads several times a second, so only a disk with nothing to read is ever forgotten.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct PendingReads {
    /// When each began, in order. There are few, since those that begin together count as one.
    pending: Mutex<Vec<Instant>>,
    latest: Mutex<Latest>,
}

#[derive(Debug, Default)]
struct Latest {
    times: [Duration; REMEMBERED_READS],
    ended_at: Option<Instant>,
}

/// Counts as an unfinished read until it is dropped.
pub(crate) struct PendingRead(Arc<PendingReads>, Instant);

impl PendingRead {
    pub fn began(&self) -> Instant {
        self.1
    }

    /// Takes the times of a read of data. Unlike an open, which is mostly cached, it shows the disk's speed.
    pub fn note_transfer(&self, began: Instant, ended: Instant) {
        self.0.latest.lock().note(began, ended);
    }
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        let mut pending = self.0.pending.lock();
        let index = pending.partition_point(|&other| other < self.1);
        pending.remove(index);
    }
}

impl PendingReads {
    pub fn begin(self: &Arc<Self>) -> PendingRead {
        let mut pending = self.pending.lock();
        PendingRead(Arc::clone(self), *pending.push_mut(Instant::now()))
    }

    pub fn during<T>(self: &Arc<Self>, read: impl FnOnce() -> T) -> T {
        let _pending = self.begin();
        read()
    }

    /// For a read of data.
    pub fn transfer<T>(self: &Arc<Self>, read: impl FnOnce() -> T) -> T {
        let pending = self.begin();
        let result = read();
        pending.note_transfer(pending.began(), Instant::now());
        result
    }

    pub fn delay(&self) -> ReadDelay {
        let unfinished = self.pending.lock().first().map_or(Duration::ZERO, Instant::elapsed);
        ReadDelay { unfinished, least: self.latest.lock().least(Instant::now()) }
    }
}

impl Latest {
    fn note(&mut self, began: Instant, ended: Instant) {
        self.times.rotate_right(1);
        (self.times[0], self.ended_at) = (ended - began, Some(ended));
    }

    fn least(&self, now: Instant) -> Duration {
        let is_recent = self.ended_at.is_some_and(|at| now < at + FORGOTTEN_AFTER);
        self.times.into_iter().min().filter(|_| is_recent).unwrap_or_default()
    }
}

impl Store {
    /// See [`Disk::read_delay`](crate::Disk::read_delay).
    pub fn read_delay(&self) -> ReadDelay {
        self.shared.files.disk.read_delay()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_slow_from_the_fourth_in_a_row_until_a_quick_one_or_a_long_lull() {
        let (mut latest, mut now) = (Latest::default(), Instant::now());
        let seen = [900, 90, 90, 90, 1, 90, 90, 90, 90].map(|ms| {
            latest.note(now, now + Duration::from_millis(ms));
            now += Duration::from_secs(1);
            latest.least(now).as_millis()
        });
        assert_eq!(seen, [0, 0, 0, 90, 1, 1, 1, 1, 90]);
        assert_eq!(latest.least(now + FORGOTTEN_AFTER), Duration::ZERO);
    }
}
