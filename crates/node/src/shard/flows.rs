//! The requests that wait for a shard, and whose turn it is. Each step takes constant time (rule P3).
//!
//! A flow is one connection's requests to one partition, in order. In a lane the partitions take
//! turns, and in a partition the flows do.

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_replication::{Millis, PartitionId};
use foldhash::HashMap;

use super::lanes::Lane;
use crate::RequestBatch;
use crate::messages::Queued;
use crate::request::ClientId;

/// A request is copied out of a batch that is larger than this, so as not to keep it alive.
const MAX_PINNED_BYTES: usize = 1 << 20;
/// What an unused flow keeps room for.
const KEPT_REQUESTS: usize = 16;

pub(super) type FlowId = usize;

/// Until it is released, it is in one lane, or blocked, or having its turn.
#[derive(Default)]
pub(super) struct Flow {
    pub partition: PartitionId,
    pub client: ClientId,
    pub slot: usize,
    /// None of its requests arrived before this.
    pub since: Millis,
    pub requests: VecDeque<Queued>,
    pub awaits: Option<Awaited>,
}

/// What kept the first request's last result from being used.
#[derive(Clone, Copy)]
pub(super) enum Awaited {
    /// Room for a reply of this size.
    Memory(usize),
    /// A later version of cluster time than this.
    Time(u64),
}

pub(super) struct Flows {
    flows: Vec<Flow>,
    unused: Vec<FlowId>,
    index: HashMap<(PartitionId, ClientId), FlowId>,
    rings: [Ring; Lane::ALL.len()],
    /// By slot.
    blocked: Vec<Vec<FlowId>>,
}

struct Ring {
    /// Those that have a flow here.
    slots: VecDeque<usize>,
    flows: Vec<VecDeque<FlowId>>,
}

impl Flows {
    pub fn new(slots: usize) -> Self {
        let ring = |_| Ring { slots: VecDeque::new(), flows: vec![VecDeque::new(); slots] };
        let (flows, unused, index) = Default::default();
        Self { flows, unused, index, rings: Lane::ALL.map(ring), blocked: vec![Vec::new(); slots] }
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn has_ready(&self, lane: Lane) -> bool {
        !self.rings[lane as usize].slots.is_empty()
    }

    /// Adds a request in the place that its sequence number gives it.
    #[inline]
    pub fn add(&mut self, mut queued: Queued, slot: usize, lane: Lane) -> &mut Flow {
        let (request, body) = queued.batch.get(queued.index);
        if queued.batch.body_bytes() - body.len() > MAX_PINNED_BYTES {
            let mut alone = RequestBatch::default();
            (alone.arrived_at, alone.seen_at) = (queued.batch.arrived_at, queued.batch.seen_at);
            alone.push(request, body);
            queued = Queued { batch: Arc::new(alone), index: 0 };
        }
        let (partition, client) = (request.partition, request.ticket.client());
        let vacant = self.unused.last().copied().unwrap_or(self.flows.len());
        let id = *self.index.entry((partition, client)).or_insert(vacant);
        if id == vacant {
            if self.unused.pop().is_none() {
                self.flows.push(Flow::default());
            }
            let flow = &mut self.flows[id];
            (flow.partition, flow.client, flow.slot, flow.awaits) = (partition, client, slot, None);
            flow.since = Millis::MAX;
            self.enter(id, lane);
        }
        let flow = &mut self.flows[id];
        flow.since = flow.since.min(queued.batch.arrived_at);
        let is_earlier = |other: &Queued| other.request().ticket.precedes(request.ticket);
        match flow.requests.back() {
            Some(last) if !is_earlier(last) => {
                flow.requests.insert(flow.requests.partition_point(is_earlier), queued);
            }
            _ => flow.requests.push_back(queued),
        }
        flow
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
        if !flow.requests.is_empty() {
            return self.enter(id, lane);
        }
        flow.requests.shrink_to(KEPT_REQUESTS);
        self.index.remove(&(flow.partition, flow.client));
        self.unused.push(id);
    }

    #[inline]
    fn enter(&mut self, id: FlowId, lane: Lane) {
        let (ring, slot) = (&mut self.rings[lane as usize], self.flows[id].slot);
        if ring.flows[slot].is_empty() {
            ring.slots.push_back(slot);
        }
        ring.flows[slot].push_back(id);
    }

    pub fn block(&mut self, id: FlowId) {
        self.blocked[self.flows[id].slot].push(id);
    }

    pub fn unblock(&mut self, slot: usize, lane_of: impl Fn(ClientId) -> Lane) {
        for id in std::mem::take(&mut self.blocked[slot]) {
            self.requeue(id, lane_of(self.flows[id].client));
        }
    }

    /// Some of them may be unused, and so empty.
    pub fn ids(&self) -> std::ops::Range<FlowId> {
        0..self.flows.len()
    }

    /// Gives back the memory of a crowd that has gone.
    pub fn shrink_if_idle(&mut self) {
        if self.index.is_empty() && self.flows.len() > self.blocked.len().max(1 << 10) {
            *self = Self::new(self.blocked.len());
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
