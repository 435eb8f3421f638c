//! Work that could not be done when it arrived, and the order in which it gets its turn.
//!
//! It waits in flows: a partition's tasks, or one connection's requests to one partition. A flow
//! keeps its order. Among flows, the one whose partition and connection have used least goes first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use braidstream_replication::PartitionId;

use crate::RequestBatch;
use crate::messages::Queued;
use crate::request::ClientId;

/// A waiting request is copied out of a batch that is larger than this, so as not to keep it alive.
const MAX_PINNED_BYTES: usize = 64 << 10;

/// With no client, it is the partition's tasks.
pub(super) type FlowId = (PartitionId, Option<ClientId>);
/// Lower goes first.
pub(super) type Rank = (u8, u8);

#[derive(Default)]
pub(super) struct Flow {
    pub requests: VecDeque<Queued>,
    /// The size of the first one's reply, if there was no memory for that.
    pub reply_bytes: usize,
    /// The version of the time by which the first one was in doubt.
    pub doubted: Option<u64>,
}

#[derive(Default)]
pub(super) struct Backlog {
    pub flows: BTreeMap<(PartitionId, ClientId), Flow>,
    /// Each flow is in one of these two, unless its work is under way.
    ready: BTreeSet<(Rank, u64, FlowId)>,
    blocked: BTreeSet<FlowId>,
    scheduled: BTreeSet<FlowId>,
    turns: u64,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty() && self.scheduled.is_empty() && self.blocked.is_empty()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Adds a request in the place that its sequence number gives it.
    pub fn park(&mut self, mut queued: Queued) -> &mut Flow {
        let (request, body) = queued.batch.get(queued.index);
        if queued.batch.body_bytes() - body.len() > MAX_PINNED_BYTES {
            let mut alone = RequestBatch::default();
            alone.arrived_at = queued.batch.arrived_at;
            alone.push(request, body);
            queued = Queued { batch: Arc::new(alone), index: 0 };
        }
        let (partition, client) = (request.partition, request.ticket.client());
        if !self.blocked.contains(&(partition, Some(client))) {
            self.schedule((partition, Some(client)), (0, 0));
        }
        let flow = self.flows.entry((partition, client)).or_default();
        let is_earlier = |other: &Queued| other.request().ticket.precedes(request.ticket);
        let place = match flow.requests.back() {
            Some(last) if !is_earlier(last) => flow.requests.partition_point(is_earlier),
            _ => flow.requests.len(),
        };
        flow.requests.insert(place, queued);
        flow
    }

    /// Gives the flow a turn, if it has none yet. A rank that is too low is corrected then.
    pub fn schedule(&mut self, flow: FlowId, rank: Rank) {
        if self.scheduled.insert(flow) {
            self.turns += 1;
            self.ready.insert((rank, self.turns, flow));
        }
    }

    pub fn pop(&mut self) -> Option<(Rank, FlowId)> {
        let (rank, _, flow) = self.ready.pop_first()?;
        self.scheduled.remove(&flow);
        Some((rank, flow))
    }

    /// Sets a flow aside until something changes.
    pub fn block(&mut self, flow: FlowId) {
        self.blocked.insert(flow);
    }

    #[inline]
    pub fn unblock(&mut self, partition: PartitionId) {
        while let Some(&flow) = self.blocked.range((partition, None)..).next()
            && flow.0 == partition
        {
            self.blocked.remove(&flow);
            self.schedule(flow, (0, 0));
        }
    }

    /// Has every flow looked at again, and ranked afresh.
    pub fn unblock_all(&mut self) {
        for (_, turn, flow) in std::mem::take(&mut self.ready) {
            self.ready.insert(((0, 0), turn, flow));
        }
        for flow in std::mem::take(&mut self.blocked) {
            self.schedule(flow, (0, 0));
        }
    }
}
