//! How fast rounds and merges may write, and how fast the log may while a round is late.
//!
//! The log and the checkpoints share one disk. A round spreads its writes over about the time in
//! which the log grows by as much. It does not pause for slow commits: a late round has more to
//! write, leaves the log no segments to reuse, and must then catch up on a disk that is still busy.

use std::time::{Duration, Instant};

use crate::Stats;

/// Bytes that a round may write each second, and for each byte of log written meanwhile.
struct Pace {
    per_second: f64,
    per_log_byte: f64,
}

/// This keeps up while deltas are no larger than the compressed log that they replace.
const STEADY: Pace = Pace { per_second: (32 << 20) as f64, per_log_byte: 1.0 };
/// Under random overwrites, merging writes about twice what the deltas do.
const FULL: Pace = Pace { per_second: (64 << 20) as f64, per_log_byte: 6.0 };
/// The pace is full once the folder takes this much more than the data and a quarter.
const SLACK_BYTES: u64 = 512 << 20;
/// A frozen image keeps in memory whatever is overwritten before it is read. So that of a copy with
/// this part of the data, and this size, goes at the full pace of the log before its compression.
const DATA_PER_LARGE_COPY: u64 = 16;
const MIN_LARGE_COPY_BYTES: u64 = 8 << 20;
/// The most unused allowance that a round saves up, which bounds its bursts.
const MAX_BURST_BYTES: f64 = (1 << 20) as f64;

/// The log is slowed from when it is this many floors long, plus a fifth of the data...
const LONG_LOG_FLOORS: u64 = 3;
/// ...more and more over this many further ones.
const BRAKING_FLOORS: u64 = 2;
/// What writing one floor then takes at most. For a real node that is 16 MiB/s.
const SLOWEST_FLOOR_TIME: Duration = Duration::from_secs(16);
/// A longer pause would make the node look stuck.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The log can be full from this many floors after it has become slowest...
const LAST_FLOORS: u64 = 1;
/// ...if the folder takes this many, plus 2.5 times the data. Its documented bound is one floor
/// more, which is left for the checkpoint file being written, so that does not count.
const FULL_FOLDER_FLOORS: u64 = 7;

/// A restart reads no run but all of the log. So beside runs on disk, the log's bounds grow with the
/// data only up to this many floors of it.
const MAX_DATA_FLOORS_BESIDE_RUNS: u64 = 16;
/// The pace is full too while some partition has more runs than this.
const DEEP_STACK_RUNS: u64 = 16;

/// How much of this data the log's bounds go by.
pub(crate) fn bounding_bytes(stats: &Stats, data_bytes: u64, floor_bytes: u64) -> u64 {
    match stats.runs {
        0 => data_bytes,
        _ => data_bytes.min(MAX_DATA_FLOORS_BESIDE_RUNS * floor_bytes),
    }
}

/// The lengths of log at which it is first slowed, and at which it is slowest.
pub(crate) fn braking_range(data_bytes: u64, floor_bytes: u64) -> (u64, u64) {
    let long = LONG_LOG_FLOORS * floor_bytes + data_bytes / 5;
    (long, long + BRAKING_FLOORS * floor_bytes + data_bytes / 8)
}

/// The length below which the log is never full, whatever the checkpoint files take. They come
/// close to the folder's bound in a healthy node.
pub(crate) fn log_limit(data_bytes: u64, floor_bytes: u64) -> u64 {
    braking_range(data_bytes, floor_bytes).1 + LAST_FLOORS * floor_bytes
}

/// The folder's size below which the log is never full, however long it is.
pub(crate) fn folder_limit(data_bytes: u64, floor_bytes: u64) -> u64 {
    FULL_FOLDER_FLOORS * floor_bytes + data_bytes * 5 / 2
}

/// How long the log rests after it has written this much, so that it does not outrun the rounds
/// (rule D1). To the node that is a slower disk, and so it is the heavy writers that wait.
pub(crate) fn log_pause(stats: Stats, written_bytes: u64, floor_bytes: u64) -> Duration {
    let data_bytes = bounding_bytes(&stats, stats.data_bytes, floor_bytes);
    let (long, slowest) = braking_range(data_bytes, floor_bytes);
    let span = slowest - long;
    let braking = stats.log_bytes.saturating_sub(long).min(span) as f64 / span as f64;
    let floors = written_bytes as f64 / floor_bytes as f64;
    SLOWEST_FLOOR_TIME.mul_f64(floors * braking * braking).min(MAX_PAUSE)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    Rounds,
    Merges,
}

/// A token bucket for checkpoint bytes, filled by time and by the log's growth. Rounds and merges
/// have one each, so that no merge makes a round late.
pub(crate) struct Pacer {
    work: Work,
    allowance: f64,
    seen: Stats,
    seen_at: Instant,
}

