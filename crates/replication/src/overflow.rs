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

    /// `None` until the oldest has been read. The host then calls
    /// [`Replicator::handle_queue_ready`](crate::Replicator::handle_queue_ready).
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
    /// The first of them, once it has left the queue.
    next: Option<Vec<u8>>,
    bytes: usize,
    /// The least that it has held since its first batch was taken.
    least_bytes: Option<usize>,
    /// The first sweep since a batch was last taken, or since the snapshot ended.
    pub idle_since: Option<Millis>,
}

impl Overflow {
    pub fn new(queue: Box<dyn DiskQueue>, after: Seqno) -> Self {
        Self {
            queue,
            after,
            batches: VecDeque::new(),
            next: None,
            bytes: 0,
            least_bytes: None,
            idle_since: None,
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

    /// The size of the next batch, if that has been read.
    pub fn next_bytes(&mut self) -> Option<usize> {
        self.next = self.next.take().or_else(|| self.queue.pop());
        self.next.as_ref().map(Vec::len)
    }

    /// That batch, with its commit point.
    pub fn pop(&mut self) -> (Vec<u8>, Seqno) {
        let records = self.next.take().expect("it has been read");
        let (last, commit) = self.batches.pop_front().expect("it was pushed");
        (self.after, self.idle_since, self.bytes) = (last, None, self.bytes - records.len());
        self.least_bytes = Some(self.bytes.min(self.least_bytes.unwrap_or(usize::MAX)));
        (records, commit)
    }
}
