//! Takes each request to its partition's active, and again after a move or a failover, so that it
//! applies once and in its client's order. It does no I/O, and reads no clock.

mod flow;
mod flows;
mod lane;
mod renewal;
mod replies;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use braidstream_node::{Answer, Refusal, Reply, ReplyMemory, Request, RequestBatch};
use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Millis, NodeId, PartitionId};
use smallvec::SmallVec;

use self::flows::{FlowId, Flows};
use self::lane::Lane;
use self::replies::Replies;
use crate::gateway::header::Header;
use crate::table::sessions::{GatewayId, Number};

/// How often timeouts are checked, while any request is unanswered.
const TICK: Millis = 10;
/// So many requests, answers or lanes are taken together, so that their cache misses overlap.
const GROUP: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// A request is tried for this long after it arrived.
    pub patience: Millis,
    /// A node that has not answered by then, over a link with no backlog, is taken to have lost the request.
    pub answer: Millis,
    /// This long after the news that its partition has another active, that one is asked about it.
    pub after_move: Millis,
    /// No write names an older fence. With `patience` and `answer`, it is less than a session lasts.
    pub session: Millis,
    /// A lane whose last write was answered this long ago is at rest.
    pub rest: Millis,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { patience: 10_000, answer: 4_000, after_move: 100, session: 70_000, rest: 100 }
    }
}

/// Names a call until it is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallId {
    /// `None` if it names no key, so that any node may answer.
    pub partition: Option<PartitionId>,
    pub number: Number,
}

/// One sending of a request, or a fence.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub id: CallId,
    /// The node shares its time by this, and keeps the order of each. A fence's is 0.
    pub client: u32,
    pub may_write: bool,
    pub tag: u32,
    pub header: Option<Header>,
    pub program: &'a [u8],
}

impl Call<'_> {
    /// Appends what the table evaluates.
    pub fn write_body(&self, out: &mut Vec<u8>) {
        self.header.inspect(|header| header.write(out));
        out.extend_from_slice(self.program);
    }
}

/// What the map says about a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Route {
    pub active: Option<NodeId>,
    /// It changes when the partition may have lost writes, as in a forced election or a recovery.
    pub history: u64,
}

impl Route {
    pub fn of(assignment: &braidstream_replication::Assignment) -> Self {
        let active = assignment.active.map(|it| it.node);
        Self { active, history: braidstream_cluster::Lineage::last_break(assignment) }
    }
}

/// It serves one port thread.
pub struct Router {
    /// One for each partition, and a last one for requests with no key.
    lanes: Vec<Lane>,
    /// The lanes that may have something to send.
    due: Vec<usize>,
    /// The lanes that want a [rest](renewal), and when to look at each.
    watched: VecDeque<(Millis, usize)>,
    flows: Flows,
    /// Answers that wait for their group to fill, or for the next step.
    arrived: Vec<(CallId, Result<Reply, Refusal>)>,
    context: Context,
    next_tick: Millis,
}

/// What all lanes share.
struct Context {
    gateway: GatewayId,
    timeouts: Timeouts,
    linked: BTreeSet<NodeId>,
    /// When each link was last behind.
    backlogged_at: BTreeMap<NodeId, Millis>,
    now: Millis,
    unanswered: usize,
    /// Of their programs.
    unanswered_bytes: usize,
    answers: Vec<Answer>,
    replies: Replies,
}

impl Context {
    fn has_timed_out(&self, node: NodeId, sent_at: Millis) -> bool {
        let since = self.backlogged_at.get(&node).map_or(sent_at, |&at| at.max(sent_at));
        self.now >= since + self.timeouts.answer
    }

    fn answer(&mut self, request: Request, program: &[u8], outcome: Result<Reply, Refusal>) {
        self.unanswered_bytes -= program.len();
        self.unanswered -= 1;
        self.answers.push(Answer { request, outcome });
    }
}

impl Router {
    /// No other router may ever have had this id. A process's routers share their `memory`.
    pub fn new(
        gateway: GatewayId,
        partitions: usize,
        timeouts: Timeouts,
        memory: ReplyMemory,
    ) -> Self {
        let partitions = (0..partitions).map(|it| Some(it as PartitionId));
        let (linked, now, unanswered, answers) = Default::default();
        Self {
            lanes: partitions.chain([None]).map(Lane::new).collect(),
            due: Vec::new(),
            watched: VecDeque::new(),
            flows: Flows::default(),
            arrived: Vec::new(),
            context: Context {
                gateway,
                timeouts,
                linked,
                backlogged_at: BTreeMap::new(),
                now,
                unanswered,
                unanswered_bytes: 0,
                answers,
                replies: Replies::new(memory),
            },
            next_tick: 0,
        }
    }

    /// Call it before each round of the other calls.
    pub fn set_time(&mut self, now: Millis) {
        self.context.now = now;
    }

    pub fn submit_all(&mut self, batch: &RequestBatch) {
        for start in (0..batch.len()).step_by(GROUP) {
            let group = (start..batch.len().min(start + GROUP)).map(|index| batch.get(index));
            let lanes = group.clone().map(|(request, _)| request.partition.into());
            self.prefetch(lanes, |place, _| self.flows.spare(place));
            group.for_each(|(request, program)| self.submit_at(request, program, batch.arrived_at));
        }
    }

    pub fn submit(&mut self, request: Request, program: &[u8]) {
        self.submit_at(request, program, self.context.now);
    }

    /// Its time counts from when it reached the port.
    pub fn submit_at(&mut self, request: Request, program: &[u8], arrived_at: Millis) {
        let index = self.index_of((!request.is_keyless).then_some(request.partition));
        self.context.unanswered += 1;
        self.context.unanswered_bytes += program.len();
        self.context.replies.note_request(request);
        self.lanes[index].add((request, program, arrived_at), self.context.now, &mut self.flows);
        self.mark_due(index);
    }

