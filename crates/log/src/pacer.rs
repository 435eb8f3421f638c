//! How fast a checkpoint round may write.
//!
//! The log and the checkpoints share one disk. A round spreads its writes over about the time in
//! which the log grows by as much, and gives way while the log's commits are slow, but not for ever.

use std::time::Instant;

use crate::Stats;

/// Bytes that a round may write each second, and for each byte of log written meanwhile.
struct Pace {
    per_second: f64,
    per_log_byte: f64,
}

/// Deltas are no larger than the log that they replace, so this keeps up unless images are merged.
const STEADY: Pace = Pace { per_second: (32 << 20) as f64, per_log_byte: 1.0 };
/// Under random overwrites, merging writes about twice what the deltas do.
const FULL: Pace = Pace { per_second: (64 << 20) as f64, per_log_byte: 6.0 };
/// Commits that take longer than this on average show that the disk has nothing to spare.
const SLOW_COMMIT_MICROS: u64 = 2_000;
/// A round no longer gives way once the log is a quarter of the data, plus this.
const PATIENCE_BYTES: u64 = 1 << 30;
/// The pace is full once the folder takes this much more than the data and a quarter.
const SLACK_BYTES: u64 = 512 << 20;
/// The most unused allowance that a round saves up, which bounds its bursts.
const MAX_BURST_BYTES: f64 = (1 << 20) as f64;

/// A token bucket for checkpoint bytes, filled by time and by the log's growth.
pub(crate) struct Pacer {
    allowance: f64,
    is_disk_slow: bool,
    seen: Stats,
    seen_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { allowance: 0.0, is_disk_slow: false, seen: Stats::default(), seen_at: now }
    }

    pub fn must_wait(&mut self, stats: Stats, now: Instant) -> bool {
        let logged = (stats.log_written_bytes - self.seen.log_written_bytes) as f64;
        let spent = (stats.checkpoint_written_bytes - self.seen.checkpoint_written_bytes) as f64;
        let seconds = (now - self.seen_at).as_secs_f64();
        let earn = |pace: Pace| logged * pace.per_log_byte + seconds * pace.per_second;
        let earned = self.pace(stats).map_or(0.0, earn);
        self.allowance = (self.allowance + earned - spent).min(MAX_BURST_BYTES);
        (self.seen, self.seen_at) = (stats, now);
        self.allowance < 0.0
    }

    fn pace(&mut self, stats: Stats) -> Option<Pace> {
        let commits = stats.syncs - self.seen.syncs;
        if let Some(mean) = (stats.sync_micros - self.seen.sync_micros).checked_div(commits) {
            self.is_disk_slow = mean > SLOW_COMMIT_MICROS;
        } else if stats.queued_bytes == 0 {
            self.is_disk_slow = false;
        }
        let Stats { log_bytes, checkpoint_bytes, data_bytes, .. } = stats;
        if log_bytes + checkpoint_bytes > data_bytes + data_bytes / 4 + SLACK_BYTES {
            return Some(FULL);
        }
        (!self.is_disk_slow || log_bytes > data_bytes / 4 + PATIENCE_BYTES).then_some(STEADY)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn written_in_a_second(log_gib: u64, checkpoint_gib: u64, commit_micros: u64) -> u64 {
        written_while_logging(100, log_gib, checkpoint_gib, commit_micros)
    }

    /// The MiB that a round writes in a second in which `mib` are logged, with 8 GiB of data.
    fn written_while_logging(
        mib: u64,
        log_gib: u64,
        checkpoint_gib: u64,
        commit_micros: u64,
    ) -> u64 {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let (log_bytes, checkpoint_bytes) = (log_gib << 30, checkpoint_gib << 30);
        let mut stats =
            Stats { log_bytes, checkpoint_bytes, data_bytes: 8 << 30, ..Stats::default() };
        for milli in 1..=1000 {
            stats.log_written_bytes += (mib << 20) / 1000;
            (stats.syncs, stats.queued_bytes) = (milli, 1);
            stats.sync_micros += commit_micros;
            while !pacer.must_wait(stats, start + Duration::from_millis(milli)) {
                stats.checkpoint_written_bytes += 64 << 10;
            }
        }
        stats.checkpoint_written_bytes >> 20
    }

    #[test]
    fn a_round_keeps_up_with_the_log_and_outruns_it_when_it_would_free_much() {
        assert_eq!(written_in_a_second(1, 7, 500), 132);
        assert_eq!(written_in_a_second(1, 12, 500), 664);
    }

    #[test]
    fn a_round_advances_while_the_log_is_idle_or_slow() {
        assert_eq!(written_while_logging(0, 1, 7, 500), 32);
        assert_eq!(written_while_logging(10, 1, 7, 500), 42);
        assert_eq!(written_while_logging(0, 1, 12, 500), 64);
    }

    #[test]
    fn a_round_gives_way_to_slow_commits_until_the_log_is_long_or_space_is_short() {
        assert_eq!(written_in_a_second(1, 7, 5_000), 0);
        assert_eq!(written_in_a_second(4, 6, 5_000), 132);
        assert_eq!(written_in_a_second(1, 12, 5_000), 664);
    }
}
