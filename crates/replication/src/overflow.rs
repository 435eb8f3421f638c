//! Committed records that memory has no room for, kept on disk for a copy that is behind or away.
//!
//! Sending them costs the active far less than a snapshot of what they changed, and the copy takes
//! them like any other records (rule S10). They also let a snapshot be the last, however much its
//! partition logs meanwhile (rule D1).

use std::collections::VecDeque;

use crate::codec::Reader;
use crate::log::Log;
use crate::record::Record;
use crate::{Millis, Seqno, Settings, State};

/// A copy must gain a byte on the writes for this many that it takes. One that only keeps up with
/// them would never get in step, as when its link is as full as those that limit the writes.
const TAKEN_PER_GAINED: usize = 4;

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
    taken_bytes: usize,
    /// The least [deficit](Self::deficit) since its first batch was taken.
    least_deficit: Option<usize>,
    /// The first sweep at which its stream could have taken a batch, since it last did.
    pub idle_since: Option<Millis>,
}

/// Where an active has the records that a copy without a stream is missing.
#[derive(Default)]
pub(crate) enum Missed {
    #[default]
    InMemory,
    /// Those that follow are in memory.
    OnDisk(Box<Overflow>),
    /// The copy will need a snapshot, so no more are kept for it.
    GivenUp,
}

impl Overflow {
    /// An empty one, if the state has a disk.
    pub fn after(state: &impl State, after: Seqno) -> Option<Box<Self>> {
        Some(Box::new(Self {
            queue: state.disk_queue()?,
            after,
            batches: VecDeque::new(),
            next: None,
            bytes: 0,
            taken_bytes: 0,
            least_deficit: None,
            idle_since: None,
        }))
    }

    pub fn last(&self) -> Seqno {
        self.batches.back().map_or(self.after, |&(last, _)| last)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_failed(&self) -> bool {
        self.queue.has_failed()
    }

    /// How far the copy has fallen short of its due gain since it began to take these records.
    pub fn lost_bytes(&self) -> usize {
        self.least_deficit.map_or(0, |least| self.deficit() - least)
    }

    /// What it holds, plus what the copy should have gained. It grows only if that gains too slowly.
    fn deficit(&self) -> usize {
        self.bytes + self.taken_bytes / TAKEN_PER_GAINED
    }

    /// Whether the log's records follow its own, and all together take less than the state does.
    /// Past that a snapshot is cheaper, as when a few keys are overwritten again and again.
    pub fn is_worth_extending<S: State>(&self, log: &Log<S>) -> bool {
        let bytes = self.bytes + log.retained_bytes_after(self.last());
        self.last() >= log.tail.base() && bytes as u64 <= log.state.memory_bytes()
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

    /// The size of the batch that follows `sent`, if that has been read. It drops what comes before.
    pub fn next_bytes(&mut self, sent: Seqno) -> Option<usize> {
        loop {
            self.next = self.next.take().or_else(|| self.queue.pop());
            let (records, &(last, _)) = self.next.as_mut().zip(self.batches.front())?;
            if last > sent {
                let mut unsent = Reader(records);
                for _ in self.after..sent {
                    Record::read(&mut unsent).expect("the log has encoded it");
                }
                let skipped = records.len() - unsent.0.len();
                records.drain(..skipped);
                (self.after, self.bytes) = (sent, self.bytes - skipped);
                let length = records.len();
                self.least_deficit = self.least_deficit.map(|least| least.min(self.deficit()));
                return Some(length);
            }
            self.pop();
        }
    }

    /// That batch, with its commit point.
    pub fn pop(&mut self) -> (Vec<u8>, Seqno) {
        let records = self.next.take().expect("it has been read");
        let (last, commit) = self.batches.pop_front().expect("it was pushed");
        (self.after, self.idle_since, self.bytes) = (last, None, self.bytes - records.len());
        self.taken_bytes += records.len();
        self.least_deficit = Some(self.deficit().min(self.least_deficit.unwrap_or(usize::MAX)));
        (records, commit)
    }
}

impl Missed {
    /// The seqno after which it wants records kept in memory.
    pub fn needs_after(&self) -> Seqno {
        match self {
            Self::InMemory => 0,
            Self::OnDisk(overflow) => overflow.last(),
            Self::GivenUp => Seqno::MAX,
        }
    }

    /// The log's committed records are about to leave memory.
    pub fn overflow_from<S: State>(&mut self, log: &Log<S>, settings: &Settings) {
        let overflow = match std::mem::replace(self, Self::GivenUp) {
            Self::InMemory => Overflow::after(&log.state, log.tail.base()),
            Self::OnDisk(overflow) => Some(overflow),
            Self::GivenUp => None,
        };
        if let Some(mut overflow) = overflow.filter(|it| it.is_worth_extending(log)) {
            overflow.extend(log, settings.batch_bytes);
            *self = Self::OnDisk(overflow);
        }
    }

    /// Frees the disk of records that cannot all be read.
    pub fn review(&mut self) {
        if matches!(self, Self::OnDisk(overflow) if overflow.has_failed()) {
            *self = Self::GivenUp;
        }
    }

    /// A copy's stream has ended. If another copy was away before, that one's records stay.
    pub fn note_departure(&mut self, overflow: Option<Box<Overflow>>) {
        if !matches!(self, Self::OnDisk(_)) {
            *self = overflow.map_or(Self::InMemory, Self::OnDisk);
        }
    }

    /// Gives a copy that has returned the records on disk, if the next that it needs is among them.
    pub fn take_after(&mut self, position: Seqno) -> Option<Box<Overflow>> {
        match std::mem::take(self) {
            Self::OnDisk(mut it) if (it.after..it.last()).contains(&position) => {
                (it.least_deficit, it.idle_since) = (None, None);
                Some(it)
            }
            other => {
                *self = other;
                None
            }
        }
    }
}