    /// A connection has closed. If its replies are large, the requests that it has left are refused.
    pub fn note_departure(&mut self, connection: u32) {
        self.context.replies.note_departure(connection);
    }

    /// An answer to a call that was given up is dropped.
    pub fn handle_answer(&mut self, id: CallId, outcome: Result<Reply, Refusal>) {
        if self.index_of(id.partition) < self.lanes.len() {
            self.arrived.push((id, outcome));
        }
        if self.arrived.len() == GROUP {
            self.take_arrived();
        }
    }

    fn take_arrived(&mut self) {
        let mut arrived = std::mem::take(&mut self.arrived);
        let lanes = arrived.iter().map(|(id, _)| self.index_of(id.partition));
        let ids = self.prefetch(lanes, |place, lane| lane.flow_of(arrived[place].0.number));
        // Most flows end with their first answer.
        ids.into_iter().for_each(|id| self.flows.load_for_end(id));
        for (id, outcome) in arrived.drain(..) {
            let index = self.index_of(id.partition);
            self.lanes[index].handle_answer(id.number, outcome, &mut self.flows, &mut self.context);
            self.mark_due(index);
            self.watch(index);
        }
        self.arrived = arrived;
    }

    /// Loads these lanes, and a flow for each. Every pass follows the pointers that the last has loaded.
    #[inline]
    fn prefetch(
        &self,
        lanes: impl Iterator<Item = usize> + Clone,
        flow_of: impl Fn(usize, &Lane) -> Option<FlowId>,
    ) -> SmallVec<[FlowId; GROUP]> {
        let lanes = lanes.map(|index| &self.lanes[index]);
        lanes.clone().for_each(prefetch_all);
        lanes.clone().for_each(Lane::prefetch_queues);
        let ids = lanes.enumerate().filter_map(|(place, lane)| flow_of(place, lane));
        let ids = SmallVec::<[_; GROUP]>::from_iter(ids.inspect(|&id| self.flows.prefetch(id)));
        ids.iter().for_each(|&id| self.flows[id].prefetch_first());
        ids
    }

    /// Give it a node's map before the answers that the node sent after it had that map.
    pub fn set_route(&mut self, partition: PartitionId, route: Route) {
        self.take_arrived();
        if self.lanes[usize::from(partition)].set_route(route, self.context.now) {
            self.mark_due(partition.into());
        }
    }

    pub fn handle_link_up(&mut self, node: NodeId) {
        self.context.linked.insert(node);
        (0..self.lanes.len()).for_each(|index| self.mark_due(index));
    }

    /// The link still delivers, but is behind. Its answers are late and not lost, and a second
    /// sending would only add to the backlog.
    pub fn note_backlog(&mut self, node: NodeId) {
        self.context.backlogged_at.insert(node, self.context.now);
    }

    pub fn handle_link_down(&mut self, node: NodeId) {
        self.take_arrived();
        self.context.linked.remove(&node);
        for index in 0..self.lanes.len() {
            self.lanes[index].give_up_on(node, &mut self.flows, &mut self.context);
            self.mark_due(index);
        }
    }

    /// Applies the timeouts, and sends all that may go. A node's calls must reach it in order.
    pub fn step(&mut self, mut send: impl FnMut(NodeId, Call)) {
        self.take_arrived();
        self.use_rests(&mut send);
        if self.context.unanswered > 0 && self.next_tick <= self.context.now {
            self.next_tick = self.context.now + TICK;
            for index in 0..self.lanes.len() {
                if !self.lanes[index].is_idle() {
                    self.lanes[index].time_out(&mut self.flows, &mut self.context);
                    self.mark_due(index);
                }
            }
        }
        for group in self.due.chunks(GROUP) {
            self.prefetch(group.iter().copied(), |_, lane| lane.first_ready());
            for &index in group {
                self.lanes[index].is_due = false;
                self.lanes[index].send(&mut self.flows, &mut self.context, &mut send);
            }
        }
        self.due.clear();
    }

    #[inline]
    fn watch(&mut self, index: usize) {
        if self.lanes[index].starts_to_want_rest(&self.context) {
            self.watched.push_back((self.context.now + self.context.timeouts.rest, index));
        }
    }

    fn use_rests(&mut self, send: &mut impl FnMut(NodeId, Call)) {
        while let Some((_, index)) = self.watched.pop_front_if(|it| it.0 <= self.context.now) {
            match self.lanes[index].use_rest(&self.flows, &self.context) {
                true => self.lanes[index].send(&mut self.flows, &mut self.context, send),
                false => self.watch(index),
            }
        }
    }

    pub fn has_open_requests(&self) -> bool {
        self.context.unanswered > 0
    }

    /// When it needs a step even if nothing happens.
    pub fn deadline(&self) -> Option<Millis> {
        let tick = (self.context.unanswered > 0).then_some(self.next_tick);
        tick.into_iter().chain(self.watched.front().map(|it| it.0)).min()
    }

    /// Every request gets exactly one. Submit all that the port has started before it gets these,
    /// so that no request passes a refusal (rule W9).
    pub fn take_answers(&mut self) -> Vec<Answer> {
        let next = Vec::with_capacity(self.context.answers.len());
        std::mem::replace(&mut self.context.answers, next)
    }

    fn index_of(&self, partition: Option<PartitionId>) -> usize {
        partition.map_or(self.lanes.len() - 1, usize::from)
    }

    fn mark_due(&mut self, index: usize) {
        let lane = &mut self.lanes[index];
        if lane.has_work() && !std::mem::replace(&mut lane.is_due, true) {
            self.due.push(index);
        }
    }
}
