//! Replies that are ready, and wait for a commit or a confirmation.

use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Epoch, Millis, PartitionId, ReadTicket, Seqno};
use slab::Slab;

use crate::{Reply, Request};

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    Commit { epoch: Epoch, seqno: Seqno },
    Confirmation(ReadTicket),
}

pub(crate) struct Waiter {
    pub request: Request,
    pub arrived_at: Millis,
    pub evaluated_at: Millis,
    pub awaited: Awaited,
    /// The round that must also confirm the start of its holds.
    pub time_round: Option<u64>,
    pub reply: Reply,
}

/// A queue for each partition. They share one slab, whose few live entries stay in the cache
/// while thousands of separate buffers would not. The port bounds the requests in flight.
pub(crate) struct Waiters {
    slab: Slab<(Waiter, u32)>,
    queues: Vec<Queue>,
    /// Partitions whose first waiter may be released by something other than a commit here.
    watched: Vec<PartitionId>,
}

#[derive(Clone, Copy)]
struct Queue {
    first: u32,
    last: u32,
    is_watched: bool,
    /// No waiter in the queue arrived before this.
    oldest: Millis,
}

impl Waiters {
    pub fn new(partitions: usize) -> Self {
        let empty = Queue { first: NONE, last: NONE, is_watched: false, oldest: Millis::MAX };
        Self { slab: Slab::new(), queues: vec![empty; partitions], watched: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.slab.is_empty()
    }

    pub fn push(&mut self, partition: PartitionId, waiter: Waiter) {
        let arrived_at = waiter.arrived_at;
        let index = self.slab.insert((waiter, NONE)) as u32;
        let queue = &mut self.queues[usize::from(partition)];
        match queue.first {
            NONE => (queue.first, queue.oldest) = (index, arrived_at),
            _ => self.slab[queue.last as usize].1 = index,
        }
        (queue.last, queue.oldest) = (index, queue.oldest.min(arrived_at));
    }

    pub fn first(&self, partition: PartitionId) -> Option<&Waiter> {
        let index = self.queues[usize::from(partition)].first;
        self.slab.get(index as usize).map(|(waiter, _)| waiter)
    }

    /// A hint that these partitions' first waiters are looked at next.
    pub fn prefetch(&self, partitions: &[PartitionId]) {
        partitions.iter().filter_map(|&partition| self.first(partition)).for_each(prefetch_all);
    }

    pub fn pop(&mut self, partition: PartitionId) -> Option<Waiter> {
        let queue = &mut self.queues[usize::from(partition)];
        let (waiter, next) = self.slab.try_remove(queue.first as usize)?;
        queue.first = next;
        Some(waiter)
    }

    /// How many waiters there are up to the last that arrived by `time`. One that waited in the
    /// port can be older than those before it.
    pub fn count_through(&mut self, partition: PartitionId, time: Millis) -> usize {
        let queue = &mut self.queues[usize::from(partition)];
        if queue.first == NONE || queue.oldest > time {
            return 0;
        }
        let first = self.slab.get(queue.first as usize);
        let waiters = std::iter::successors(first, |(_, next)| self.slab.get(*next as usize));
        let mut through = 0;
        queue.oldest = Millis::MAX;
        for (count, (waiter, _)) in (1..).zip(waiters) {
            queue.oldest = queue.oldest.min(waiter.arrived_at);
            through = if waiter.arrived_at <= time { count } else { through };
        }
        through
    }

    /// Has the partition's waiters, if it has any, looked at in the next step.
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
