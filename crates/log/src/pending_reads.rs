//! Knows how long reads take. A disk may be slow to read, or hang, and still sync.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{ReadDelay, Store};

const REMEMBERED_READS: usize = 4;
/// The scrubber reads several times a second, so only a disk with nothing to read is ever forgotten.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct PendingReads {
    /// When each began, in order. There is at most one for each thread.
    pending: Mutex<Vec<Instant>>,
    latest: Mutex<Latest>,
}

#[derive(Debug, Default)]
struct Latest {
    times: [Duration; REMEMBERED_READS],
    ended_at: Option<Instant>,
}

impl PendingReads {
    pub fn during<T>(&self, read: impl FnOnce() -> T) -> T {
        let mut pending = self.pending.lock();
        let began = Instant::now();
        pending.push(began);
        drop(pending);
        let result = read();
        let mut pending = self.pending.lock();
        let index = pending.partition_point(|&other| other < began);
        pending.remove(index);
        result
    }

    /// For a read of data. Unlike an open, which is mostly cached, it shows the disk's speed.
    pub fn transfer<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = self.during(read);
        let ended = Instant::now();
        self.latest.lock().note(began, ended);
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
