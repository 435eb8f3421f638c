//! A log without its contents: which epoch wrote each seqno. That pair names a record.

use anyhow::{Context, Result, ensure};
use braidstream_replication::codec::Reader;
use braidstream_replication::journal::Entry;
use braidstream_replication::wire::{Data, Record};
use braidstream_replication::{Epoch, History, Seqno};

#[derive(Clone, Debug, Default)]
pub struct Outline {
    pub promised: Epoch,
    pub last: Seqno,
    /// Each epoch with its first seqno.
    branches: Vec<(Epoch, Seqno)>,
    /// What the snapshot that has begun will make of this.
    arriving: Option<Box<Self>>,
}

impl Outline {
    pub fn of(history: &History, last: Seqno) -> Self {
        let branches = history.0.iter().map(|branch| (branch.id.epoch, branch.first)).collect();
        Self { last, branches, ..Self::default() }
    }

    /// `None` past the end, and before the branches that are remembered.
    pub fn epoch_at(&self, seqno: Seqno) -> Option<Epoch> {
        let branch = self.branches.iter().rev().find(|&&(_, first)| first <= seqno);
        branch.filter(|_| seqno <= self.last).map(|&(epoch, _)| epoch)
    }

    pub fn last_record(&self) -> (Epoch, Seqno) {
        (self.epoch_at(self.last).unwrap_or(0), self.last)
    }

    /// The last record of each epoch, newest first.
    pub fn epoch_ends(&self) -> impl Iterator<Item = (Epoch, Seqno)> {
        let mut end = self.last;
        let branches = self.branches.iter().rev();
        branches.map(move |&(epoch, first)| (epoch, std::mem::replace(&mut end, first - 1)))
    }

    /// Compares the logs record by record. `None` if either has forgotten its start.
    pub fn shared_with(&self, other: &Self) -> Option<Seqno> {
        let is_whole = |log: &Self| log.last == 0 || log.epoch_at(1).is_some();
        let is_shared = |&seqno: &Seqno| self.epoch_at(seqno) == other.epoch_at(seqno);
        (is_whole(self) && is_whole(other))
            .then(|| (1..=self.last).take_while(is_shared).count() as Seqno)
    }

    pub fn is_in_a_snapshot(&self) -> bool {
        self.arriving.is_some()
    }

    pub fn take_entry(
        &mut self,
        entry: &[u8],
        visit: impl FnMut(Epoch, Seqno, Record) -> Result<()>,
    ) -> Result<()> {
        match Entry::read(entry)? {
            Entry::Data(data) => self.take_data(&data, visit)?,
            Entry::Promise(epoch) => self.promised = epoch,
            Entry::Rollback(last) => {
                self.last = last;
                self.branches.retain(|&(_, first)| first <= last);
            }
            Entry::Delete => *self = Self::default(),
            Entry::Durable(last, history) => {
                *self = Self { promised: self.promised, ..Self::of(&history, last) };
            }
            Entry::Delta { to, history, .. } => {
                self.arriving = Some(Box::new(Self::of(&history, to)));
            }
            Entry::Damaged
            | Entry::GoneBack
            | Entry::CommittedAlone(..)
            | Entry::Repaired
            | Entry::Checkpointed
            | Entry::Receipt(_) => {}
        }
        Ok(())
    }

    /// Shows `visit` each new record.
    pub fn take_data(
        &mut self,
        data: &Data,
        mut visit: impl FnMut(Epoch, Seqno, Record) -> Result<()>,
    ) -> Result<()> {
        match *data {
            Data::Changes { after, commit, records } => {
                ensure!(after == self.last, "a batch after {after} follows {} (S2)", self.last);
                let mut reader = Reader(records);
                while !reader.is_empty() {
                    let record = Record::read(&mut reader)?;
                    self.last += 1;
                    if let Record::Branch(id) = record {
                        self.branches.push((id.epoch, self.last));
                    }
                    visit(self.last_record().0, self.last, record)?;
                }
                ensure!(commit <= self.last, "a commit of {commit} has no prepare");
                self.arriving = None;
            }
            Data::SnapshotStart { to, ref history, .. } => {
                self.arriving = Some(Box::new(Self::of(history, to)));
            }
            Data::SnapshotChunk(_) => ensure!(self.is_in_a_snapshot(), "a chunk has no snapshot"),
            Data::SnapshotEnd => {
                let arrived = self.arriving.take().context("a snapshot ends that never began")?;
                *self = Self { promised: self.promised, ..*arrived };
            }
        }
        Ok(())
    }
}
