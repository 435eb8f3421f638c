//! What an operator can do for a copy that a bad block has failed (rule D5).

use braidstream_log::run::{Excerpt, Hole, Outgoing, Stack};
use braidstream_replication::{Epoch, PartitionId, Seqno};

use super::Node;
use crate::Table;
use crate::messages::Task;
use crate::run_snapshot::{Mend, RunPolicy};

impl<T: Table> Node<T> {
    /// Gives the table's runs to `take`, even if a bad block has failed it. With them comes all of
    /// it as one run, unless a change needed that block. Returns the epoch and seqno of that state.
    pub fn lend_runs(
        &mut self,
        partition: PartitionId,
        take: impl FnOnce(Stack, Option<Outgoing>) + Send + 'static,
    ) -> Option<(Epoch, Seqno)> {
        let position =
            self.replicator.is_loaded().then(|| self.replicator.committed(partition))??;
        self.replicator.apply(partition);
        self.outbox.lock().queue_task(partition, Task::LendRuns(Box::new(take)));
        Some(position)
    }

    /// Starts to rebuild a failed active without its `holes`. Their keys are lost, unless there is
    /// an excerpt, which comes with the epoch of its seqno. Returns whether it has started.
    pub fn mend(
        &mut self,
        partition: PartitionId,
        holes: Vec<Hole>,
        excerpt: Option<(Epoch, Excerpt)>,
    ) -> bool {
        let is_usable = |(epoch, Excerpt { seqno, .. }): &(Epoch, Excerpt)| {
            self.replicator.epoch_at(partition, *seqno) == Some(*epoch)
                && holes.iter().all(|hole| hole.newest() <= *seqno)
        };
        if !self.replicator.copy_status(partition).state_failed
            || !excerpt.as_ref().is_none_or(is_usable)
        {
            return false;
        }
        self.give_up(partition, usize::MAX);
        let (policy, excerpt) = (RunPolicy::new(&self.settings), excerpt.map(|it| it.1));
        let has_begun = self.replicator.begin_mending(partition, |table, seqno| {
            table.mended(Mend { policy, holes, excerpt, seqno })
        });
        self.review_gate(partition);
        has_begun
    }
}
