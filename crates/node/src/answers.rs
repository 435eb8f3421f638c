//! A request's way out: its reply is released, or it is given up.

use braidstream_replication::{Millis, Outcome, PartitionId};

use crate::task::Task;
use crate::waiters::{Awaited, Waiter, Waiters};
use crate::{Engine, Refusal};

const TIMEOUT_CHECK_INTERVAL: Millis = 50;

impl Engine {
    /// Releases the replies that have become safe to send, and serves held requests that can be.
    pub fn answer(&mut self) {
        self.take_results();
        self.release_ready();
        self.retry_held();
        if self.clock.monotonic >= self.timeouts_due {
            self.timeouts_due = self.clock.monotonic + TIMEOUT_CHECK_INTERVAL;
            self.refuse_overdue_held();
            if !self.waiters.is_empty() {
                (0..self.identity.partitions).for_each(|index| self.time_out(index as PartitionId));
            }
        }
        self.wake_workers();
    }

    pub(crate) fn release_ready(&mut self) {
        while let Some(partition) = self.replicator.poll_advanced() {
            self.release(partition);
        }
        for partition in self.waiters.take_watched() {
            self.release(partition);
        }
    }

    fn outcome(&self, partition: PartitionId, waiter: &Waiter) -> Outcome {
        match waiter.awaited {
            Awaited::Commit { epoch, seqno } => self.replicator.outcome(partition, epoch, seqno),
            Awaited::Confirmation(ticket) => self.replicator.read_outcome(partition, ticket),
        }
    }

    fn release(&mut self, partition: PartitionId) {
        while let Some(waiter) = self.waiters.first(partition) {
            let outcome = self.outcome(partition, waiter);
            if outcome == Outcome::Pending {
                // A deposed active learns its writes' fate as a consumer, which nothing announces.
                let is_read = matches!(waiter.awaited, Awaited::Confirmation(_));
                if is_read || !self.replicator.is_active(partition) {
                    self.waiters.watch(partition);
                }
                return;
            }
            self.reply_to_first(partition, outcome);
        }
    }

    fn reply_to_first(&mut self, partition: PartitionId, outcome: Outcome) {
        let Some(Waiter { request, awaited, reply, .. }) = self.waiters.pop(partition) else {
            return;
        };
        // A read can log too, but only the expiry of a key that it touched.
        let is_write = request.may_write && matches!(awaited, Awaited::Commit { .. });
        match (outcome, is_write) {
            (Outcome::Committed, _) => {
                self.replies.push(request.ticket, &reply);
                self.counters.writes += u64::from(is_write);
                self.counters.reads += u64::from(!is_write);
            }
            (_, true) => Refusal::Ambiguous.send(&mut self.replies, request.ticket),
            (_, false) => self.refuse(request, partition),
        }
    }

    /// An overdue request aborts the partition's pending prepares, so that a buyer who is told
    /// "outcome unknown" leaves no ghost hold. Every reply that rested on them is dropped (W4).
    fn time_out(&mut self, partition: PartitionId) {
        let (now, limit) = (self.clock.monotonic, self.settings.answer_limit);
        let is_overdue = |waiter: &Waiter| now >= waiter.arrived_at + limit;
        // One that waited in the port can be overdue before the first is.
        let is_stuck = |first: &Waiter| now >= first.arrived_at + limit.min(TIMEOUT_CHECK_INTERVAL);
        let count_to_last_overdue = |waiters: &Waiters| {
            let overdue = (1..).zip(waiters.iter(partition)).filter(|(_, it)| is_overdue(it));
            overdue.last().map_or(0, |(count, _)| count)
        };
        if !self.waiters.first(partition).is_some_and(is_stuck)
            || count_to_last_overdue(&self.waiters) == 0
        {
            return;
        }
        self.finish_tasks();
        let is_aborted = self.replicator.abort_pending(partition);
        if is_aborted {
            self.queue_task(partition, Task::DiscardPending, &[]);
        }
        let given_up = if is_aborted { usize::MAX } else { count_to_last_overdue(&self.waiters) };
        for _ in 0..given_up {
            let Some(waiter) = self.waiters.first(partition) else { break };
            self.reply_to_first(partition, self.outcome(partition, waiter));
        }
        self.waiters.watch(partition);
    }
}
