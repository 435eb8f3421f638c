//! A request's way in: it is sent to a worker, redirected, or held until its partition admits it.

use std::collections::{BTreeMap, VecDeque};

use braidstream_replication::{Admission, Millis, PartitionId};
use braidstream_seats::port::{Request, RequestBatch, partition_of};
use braidstream_seats::table::UnixMillis;

use crate::task::Task;
use crate::{Engine, Refusal};

/// Requests wait while the replies in hand are this large.
const MAX_REPLY_BYTES: usize = 128 << 20;

/// In order of arrival for each partition. The port bounds the requests in flight.
pub(crate) type HeldRequests = BTreeMap<PartitionId, VecDeque<Held>>;

pub(crate) struct Held {
    pub request: Request,
    pub program: Vec<u8>,
    pub arrived_at: Millis,
}

impl Engine {
    /// Takes requests that reached the node at `arrived_at`. Each gets exactly one reply.
    ///
    /// `now` must have been read after they arrived. The turn's own reading may be older than they
    /// are: by it, an expired hold would still refuse a buyer, and a new one would end early.
    pub fn handle_requests(&mut self, batch: &RequestBatch, arrived_at: Millis, now: UnixMillis) {
        self.clock.unix = now;
        for (request, program) in batch.iter() {
            let partition = self.partition_of(request);
            // A request never passes an earlier one for the same partition.
            let is_taken = match self.held.contains_key(&partition) {
                true => self.refuse_if_overdue(request, partition, arrived_at),
                false => self.try_serve(request, program, arrived_at),
            };
            if !is_taken {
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

    /// A request that waited in the port can be overdue before those that are ahead of it here.
    pub(crate) fn refuse_overdue_held(&mut self) {
        let mut held = std::mem::take(&mut self.held);
        held.retain(|&partition, queue| {
            queue.retain(|held| !self.refuse_if_overdue(held.request, partition, held.arrived_at));
            !queue.is_empty()
        });
        self.held = held;
    }

    fn refuse_if_overdue(
        &mut self,
        request: Request,
        partition: PartitionId,
        arrived_at: Millis,
    ) -> bool {
        let is_overdue = self.clock.monotonic >= arrived_at + self.settings.hold_limit;
        if is_overdue {
            self.refuse(request, partition);
        }
        is_overdue
    }

    fn partition_of(&self, request: Request) -> PartitionId {
        partition_of(request.slot, self.identity.partitions)
    }

    /// Returns false if the request has to wait.
    fn try_serve(&mut self, request: Request, program: &[u8], arrived_at: Millis) -> bool {
        let partition = self.partition_of(request);
        if self.refuse_if_overdue(request, partition, arrived_at) {
            return true;
        }
        if self.waiters.reply_bytes > MAX_REPLY_BYTES {
            return false;
        }
        let is_stale_read = request.stale_read
            && !self.may_have_writes_in_flight(partition)
            && self.replicator.assignment(partition).is_held_by(self.identity.node);
        let task = match self.replicator.admission(partition) {
            _ if is_stale_read && !self.replicator.is_readable(partition) => {
                Refusal::Loading.send(&mut self.replies, request.ticket);
                return true;
            }
            _ if is_stale_read => Task::ReadStale { request, arrived_at, now: self.clock.unix },
            Admission::Open(_) => Task::Evaluate { request, arrived_at, tip: self.tip(partition) },
            Admission::Elsewhere(_) => {
                self.refuse(request, partition);
                return true;
            }
            Admission::Wait => return false,
        };
        self.waiters.expect(partition);
        self.queue_task(partition, task, program);
        true
    }

    /// A stale read may come from the connection that sent them, and must then see them.
    fn may_have_writes_in_flight(&self, partition: PartitionId) -> bool {
        self.waiters.first(partition).is_some()
            || (self.replicator.is_active(partition) && self.waiters.is_expecting(partition))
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
}
