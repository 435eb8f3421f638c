//! How fast a checkpoint round may write.
//!
//! The log and the checkpoints share one disk, and at a peak the log needs most of it. While the
//! data grows almost as fast as the log, a round frees little. So it takes what the log
//! leaves, but at least a trickle, and not even that while the log's commits are slow.

use std::time::Instant;

use crate::Stats;

/// Bytes that a round may write each second, and for each byte of log written meanwhile.
struct Pace {
    per_second: f64,
    per_log_byte: f64,
}

const SPARE: Pace = Pace { per_second: (16 << 20) as f64, per_log_byte: -0.5 };
const TRICKLE: Pace = Pace { per_second: (2 << 20) as f64, per_log_byte: 0.0 };
/// Commits that take longer than this on average show that the disk has nothing to spare.
const SLOW_COMMIT_MICROS: u64 = 2_000;
/// The next round is at least 1.5 checkpoints of log away, so this one ends in time at any load.
const FULL: Pace = Pace { per_second: (32 << 20) as f64, per_log_byte: 1.0 };
/// The pace is full once the folder takes this many times the data, plus the slack.
const TOLERATED_AMPLIFICATION: u64 = 2;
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
        let earn = |pace: &Pace| logged * pace.per_log_byte + seconds * pace.per_second;
        let earned = self.paces(stats).iter().map(earn).fold(0.0, f64::max);
        self.allowance = (self.allowance + earned - spent).min(MAX_BURST_BYTES);
        (self.seen, self.seen_at) = (stats, now);
        self.allowance < 0.0
    }

    /// The fastest of these applies.
    fn paces(&mut self, stats: Stats) -> &'static [Pace] {
        let commits = stats.syncs - self.seen.syncs;
        if let Some(mean) = (stats.sync_micros - self.seen.sync_micros).checked_div(commits) {
            self.is_disk_slow = mean > SLOW_COMMIT_MICROS;
        } else if stats.queued_bytes == 0 {
            self.is_disk_slow = false;
        }
        let tolerated = TOLERATED_AMPLIFICATION * stats.data_bytes + SLACK_BYTES;
        match (stats.log_bytes + stats.checkpoint_bytes > tolerated, self.is_disk_slow) {
            (true, _) => &[FULL],
            (false, false) => &[SPARE, TRICKLE],
            (false, true) => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The MiB that a round writes in a second in which `logged` MiB go to a 10 GiB folder.
    fn written_in_a_second(logged: u64, data_bytes: u64, commit_micros: u64) -> u64 {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let mut stats = Stats { log_bytes: 10 << 30, data_bytes, ..Stats::default() };
        for milli in 1..=1000 {
            stats.log_written_bytes += (logged << 20) / 1000;
            (stats.syncs, stats.queued_bytes) = (milli, 1);
            stats.sync_micros += commit_micros;
            while !pacer.must_wait(stats, start + Duration::from_millis(milli)) {
                stats.checkpoint_written_bytes += 64 << 10;
            }
        }
        stats.checkpoint_written_bytes >> 20
    }

    #[test]
    fn a_round_outruns_the_log_only_when_it_would_free_much() {
        assert_eq!(written_in_a_second(100, 1 << 30, 500), 132);
        assert_eq!(written_in_a_second(100, 8 << 30, 500), 2);
        assert_eq!(written_in_a_second(10, 8 << 30, 500), 11);
        assert_eq!(written_in_a_second(0, 8 << 30, 500), 16);
    }

    #[test]
    fn a_round_gives_way_to_a_slow_log_unless_space_is_short() {
        assert_eq!(written_in_a_second(100, 1 << 30, 5_000), 132);
        assert_eq!(written_in_a_second(100, 8 << 30, 5_000), 0);
    }
}
