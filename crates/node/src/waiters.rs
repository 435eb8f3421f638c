//! Replies that are ready, and wait for a commit or a confirmation.

use std::collections::{BTreeMap, VecDeque};

use braidstream_replication::prefetch::{prefetch_all, prefetch_at};
use braidstream_replication::{Epoch, Millis, PartitionId, ReadTicket, Seqno};

use crate::chains::Breaks;
use crate::request::ClientId;
use crate::{Reply, Request, Ticket};

/// An empty queue keeps room for this many.
const KEPT_WAITERS: usize = 64;
/// One acknowledgement seldom releases more of a partition's waiters.
const PREFETCHED_WAITERS: usize = 3;

#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    Commit { epoch: Epoch, seqno: Seqno },
    Confirmation(ReadTicket),
}

impl Awaited {
    pub fn epoch(self) -> Epoch {
        match self {
            Self::Commit { epoch, .. } => epoch,
            Self::Confirmation(ticket) => ticket.epoch,
        }
    }

    /// The last record that must commit first.
    #[inline]
    pub fn seqno(self) -> Seqno {
        match self {
            Self::Commit { seqno, .. } => seqno,
            Self::Confirmation(ticket) => ticket.seqno,
        }
    }
}

pub(crate) struct Waiter {
    pub request: Request,
    pub arrived_at: Millis,
    pub evaluated_at: Millis,
    pub awaited: Awaited,
    pub reply: Reply,
    /// See [`Evaluation::is_answered`](crate::messages::Evaluation::is_answered).
    pub is_answered: bool,
}

impl Waiter {
    /// A read can log too, but only the expiry of a key that it touched.
    #[inline]
    pub fn is_write(&self) -> bool {
        self.request.may_write && !matches!(self.awaited, Awaited::Confirmation(_))
    }
}

/// Each connection's last logged write among one partition's waiters.
pub(crate) type LastWrites = BTreeMap<ClientId, (Ticket, Awaited)>;

/// A queue for each partition. The port bounds the requests in flight.
pub(crate) struct Waiters {
    queues: Vec<Queue>,
    count: usize,
    /// No waiter arrived before this.
    oldest: Millis,
    /// Partitions whose first waiter may be released by something other than a commit here.
    watched: Vec<PartitionId>,
    /// Of the waiters that were refused.
    pub breaks: Breaks,
}

#[derive(Default)]
struct Queue {
    waiters: VecDeque<Waiter>,
    is_watched: bool,
    /// No waiter in the queue arrived before this.
    oldest: Millis,
}

impl Waiters {
    pub fn new(partitions: usize) -> Self {
        let queues = (0..partitions).map(|_| Queue::default()).collect();
        Self {
            queues,
            count: 0,
            oldest: Millis::MAX,
            watched: Vec::new(),
            breaks: Breaks::default(),
        }
    }

    /// Overdue waiters are searched for only now and then, and until then their breaks must stay.
    #[inline]
    pub fn forget_breaks(&mut self, answer_limit: Millis, now: Millis) {
        self.breaks.forget_old(answer_limit, now, |partition| {
            let queue = &self.queues[usize::from(partition)];
            if queue.waiters.is_empty() { Millis::MAX } else { queue.oldest }
        });
    }

    /// No later than the arrival of any waiter. `Millis::MAX` if there is none.
    pub fn oldest(&self) -> Millis {
        self.oldest
    }

    #[inline]
    pub fn push(&mut self, partition: PartitionId, waiter: Waiter) {
        let queue = &mut self.queues[usize::from(partition)];
        let oldest = if queue.waiters.is_empty() { Millis::MAX } else { queue.oldest };
        queue.oldest = oldest.min(waiter.arrived_at);
        self.oldest = self.oldest.min(queue.oldest);
        queue.waiters.push_back(waiter);
        self.count += 1;
    }

    #[inline]
    pub fn first(&self, partition: PartitionId) -> Option<&Waiter> {
        self.queues[usize::from(partition)].waiters.front()
    }