impl Pacer {
    pub fn new(work: Work, now: Instant) -> Self {
        Self { work, allowance: 0.0, seen: Stats::default(), seen_at: now }
    }

    pub fn must_wait(&mut self, stats: Stats, now: Instant) -> bool {
        let Stats { log_bytes, checkpoint_bytes, data_bytes, frozen_bytes, .. } = stats;
        let is_large = frozen_bytes > MIN_LARGE_COPY_BYTES.max(data_bytes / DATA_PER_LARGE_COPY);
        let is_urgent = match self.work {
            Work::Rounds => {
                is_large || (stats.checkpoint_running && stats.synced > stats.round_deadline)
            }
            Work::Merges => stats.deepest_stack > DEEP_STACK_RUNS,
        };
        let logged = match is_urgent {
            true => (stats.synced - self.seen.synced) as f64,
            false => (stats.log_written_bytes - self.seen.log_written_bytes) as f64,
        };
        let spent = (self.written_bytes(&stats) - self.written_bytes(&self.seen)) as f64;
        let seconds = (now - self.seen_at).as_secs_f64();
        let is_bloated = log_bytes + checkpoint_bytes > data_bytes + data_bytes / 4 + SLACK_BYTES;
        let is_disk_full = stats.runs > 0 && stats.disk_room == 0;
        let pace = if is_bloated || is_urgent || is_disk_full { FULL } else { STEADY };
        let earned = logged * pace.per_log_byte + seconds * pace.per_second;
        self.allowance = (self.allowance + earned - spent).min(MAX_BURST_BYTES);
        (self.seen, self.seen_at) = (stats, now);
        // Writes wait for this work, or soon will.
        let is_awaited = match self.work {
            Work::Rounds => stats.is_memory_short,
            Work::Merges => stats.merge_backlog_bytes > 0,
        };
        if stats.is_log_full || is_awaited {
            self.allowance = 0.0;
        }
        self.allowance < 0.0
    }

    fn written_bytes(&self, stats: &Stats) -> u64 {
        match self.work {
            Work::Rounds => stats.checkpoint_written_bytes - stats.merge_written_bytes,
            Work::Merges => stats.merge_written_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MiB that a round writes in a second in which `mib` are logged, with 8 GiB of data.
    fn written_while_logging(mib: u64, log_gib: u64, checkpoint_gib: u64) -> u64 {
        let start = Instant::now();
        let mut pacer = Pacer::new(Work::Rounds, start);
        let (log_bytes, checkpoint_bytes) = (log_gib << 30, checkpoint_gib << 30);
        let mut stats =
            Stats { log_bytes, checkpoint_bytes, data_bytes: 8 << 30, ..Stats::default() };
        for milli in 1..=1000 {
            stats.log_written_bytes += (mib << 20) / 1000;
            while !pacer.must_wait(stats, start + Duration::from_millis(milli)) {
                stats.checkpoint_written_bytes += 64 << 10;
            }
        }
        stats.checkpoint_written_bytes >> 20
    }

    #[test]
    fn a_round_keeps_up_with_the_log_and_outruns_it_when_it_would_free_much() {
        assert_eq!(written_while_logging(100, 1, 7), 132);
        assert_eq!(written_while_logging(100, 1, 12), 664);
    }

    #[test]
    fn a_large_copy_s_image_outruns_writes_that_compress_well() {
        let (start, data_bytes) = (Instant::now(), 8 << 30);
        for (frozen_bytes, must_wait) in [(data_bytes / 100, true), (data_bytes / 2, false)] {
            let written =
                Stats { synced: 1 << 20, checkpoint_written_bytes: 4 << 20, ..<_>::default() };
            let stats = Stats { frozen_bytes, data_bytes, ..written };
            assert_eq!(Pacer::new(Work::Rounds, start).must_wait(stats, start), must_wait);
        }
    }

    #[test]
    fn a_late_round_outruns_writes_that_compress_well_whatever_merges_write() {
        let start = Instant::now();
        let written = Stats {
            synced: 1 << 20,
            checkpoint_running: true,
            checkpoint_written_bytes: 104 << 20,
            merge_written_bytes: 100 << 20,
            ..Stats::default()
        };
        for (round_deadline, must_wait) in [(2 << 20, true), (1 << 19, false)] {
            let stats = Stats { round_deadline, ..written };
            assert_eq!(Pacer::new(Work::Rounds, start).must_wait(stats, start), must_wait);
            assert!(Pacer::new(Work::Merges, start).must_wait(stats, start));
        }
    }

    #[test]
    fn a_round_advances_while_the_log_is_idle_or_slow() {
        assert_eq!(written_while_logging(0, 1, 7), 32);
        assert_eq!(written_while_logging(10, 1, 7), 42);
        assert_eq!(written_while_logging(0, 1, 12), 64);
    }
}
