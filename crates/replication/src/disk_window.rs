//! How much a disk may be given at once, so that a write waits only briefly behind the others.
//!
//! A disk that is late looks like one that is full to those who wait for it. Its own node can tell
//! them apart: a small commit takes only the delay, and what a large one takes beyond that shows the
//! bandwidth.

use crate::Millis;

/// A write that is admitted waits for about this long behind the others.
pub(crate) const QUEUE_TIME: Millis = 250;
/// A commit of up to this size takes only the disk's delay.
const SMALL_COMMIT_BYTES: u64 = 32 << 10;
/// The window of a disk that has not been measured. One of 4 MB/s still commits it in time.
const FIRST_WINDOW_BYTES: f64 = 3e6;
/// The most that a disk is given on account of its delay. With more, very late disks missed deadlines.
const LATE_WINDOW_BYTES: f64 = 9e6;
/// The weight of each large commit in the means.
const SMOOTHING: f64 = 0.25;
/// A busy disk has about two commits in flight, so this lets its window double.
const COMMITS_PER_WINDOW: f64 = 4.0;

#[derive(Default)]
pub(crate) struct DiskWindow {
    delay_ms: f64,
    /// The mean bytes and milliseconds of the large commits.
    large: Option<(f64, f64)>,
}

impl DiskWindow {
    pub fn note_commit(&mut self, bytes: u64, took: Millis) {
        let blend = |mean: f64, sample: f64| mean + (sample - mean) * SMOOTHING;
        let took = took as f64;
        if bytes <= SMALL_COMMIT_BYTES {
            self.delay_ms = took.max(blend(self.delay_ms, took));
        } else {
            let (mean_bytes, mean_ms) = self.large.unwrap_or((bytes as f64, took));
            self.large = Some((blend(mean_bytes, bytes as f64), blend(mean_ms, took)));
        }
    }

    pub fn bytes(&self) -> u64 {
        let Some((bytes, took)) = self.large else { return FIRST_WINDOW_BYTES as u64 };
        let at_rate = |millis: f64| bytes * QUEUE_TIME as f64 / millis.max(1.0);
        // One stalled commit makes a full disk seem late, so the delay is trusted only step by step.
        let next_step = (bytes * COMMITS_PER_WINDOW).clamp(FIRST_WINDOW_BYTES, LATE_WINDOW_BYTES);
        at_rate(took - self.delay_ms).min(next_step).max(at_rate(took)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps a disk as busy as its window allows, in two commits at a time. Returns each window.
    fn saturate(disk: &mut DiskWindow, delay: Millis, bytes_per_milli: u64) -> Vec<u64> {
        let commit = |_| {
            let window = disk.bytes().min(32 << 20);
            disk.note_commit(window / 2, delay + window / 2 / bytes_per_milli);
            window
        };
        (0..40).map(commit).collect()
    }

    #[test]
    fn a_full_disk_gets_a_short_queue_however_late_it_is() {
        for (delay, rate) in [(1, 4_000), (1, 60_000), (500, 4_000), (500, 30_000)] {
            let mut disk = DiskWindow::default();
            disk.note_commit(100, delay);
            let windows = saturate(&mut disk, delay, rate);
            assert!(windows.iter().all(|window| window / rate <= 750), "{windows:?}");
            assert!((240..=260).contains(&(windows[39] / rate)), "{delay} ms: {windows:?}");
        }
    }

    #[test]
    fn one_stall_of_a_full_disk_only_doubles_its_window() {
        let mut disk = DiskWindow::default();
        let before = saturate(&mut disk, 0, 10_000)[39];
        disk.note_commit(100, 800);
        assert!(disk.bytes() <= before * 21 / 10);
    }
}
