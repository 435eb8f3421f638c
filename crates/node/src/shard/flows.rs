//! The requests that wait for a shard, and whose turn it is. Each step takes constant time (rule P3).
//!
//! A connection's requests wait in one flow, in order, because its replies must leave in that order.
//! A request that its partition cannot take is set aside, so that the rest go on. It and the
//! connection's later requests to that partition then have a flow of their own.
//!
//! A flow stands in line at the partition of its first request. In a lane the partitions take turns,
//! so a crowd at one of them does not delay the others. Before that, it waits until most members have
//! answered the round of questions that its first request needs (rule T2).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use braidstream_replication::{Millis, PartitionId};
use foldhash::HashMap;

use super::lanes::Lane;
use super::slot_of;
use crate::admission::Wait;
use crate::messages::Queued;
use crate::request::ClientId;
use crate::time::Round;
use crate::{Pins, Request, RequestBatch};

/// A request is copied out of a batch that is larger than this, so as not to keep it alive.
const MAX_PINNED_BYTES: usize = 1 << 20;
/// What an unused flow keeps room for.
const KEPT_REQUESTS: usize = 64;

pub(super) type FlowId = usize;

/// Until it is released, it is in one lane, or blocked, or having its turn.
#[derive(Default)]
pub(super) struct Flow {
    pub client: ClientId,
    /// The partition of all its requests, if they were set aside.
    pub aside: Option<PartitionId>,
    pub requests: VecDeque<Queued>,
    /// What kept the first request's last result from being used, and the blocks that it has needed.
    pub awaits: Option<Wait>,
    pub pins: Option<Pins>,
    /// When it last waited for earlier changes to commit.
    pub held_back_at: Option<Millis>,
}

pub(super) struct Flows {
    shards: usize,
    flows: Vec<Flow>,
    unused: Vec<FlowId>,
    of_clients: HashMap<ClientId, FlowId>,
    aside: HashMap<(PartitionId, ClientId), FlowId>,
    rings: [Ring; Lane::ALL.len()],
    /// By slot.
    blocked: BTreeMap<usize, Vec<FlowId>>,
    unanswered: BTreeMap<Round, Vec<FlowId>>,
}

struct Ring {
    /// The shard's slots that have a flow in this ring.
    slots: VecDeque<usize>,
    flows: Vec<VecDeque<FlowId>>,
}

impl Flows {
    pub fn new(slots: usize, shards: usize) -> Self {
        let ring = |_| Ring { slots: VecDeque::new(), flows: vec![VecDeque::new(); slots] };
        let (flows, unused, of_clients, aside, blocked, unanswered) = Default::default();
        let rings = Lane::ALL.map(ring);
        Self { shards, flows, unused, of_clients, aside, rings, blocked, unanswered }
    }

    pub fn is_empty(&self) -> bool {
        self.unused.len() == self.flows.len()
    }

    pub fn has_ready(&self, lane: Lane) -> bool {
        !self.rings[lane as usize].slots.is_empty()
    }

    /// How many requests wait for nothing but their turn in the lane. It counts no further than `most`.
    pub fn ready_requests(&self, lane: Lane, most: usize) -> usize {
        let ring = &self.rings[lane as usize];
        let (mut ids, mut sum) = (ring.slots.iter().flat_map(|&slot| &ring.flows[slot]), 0);
        while sum < most
            && let Some(&id) = ids.next()
        {
            sum += self.flows[id].requests.len();
        }
        sum
    }

    /// Adds a request that has just arrived.
    #[inline]
    pub fn add(&mut self, mut queued: Queued, lane: impl FnOnce() -> Lane) {
        let (request, body) = queued.batch.get(queued.index);
        if queued.batch.body_bytes() - body.len() > MAX_PINNED_BYTES {
            let mut alone = RequestBatch::default();
            (alone.arrived_at, alone.round) = (queued.batch.arrived_at, queued.batch.round);
            alone.push(request, body);
            queued = Queued { batch: Arc::new(alone), index: 0, ..queued };
        }
        let (client, vacant) = (request.ticket.client(), self.vacant());
        // It would only be moved there, and no earlier one is on its way.
        if let Some(&id) = self.aside.get(&(request.partition, client))
            && !self.of_clients.contains_key(&client)
        {
            return self.flows[id].requests.push_back(queued);
        }
        let id = *self.of_clients.entry(client).or_insert(vacant);
        if id == vacant {
            self.open(client, None);
            match request.allows_stale {
                true => self.enter(id, lane(), request.partition),
                false => self.await_round(id, queued.batch.round),
            }
        }
        self.flows[id].requests.push_back(queued);
    }

