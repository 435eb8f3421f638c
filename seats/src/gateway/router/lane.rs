//! All clients' requests to one partition, and the gateway's side of their session.
//!
//! No number is sent twice. If a write's fate is in doubt, the lane logs a *fence*, behind which
//! nothing that it sent earlier can run, on any node. The fence's reply lists what did run, with the
//! replies. The rest is sent again under new numbers (rule G1).

use std::collections::VecDeque;

use braidstream_node::{Refusal, Reply, Request};
use braidstream_replication::prefetch::prefetch;
use braidstream_replication::{Millis, NodeId, PartitionId};

use super::flow::{Doubt, Entry, FLIGHT_REQUESTS, Fate, Flight};
use super::flows::{FlowId, Flows};
use super::renewal::Renewal;
use super::{Call, CallId, Context, Route};
use crate::gateway::header::{Header, Role, Verdict};
use crate::port::THREAD_REQUEST_BYTES;
use crate::table::sessions::{MAX_REMEMBERED, Number};

/// The pause after a refusal doubles, from the first to the second.
const PAUSES: [Millis; 2] = [5, 160];
/// Looking for timeouts goes through every flow, so it is done only this often.
const REVIEW_INTERVAL: Millis = 100;
/// Once a router holds this much, the port starts few more requests. A partition that has answered
/// nothing for [`STUCK_TIME`] then gives up its large ones, so that it delays no other.
const CROWDED_BYTES: usize = THREAD_REQUEST_BYTES * 3 / 4;
const STUCK_TIME: Millis = 2_000;
/// A lane keeps room for this many flows.
const KEPT_FLOWS: usize = 64;
/// No write is sent further than this above the floor.
const WINDOW: Number = (MAX_REMEMBERED - FLIGHT_REQUESTS) as Number;

pub struct Lane {
    partition: Option<PartitionId>,
    pub is_due: bool,
    route: Route,
    moved_at: Millis,
    reviewed_at: Millis,
    /// The flows that have no flight.
    ready: VecDeque<FlowId>,
    /// The others, by their flights' first numbers. One that has ended leaves a gap, except at the front.
    flights: VecDeque<(Number, Option<FlowId>)>,
    next_number: Number,
    /// The last fence that is known to be committed, or 0. Every write in flight names it.
    fence: Number,
    /// No write has been in doubt since then.
    is_open: bool,
    is_fence_wanted: bool,
    fence_in_flight: Option<SentFence>,
    renewal: Renewal,
    /// When its oldest request since the last reply came.
    waiting_since: Option<Millis>,
    resume_at: Millis,
    /// How many pauses it has made since the last reply.
    setbacks: u32,
}

#[derive(Clone, Copy)]
struct SentFence {
    number: Number,
    node: NodeId,
    sent_at: Millis,
}

impl Lane {
    pub fn new(partition: Option<PartitionId>) -> Self {
        Self {
            partition,
            is_due: false,
            route: Route::default(),
            moved_at: 0,
            reviewed_at: 0,
            ready: VecDeque::new(),
            flights: VecDeque::new(),
            next_number: 1,
            fence: 0,
            is_open: false,
            is_fence_wanted: false,
            fence_in_flight: None,
            renewal: Renewal::default(),
            waiting_since: None,
            resume_at: 0,
            setbacks: 0,
        }
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.ready.is_empty() && self.flights.is_empty()
    }

