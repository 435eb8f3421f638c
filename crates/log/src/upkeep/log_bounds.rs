//! How long the log may grow while checkpoints are behind (rule D1).

use crate::{Options, Stats};

/// Beside runs, a round is not behind until the log has this many floors. The longer it takes, the more
/// keys are replaced before they are written.
const SHORT_LOG_FLOORS_BESIDE_RUNS: u64 = 2;
/// The log is slowed from when it is this many floors long, plus a fifth of the data...
const LONG_LOG_FLOORS: u64 = 3;
/// ...more and more over this many further ones, plus an eighth of the data.
const BRAKING_FLOORS: u64 = 2;
/// It can be full from this many floors after it has become slowest...
const LAST_FLOORS: u64 = 1;
/// ...if the folder takes this many, plus 2.5 times the data. Its documented bound is one floor
/// more, which is left for the checkpoint file being written, so that does not count.
const FULL_FOLDER_FLOORS: u64 = 7;
/// A restart reads no run but all of the log. So beside runs on disk, the log's bounds grow with the
/// data only up to this many floors of it.
const MAX_DATA_FLOORS_BESIDE_RUNS: u64 = 16;

pub(crate) struct LogBounds {
    /// The lengths of log at which a round begins to hurry, the log is first slowed, and it is slowest.
    pub short: u64,
    pub long: u64,
    pub slowest: u64,
    /// It is full once it has this length, and the folder has that size. Either alone is no fault:
    /// the checkpoint files come close to the folder's bound in a healthy node.
    pub full: u64,
    pub full_folder: u64,
}

impl LogBounds {
    pub fn new(stats: &Stats, data_bytes: u64, options: &Options) -> Self {
        let floor_bytes = options.log_floor_bytes;
        let data_bytes = match stats.runs {
            0 => data_bytes,
            _ => data_bytes.min(MAX_DATA_FLOORS_BESIDE_RUNS * floor_bytes),
        };
        let long = LONG_LOG_FLOORS * floor_bytes + data_bytes / 5;
        let slowest = long + BRAKING_FLOORS * floor_bytes + data_bytes / 8;
        Self {
            short: floor_bytes * if stats.runs == 0 { 1 } else { SHORT_LOG_FLOORS_BESIDE_RUNS },
            long,
            slowest,
            full: slowest + LAST_FLOORS * floor_bytes,
            full_folder: FULL_FOLDER_FLOORS * floor_bytes + data_bytes * 5 / 2,
        }
    }
}
