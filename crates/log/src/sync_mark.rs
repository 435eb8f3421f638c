//! Detects an old disk: a starting node checks that its log reaches the last sync of the process before
//! it (rule F9). A *run* here is the log that one process wrote, and not a sorted run.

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
    /// Whether this is the log that the mark is of, and reaches it. Any other may lack what was
    /// acknowledged, however long it is.
    pub fn reaches(&self, mark: SyncMark) -> bool {
        self.run_ends.iter().any(|&(run, end)| run == mark.run && end >= mark.position)
    }

    /// Returns whether the log [reaches](Self::reaches) the mark. If it does, and is undamaged, the new
    /// run keeps the mark's origin. Otherwise the new run is its own origin.
    pub fn continue_from(&mut self, mark: SyncMark) -> bool {
        let is_same_log = self.reaches(mark);
        if is_same_log && self.damage.is_empty() {
            (self.store.origin, self.log.origin) = (mark.origin, mark.origin);
        }
        is_same_log
    }
}
