//! A copy on its way from the disk, and on its way to a checkpoint.

use std::collections::VecDeque;

use crate::entry::Entry;
use crate::journal::{Image, Replay};
use crate::log::Log;
use crate::wire::Data;
use crate::{Epoch, History, Malformed, Seqno, Snapshot, State};

/// The part of a copy that outlives its process.
#[derive(Default)]
pub struct StoredCopy<S> {
    pub(crate) log: Log<S>,
    pub(crate) promised: Epoch,
    pub(crate) damaged: bool,
}

impl<S: State> StoredCopy<S> {
    /// A copy that has committed exactly up to `seqno`, for a consumer that keeps its position
    /// without a journal. `None` if `history` cannot be that of such a log.
    pub fn at(seqno: Seqno, history: History, state: S) -> Option<Self> {
        let is_valid = history.fits(seqno)
            && History::read(&mut crate::codec::Reader(&history.to_bytes())).is_ok();
        is_valid.then(|| Self { log: Log::at(seqno, history, state), promised: 0, damaged: false })
    }

    pub(crate) fn freeze(&self) -> CopyImage<S> {
        let log = &self.log;
        let (commit, mut image) = (log.commit(), CopyImage::default());
        image.queue(&Entry::Promise(self.promised));
        if self.damaged {
            image.queue(&Entry::Damaged);
        }
        if commit > 0 {
            let history = log.history().up_to(commit);
            image.queue(&Entry::Data(Data::SnapshotStart { since: 0, to: commit, history }));
            image.steps.push_back(Step::Chunks(log.state.snapshot(0)));
            image.queue(&Entry::Data(Data::SnapshotEnd));
        }
        let mut after = commit;
        while after < log.last() {
            let end = log.tail.batch_end(after, crate::SNAPSHOT_CHUNK_BYTES);
            let records = log.tail.range(after, end);
            image.queue(&Entry::Data(Data::Changes { after, commit, records }));
            after = end;
        }
        image
    }
}

impl<S: State> Replay for StoredCopy<S> {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        match Entry::read(entry)? {
            Entry::Data(data) => {
                self.log.receive(&data, Epoch::MAX).or(Err(Malformed))?;
                self.log.apply_to(self.log.commit());
                self.log.trim(Seqno::MAX);
            }
            Entry::Promise(epoch) => self.promised = epoch,
            Entry::Rollback(last) => self.log.roll_back(last).or(Err(Malformed))?,
            Entry::Damaged => self.damaged = true,
            Entry::Repaired => self.damaged = false,
            Entry::Delete => *self = Self::default(),
        }
        Ok(())
    }

    fn mark_damaged(&mut self) {
        self.damaged = true;
    }
}

/// A copy frozen for a checkpoint.
pub struct CopyImage<S: State> {
    steps: VecDeque<Step<S::Snapshot>>,
}

enum Step<T> {
    Entry(Vec<u8>),
    Chunks(T),
}

impl<S: State> Default for CopyImage<S> {
    fn default() -> Self {
        Self { steps: VecDeque::new() }
    }
}

impl<S: State> CopyImage<S> {
    fn queue(&mut self, entry: &Entry) {
        let mut bytes = Vec::new();
        entry.put(&mut bytes);
        self.steps.push_back(Step::Entry(bytes));
    }
}

impl<S: State> Image for CopyImage<S> {
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        match self.steps.pop_front() {
            Some(Step::Entry(entry)) => out.extend_from_slice(&entry),
            Some(Step::Chunks(mut snapshot)) => {
                Entry::Data(Data::SnapshotChunk(&[])).put(out);
                if snapshot.next_chunk(out) {
                    self.steps.push_front(Step::Chunks(snapshot));
                }
            }
            None => {}
        }
        !self.steps.is_empty()
    }
}
