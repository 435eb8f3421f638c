//! A gateway: the production router, on links that break, stall, and deliver calls long after that.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use braidstream_cluster::Map;
use braidstream_node::{
    Answer, Refusal, ReplyMemory, Request, RequestBatch, ShardInput, Ticket, shard_of,
};
use braidstream_replication::{Millis, NodeId, PartitionId};
use braidstream_seats::gateway::header::{Role, Verdict};
use braidstream_seats::gateway::{CallId, Route, Router, Timeouts};

use crate::check::{Client, Command};
use crate::clients::{encode_program, request_for};
use crate::coverage::Reached;
use crate::machine::ProcessId;
use crate::world::{Event, NEVER, World};

/// Stands for the node of a request that went to the gateway.
pub const GATEWAY: NodeId = 1 << 16;
/// The port thread on which a node takes gateways' calls.
pub const RELAY: u8 = 2;
/// Each link's clients have tickets of their own, which so many links later are used again.
const LINKS_WITH_OWN_TICKETS: u64 = 256;
const CLIENTS_PER_LINK: u64 = 8;
/// How often it looks at its links.
const BEAT: Millis = 40;

pub struct Gateway {
    router: Router,
    timeouts: Timeouts,
    map_version: u64,
    links: BTreeMap<NodeId, Link>,
    last_link: u64,
    /// The calls that have reached a node, by their tickets' sequence numbers.
    calls: BTreeMap<u32, Taken>,
    last_sequence: u32,
    step_at: Millis,
}

struct Link {
    id: u64,
    process: ProcessId,
    /// When the last that was sent each way arrives: to the node, and from it.
    arrivals: [Millis; 2],
}

struct Taken {
    link: u64,
    id: CallId,
}

pub struct Call {
    id: CallId,
    client: u32,
    may_write: bool,
    tag: u32,
    body: Vec<u8>,
}

pub enum GatewayEvent {
    Beat,
    Step,
    Call(ProcessId, u64, Call),
    /// With the map that its node had by then.
    Answer(NodeId, u64, Map, Option<(CallId, Result<Vec<u8>, Refusal>)>),
}

impl<const DURABLE: bool> World<DURABLE> {
    fn gateway(&mut self) -> &mut Gateway {
        let gateway = self.gateway.as_mut().expect("the shape has one");
        gateway.router.set_time(self.now);
        gateway
    }

    /// A process that it replaces leaves its calls on their way, and its sessions behind.
    pub fn start_gateway(&mut self) {
        let Timeouts { patience, answer, after_move, session, rest } = Timeouts::default();
        let id = self.dice.bits();
        let choice = id as usize;
        // Short timeouts give up calls that are still to run.
        let timeouts = Timeouts {
            patience: self.dice.pick(&[patience, patience, 500]) / self.shape.pace,
            answer: self.dice.pick(&[answer, answer, 1_000]) / self.shape.pace,
            after_move: self.dice.pick(&[after_move, 0]),
            // Short sessions are renewed in the middle of faults.
            session: [session, 3_000, 600][choice % 3] / self.shape.pace,
            rest: [rest, 5][choice % 2],
        };
        let router =
            Router::new(id, self.shape.partitions, timeouts, ReplyMemory::new(&self.shape.node));
        self.history.abandon_requests_to(GATEWAY, self.now);
        let old = self.gateway.take().map(|it| (it.last_link, it.calls, it.last_sequence));
        if old.is_none() {
            self.schedule(0, Event::Gateway(GatewayEvent::Beat));
        }
        let ((last_link, calls, last_sequence), links) = (old.unwrap_or_default(), BTreeMap::new());
        let (map_version, step_at) = (0, NEVER);
        self.gateway = Some(Gateway {
            router,
            timeouts,
            map_version,
            links,
            last_link,
            calls,
            last_sequence,
            step_at,
        });
    }

    pub fn send_to_gateway(
        &mut self,
        connection: u32,
        pipeline: Vec<(PartitionId, Vec<Command>, bool)>,
    ) -> Result<()> {
        for (partition, commands, _) in pipeline {
            let mut program = Vec::new();
            let may_write = encode_program(&commands, &mut program);
            let mut operation = self.operation((0, (0, connection)), partition, commands, false);
            // Each request ahead of it may have a last attempt, and the fence that follows.
            let Timeouts { patience, answer, .. } = self.gateway().timeouts;
            (operation.node, operation.deadline) = (GATEWAY, self.now + patience + 2 * answer);
            let ticket = self.history.begin(operation);
            let request = request_for(ticket, (partition, self.shape.partitions), may_write);
            trace!(self, "request {}: {:?}", ticket.sequence, self.history.operation(ticket));
            self.gateway().router.submit(request, &program);
        }
        self.step_gateway()
    }

