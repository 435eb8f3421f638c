//! Sends tasks to the workers, and proposes the changes that come back.
//!
//! A task is queued while its partition admits requests, and its change is already staged when it
//! comes back. So whatever closes admission calls [`Engine::finish_tasks`] first.

use braidstream_replication::PartitionId;

use crate::requests::Held;
use crate::task::{Done, Finished, Results, Task, Tip};
use crate::waiters::{Awaited, Waiter};
use crate::{Engine, Refusal};

type HandedBack = Vec<(PartitionId, Held)>;

impl Engine {
    #[inline]
    pub(crate) fn queue_task(&mut self, partition: PartitionId, task: Task, bytes: &[u8]) {
        self.lend(partition);
        self.replicator.state_mut(partition).queue(task, bytes);
    }

    #[inline]
    pub(crate) fn lend(&mut self, partition: PartitionId) {
        let worker = &self.workers[usize::from(partition) % self.workers.len()];
        self.replicator.state_mut(partition).lend(partition, worker);
    }

    pub(crate) fn tip(&self, partition: PartitionId) -> Tip {
        Tip { seqno: self.replicator.last_seqno(partition), now: self.clock.unix }
    }

    pub(crate) fn wake_workers(&self) {
        let is_memory_full = self.memory_bytes() >= self.settings.memory_limit_bytes;
        self.workers
            .iter()
            .for_each(|worker| worker.wake(is_memory_full, self.waiters.reply_bytes));
        if !self.has_worker_threads {
            self.workers.iter().for_each(|worker| worker.finish_all());
        }
    }

    /// Whether a request or an expiry is with a worker.
    pub fn awaits_workers(&self) -> bool {
        self.waiters.expected() + self.upkeep.expiries_queued > 0
    }

    /// Leaves no request or expiry with a worker.
    pub(crate) fn finish_tasks(&mut self) {
        if self.awaits_workers() {
            self.workers.iter().for_each(|worker| worker.finish_all());
            self.take_results();
        }
    }

    pub(crate) fn take_results(&mut self) {
        let mut results = std::mem::take(&mut self.results);
        for index in 0..self.workers.len() {
            let mut handed_back = Vec::new();
            self.take_results_of(index, &mut results, &mut handed_back);
            if handed_back.is_empty() {
                continue;
            }
            self.workers[index].finish_handing_back();
            self.take_results_of(index, &mut results, &mut handed_back);
            // They arrived before any that are held already.
            for (partition, held) in handed_back.into_iter().rev() {
                self.held.entry(partition).or_default().push_front(held);
            }
        }
        self.results = results;
    }

    fn take_results_of(&mut self, worker: usize, results: &mut Results, back: &mut HandedBack) {
        self.workers[worker].swap_results(results);
        for finished in &results.finished {
            self.take_result(finished, &results.bytes, back);
        }
    }

    /// A request's effects become one prepare. Its reply waits for that, or else for everything
    /// that it may have seen (W5).
    fn take_result(&mut self, finished: &Finished, bytes: &[u8], back: &mut HandedBack) {
        let Finished { partition, seqno, .. } = *finished;
        let (reply, change) = (&bytes[finished.reply.clone()], &bytes[finished.change.clone()]);
        if !change.is_empty() {
            assert_eq!(self.replicator.propose(partition, change), seqno, "staged out of place");
        }
        match finished.done {
            Done::Evaluated { request, arrived_at } => {
                let awaited = if change.is_empty() {
                    Awaited::Confirmation(self.replicator.begin_read(partition))
                } else {
                    Awaited::Commit { epoch: self.replicator.epoch(partition), seqno }
                };
                let reply = smallvec::SmallVec::from_slice(reply);
                self.waiters.push(partition, Waiter { request, arrived_at, awaited, reply });
                if change.is_empty() {
                    self.waiters.watch(partition);
                }
            }
            Done::ReadStale(request) => {
                self.replies.push(request.ticket, reply);
                self.counters.reads += 1;
            }
            Done::Refused(request) => Refusal::Overloaded.send(&mut self.replies, request.ticket),
            Done::HandedBack { request, arrived_at } => {
                back.push((partition, Held { request, program: reply.to_vec(), arrived_at }));
            }
            Done::Expired { keys, more } => return self.note_expired(partition, keys, more),
        }
        self.waiters.stop_expecting(partition);
    }
}
