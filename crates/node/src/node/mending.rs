//! What an operator can do for a copy that a bad block has failed (rule D5).

use braidstream_log::run::{Outgoing, Repair, Stack};
use braidstream_replication::{Epoch, PartitionId, Seqno};

use super::Node;
use crate::Table;
use crate::messages::Task;
use crate::run_snapshot::{Mend, RunPolicy};

impl<T: Table> Node<T> {
    /// Gives the table's runs to `take`, even if a bad block has failed it. With them comes all of
    /// it as one run, unless a change needed that block. Returns the records at which a log has that
    /// state, the last first.
    pub fn lend_runs(
        &mut self,
        partition: PartitionId,
        take: impl FnOnce(Stack, Option<Outgoing>) + Send + 'static,
    ) -> Option<Vec<(Epoch, Seqno)>> {
        let position =
            self.replicator.is_loaded().then(|| self.replicator.committed(partition))??;
        self.replicator.apply(partition);
        self.outbox.lock().queue_task(partition, Task::LendRuns(Box::new(take)));
        Some(Vec::from_iter(
            [position].into_iter().chain(self.replicator.before_mending(partition)),
        ))
    }

    /// Starts to rebuild a failed active. Its log must lead through each excerpt's
    /// record. Returns whether it has started.
    pub fn mend(&mut self, partition: PartitionId, repair: Repair) -> bool {
        if !self.replicator.copy_status(partition).state_failed {
            return false;
        }
        self.give_up(partition, usize::MAX);
        let policy = RunPolicy::new(&self.settings);
        let has_begun = (self.replicator)
            .begin_mending(partition, |table, seqno| table.mended(Mend { policy, repair, seqno }));
        self.review_gate(partition);
        has_begun
    }
}
