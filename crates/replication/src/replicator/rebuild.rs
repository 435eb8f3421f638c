//! A copy whose state has failed keeps its log, and gets a new state from the active (rule I7).
//!
//! The same change can make every copy's state fail. The logs are then all that is left, so none is
//! given up: the copy still logs, acknowledges and answers elections. If it is the active, it
//! reports the failure, and the controller has it hand over.

use super::Replicator;
use crate::copy::Role;
use crate::wire::{EndReason, StreamId};
use crate::{Event, LinkId, Millis, PartitionId, State};

/// The wait before a copy's second rebuild. It doubles with each later one, up to about 17 minutes.
const FIRST_BACK_OFF: Millis = 1_000;
const MAX_DOUBLINGS: u32 = 10;
/// A failure this long after the last one counts as the first.
const FORGET_AFTER: Millis = 60 * 60 * 1_000;

/// Keeps a state that fails again and again from being sent snapshots all the time.
#[derive(Default)]
pub(crate) struct RebuildBackOff {
    failures: u32,
    pub until: Millis,
}

impl RebuildBackOff {
    fn note_failure(&mut self, now: Millis) {
        if now >= self.until + FORGET_AFTER {
            self.failures = 0;
        }
        let doublings = self.failures.checked_sub(1);
        self.until = now + doublings.map_or(0, |it| FIRST_BACK_OFF << it.min(MAX_DOUBLINGS));
        self.failures += 1;
    }
}

impl<S: State> Replicator<S> {
    /// The state cannot serve until a whole snapshot [replaces](State::replace) it. Unless it still
    /// follows the log, it must give no snapshot. Call this again if the replacement fails too.
    pub fn handle_state_failed(&mut self, partition: PartitionId) {
        let copy = &mut self.copies[usize::from(partition)];
        copy.stored.state_failed = true;
        copy.rebuild_back_off.note_failure(self.now);
        self.close_inbound(partition, EndReason::Closed);
        self.abandon_snapshot(partition);
        self.unreported.insert(partition);
        self.note_streams_changed(partition);
        self.events.push_back(Event::StateFailed { partition });
    }

    /// A whole snapshot, or an empty state, has replaced the one that failed.
    pub fn handle_state_rebuilt(&mut self, partition: PartitionId) {
        self.copies[usize::from(partition)].stored.state_failed = false;
        self.unreported.insert(partition);
        self.note_streams_changed(partition);
        self.events.push_back(Event::StateRebuilt { partition });
    }

    /// Whether any copy awaits a rebuild.
    pub fn has_failed_copy(&self) -> bool {
        self.copies.iter().any(|copy| copy.stored.state_failed)
    }

    pub(super) fn handle_rebuild(&mut self, link: LinkId, partition: PartitionId, id: StreamId) {
        if let Role::Active(active) = &mut self.copies[usize::from(partition)].role
            && let Some(stream) = active.stream(link, id)
        {
            stream.want_whole_snapshot();
            self.unreported.insert(partition);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilds_come_ever_later_until_the_copy_has_been_well_for_long() {
        let mut back_off = RebuildBackOff::default();
        let mut fail_after = |time| {
            let now = back_off.until + time;
            back_off.note_failure(now);
            (back_off.until - now) / 1_000
        };
        let waits = [5; 13].map(&mut fail_after);
        assert_eq!(waits, [0, 1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 1024]);
        assert_eq!(fail_after(FORGET_AFTER), 0);
    }
}