    /// Sets a request aside, in the place that its sequence number gives it.
    pub fn set_aside(&mut self, queued: Queued, lane: Lane) -> &mut Flow {
        let Request { partition, ticket, .. } = queued.request();
        let vacant = self.vacant();
        let id = *self.aside.entry((partition, ticket.client())).or_insert(vacant);
        if id == vacant {
            self.open(ticket.client(), Some(partition));
            self.enter(id, lane, partition);
        }
        let flow = &mut self.flows[id];
        let is_earlier = |other: &Queued| other.request().ticket.precedes(ticket);
        match flow.requests.back() {
            Some(last) if !is_earlier(last) => {
                flow.requests.insert(flow.requests.partition_point(is_earlier), queued);
            }
            _ => flow.requests.push_back(queued),
        }
        flow
    }

    /// The flow of this connection's requests to the partition that were set aside.
    pub fn aside_of(&self, partition: PartitionId, client: ClientId) -> Option<FlowId> {
        self.aside.get(&(partition, client)).copied()
    }

    /// Whether earlier requests of this flow's connection to the partition wait in another flow.
    #[inline]
    pub fn is_behind_others(&self, id: FlowId, partition: PartitionId) -> bool {
        let flow = &self.flows[id];
        flow.aside.is_none() && self.aside.contains_key(&(partition, flow.client))
    }

    #[inline]
    fn vacant(&self) -> FlowId {
        self.unused.last().copied().unwrap_or(self.flows.len())
    }

    /// Takes the [vacant](Self::vacant) flow into use.
    #[inline]
    fn open(&mut self, client: ClientId, aside: Option<PartitionId>) {
        let flow = match self.unused.pop() {
            Some(id) => &mut self.flows[id],
            None => self.flows.push_mut(Flow::default()),
        };
        (flow.client, flow.aside, flow.awaits, flow.held_back_at) = (client, aside, None, None);
    }

    /// Takes the flow whose turn it is. Give it back with `requeue` or `block`.
    #[inline]
    pub fn pop(&mut self, lane: Lane) -> Option<FlowId> {
        let ring = &mut self.rings[lane as usize];
        let slot = ring.slots.pop_front()?;
        let id = ring.flows[slot].pop_front();
        if !ring.flows[slot].is_empty() {
            ring.slots.push_back(slot);
        }
        id
    }

    /// An empty flow is released instead.
    #[inline]
    pub fn requeue(&mut self, id: FlowId, lane: Lane) {
        let flow = &mut self.flows[id];
        if let Some(first) = flow.requests.front().map(Queued::request) {
            return self.enter(id, lane, first.partition);
        }
        flow.requests.shrink_to(KEPT_REQUESTS);
        match flow.aside {
            Some(partition) => self.aside.remove(&(partition, flow.client)),
            None => self.of_clients.remove(&flow.client),
        };
        self.unused.push(id);
    }

    #[inline]
    fn enter(&mut self, id: FlowId, lane: Lane, partition: PartitionId) {
        let (ring, slot) = (&mut self.rings[lane as usize], slot_of(partition, self.shards));
        // Nobody knows what the new connections ahead will cost, so the newest does not wait for them.
        let push = |line: &mut VecDeque<_>, item| match lane {
            Lane::New => line.push_front(item),
            _ => line.push_back(item),
        };
        if ring.flows[slot].is_empty() {
            push(&mut ring.slots, slot);
        }
        push(&mut ring.flows[slot], id);
    }

    /// A flow whose requests were refused stays in line until its turn. Among new connections that is
    /// the worst place, and the next one with its number would inherit it.
    pub fn release_emptied_newcomers(&mut self) {
        let (Ring { slots, flows: lines }, mut emptied) =
            (&mut self.rings[Lane::New as usize], Vec::new());
        slots.retain(|&slot| {
            let is_empty = |id: &FlowId| self.flows[*id].requests.is_empty();
            emptied.extend(lines[slot].iter().copied().filter(is_empty));
            lines[slot].retain(|id| !is_empty(id));
            !lines[slot].is_empty()
        });
        emptied.into_iter().for_each(|id| self.requeue(id, Lane::New));
    }

    /// Keeps the flow until that slot is unblocked.
    pub fn block(&mut self, id: FlowId, slot: usize) {
        self.blocked.entry(slot).or_default().push(id);
    }

