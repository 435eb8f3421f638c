//! What one node's disk holds, going by the writes and syncs that reached it.

use anyhow::{Context, Result, ensure};
use braidstream_replication::journal::entries;
use braidstream_replication::{Epoch, NodeId, PartitionId, Seqno};

use super::{Ledger, Outline};
use crate::coverage::{Coverage, Reached};

/// A copy's promise, and its last record.
pub type LogEnd = (Epoch, (Epoch, Seqno));

fn end_of(log: &Outline) -> LogEnd {
    (log.promised, log.last_record())
}

pub struct DiskWatch {
    synced: Vec<Outline>,
    written: Vec<Outline>,
    unsynced: Vec<u8>,
    /// The disk was replaced or harmed, so the next load may return anything.
    pub may_have_forgotten: bool,
}

impl DiskWatch {
    pub fn new(partitions: usize) -> Self {
        let empty = vec![Outline::default(); partitions];
        Self { synced: empty.clone(), written: empty, unsynced: vec![], may_have_forgotten: false }
    }

    pub fn synced(&self, partition: PartitionId) -> &Outline {
        &self.synced[usize::from(partition)]
    }

    /// As synced, and as written.
    pub fn ends(&self, partition: PartitionId) -> [LogEnd; 2] {
        [&self.synced, &self.written].map(|logs| end_of(&logs[usize::from(partition)]))
    }

    pub fn take_written(&mut self, mut batch: Vec<u8>, ledgers: &mut [Ledger]) -> Result<()> {
        for entry in entries(&batch) {
            let (partition, entry) = entry?;
            let index = usize::from(partition);
            self.written[index]
                .take_entry(entry, |epoch, seqno, record| ledgers[index].note(epoch, seqno, record))
                .with_context(|| format!("in the journal of partition {partition}"))?;
        }
        self.unsynced.append(&mut batch);
        Ok(())
    }

    pub fn take_sync(&mut self, node: NodeId, ledgers: &mut [Ledger]) -> Result<()> {
        for entry in entries(&self.unsynced) {
            let (partition, entry) = entry?;
            let index = usize::from(partition);
            self.synced[index].take_entry(entry, |_, _, _| Ok(()))?;
            ledgers[index].note_synced(node, &self.synced[index]);
        }
        self.unsynced.clear();
        Ok(())
    }

    pub fn credit_synced(&self, node: NodeId, ledgers: &mut [Ledger]) {
        ledgers.iter_mut().zip(&self.synced).for_each(|(to, log)| to.note_synced(node, log));
    }

    /// A load returns all that was synced, and of the last write all or nothing.
    pub fn check_load(
        &mut self,
        loaded: Vec<Outline>,
        is_damaged: bool,
        coverage: &mut Coverage,
    ) -> Result<()> {
        if !std::mem::take(&mut self.may_have_forgotten) {
            let matches = |logs: &[Outline]| logs.iter().map(end_of).eq(loaded.iter().map(end_of));
            ensure!(!is_damaged, "a load found damage on a sound disk");
            ensure!(
                matches(&self.written) || matches(&self.synced),
                "a load returned {loaded:?}, but {:?} was synced",
                self.synced
            );
            coverage.count_if(!matches(&self.written), Reached::UnsyncedWritesLost);
        }
        self.unsynced.clear();
        (self.synced, self.written) = (loaded.clone(), loaded);
        Ok(())
    }
}
