//! Replies that are ready, and wait for a commit or a confirmation.

use braidstream_replication::{Epoch, Millis, PartitionId, ReadTicket, Seqno};
use braidstream_seats::port::Request;
use slab::Slab;
use smallvec::SmallVec;

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    Commit { epoch: Epoch, seqno: Seqno },
    Confirmation(ReadTicket),
}

pub(crate) struct Waiter {
    pub request: Request,
    pub arrived_at: Millis,
    pub awaited: Awaited,
    pub reply: SmallVec<[u8; 24]>,
}

/// A queue for each partition. They share one slab, whose few live entries stay in the cache
/// while thousands of separate buffers would not. The port bounds the requests in flight.
pub(crate) struct Waiters {
    slab: Slab<(Waiter, u32)>,
    queues: Vec<Queue>,
    /// Partitions whose first waiter may be released by something other than a commit here.
    watched: Vec<PartitionId>,
    pub reply_bytes: usize,
    /// Requests that are with the workers.
    expected: usize,
}

#[derive(Clone, Copy)]
struct Queue {
    first: u32,
    last: u32,
    expected: u32,
    is_watched: bool,
}

impl Waiters {
    pub fn new(partitions: usize) -> Self {
        let empty = Queue { first: NONE, last: NONE, expected: 0, is_watched: false };
        Self {
            slab: Slab::new(),
            queues: vec![empty; partitions],
            watched: Vec::new(),
            reply_bytes: 0,
            expected: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slab.is_empty()
    }

    pub fn is_expecting(&self, partition: PartitionId) -> bool {
        self.queues[usize::from(partition)].expected > 0
    }

    pub fn expected(&self) -> usize {
        self.expected
    }

    pub fn expect(&mut self, partition: PartitionId) {
        self.queues[usize::from(partition)].expected += 1;
        self.expected += 1;
    }

    pub fn stop_expecting(&mut self, partition: PartitionId) {
        self.queues[usize::from(partition)].expected -= 1;
        self.expected -= 1;
    }

    pub fn push(&mut self, partition: PartitionId, waiter: Waiter) {
        self.reply_bytes += waiter.reply.len();
        let index = self.slab.insert((waiter, NONE)) as u32;
        let queue = &mut self.queues[usize::from(partition)];
        match queue.first {
            NONE => queue.first = index,
            _ => self.slab[queue.last as usize].1 = index,
        }
        queue.last = index;
    }

    pub fn first(&self, partition: PartitionId) -> Option<&Waiter> {
        let index = self.queues[usize::from(partition)].first;
        self.slab.get(index as usize).map(|(waiter, _)| waiter)
    }

    pub fn iter(&self, partition: PartitionId) -> impl Iterator<Item = &Waiter> {
        let first = self.slab.get(self.queues[usize::from(partition)].first as usize);
        std::iter::successors(first, |(_, next)| self.slab.get(*next as usize)).map(|(it, _)| it)
    }

    pub fn pop(&mut self, partition: PartitionId) -> Option<Waiter> {
        let queue = &mut self.queues[usize::from(partition)];
        let (waiter, next) = self.slab.try_remove(queue.first as usize)?;
        queue.first = next;
        self.reply_bytes -= waiter.reply.len();
        Some(waiter)
    }

    /// Has the partition's waiters, if it has any, looked at in the next turn.
    pub fn watch(&mut self, partition: PartitionId) {
        let queue = &mut self.queues[usize::from(partition)];
        if queue.first != NONE && !std::mem::replace(&mut queue.is_watched, true) {
            self.watched.push(partition);
        }
    }

    pub fn take_watched(&mut self) -> Vec<PartitionId> {
        for &partition in &self.watched {
            self.queues[usize::from(partition)].is_watched = false;
        }
        let next = Vec::with_capacity(self.watched.len());
        std::mem::replace(&mut self.watched, next)
    }
}