    pub fn handle_gateway_event(&mut self, event: GatewayEvent) -> Result<()> {
        match event {
            GatewayEvent::Beat => self.tend_gateway_links(),
            GatewayEvent::Step if self.gateway().step_at != self.now => return Ok(()),
            GatewayEvent::Step => self.gateway().step_at = NEVER,
            GatewayEvent::Call(process, link, call) => return self.take_call(process, link, call),
            GatewayEvent::Answer(node, link, map, answer) => {
                let Gateway { router, links, map_version, .. } = self.gateway();
                if links.get(&node).is_none_or(|it| it.id != link) {
                    return Ok(());
                }
                if map.version() > *map_version {
                    *map_version = map.version();
                    map.partitions()
                        .for_each(|(id, it)| router.set_route(id, Route::of(&it.assignment)));
                }
                if let Some((id, outcome)) = answer {
                    self.note_verdict(id, &outcome);
                    self.gateway().router.handle_answer(id, outcome.map(Into::into));
                }
            }
        }
        self.step_gateway()
    }

    fn note_verdict(&mut self, id: CallId, outcome: &Result<Vec<u8>, Refusal>) {
        let shown = outcome.as_ref().map(|it| it[..it.len().min(60)].escape_ascii().to_string());
        trace!(self, "gateway gets {id:?}: {shown:?}");
        match outcome.as_deref().map(Verdict::of) {
            Ok(Verdict::OutOfOrder) => self.coverage.count(Reached::CallsRefusedAsOutOfOrder),
            Ok(Verdict::Fenced(Some(logged))) => {
                self.coverage.add(Reached::RepliesListedByFences, logged.len() as u64);
            }
            _ => {}
        }
    }

    fn tend_gateway_links(&mut self) {
        self.schedule(BEAT, Event::Gateway(GatewayEvent::Beat));
        if self.is_storming && self.dice.up_to(150) == 0 {
            trace!(self, "the gateway restarts");
            self.start_gateway();
        }
        for node in self.node_ids() {
            let process = self.machine(node).process.as_ref().map(|it| (it.id, it.map.clone()));
            let is_cut = self.is_storming && self.dice.percent(3);
            let Gateway { router, links, last_link, .. } = self.gateway();
            match (links.get(&node).map(|it| it.process), process) {
                (Some(linked), Some((id, map))) if linked == id && !is_cut => {
                    self.send_from_relay(node, map, None);
                }
                (Some(_), _) => {
                    links.remove(&node);
                    router.handle_link_down(node);
                    trace!(self, "the gateway's link to node {node} ends");
                }
                (None, Some((process, _))) => {
                    *last_link += 1;
                    links.insert(node, Link { id: *last_link, process, arrivals: [0; 2] });
                    router.handle_link_up(node);
                }
                (None, None) => {}
            }
        }
    }

    /// When something that is sent now arrives, one way on the link to this node.
    fn draw_arrival(&mut self, node: NodeId, way: usize) -> Millis {
        let is_stalled = self.is_storming && self.dice.percent(2);
        let longest = if is_stalled { 1_500 / self.shape.pace } else { self.shape.network_delay };
        let at = self.now + self.dice.spread(&[0, longest]);
        let last = &mut self.gateway().links.get_mut(&node).expect("it is linked").arrivals[way];
        *last = at.max(*last);
        *last
    }

    fn send_from_relay(
        &mut self,
        node: NodeId,
        map: Map,
        answer: Option<(CallId, Result<Vec<u8>, Refusal>)>,
    ) {
        let (link, at) = (self.gateway().links[&node].id, self.draw_arrival(node, 1));
        self.schedule(at - self.now, Event::Gateway(GatewayEvent::Answer(node, link, map, answer)));
    }

