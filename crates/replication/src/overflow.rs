//! Committed records that memory has no room for, kept on disk for a copy that is catching up.
//!
//! Without them, a partition that logs more during a snapshot than memory keeps would need one
//! snapshot after another, and its writes would have to be slowed (rule D1).

use std::collections::VecDeque;

use crate::log::Log;
use crate::{Millis, Seqno, State};

/// Byte strings that leave in the order that they came in. No call may wait for the disk.
pub trait DiskQueue: Send {
    /// It may fail, now or later, as when there is no room.
    fn push(&mut self, bytes: &[u8]);

    /// `None` until the oldest has been read. The host then starts a turn.
    fn pop(&mut self) -> Option<Vec<u8>>;

    /// Whether some will never come out.
    fn has_failed(&self) -> bool;
}

pub(crate) struct Overflow {
    queue: Box<dyn DiskQueue>,
    /// The seqno before its first record.
    pub after: Seqno,
    /// Each batch's last seqno, and the commit point to announce with it.
    batches: VecDeque<(Seqno, Seqno)>,
    bytes: usize,
    /// The least that it has held since its first batch was taken.
    least_bytes: Option<usize>,
    pub advanced_at: Millis,
}

impl Overflow {
    pub fn new(queue: Box<dyn DiskQueue>, after: Seqno, now: Millis) -> Self {
        Self {
            queue,
            after,
            batches: VecDeque::new(),
            bytes: 0,
            least_bytes: None,
            advanced_at: now,
        }
    }

    pub fn last(&self) -> Seqno {
        self.batches.back().map_or(self.after, |&(last, _)| last)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_failed(&self) -> bool {
        self.queue.has_failed()
    }

    /// How far the copy has fallen back since it began to take these records.
    pub fn lost_bytes(&self) -> usize {
        self.least_bytes.map_or(0, |least| self.bytes - least)
    }

    /// Takes the log's committed records that follow its own. They must be in memory.
    pub fn extend<S: State>(&mut self, log: &Log<S>, batch_bytes: usize) {
        while self.last() < log.commit() {
            let last = log.tail.batch_end(self.last(), batch_bytes).min(log.commit());
            let records = log.tail.range(self.last(), last);
            self.queue.push(records);
            self.bytes += records.len();
            self.batches.push_back((last, log.commit_point_within(last)));
        }
    }

    /// The next batch with its commit point, if it has been read.
    pub fn pop(&mut self, now: Millis) -> Option<(Vec<u8>, Seqno)> {
        let records = self.queue.pop()?;
        let (last, commit) = self.batches.pop_front().expect("it was pushed");
        (self.after, self.advanced_at, self.bytes) = (last, now, self.bytes - records.len());
        self.least_bytes = Some(self.bytes.min(self.least_bytes.unwrap_or(usize::MAX)));
        Some((records, commit))
    }
}