    #[inline]
    pub fn unblock(&mut self, slot: usize, lane_of: impl Fn(ClientId) -> Lane) {
        for id in self.blocked.remove(&slot).unwrap_or_default() {
            self.requeue(id, lane_of(self.flows[id].client));
        }
    }

    pub fn unblock_all(&mut self, lane_of: impl Fn(ClientId) -> Lane) {
        for id in std::mem::take(&mut self.blocked).into_values().flatten() {
            self.requeue(id, lane_of(self.flows[id].client));
        }
    }

    /// Keeps the flow until that round is released.
    #[inline]
    pub fn await_round(&mut self, id: FlowId, round: Round) {
        self.unanswered.entry(round).or_default().push(id);
    }

    pub fn release_through(&mut self, round: Round, lane_of: impl Fn(ClientId) -> Lane) {
        while let Some(first) = self.unanswered.first_entry().filter(|it| *it.key() <= round) {
            for id in first.remove() {
                self.requeue(id, lane_of(self.flows[id].client));
            }
        }
    }

    /// Some of them may be unused, and so empty.
    pub fn ids(&self) -> std::ops::Range<FlowId> {
        0..self.flows.len()
    }

    /// Gives back the memory of a crowd that has gone.
    pub fn shrink_if_idle(&mut self) {
        let slots = self.rings[0].flows.len();
        if self.is_empty() && self.flows.len() > slots.max(1 << 10) {
            *self = Self::new(slots, self.shards);
        }
    }
}

impl std::ops::Index<FlowId> for Flows {
    type Output = Flow;

    #[inline]
    fn index(&self, id: FlowId) -> &Flow {
        &self.flows[id]
    }
}

impl std::ops::IndexMut<FlowId> for Flows {
    #[inline]
    fn index_mut(&mut self, id: FlowId) -> &mut Flow {
        &mut self.flows[id]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Ticket;

    /// Each is given as its connection and partition.
    fn arrive(flows: &mut Flows, requests: &[(u32, PartitionId)], lane: Lane) {
        let mut batch = RequestBatch::default();
        for (sequence, &(connection, partition)) in (0..).zip(requests) {
            let ticket = Ticket { thread: 0, connection, sequence };
            let request = Request {
                ticket,
                partition,
                may_write: true,
                allows_stale: false,
                is_keyless: false,
                chain: None,
                tag: 0,
            };
            batch.push(request, &[]);
        }
        let batch = Arc::new(batch);
        for index in 0..batch.len() {
            flows.add(Queued::new(Arc::clone(&batch), index), || lane);
        }
        flows.release_through(batch.round, |_| lane);
    }

    /// The order in which these requests have their turns.
    fn served(requests: &[(u32, PartitionId)]) -> Vec<(u32, PartitionId)> {
        let (mut flows, mut order) = (Flows::new(4, 1), Vec::new());
        arrive(&mut flows, requests, Lane::Quick);
        while let Some(id) = flows.pop(Lane::Quick) {
            let request = flows[id].requests.pop_front().unwrap().request();
            order.push((request.ticket.connection, request.partition));
            flows.requeue(id, Lane::Quick);
        }
        assert!(flows.is_empty());
        order
    }

    #[test]
    fn a_pipeline_is_served_in_the_order_that_its_replies_must_leave_in() {
        let pipeline = [0, 0, 0, 1, 2, 0, 3].map(|partition| (0, partition));
        assert_eq!(served(&pipeline), pipeline);
    }

    #[test]
    fn a_newcomer_does_not_inherit_the_place_of_a_connection_that_was_refused() {
        let mut flows = Flows::new(4, 1);
        arrive(&mut flows, &[(7, 0), (8, 1)], Lane::New);
        flows[0].requests.clear();
        flows.release_emptied_newcomers();
        arrive(&mut flows, &[(9, 2), (7, 3)], Lane::New);
        let ids = Vec::from_iter(std::iter::from_fn(|| flows.pop(Lane::New)));
        assert_eq!(Vec::from_iter(ids.into_iter().map(|id| flows[id].client.1)), [7, 9, 8]);
    }

    #[test]
    fn a_crowd_at_one_partition_takes_one_turn() {
        let crowd = (0..100).map(|connection| (connection, 0));
        assert_eq!(served(&Vec::from_iter(crowd.chain([(100, 1)])))[1], (100, 1));
    }
}
