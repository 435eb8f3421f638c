//! The port's thread: gives the connections their turns, and passes their requests on.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::Map;
use braidstream_net::mailbox::Outbox;
use braidstream_net::{Asker, ClientAccess, Place, Poller, Stream};
use braidstream_node::panics::{Panicked, contain};
use braidstream_node::{Answer, Refusal, Reply, Request, RequestBatch, Ticket, shard_of};
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use slab::Slab;

use super::connection::{Connection, State};
use super::counters::Counters;
use super::{Route, Router};
use crate::admin::framing::{MAX_WORDS, ParseError, parse_request, put_error, put_string};
use crate::{AdminAnswer, Gateway, PortContext};

const GONE: &str = "ERR the client has gone";
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The longest request before logging in, and while the port holds [`MAX_HELD_BYTES`].
const SMALL_REQUEST_BYTES: usize = 16 << 10;
const MAX_HELD_BYTES: usize = 128 << 20;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than the node takes to answer.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

pub enum Message {
    Accepted(Stream, Place),
    Answers(Vec<Answer>),
    AdminReply(usize, Reply),
    Map(Map),
    Stop,
}

pub struct Server {
    router: Router,
    partitions: usize,
    access: ClientAccess,
    gateway: Arc<dyn Gateway>,
    outbox: Outbox<Message>,
    map: Map,
    connections: Slab<Connection>,
    counters: Arc<Mutex<Counters>>,
    /// The connections that may have something to do.
    ready: BTreeSet<usize>,
    /// The sum of the connections' `request_bytes`.
    held_bytes: usize,
    stop_by: Option<Instant>,
}

impl Server {
    pub fn new(
        context: &PortContext,
        router: Router,
        outbox: Outbox<Message>,
        counters: Arc<Mutex<Counters>>,
    ) -> Self {
        Self {
            router,
            partitions: context.config.partitions as usize,
            access: context.access.clone(),
            gateway: Arc::clone(&context.gateway),
            outbox,
            map: Map::default(),
            connections: Slab::new(),
            counters,
            ready: BTreeSet::new(),
            held_bytes: 0,
            stop_by: None,
        }
    }

    pub fn run(mut self, mut poller: Poller<Message>) -> io::Result<()> {
        let mut sweep_due = Instant::now();
        while self.stop_by.is_none_or(|end| Instant::now() < end && !self.connections.is_empty()) {
            poller.wait(if self.ready.is_empty() { sweep_due } else { Instant::now() }, None)?;
            self.ready.extend(poller.events().map(|event| event.token().0));
            while let Some(message) = poller.inbox().receive() {
                self.handle(message, poller.registry());
            }
            if Instant::now() >= sweep_due {
                sweep_due = Instant::now() + SWEEP_INTERVAL;
                self.connections.retain(|_, connection| !connection.has_timed_out());
                self.held_bytes = self.connections.iter().map(|(_, it)| it.request_bytes()).sum();
            }
            std::mem::take(&mut self.ready).into_iter().for_each(|id| self.take_turn(id));
            self.counters.lock().connections = self.connections.len() as u64;
        }
        Ok(())
    }

    fn handle(&mut self, message: Message, registry: &Registry) {
        match message {
            Message::Accepted(stream, place) => {
                if let Err(error) = self.accept(stream, place, registry) {
                    tracing::debug!(%error, "cannot serve a client");
                }
            }
            Message::Answers(answers) => {
                for Answer { request, outcome } in answers {
                    let reply = outcome.unwrap_or_else(|refusal| self.explain(request, refusal));
                    let id = request.ticket.connection as usize;
                    let time = self.connections[id].since.elapsed();
                    self.counters.lock().activity.request_times.record(time, 1);
                    self.answer(id, reply);
                }
            }
            Message::AdminReply(id, reply) => self.answer(id, reply),
            Message::Map(map) => self.map = map,
            Message::Stop => {
                self.stop_by = Some(Instant::now() + STOP_TIMEOUT);
                self.ready.extend(self.connections.iter().map(|(id, _)| id));
            }
        }
    }

    fn accept(&mut self, mut stream: Stream, place: Place, poll: &Registry) -> io::Result<()> {
        let token = Token(self.connections.vacant_key());
        poll.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        self.connections.insert(Connection::new(stream, place, self.access.anonymous()));
        Ok(())
    }

    fn answer(&mut self, id: usize, reply: Reply) {
        self.held_bytes -= self.connections[id].request_bytes();
        self.respond(id, reply);
        self.held_bytes += self.connections[id].request_bytes();
        self.ready.insert(id);
    }

    fn respond(&mut self, id: usize, reply: Reply) {
        self.counters.lock().note_reply(&reply.bytes);
        self.connections[id].respond(reply);
    }

