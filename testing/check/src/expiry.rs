//! When a hold may end (rules T2 and T3). All times are true ones.

use std::time::Duration;

/// How far a hold may end from its time.
pub const TOLERANCE: Duration = Duration::from_millis(100);

/// By how much it was too early for a hold that is `due` then to be over, if it was.
pub fn early_by(due: Duration, over_at: Duration) -> Option<Duration> {
    due.checked_sub(over_at).filter(|&it| it > TOLERANCE)
}

/// By how much it was too late for a hold that is `due` then to be found, if it was.
pub fn late_by(due: Duration, found_at: Duration) -> Option<Duration> {
    early_by(found_at, due)
}