    pub fn last_writes(&self, partition: PartitionId) -> LastWrites {
        let mut last = LastWrites::new();
        for write in self.queues[usize::from(partition)].waiters.iter().filter(|it| it.is_write()) {
            last.insert(write.request.ticket.client(), (write.request.ticket, write.awaited));
        }
        last
    }

    /// The first waiter of each partition that has any.
    pub fn firsts(&self) -> impl Iterator<Item = (PartitionId, &Waiter)> {
        let queues = (0..=PartitionId::MAX).zip(&self.queues).take_while(|_| self.count > 0);
        queues.filter_map(|(partition, queue)| Some((partition, queue.waiters.front()?)))
    }

    /// A hint that one of the next two follows, each of which reads the queue.
    #[inline]
    pub fn prefetch_queue(&self, partition: PartitionId) {
        prefetch_all(&self.queues[usize::from(partition)]);
    }

    /// A hint that the partition's first waiters are looked at soon.
    #[inline]
    pub fn prefetch_first(&self, partition: PartitionId) {
        let waiters = &self.queues[usize::from(partition)].waiters;
        waiters.iter().take(PREFETCHED_WAITERS).for_each(prefetch_all);
    }

    /// A hint that the partition gets another waiter soon.
    #[inline]
    pub fn prefetch_end(&self, partition: PartitionId) {
        let (first, second) = self.queues[usize::from(partition)].waiters.as_slices();
        prefetch_at(if second.is_empty() { first } else { second }.as_ptr_range().end);
    }

    #[inline]
    pub fn pop(&mut self, partition: PartitionId) -> Option<Waiter> {
        let waiters = &mut self.queues[usize::from(partition)].waiters;
        let waiter = waiters.pop_front()?;
        if waiters.is_empty() {
            // Clearing goes back to the buffer's start, which is the likeliest to stay in the cache.
            waiters.clear();
            waiters.shrink_to(KEPT_WAITERS);
        }
        self.count -= 1;
        if self.count == 0 {
            self.oldest = Millis::MAX;
        }
        Some(waiter)
    }

    /// How many waiters there are up to the last that arrived by `time`. One that waited in the
    /// port can be older than those before it.
    pub fn count_through(&mut self, partition: PartitionId, time: Millis) -> usize {
        let queue = &mut self.queues[usize::from(partition)];
        if queue.oldest > time {
            return 0;
        }
        let arrivals = queue.waiters.iter().map(|waiter| waiter.arrived_at);
        queue.oldest = arrivals.clone().min().unwrap_or(Millis::MAX);
        arrivals.into_iter().rposition(|arrived_at| arrived_at <= time).map_or(0, |last| last + 1)
    }

    /// Has the partition's waiters, if it has any, looked at in the next step.
    pub fn watch(&mut self, partition: PartitionId) {
        let queue = &mut self.queues[usize::from(partition)];
        if !queue.waiters.is_empty() && !std::mem::replace(&mut queue.is_watched, true) {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Chains, Refusal};

    #[test]
    fn a_break_lasts_as_long_as_a_waiter_behind_it() {
        let [refused, behind] = [0, 1].map(|sequence| Request {
            ticket: Ticket { thread: 0, connection: 0, sequence },
            partition: 0,
            may_write: false,
            allows_stale: false,
            is_keyless: false,
            chain: Some(Chains::new(0).current(0)),
            tag: 0,
        });
        let (arrived_at, evaluated_at, reply, is_answered) = Default::default();
        let (mut waiters, awaited) = (Waiters::new(1), Awaited::Commit { epoch: 1, seqno: 1 });
        waiters.push(
            0,
            Waiter { request: behind, arrived_at, evaluated_at, awaited, reply, is_answered },
        );
        waiters.breaks.note_refusal(refused, Refusal::Unavailable, 0);
        waiters.forget_breaks(1_000, 1_000);
        assert_eq!(waiters.breaks.refusal_of(behind), Some(Refusal::Unavailable));
        waiters.pop(0);
        waiters.forget_breaks(1_000, 2_000);
        assert_eq!(waiters.breaks.refusal_of(behind), None);
    }
}