    /// A turn starts one request, or reads or writes once.
    fn take_turn(&mut self, id: usize) {
        let Some(connection) = self.connections.get(id) else { return };
        self.held_bytes -= connection.request_bytes();
        let result = match matches!(connection.state, State::Reading) {
            true if self.stop_by.is_some() => Err(ErrorKind::ConnectionAborted.into()),
            true if self.start_request(id) => Ok(()),
            _ => self.connections[id].transfer(),
        };
        match result {
            Ok(()) => drop(self.ready.insert(id)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => return drop(self.connections.remove(id)),
        }
        self.held_bytes += self.connections[id].request_bytes();
    }

    /// False if the next request has not all arrived.
    fn start_request(&mut self, id: usize) -> bool {
        let connection = &mut self.connections[id];
        let is_small = connection.login.is_none() || self.held_bytes > MAX_HELD_BYTES;
        let limit = if is_small { SMALL_REQUEST_BYTES } else { MAX_REQUEST_BYTES };
        let input = std::mem::take(&mut connection.input);
        let problem = match parse_request(&input, limit) {
            Ok((words, length)) => {
                connection.input = input[length..].to_vec();
                match self.dispatch(id, &words, &input[..length]) {
                    Some(reply) => self.respond(id, reply),
                    None => self.connections[id].await_answer(length),
                }
                return true;
            }
            Err(ParseError::Incomplete) => {
                connection.input = input;
                return false;
            }
            Err(ParseError::TooLarge) if is_small && connection.login.is_some() => {
                "TRYAGAIN the node holds too many large requests; nothing was applied".into()
            }
            Err(ParseError::TooLarge) => {
                format!("ERR a request may have at most {MAX_WORDS} words and {limit} bytes")
            }
            Err(ParseError::Malformed) => "ERR a request must be an array of strings".into(),
        };
        connection.is_broken = true;
        self.respond(id, error(&problem));
        true
    }

    /// `None` if the reply comes later.
    fn dispatch(&mut self, id: usize, words: &[&[u8]], body: &[u8]) -> Option<Reply> {
        let connection = &mut self.connections[id];
        match (words, &connection.login) {
            ([name, password], _) if name.eq_ignore_ascii_case(b"AUTH") => {
                let Some(actor) = connection.actor() else { return Some(error(GONE)) };
                let Some(login) = self.access.log_in(password, actor.address.ip()) else {
                    actor.failed_login("a wrong password");
                    return Some(error("WRONGPASS the password is wrong"));
                };
                connection.login = Some(login);
                connection.place.trust();
                Some(string(b"OK"))
            }
            (_, None) => Some(error("NOAUTH send AUTH and the password first")),
            // It needs no client's place, so that a full node can still be managed.
            ([name, json], Some(login)) if name.eq_ignore_ascii_case(b"BRAID") => {
                let Some(actor) = connection.actor() else { return Some(error(GONE)) };
                let asker = Asker { actor, login: login.clone(), is_named_admin: false };
                let outbox = self.outbox.clone();
                let answer = AdminAnswer::new(move |response| {
                    let reply = match response {
                        Ok(json) => string(&json),
                        Err(text) => error(&format!("ERR {text}")),
                    };
                    outbox.send(Message::AdminReply(id, reply));
                });
                self.gateway.ask_admin(json, asker, answer);
                None
            }
            _ if !connection.place.become_client() => {
                Some(error("ERR max number of clients reached"))
            }
            _ => match self.route(words) {
                Ok(route) => {
                    self.submit(id, route, body);
                    None
                }
                Err(text) => Some(error(&text)),
            },
        }
    }

    fn route(&self, words: &[&[u8]]) -> Result<Route, String> {
        let checked = || {
            let route = (self.router)(words, self.partitions)?;
            assert!(
                usize::from(route.partition()) < self.partitions,
                "the router named no partition"
            );
            Ok(route)
        };
        contain(checked).unwrap_or_else(|Panicked| Err(Refusal::Panicked.message()))
    }

    fn submit(&self, id: usize, route: Route, body: &[u8]) {
        let request = Request {
            ticket: Ticket { thread: 0, connection: id as u32, sequence: 0 },
            partition: route.partition(),
            may_write: matches!(route, Route::Write(_)),
            allows_stale: matches!(route, Route::StaleRead(_)),
            is_keyless: false,
            chain: None,
            tag: 0,
        };
        let mut batch = RequestBatch::default();
        batch.arrived_at = self.gateway.millis(Instant::now());
        batch.push(request, body);
        self.gateway.submit(shard_of(request.partition, self.gateway.shards()), batch);
    }

    fn explain(&self, request: Request, refusal: Refusal) -> Reply {
        match refusal {
            Refusal::Moved(node) if let Some(member) = self.map.member(node) => {
                error(&format!("MOVED {} {}", request.partition, member.info.client_address))
            }
            _ => error(&refusal.message()),
        }
    }
}

fn string(bytes: &[u8]) -> Reply {
    let mut reply = Vec::new();
    put_string(&mut reply, bytes);
    reply.into()
}

fn error(text: &str) -> Reply {
    let mut reply = Vec::new();
    put_error(&mut reply, text);
    reply.into()
}
