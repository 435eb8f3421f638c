//! All clients' requests to one partition, and the gateway's side of their session.
//!
//! No number is sent twice. If a write's fate is in doubt, the lane logs a *fence*, behind which
//! nothing that it sent earlier can run, on any node. The fence's reply lists what did run, with the
//! replies. The rest is sent again under new numbers (rule G1).

use std::collections::{BTreeMap, VecDeque};

use braidstream_node::{Refusal, Reply, Request};
use braidstream_replication::{Millis, NodeId, PartitionId};

use super::flow::{Entry, FLIGHT_REQUESTS, Fate, Flow};
use super::{Call, CallId, Context, Route};
use crate::gateway::header::{Header, Role, Verdict};
use crate::table::sessions::{MAX_REMEMBERED, Number};

/// The pause after a refusal doubles, from the first to the second.
const PAUSES: [Millis; 2] = [5, 160];
/// Looking for timeouts goes through every flow, so it is done only this often.
const REVIEW_INTERVAL: Millis = 100;
/// No write is sent further than this above the floor.
const WINDOW: Number = (MAX_REMEMBERED - FLIGHT_REQUESTS) as Number;

/// A connection's number on its port thread.
type Client = u32;

pub struct Lane {
    partition: Option<PartitionId>,
    pub is_due: bool,
    route: Route,
    moved_at: Millis,
    reviewed_at: Millis,
    flows: BTreeMap<Client, Flow>,
    /// The flows that have no flight.
    ready: VecDeque<Client>,
    /// By their first numbers. The lowest is the floor.
    flights: BTreeMap<Number, Client>,
    next_number: Number,
    /// The last fence that is known to be committed, or 0. Every write in flight names it.
    fence: Number,
    /// No write has been in doubt since then.
    is_open: bool,
    is_fence_wanted: bool,
    fence_in_flight: Option<SentFence>,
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
            flows: BTreeMap::new(),
            ready: VecDeque::new(),
            flights: BTreeMap::new(),
            next_number: 1,
            fence: 0,
            is_open: false,
            is_fence_wanted: false,
            fence_in_flight: None,
            resume_at: 0,
            setbacks: 0,
        }
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn add(&mut self, request: Request, program: &[u8], now: Millis) {
        let flow = self.flows.entry(request.ticket.connection).or_default();
        if flow.is_empty() {
            self.ready.push_back(request.ticket.connection);
        }
        flow.push(request, program, now);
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

    pub fn send(&mut self, context: &Context, send: &mut impl FnMut(NodeId, Call)) {
        let Some(node) = self.target(context).filter(|_| context.now >= self.resume_at) else {
            return;
        };
        for _ in 0..self.ready.len() {
            let Some(client) = self.ready.pop_front() else { break };
            let (first, floor) = (self.next_number, self.floor());
            let may_write = self.is_open && first - floor < WINDOW;
            let flow = self.flows.get_mut(&client).expect("it is ready");
            if !may_write && flow.starts_with_write() {
                self.is_fence_wanted |= !self.is_open;
                self.ready.push_back(client);
                continue;
            }
            let (gateway, partition, fence) = (context.gateway, self.partition, self.fence);
            let send =
                |number, Entry { request, program, may_log, .. }: &Entry, role: Option<_>| {
                    let header = role.map(|role| Header { gateway, number, floor, fence, role });
                    let (id, client, tag) = (CallId { partition, number }, client + 1, request.tag);
                    send(node, Call { id, client, may_write: *may_log, tag, header, program });
                };
            self.next_number += flow.launch((node, first, context.now), may_write, send) as Number;
            self.flights.insert(first, client);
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
        self.flights.first_key_value().map_or(self.next_number, |(first, _)| *first)
    }

    pub fn handle_answer(
        &mut self,
        number: Number,
        outcome: Result<Reply, Refusal>,
        context: &mut Context,
    ) {
        if let Some(sent) = self.fence_in_flight.take_if(|it| it.number == number) {
            return self.finish_fence(sent, outcome, context);
        }
        let Some((&first, client)) = self.flights.range(..=number).next_back() else { return };
        let flow = self.flows.get_mut(client).expect("it has a flight");
        let Some(node) = flow.node_of(number) else { return };
        let (fate, is_setback) = match outcome {
            Ok(reply) => match Verdict::of(&reply.bytes) {
                Verdict::Ran => {
                    self.setbacks = 0;
                    (Fate::Settled(Ok(reply)), false)
                }
                verdict => {
                    self.is_open &= verdict == Verdict::OutOfOrder;
                    (Fate::NotApplied(Refusal::Unavailable), false)
                }
            },
            Err(Refusal::Ambiguous) => (Fate::InDoubt, false),
            Err(refusal) if !refusal.invites_resend() => (Fate::Settled(Err(refusal)), false),
            Err(Refusal::Moved(_) | Refusal::Loading | Refusal::Fenced) => {
                (Fate::NotApplied(Refusal::Unavailable), true)
            }
            Err(refusal) => (Fate::NotApplied(refusal), true),
        };
        let is_in_doubt = flow.learn(number, fate);
        self.review(first, is_in_doubt, context);
        if is_setback {
            self.pause(node, context.now);
        }
    }

    fn finish_fence(
        &mut self,
        sent: SentFence,
        outcome: Result<Reply, Refusal>,
        context: &mut Context,
    ) {
        let Ok(reply) = outcome else { return self.pause(sent.node, context.now) };
        let Verdict::Fenced(logged) = Verdict::of(&reply.bytes) else {
            self.pause(sent.node, context.now);
            return self.refuse_writes(&reply.bytes, context);
        };
        for (first, client) in self.flights.clone() {
            let flow = self.flows.get_mut(&client).expect("it has a flight");
            if flow.flight.as_ref().is_some_and(|it| it.is_in_session) {
                flow.take_account(logged.as_deref());
                self.review(first, false, context);
            }
        }
        (self.fence, self.is_open, self.is_fence_wanted) = (sent.number, true, false);
    }

    /// A partition that takes no writes takes no fence either, and its error is for the writers.
    fn refuse_writes(&mut self, error: &[u8], context: &mut Context) {
        self.ready.retain(|client| {
            let flow = self.flows.get_mut(client).expect("it is ready");
            while error.starts_with(b"-") && flow.starts_with_write() {
                flow.answer_first(Ok(error.to_vec().into()), context);
            }
            !flow.is_empty() || self.flows.remove(client).is_none()
        });
    }

    /// Acts on what has just been learnt about a flight.
    fn review(&mut self, first: Number, is_in_doubt: bool, context: &mut Context) {
        if is_in_doubt {
            (self.is_open, self.is_fence_wanted) = (false, true);
        }
        let client = self.flights[&first];
        let flow = self.flows.get_mut(&client).expect("it has a flight");
        if flow.settle(context) {
            self.flights.remove(&first);
            match flow.is_empty() || flow.is_overdue(context) {
                true => self.flows.remove(&client).into_iter().for_each(|it| it.fail(context)),
                false => self.ready.push_back(client),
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
    pub fn give_up_on(&mut self, node: NodeId, context: &mut Context) {
        self.give_up(|to, _| to == node, context);
    }

    fn give_up(&mut self, is_lost: impl Fn(NodeId, Millis) -> bool, context: &mut Context) {
        self.fence_in_flight.take_if(|it| is_lost(it.node, it.sent_at));
        let flights = self.flows.values().filter_map(|flow| flow.flight.as_ref());
        let lost = flights.filter(|it| is_lost(it.node, it.sent_at)).map(|it| it.first);
        for first in lost.collect::<Vec<_>>() {
            let flow = self.flows.get_mut(&self.flights[&first]).expect("it has a flight");
            let is_in_doubt = flow.give_up();
            self.review(first, is_in_doubt, context);
        }
    }

    pub fn time_out(&mut self, context: &mut Context) {
        let (now, timeouts) = (context.now, context.timeouts);
        if now < self.reviewed_at + REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at = now;
        let successor = self.route.active.filter(|_| now >= self.moved_at + timeouts.after_move);
        let is_lost = |node, sent_at| {
            now >= sent_at + timeouts.answer || successor.is_some_and(|it| it != node)
        };
        self.give_up(is_lost, context);
        let overdue = self.flows.extract_if(.., |_, flow| flow.is_overdue(context));
        let overdue = overdue.map(|(_, flow)| flow).collect::<Vec<_>>();
        if overdue.is_empty() {
            return;
        }
        self.ready.retain(|client| self.flows.contains_key(client));
        self.flights.retain(|_, client| self.flows.contains_key(client));
        overdue.into_iter().for_each(|flow| flow.fail(context));
    }
}
