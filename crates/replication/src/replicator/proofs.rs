//! Passes on from one process to the next which copies are proven (rule F9).

use super::Replicator;
use crate::{PartitionId, State};

impl<S: State> Replicator<S> {
    /// Call it before [`handle_loaded`](Self::handle_loaded), with the copies that were proven when
    /// the last incarnation ended. The journal must have all that this incarnation synced.
    pub fn restore_proofs(&mut self, is_proven: impl Fn(PartitionId) -> bool) {
        assert!(!self.is_loaded);
        for (partition, copy) in self.partitions().zip(&mut self.copies) {
            copy.is_proven = is_proven(partition);
        }
    }

    /// Takes an operator's word that the disk has forgotten nothing. Copies that are empty, damaged
    /// or known to have gone back stay unproven. Returns false, and does nothing, while it loads.
    pub fn vouch(&mut self) -> bool {
        if self.is_loaded {
            for copy in &mut self.copies {
                copy.is_proven |= !copy.stored.needs_repair() && copy.position().branch_epoch > 0;
            }
            self.have_proofs_changed = true;
            self.answer_elections_again();
        }
        self.is_loaded
    }

    /// The proven copies, if they have changed since the last call. A host that keeps them must do so
    /// before [`poll_journal`](Self::poll_journal), whose batch may delete one.
    pub fn poll_proofs(&mut self) -> Option<impl Iterator<Item = PartitionId>> {
        std::mem::take(&mut self.have_proofs_changed)
            .then(|| self.partitions().filter(|&partition| self.copy(partition).is_proven))
    }

    /// The copies that this incarnation has kept, and has acknowledged nothing of. When that ends
    /// for one, `poll_proofs` says so before any frame shows it.
    pub fn idle_copies(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions().filter(|&partition| {
            let copy = self.copy(partition);
            let is_kept =
                copy.assignment.epoch == 0 || copy.assignment.is_held_by(self.identity.node);
            is_kept && !copy.has_taken_part
        })
    }

    pub(super) fn note_taking_part(&mut self, partition: PartitionId) {
        self.journal.replace_unread(partition, &mut self.copies[usize::from(partition)].stored);
        let copy = &mut self.copies[usize::from(partition)];
        self.have_proofs_changed |= !std::mem::replace(&mut copy.has_taken_part, true);
    }
}