    fn take_call(&mut self, to: ProcessId, link: u64, call: Call) -> Result<()> {
        self.with_process(to.node, |world, process| {
            if process.id != to {
                return Ok(());
            }
            let gateway = world.gateway();
            gateway.last_sequence += 1;
            let sequence = gateway.last_sequence;
            gateway.calls.insert(sequence, Taken { link, id: call.id });
            let connection =
                (link % LINKS_WITH_OWN_TICKETS * CLIENTS_PER_LINK) as u32 + call.client;
            let partition = call.id.partition.expect("each request has a key");
            let ticket = Ticket { thread: RELAY, connection, sequence };
            let request = request_for(ticket, (partition, world.shape.partitions), call.may_write);
            let mut batch = RequestBatch::default();
            batch.arrived_at = world.uptime(process);
            batch.push(Request { tag: call.tag, ..request }, &call.body);
            let shard = shard_of(partition, process.shards.len());
            world.send_to_shard(process, shard, ShardInput::Requests(batch));
            Ok(())
        })
    }

    /// A node has answered one of the gateway's calls.
    pub fn relay_answer(&mut self, node: NodeId, map: &Map, Answer { request, outcome }: Answer) {
        let Gateway { calls, links, .. } = self.gateway();
        let taken = calls.remove(&request.ticket.sequence).expect("a call is answered once");
        let (id, is_linked) = (taken.id, links.get(&node).is_some_and(|it| it.id == taken.link));
        let outcome = outcome.map(|reply| reply.bytes.to_vec());
        let is_fenced_out = outcome.as_deref().map(Verdict::of) == Ok(Verdict::NoSession);
        self.coverage.count_if(is_fenced_out, Reached::CallsStoppedByFences);
        if is_linked {
            self.send_from_relay(node, map.clone(), Some((id, outcome)));
        }
    }

    fn step_gateway(&mut self) -> Result<()> {
        let mut calls = Vec::new();
        self.gateway().router.step(|node, call| {
            let mut body = Vec::new();
            call.write_body(&mut body);
            let (id, client, may_write, tag) = (call.id, call.client, call.may_write, call.tag);
            calls.push((node, call.header, Call { id, client, may_write, tag, body }));
        });
        for (node, header, call) in calls {
            trace!(self, "gateway calls node {node} for {}: {:?} {header:?}", call.client, call.id);
            let is_repeated_fence = header.is_some_and(|it| it.role == Role::Fence && it.fence > 0);
            self.coverage.count_if(is_repeated_fence, Reached::FencesAfterDoubt);
            let (at, link) = (self.draw_arrival(node, 0), &self.gateway().links[&node]);
            let event = GatewayEvent::Call(link.process, link.id, call);
            self.schedule(at - self.now, Event::Gateway(event));
        }
        let mut overdue = BTreeSet::new();
        for answer in self.gateway().router.take_answers() {
            self.take_gateway_answer(answer, &mut overdue)?;
        }
        let (now, gateway) = (self.now, self.gateway());
        if let Some(at) = gateway.router.deadline().filter(|&at| at < gateway.step_at) {
            gateway.step_at = at.max(now);
            self.schedule(at.saturating_sub(now), Event::Gateway(GatewayEvent::Step));
        }
        Ok(())
    }

    /// `overdue` has the flows in which a request has just run out of time, and failed the others.
    fn take_gateway_answer(
        &mut self,
        Answer { request: Request { ticket, partition, .. }, outcome }: Answer,
        overdue: &mut BTreeSet<(Client, PartitionId)>,
    ) -> Result<()> {
        let reply = outcome.as_ref().map(|reply| &reply.bytes[..]).map_err(|&refusal| refusal);
        let shown = reply.map(|bytes| bytes[..bytes.len().min(120)].escape_ascii().to_string());
        trace!(self, "reply {}: {shown:?}", ticket.sequence);
        self.add_to_fingerprint(reply.unwrap_or_default());
        let (patience, operation) =
            (self.gateway().timeouts.patience, self.history.operation(ticket));
        if self.now >= operation.sent_at + patience {
            overdue.insert((operation.client, partition));
        }
        // A bad block can cost a copy its sessions, and a large value is too long to be remembered.
        let may_be_forgotten = self.shape.has_large_values
            || self.shape.forgets_sessions
            || self.machines.iter().any(|machine| machine.was_disk_ever_spoilt);
        ensure!(
            reply.is_ok()
                || reply == Err(Refusal::Full)
                || overdue.contains(&(operation.client, partition))
                || (may_be_forgotten && reply.err() == Some(Refusal::Ambiguous)),
            "the gateway answers {shown:?} before its time is up: {operation:?}"
        );
        self.coverage.count_if(reply.is_ok(), Reached::RepliesThroughAGateway);
        self.history.end(ticket, reply, self.now, &mut self.ledgers, &mut self.coverage)
    }
}
