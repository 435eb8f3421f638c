//! One thread's connections to all nodes, and the requests waiting for them.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use mio::{Events, Poll, Token};

use crate::client::{NodeIndex, Pipeline, SlotMap};
use crate::connection::Connection;
use crate::figures::Fault;
use crate::ledger::{GIVE_UP_US, Ledger, Request};
use crate::plan::Plan;
use crate::workload::{Loss, Workload};

const EVENTS_PER_POLL: usize = 4096;
const REDIAL_EVERY_US: u64 = 50_000;
const GREETING_TIMEOUT_US: u64 = 2_000_000;
/// A node that owes replies and is silent for this long may have lost its slots.
const DOUBT_SILENCE_US: u64 = 200_000;

struct Socket<Op> {
    connection: Option<Connection<Op>>,
    /// Whether it is in its node's `ready` list.
    listed: bool,
}

struct Node<Op> {
    queue: VecDeque<Request<Op>>,
    /// Sockets with room, used in turn. Some may have closed since they were listed.
    ready: VecDeque<usize>,
    redial_at_us: u64,
}

pub(crate) struct Pool<'a, W: Workload> {
    plan: &'a Plan,
    map: &'a SlotMap,
    map_version: u64,
    poll: Poll,
    events: Events,
    greetings: Vec<Vec<&'a str>>,
    nodes: Vec<Node<W::Op>>,
    /// Node `n` has the `n`th run of `plan.connections` sockets. A socket's index is its token.
    sockets: Vec<Socket<W::Op>>,
    pub last_failure: Option<String>,
}

