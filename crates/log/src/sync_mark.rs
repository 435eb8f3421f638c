//! Lets a load tell whether the folder still has all that an earlier process synced.

use crate::{Loaded, Position};

/// How far a log has been synced. The host keeps the latest away from the folder, so that it does
/// not go back with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncMark {
    /// Names the earliest run since which the log is known to have lost nothing.
    pub origin: u64,
    /// Each load starts a run with a random name, so two copies of a folder never share one.
    pub run: u64,
    pub position: Position,
}

impl<R> Loaded<R> {
    /// Whether the folder has certainly gone back. A log that merely lacks the mark's run may
    /// have moved on, on another machine.
    pub fn ends_before(&self, mark: SyncMark) -> bool {
        self.store.appended < mark.position
    }

    /// Keeps the mark's origin, if the log is undamaged and reaches the mark. Otherwise the new
    /// run is its own origin.
    pub fn continue_from(&mut self, mark: SyncMark) -> bool {
        let reaches = |&(run, end): &(u64, Position)| run == mark.run && end >= mark.position;
        let is_whole = self.damage.is_empty() && self.run_ends.iter().any(reaches);
        if is_whole {
            (self.store.origin, self.log.origin) = (mark.origin, mark.origin);
        }
        is_whole
    }
}
