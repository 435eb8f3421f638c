//! A copy's table, which is either at hand or lent to an applier.

use std::sync::Arc;

use braidstream_replication::{Malformed, Seqno, State};
use braidstream_table::{Table, TableSnapshot};

use crate::Applier;
use crate::applier::Place;

/// Behaves as the table would, wherever that is.
#[derive(Default)]
pub struct CopyTable {
    loan: Option<Loan>,
    /// Empty during a loan.
    table: Table,
}

struct Loan {
    applier: Arc<Applier>,
    place: Place,
    tasks_queued: u64,
}

impl CopyTable {
    /// The table, if it is not lent.
    #[inline]
    pub fn at_hand(&self) -> Option<&Table> {
        self.loan.is_none().then_some(&self.table)
    }

    /// The table, which is taken back if it is lent.
    #[inline]
    pub fn own(&mut self) -> &mut Table {
        if self.loan.is_some() {
            self.take_back();
        }
        &mut self.table
    }

    #[cold]
    fn take_back(&mut self) {
        if let Some(loan) = self.loan.take() {
            self.table = loan.applier.give_back(loan.place, loan.tasks_queued);
        }
    }

    pub fn read<T>(&self, read: impl FnOnce(&Table) -> T) -> T {
        match &self.loan {
            Some(loan) => loan.applier.read(loan.place, loan.tasks_queued, read),
            None => read(&self.table),
        }
    }

    pub(crate) fn lend(&mut self, applier: &Arc<Applier>) {
        if self.loan.is_none() {
            let place = applier.borrow(std::mem::take(&mut self.table));
            self.loan = Some(Loan { applier: Arc::clone(applier), place, tasks_queued: 0 });
        }
    }

    pub(crate) fn purge_tombstones(&mut self, up_to: Seqno) {
        match &mut self.loan {
            Some(loan) => {
                loan.tasks_queued += 1;
                loan.applier.queue_purge(loan.place, up_to);
            }
            None => drop(self.table.purge_tombstones(up_to)),
        }
    }
}

impl Drop for CopyTable {
    fn drop(&mut self) {
        self.take_back();
    }
}

impl State for CopyTable {
    type Snapshot = TableSnapshot;

    fn is_valid_change(change: &[u8]) -> bool {
        Table::is_valid_change(change)
    }

    #[inline]
    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        match &mut self.loan {
            Some(loan) => {
                loan.tasks_queued += 1;
                loan.applier.queue_change(loan.place, seqno, change);
            }
            None => self.table.apply(seqno, change),
        }
    }

    fn prefetch<'a>(changes: impl Iterator<Item = (&'a Self, &'a [u8])>) {
        Table::prefetch(changes.filter_map(|(copy, change)| Some((copy.at_hand()?, change))));
    }

    fn snapshot(&self, since: Seqno) -> TableSnapshot {
        self.read(|table| table.snapshot(since))
    }

    fn fork(&self) -> Self {
        Self { loan: None, table: self.read(Table::fork) }
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        self.own().absorb(chunk)
    }
}