impl<'a, W: Workload> Pool<'a, W> {
    pub fn new(plan: &'a Plan, map: &'a SlotMap, script: Option<&'a str>) -> io::Result<Self> {
        let auth = plan.options.password.as_deref().map(|password| vec!["AUTH", password]);
        let load = script.map(|script| vec!["SCRIPT", "LOAD", script]);
        let greetings = [auth, load, Some(vec!["PING"])].into_iter().flatten();
        let mut pool = Self {
            plan,
            map,
            map_version: map.version(),
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_PER_POLL),
            greetings: greetings.collect(),
            nodes: Vec::new(),
            sockets: Vec::new(),
            last_failure: None,
        };
        pool.learn_nodes();
        Ok(pool)
    }

    /// How many connections can take requests, and how many there should be.
    pub fn connected(&self) -> (usize, usize) {
        let connections = self.sockets.iter().filter_map(|socket| socket.connection.as_ref());
        (connections.filter(|connection| connection.is_greeted()).count(), self.sockets.len())
    }

    pub fn has_queued(&self) -> bool {
        self.nodes.iter().any(|node| !node.queue.is_empty())
    }

    /// Sends what each node has waiting, on as few connections as can take it.
    pub fn send(&mut self, ledger: &mut Ledger<W>) {
        for request in ledger.to_route.drain(..) {
            let owner = usize::from(self.map.owner(request.slot));
            if owner >= self.nodes.len() {
                self.learn_nodes();
            }
            self.nodes[owner].queue.push_back(request);
        }
        for node in 0..self.nodes.len() {
            while !self.nodes[node].queue.is_empty() {
                let Some(index) = self.nodes[node].ready.pop_front() else { break };
                self.sockets[index].listed = false;
                let connection = self.sockets[index].connection.as_mut();
                if let Some(connection) = connection.filter(|open| open.has_room(self.plan)) {
                    let (queue, now_us) = (&mut self.nodes[node].queue, self.plan.now_us());
                    let sent = connection.send(queue, &mut ledger.workload, self.plan, now_us);
                    self.after_io(index, sent, ledger);
                }
            }
        }
    }

    /// Waits for sockets to have news, which [`Self::receive`] then handles.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    pub fn receive(&mut self, ledger: &mut Ledger<W>) {
        let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        for event in &events {
            let Token(index) = event.token();
            let Some(connection) = &mut self.sockets[index].connection else { continue };
            let mut result = Ok(());
            if event.is_readable() || event.is_error() {
                result = connection.receive(ledger, self.plan);
            }
            if event.is_read_closed() {
                result = result.and(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            result = result.and_then(|()| connection.flush());
            self.after_io(index, result, ledger);
        }
        self.events = events;
    }

    /// Does all that depends on time or on the map: dialling, timeouts, and routing again.
    pub fn sweep(&mut self, ledger: &mut Ledger<W>, now_us: u64) {
        let version = self.map.version();
        let map_changed = std::mem::replace(&mut self.map_version, version) != version;
        for node in 0..self.nodes.len() {
            self.sweep_sockets(node, ledger, now_us);
            let queue = &mut self.nodes[node].queue;
            while let Some(old) = queue.pop_front_if(|oldest| now_us >= oldest.due_us + GIVE_UP_US)
            {
                ledger.failed(old, Fault::Timeout, Loss::NotApplied, now_us);
            }
            if map_changed {
                ledger.to_route.extend(queue.drain(..));
            }
        }
    }

    fn sweep_sockets(&mut self, node: usize, ledger: &mut Ledger<W>, now_us: u64) {
        let sockets = node * self.plan.connections..(node + 1) * self.plan.connections;
        let (mut reachable, mut silent) = (false, false);
        for index in sockets.clone() {
            let Some(connection) = &self.sockets[index].connection else { continue };
            let (greeted, silence_us) = (connection.is_greeted(), connection.silence_us(now_us));
            reachable |= greeted;
            silent |= greeted && silence_us > DOUBT_SILENCE_US;
            if silence_us > if greeted { GIVE_UP_US } else { GREETING_TIMEOUT_US } {
                self.close(index, Fault::Timeout, &io::ErrorKind::TimedOut.into(), ledger);
            }
        }
        if silent && !self.map.serves_any_slot(node as NodeIndex) {
            // It has been failed over, and a dead machine never closes its connections.
            let cause = io::ErrorKind::TimedOut.into();
            sockets
                .clone()
                .for_each(|index| self.close(index, Fault::ConnectionLost, &cause, ledger));
        }
        if silent || !(reachable || self.nodes[node].queue.is_empty()) {
            self.map.doubt_node(node as NodeIndex);
        }
        if now_us >= self.nodes[node].redial_at_us {
            self.nodes[node].redial_at_us = now_us + REDIAL_EVERY_US;
            // One attempt at a time is enough to learn that a dead node is back.
            for index in sockets.take(if reachable { usize::MAX } else { 1 }) {
                if self.sockets[index].connection.is_none()
                    && let Err(error) = self.dial(index, now_us)
                {
                    self.close(index, Fault::ConnectionLost, &error, ledger);
                }
            }
        }
    }

    fn dial(&mut self, index: usize, now_us: u64) -> io::Result<()> {
        let node = self.node_of(index);
        let (address, registry) = (self.map.nodes.address(node), self.poll.registry());
        let pipeline = Pipeline::open(address, &self.greetings, registry, Token(index))?
            .trusting(self.plan.options.ca.as_ref(), &self.map.nodes.name(node))?;
        self.sockets[index].connection = Some(Connection::new(pipeline, node, now_us));
        Ok(())
    }

    fn after_io(&mut self, index: usize, result: io::Result<()>, ledger: &mut Ledger<W>) {
        if let Err(error) = result {
            return self.close(index, Fault::ConnectionLost, &error, ledger);
        }
        let node = usize::from(self.node_of(index));
        let socket = &mut self.sockets[index];
        if !socket.listed && socket.connection.as_ref().is_some_and(|c| c.has_room(self.plan)) {
            socket.listed = true;
            self.nodes[node].ready.push_back(index);
        }
    }

    fn close(&mut self, index: usize, fault: Fault, cause: &io::Error, ledger: &mut Ledger<W>) {
        self.last_failure = Some(format!("{}: {cause}", self.map.nodes.name(self.node_of(index))));
        if let Some(connection) = self.sockets[index].connection.take() {
            connection.abandon(ledger, fault, self.plan.now_us());
        }
    }

    fn learn_nodes(&mut self) {
        let count = self.map.nodes.count();
        self.nodes.resize_with(count, || Node {
            queue: VecDeque::new(),
            ready: VecDeque::new(),
            redial_at_us: 0,
        });
        let closed = || Socket { connection: None, listed: false };
        self.sockets.resize_with(count * self.plan.connections, closed);
    }

    fn node_of(&self, index: usize) -> NodeIndex {
        (index / self.plan.connections) as NodeIndex
    }
}