    /// Whether it may have something to send.
    #[inline]
    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || (self.is_fence_wanted && !self.flights.is_empty())
    }

    #[inline]
    pub fn first_ready(&self) -> Option<FlowId> {
        self.ready.front().copied()
    }

    /// The one whose flight may have this number.
    #[inline]
    pub fn flow_of(&self, number: Number) -> Option<FlowId> {
        self.flights[self.place_of(number)?].1
    }

    #[inline]
    pub fn prefetch_queues(&self) {
        prefetch(self.ready.as_slices().0.as_ptr());
        prefetch(self.flights.as_slices().0.as_ptr());
    }

    pub fn add(
        &mut self,
        (request, program, arrived_at): (Request, &[u8], Millis),
        now: Millis,
        flows: &mut Flows,
    ) {
        self.waiting_since.get_or_insert(now);
        let id = flows.find_or_start(request, self.partition);
        if flows[id].is_empty() {
            self.ready.push_back(id);
        }
        flows[id].push(request, program, arrived_at);
    }

    /// Returns whether it is new.
    pub fn set_route(&mut self, route: Route, now: Millis) -> bool {
        // The partition may have gone back to before some of the requests that it would be asked about.
        if route.history != self.route.history {
            (self.fence, self.is_open, self.fence_in_flight) = (0, false, None);
        }
        if route.active != self.route.active {
            (self.moved_at, self.resume_at, self.setbacks) = (now, 0, 0);
        }
        std::mem::replace(&mut self.route, route) != route
    }

    pub fn send(
        &mut self,
        flows: &mut Flows,
        context: &mut Context,
        send: &mut impl FnMut(NodeId, Call),
    ) {
        let Some(node) = self.target(context).filter(|_| context.now >= self.resume_at) else {
            return;
        };
        self.is_open &= !self.renewal.is_overdue(context.now, &context.timeouts);
        // A fence can make a write that is under way ambiguous, so only a doubt sends one sooner.
        let may_fence = !self.is_open && !self.has_writes_in_flight(flows);
        for _ in 0..self.ready.len() {
            let Some(id) = self.ready.pop_front() else { break };
            let (first, floor) = (self.next_number, self.floor());
            let may_write = self.is_open && first - floor < WINDOW;
            if flows[id].is_pointless(context) {
                flows.end(id, context);
                continue;
            }
            let (gateway, partition, fence) = (context.gateway, self.partition, self.fence);
            let send = |number,
                        Entry { request, program, may_log, reply_limit, .. }: &Entry,
                        role: Option<_>| {
                let header = role.map(|role| Header { gateway, number, floor, fence, role });
                let (id, client, tag) = (
                    CallId { partition, number },
                    request.ticket.connection + 1,
                    reply_limit.add_to(request.tag),
                );
                send(node, Call { id, client, may_write: *may_log, tag, header, program });
            };
            self.next_number += flows[id].launch((node, first), may_write, context, send) as Number;
            if self.next_number > first {
                self.flights.push_back((first, Some(id)));
            } else {
                self.is_fence_wanted |= may_fence && flows[id].starts_with_write();
                self.ready.push_back(id);
            }
        }
        if self.is_fence_wanted && self.fence_in_flight.is_none() {
            let (gateway, number, floor) = (context.gateway, self.next_number, self.floor());
            let header = Header { gateway, number, floor, fence: self.fence, role: Role::Fence };
            let (id, header) = (CallId { partition: self.partition, number }, Some(header));
            send(node, Call { id, client: 0, may_write: true, tag: 0, header, program: &[] });
            self.fence_in_flight = Some(SentFence { number, node, sent_at: context.now });
            self.next_number += 1;
        }
    }

    fn has_writes_in_flight(&self, flows: &Flows) -> bool {
        self.flights.iter().filter_map(|it| it.1).any(|id| flows[id].is_in_session())
    }

    /// Whether the router should now begin to watch for its next rest.
    #[inline]
    pub fn starts_to_want_rest(&mut self, context: &Context) -> bool {
        let starts = !self.renewal.is_watched && self.renewal.is_wanted(&context.timeouts);
        self.renewal.is_watched |= starts && self.is_open;
        starts && self.is_open
    }

    /// Ends a watch, and returns whether a fence is now wanted.
    pub fn use_rest(&mut self, flows: &Flows, Context { now, timeouts, .. }: &Context) -> bool {
        self.renewal.is_watched = false;
        let renews = self.is_open
            && self.renewal.is_wanted(timeouts)
            && self.renewal.has_rested(*now, timeouts)
            && !self.has_writes_in_flight(flows);
        self.is_open &= !renews;
        self.is_fence_wanted |= renews;
        renews
    }

    /// Requests with no key stay with one node for as long as it answers.
    fn target(&mut self, context: &Context) -> Option<NodeId> {
        let is_linked = |node: &NodeId| context.linked.contains(node);
        if self.partition.is_none()
            && (self.setbacks > 0 || !self.route.active.iter().any(is_linked))
        {
            let turn = context.gateway.wrapping_add(self.setbacks.into()) as usize;
            self.route.active =
                context.linked.iter().nth(turn.checked_rem(context.linked.len())?).copied();
            self.moved_at = context.now;
        }
        self.route.active.filter(is_linked)
    }

    /// A whole flight counts until it ends, since its requests look for their predecessors.
    fn floor(&self) -> Number {
        self.flights.front().map_or(self.next_number, |(first, _)| *first)
    }

    pub fn handle_answer(
        &mut self,
        number: Number,
        outcome: Result<Reply, Refusal>,
        flows: &mut Flows,
        context: &mut Context,
    ) {
        if let Some(sent) = self.fence_in_flight.take_if(|it| it.number == number) {
            return self.finish_fence(sent, outcome, flows, context);
        }
        let Some(id) = self.flow_of(number) else { return };
        let Some((request, node)) = flows[id].find(number) else { return };
        let (fate, is_setback) = match outcome {
            Ok(reply) => match Verdict::of(&reply.bytes) {
                Verdict::Ran => {
                    (self.setbacks, self.waiting_since) = (0, None);
                    context.replies.note_length(request, reply.bytes.len());
                    if flows[id].is_in_session() {
                        self.renewal.note_reply(reply.bytes.len(), context.now);
                    }
                    (Fate::Settled(Ok(reply)), false)
                }
                Verdict::TooLong(bytes) => {
                    context.replies.note_length(request, bytes as usize);
                    (Fate::TooLong(bytes), false)
                }
                verdict => {
                    self.is_open &= verdict == Verdict::OutOfOrder;
                    (Fate::NotApplied(Refusal::Unavailable), false)
                }
            },
            Err(Refusal::Ambiguous) => (Fate::InDoubt, false),
            Err(refusal) if !refusal.invites_resend() => (Fate::Settled(Err(refusal)), false),
            Err(refusal) if refusal.is_lasting() => (Fate::NotApplied(refusal), false),
            Err(Refusal::Moved(_) | Refusal::Loading | Refusal::Fenced) => {
                (Fate::NotApplied(Refusal::Unavailable), true)
            }
            Err(refusal) => (Fate::NotApplied(refusal), true),
        };
        let is_in_doubt = flows[id].take_answer(number, fate);
        self.review(id, is_in_doubt, flows, context);
        if is_setback {
            self.pause(node, context.now);
        }
    }

    fn finish_fence(
        &mut self,
        sent: SentFence,
        outcome: Result<Reply, Refusal>,
        flows: &mut Flows,
        context: &mut Context,
    ) {
        let logged = match outcome.as_ref().map(|reply| Verdict::of(&reply.bytes)) {
            Ok(Verdict::Fenced(logged)) => logged,
            Err(&refusal) if refusal.is_lasting() => {
                self.pause(sent.node, context.now);
                return self.refuse_writes(refusal, flows, context);
            }
            _ => return self.pause(sent.node, context.now),
        };
        for id in self.flying(flows, |flight| flight.is_in_session) {
            flows[id].take_account(logged.as_deref());
            self.review(id, false, flows, context);
        }
        (self.fence, self.is_open, self.is_fence_wanted) = (sent.number, true, false);
        self.renewal.note_fence(sent.sent_at);
    }

    /// A partition that takes no writes takes no fence either, and its refusal is for the writers.
    fn refuse_writes(&mut self, refusal: Refusal, flows: &mut Flows, context: &mut Context) {
        self.ready.retain(|&id| {
            if flows[id].starts_with_write() {
                flows[id].refuse(refusal, context);
            }
            flows[id].is_empty().then(|| flows.end(id, context)).is_none()
        });
    }

    /// Where in `flights` the one is that may have this number.
    #[inline]
    fn place_of(&self, number: Number) -> Option<usize> {
        self.flights.partition_point(|it| it.0 <= number).checked_sub(1)
    }

    fn flying(&self, flows: &Flows, is_wanted: impl Fn(&Flight) -> bool) -> Vec<FlowId> {
        let ids = self.flights.iter().filter_map(|it| it.1);
        ids.filter(|&id| flows[id].flight.as_ref().is_some_and(&is_wanted)).collect()
    }

    #[inline]
    fn forget_flight(&mut self, first: Number) {
        let at = self.place_of(first).expect("it was launched");
        self.flights[at].1 = None;
        while self.flights.pop_front_if(|it| it.1.is_none()).is_some() {}
    }

    /// Acts on what has just been learnt about a flight.
    fn review(&mut self, id: FlowId, is_in_doubt: bool, flows: &mut Flows, context: &mut Context) {
        if is_in_doubt {
            (self.is_open, self.is_fence_wanted) = (false, true);
        }
        let flow = &mut flows[id];
        if let Some(first) = flow.settle(context) {
            self.forget_flight(first);
            match flow.is_empty() || flow.is_overdue(context) {
                true => flows.end(id, context),
                false => self.ready.push_back(id),
            }
        }
    }

    fn pause(&mut self, refused_by: NodeId, now: Millis) {
        if self.route.active == Some(refused_by) && now >= self.resume_at {
            self.resume_at = now + PAUSES[1].min(PAUSES[0] << self.setbacks.min(u8::BITS));
            self.setbacks = self.setbacks.wrapping_add(1);
        }
    }

    /// Stops waiting for the node's answers. One that still comes is used.
    pub fn give_up_on(&mut self, node: NodeId, flows: &mut Flows, context: &mut Context) {
        self.give_up(|_, to, _| (to == node).then_some(Doubt::Lost), flows, context);
    }

    fn give_up(
        &mut self,
        doubt: impl Fn(&Context, NodeId, Millis) -> Option<Doubt>,
        flows: &mut Flows,
        context: &mut Context,
    ) {
        self.fence_in_flight.take_if(|it| doubt(context, it.node, it.sent_at).is_some());
        for id in self.flying(flows, |it| doubt(context, it.node, it.sent_at).is_some()) {
            let flight = flows[id].flight.as_ref();
            let doubt = flight.and_then(|it| doubt(context, it.node, it.sent_at));
            let is_in_doubt = doubt.is_some_and(|it| flows[id].give_up(it));
            self.review(id, is_in_doubt, flows, context);
        }
    }

    pub fn time_out(&mut self, flows: &mut Flows, context: &mut Context) {
        let (now, timeouts) = (context.now, context.timeouts);
        if now < self.reviewed_at + REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at = now;
        let successor = self.route.active.filter(|_| now >= self.moved_at + timeouts.after_move);
        let doubt = |context: &Context, node, sent_at| match context.has_timed_out(node, sent_at) {
            true => Some(Doubt::Lost),
            false => successor.filter(|&it| it != node).map(|_| Doubt::Moved),
        };
        self.give_up(doubt, flows, context);
        let is_stuck = now >= *self.waiting_since.get_or_insert(now) + STUCK_TIME;
        let mut ends = |id| {
            let is_crowded = is_stuck && context.unanswered_bytes > CROWDED_BYTES;
            let is_over = flows[id].is_overdue(context) || (is_crowded && flows[id].is_burden());
            is_over.then(|| flows.end(id, context)).is_some()
        };
        self.ready.retain(|&id| !ends(id));
        self.flights.retain(|it| it.1.is_some_and(|id| !ends(id)));
        // One partition's crowd must not leave its mark on each in turn.
        self.ready.shrink_to(KEPT_FLOWS.max(2 * self.ready.len()));
        self.flights.shrink_to(KEPT_FLOWS.max(2 * self.flights.len()));
    }
}
