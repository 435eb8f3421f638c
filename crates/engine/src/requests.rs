//! A request's way in: it is evaluated, redirected, or held until its partition admits it.

use std::collections::{BTreeMap, VecDeque};

use braidstream_commands::program_keys;
use braidstream_port::{Request, RequestBatch, partition_of};
use braidstream_replication::{Admission, Epoch, Millis, PartitionId};
use braidstream_table::Prefetcher;

use crate::waiters::{Awaited, Waiter};
use crate::{Engine, Refusal};

/// The requests whose keys are fetched into the cache together.
const PREFETCH_GROUP: usize = 32;
/// Requests wait while the replies in hand are this large.
const MAX_REPLY_BYTES: usize = 128 << 20;

/// In order of arrival for each partition. The port bounds the requests in flight.
pub(crate) type HeldRequests = BTreeMap<PartitionId, VecDeque<Held>>;

pub(crate) struct Held {
    request: Request,
    program: Vec<u8>,
    arrived_at: Millis,
}

impl Engine {
    /// Takes requests that reached the node at `arrived_at`. Each gets exactly one reply.
    pub fn handle_requests(&mut self, batch: &RequestBatch, arrived_at: Millis) {
        let mut upcoming = batch.iter();
        for (index, (request, program)) in batch.iter().enumerate() {
            if index % PREFETCH_GROUP == 0 {
                let mut prefetcher = Prefetcher::default();
                for (request, program) in upcoming.by_ref().take(PREFETCH_GROUP) {
                    if let Some(table) = self.replicator.state(self.partition_of(request)).at_hand()
                    {
                        program_keys(program).for_each(|key| prefetcher.add(table, key));
                    }
                }
                prefetcher.load();
            }
            let partition = self.partition_of(request);
            // A request never passes an earlier one for the same partition.
            if self.held.contains_key(&partition) || !self.try_serve(request, program, arrived_at) {
                let held = Held { request, program: program.to_vec(), arrived_at };
                self.held.entry(partition).or_default().push_back(held);
            }
        }
    }

    pub(crate) fn retry_held(&mut self) {
        let mut held = std::mem::take(&mut self.held);
        held.retain(|_, queue| {
            let mut is_served =
                |held: &mut Held| self.try_serve(held.request, &held.program, held.arrived_at);
            while queue.pop_front_if(&mut is_served).is_some() {}
            !queue.is_empty()
        });
        self.held = held;
    }

    fn partition_of(&self, request: Request) -> PartitionId {
        partition_of(request.slot, self.identity.partitions)
    }

    /// Returns false if the request has to wait.
    fn try_serve(&mut self, request: Request, program: &[u8], arrived_at: Millis) -> bool {
        let partition = self.partition_of(request);
        if self.clock.monotonic >= arrived_at + self.settings.hold_limit {
            self.refuse(request, partition);
            return true;
        }
        if self.waiters.reply_bytes + self.stale_reply_bytes > MAX_REPLY_BYTES {
            return false;
        }
        // With waiters, the connection may have a write in flight that this read must see.
        if request.stale_read
            && self.waiters.first(partition).is_none()
            && self.replicator.assignment(partition).is_held_by(self.identity.node)
        {
            self.read_stale(request, program, partition);
            return true;
        }
        match self.replicator.admission(partition) {
            Admission::Open(epoch) => self.evaluate(request, program, arrived_at, partition, epoch),
            Admission::Elsewhere(_) => self.refuse(request, partition),
            Admission::Wait => return false,
        }
        true
    }

    /// Says that the request was not applied, and where to send it if that is known.
    pub(crate) fn refuse(&mut self, request: Request, partition: PartitionId) {
        let active = match self.replicator.admission(partition) {
            Admission::Elsewhere(node) => self.map.member(node),
            Admission::Open(_) | Admission::Wait => None,
        };
        let refusal = active.map_or(Refusal::TryAgain, |member| Refusal::Moved {
            slot: request.slot,
            address: &member.info.client_address,
        });
        refusal.send(&mut self.replies, request.ticket);
    }

    fn read_stale(&mut self, request: Request, program: &[u8], partition: PartitionId) {
        if !self.replicator.is_readable(partition) {
            return Refusal::Loading.send(&mut self.replies, request.ticket);
        }
        let table = self.replicator.state_mut(partition).own();
        let mut txn = table.begin_stale(self.clock.unix, &mut self.scratch);
        self.reply.clear();
        self.executor.execute(program, &mut txn, request.protocol, &mut self.reply);
        self.replies.push(request.ticket, &self.reply);
        self.stale_reply_bytes += self.reply.len();
        self.counters.reads += 1;
    }

    /// Runs the program on the committed state and the pending prepares. Its effects become one
    /// prepare, and its reply waits for that, or else for everything that it may have seen (W5).
    fn evaluate(
        &mut self,
        request: Request,
        program: &[u8],
        arrived_at: Millis,
        partition: PartitionId,
        epoch: Epoch,
    ) {
        let table = self.replicator.state_mut(partition).own();
        let mut txn = table.begin(self.clock.unix, &mut self.scratch);
        self.reply.clear();
        self.executor.execute(program, &mut txn, request.protocol, &mut self.reply);
        let change = txn.finish().expect("the executor undoes a change that is too large");
        let awaited = if change.is_empty() {
            Awaited::Confirmation(self.replicator.begin_read(partition))
        } else {
            let seqno = self.replicator.propose(partition, change);
            self.replicator.state_mut(partition).own().stage(seqno, change);
            Awaited::Commit { epoch, seqno }
        };
        let reply = smallvec::SmallVec::from_slice(&self.reply);
        self.waiters.push(partition, Waiter { request, arrived_at, awaited, reply });
        if change.is_empty() {
            self.waiters.watch(partition);
        }
    }
}
