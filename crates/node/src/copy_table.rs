//! A copy's table, which is lent to a worker as soon as there is work for it.

use std::sync::Arc;

use braidstream_replication::{Malformed, PartitionId, Seqno, State};
use braidstream_seats::table::{Mark, Table, TableSnapshot};

use crate::Worker;
use crate::task::Task;
use crate::worker::Place;

/// Behaves as the table would, wherever that is.
pub struct CopyTable(Whereabouts);

enum Whereabouts {
    /// While it is loaded, or assembled from a snapshot.
    AtHand(Box<Table>),
    Lent {
        worker: Arc<Worker>,
        place: Place,
        tasks_queued: u64,
    },
}

impl Default for CopyTable {
    fn default() -> Self {
        Self(Whereabouts::AtHand(Box::default()))
    }
}

impl CopyTable {
    /// Waits for the tasks that are queued for the table.
    pub fn read<T>(&self, read: impl FnOnce(&Table) -> T) -> T {
        match &self.0 {
            Whereabouts::AtHand(table) => read(table),
            Whereabouts::Lent { worker, place, tasks_queued } => {
                worker.visit(*place, *tasks_queued, |table| read(table))
            }
        }
    }

    pub fn take_mark(&mut self) -> Option<Mark> {
        match &mut self.0 {
            Whereabouts::AtHand(table) => table.take_mark(),
            Whereabouts::Lent { worker, place, tasks_queued } => {
                worker.visit(*place, *tasks_queued, Table::take_mark)
            }
        }
    }

    #[inline]
    pub(crate) fn lend(&mut self, partition: PartitionId, worker: &Arc<Worker>) {
        if let Whereabouts::AtHand(table) = &mut self.0 {
            let place = worker.borrow(partition, std::mem::take(table));
            self.0 = Whereabouts::Lent { worker: Arc::clone(worker), place, tasks_queued: 0 };
        }
    }

    /// # Panics
    /// If the table is not lent.
    #[inline]
    pub(crate) fn queue(&mut self, task: Task, bytes: &[u8]) {
        let Whereabouts::Lent { worker, place, tasks_queued } = &mut self.0 else {
            panic!("a task for a table that is at hand")
        };
        *tasks_queued += 1;
        worker.queue(*place, task, bytes);
    }
}

impl Drop for CopyTable {
    fn drop(&mut self) {
        if let Whereabouts::Lent { worker, place, tasks_queued } = &self.0 {
            drop(worker.give_back(*place, *tasks_queued));
        }
    }
}

impl State for CopyTable {
    type Snapshot = TableSnapshot;

    fn is_valid_change(change: &[u8]) -> bool {
        Table::is_valid_change(change)
    }

    #[inline]
    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        match &mut self.0 {
            Whereabouts::AtHand(table) => table.apply(seqno, change),
            Whereabouts::Lent { .. } => self.queue(Task::Apply(seqno), change),
        }
    }

    /// The worker fetches what it needs. Walking the changes fetches their own bytes.
    fn prefetch<'a>(changes: impl Iterator<Item = (&'a Self, &'a [u8])>) {
        std::hint::black_box(changes.filter_map(|(_, change)| change.last()).max());
    }

    fn snapshot(&self, since: Seqno) -> TableSnapshot {
        self.read(|table| table.snapshot(since))
    }

    fn fork(&self) -> Self {
        Self(Whereabouts::AtHand(Box::new(self.read(Table::fork))))
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        match &mut self.0 {
            Whereabouts::AtHand(table) => table.absorb(chunk),
            Whereabouts::Lent { .. } => unreachable!("snapshots arrive in forks and new tables"),
        }
    }
}
