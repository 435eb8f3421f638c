//! One port thread's event loop.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_net::{Poller, Stream};
use braidstream_node::panics::contain;
use braidstream_node::{Answer, Reply, Ticket};
use braidstream_replication::prefetch::prefetch_all;
use braidstream_runtime::EventLoop;
use mio::{Interest, Token};
use slab::Slab;

use crate::cpu_timer::CpuTimer;
use crate::port::acceptor::Admission;
use crate::port::connection::Connection;
use crate::port::dispatch::{Dispatch, NO_CONNECTION, index_of, number_of};
use crate::port::limits::*;
use crate::port::long_requests::LongRequests;
use crate::port::rules_probe::RulesProbe;
use crate::port::session::Session;
use crate::port::shared::Shared;
use crate::resp::write;

/// So many connections, or answers, are loaded into the cache together (`journal/cold-connections.md`).
const PREFETCHED_CONNECTIONS: usize = 8;
const PREFETCHED_ANSWERS: usize = 32;

/// What a port thread can be sent.
pub(crate) enum Message {
    Accepted(Stream, Admission),
    Answers(Vec<Answer>),
    AdminAnswer(Ticket, Result<Vec<u8>, String>),
    Reply(Ticket, Vec<u8>),
    /// It comes before the request's answer, with the words for the slow log.
    SlowRequest(Ticket, Vec<Vec<u8>>, Duration),
    /// The connection with this index may have messages to collect.
    Mail(usize),
    /// For the first thread: the courier asks whether the port's rules are current.
    CheckRules,
    Stop,
}

type Debtors = BinaryHeap<Reverse<(Duration, usize)>>;

/// Connections that want a turn.
#[derive(Default)]
struct Ready {
    /// Each of these gets one in the next round.
    caught_up: VecDeque<usize>,
    /// These share [`BACKLOG_TIME`] of each round. With more, an overloaded node would take requests
    /// in, and refuse them, in the time that it needs to serve them.
    backlogged: VecDeque<usize>,
}

impl Ready {
    fn is_empty(&self) -> bool {
        self.caught_up.is_empty() && self.backlogged.is_empty()
    }
}

struct Entry {
    connection: Connection,
    /// It is in `ready`, `starved` or `overspent`, or waits in `long_requests`.
    is_queued: bool,
    /// Its key in `starved`, if it is there.
    starvation: Option<u64>,
    /// It is in `touched`.
    is_touched: bool,
    /// It is in `held`.
    is_held: bool,
    /// The node has been told that it is closed.
    has_departed: bool,
    /// Its part of `buffer_bytes`.
    buffer_bytes: usize,
    /// Its part of the port's budget.
    charge: usize,
    /// Whether its last turn left requests that it had read.
    has_backlog: bool,
    /// Whether its last turn took more than [`TURN_TIME`].
    has_overspent: bool,
    /// The time of such turns, halved at each sweep.
    debt: Duration,
}

impl Entry {
    fn touch(&mut self, index: usize, touched: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.is_touched, true) {
            touched.push(index);
        }
    }

    fn queue_if_ready(&mut self, index: usize, ready: &mut Ready, overspent: &mut Debtors) {
        if !self.is_queued && self.connection.wants_turn() {
            self.is_queued = true;
            match self.has_overspent {
                true => overspent.push(Reverse((self.debt, index))),
                false if self.has_backlog => ready.backlogged.push_back(index),
                false => ready.caught_up.push_back(index),
            }
        }
    }
}

/// Overlaps these connections' cache misses. One of many has left the cache since its last turn.
#[inline]
fn prefetch(entries: &Slab<Entry>, indexes: impl Iterator<Item = usize> + Clone) {
    let next = indexes.take(PREFETCHED_CONNECTIONS).filter_map(|index| entries.get(index));
    next.clone().for_each(prefetch_all);
    next.for_each(|entry| entry.connection.prefetch_buffers());
}

pub(crate) struct Worker {
    poller: Poller<Message>,
    dispatch: Dispatch,
    /// An index is a connection's token and part of its tickets, so it is kept until all are back.
    entries: Slab<Entry>,
    ready: Ready,
    /// Connections that wanted a turn while the node had no room, longest wait first.
    starved: BTreeMap<u64, usize>,
    starvations: u64,
    /// Connections that want another turn after a long one, least debt first. The others wait for only
    /// one long turn, however many connections have them.
    overspent: Debtors,
    long_requests: LongRequests,
    /// After a long turn, the other connections get as much time, until this.
    next_long_turn: Instant,
    /// While the shards have enough to do, no backlog gets a turn before this.
    backlogs_rest_until: Option<Instant>,
    /// Nor is any refused meanwhile before this.
    next_shedding: Instant,
    /// Started before this round's turns, and again after each long one.
    cpu: CpuTimer,
    /// Connections to settle at the end of this round. That makes one write of all their replies.
    touched: Vec<usize>,
    /// Connections whose replies are being held back.
    held: Vec<usize>,
    /// Connections that were stalled on a large reply when last reviewed.
    stalled: BTreeSet<usize>,
    next_stall_check: Instant,
    /// Connections that wait for the other nodes to take their messages.
    throttled: BTreeSet<usize>,
    rules_probe: RulesProbe,
    buffer_bytes: usize,
    scratch: Box<[u8]>,
    next_sweep: Instant,
    stop_by: Option<Instant>,
}

impl EventLoop for Worker {
    type Message = Message;

    fn poller(&mut self) -> &mut Poller<Message> {
        &mut self.poller
    }

    fn deadlines(&mut self) -> (Instant, Option<Instant>) {
        let has_backlogs = !self.ready.backlogged.is_empty()
            || (!self.starved.is_empty() && self.dispatch.has_room());
        let is_resting = has_backlogs && self.backlogs_rest_until.is_some();
        let has_work = !self.ready.caught_up.is_empty() || (has_backlogs && !is_resting);
        let deadline = match (has_work, self.overspent.is_empty()) {
            (true, _) => self.dispatch.now,
            (false, true) if self.stalled.is_empty() => self.next_sweep,
            (false, true) => self.next_sweep.min(self.next_stall_check),
            (false, false) => self.next_long_turn,
        };
        let has_plenty = self.dispatch.shared.budget.has_plenty();
        let long_turn = self.long_requests.next_turn(has_plenty, self.dispatch.now);
        let throttle_check =
            self.throttled.first().map(|_| self.dispatch.now + THROTTLE_CHECK_INTERVAL);
        let rest_check = is_resting.then(|| self.dispatch.now + REST_CHECK_INTERVAL);
        let deadline = [long_turn, throttle_check, rest_check, self.dispatch.next_timeout()]
            .into_iter()
            .flatten()
            .fold(deadline, Ord::min);
        (deadline, self.dispatch.holdback.release())
    }

    fn take_turn(&mut self) -> io::Result<ControlFlow<()>> {
        self.dispatch.begin_turn();
        self.handle_events();
        self.handle_messages();
        self.give_turns();
        self.give_long_requests_turns();
        self.release_held();
        self.release_throttled();
        self.dispatch.time_out_waiters();
        self.dispatch.send_batches_if_due();
        if self.dispatch.now >= self.next_sweep {
            self.sweep();
        }
        if self.dispatch.now >= self.next_stall_check {
            self.check_stalls();
        }
        self.settle_touched();
        self.dispatch.send_refusals();
        self.dispatch.report();
        Ok(match self.stop_by {
            Some(by) if self.dispatch.now >= by || self.entries.is_empty() => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        })
    }
}

impl Worker {
    pub fn new(thread: usize, shared: Arc<Shared>, poller: Poller<Message>) -> Self {
        Self {
            poller,
            held: Vec::new(),
            dispatch: Dispatch::new(thread, shared),
            entries: Slab::new(),
            ready: Ready::default(),
            starved: BTreeMap::new(),
            starvations: 0,
            overspent: BinaryHeap::new(),
            long_requests: LongRequests::default(),
            next_long_turn: Instant::now(),
            backlogs_rest_until: None,
            next_shedding: Instant::now(),
            cpu: CpuTimer::start(),
            touched: Vec::new(),
            stalled: BTreeSet::new(),
            next_stall_check: Instant::now(),
            throttled: BTreeSet::new(),
            rules_probe: RulesProbe::default(),
            buffer_bytes: 0,
            scratch: vec![0; READ_BYTES].into(),
            next_sweep: Instant::now(),
            stop_by: None,
        }
    }

    fn handle_events(&mut self) {
        let indexes = self.poller.events().map(|event| event.token().0);
        indexes.filter_map(|index| self.entries.get(index)).for_each(prefetch_all);
        for event in self.poller.events() {
            let Token(index) = event.token();
            if let Some(entry) = self.entries.get_mut(index) {
                entry.connection.handle_event(event);
                entry.touch(index, &mut self.touched);
                entry.queue_if_ready(index, &mut self.ready, &mut self.overspent);
            }
        }
    }

    fn handle_messages(&mut self) {
        while let Some(message) = self.poller.inbox().receive() {
            match message {
                Message::Answers(answers) => self.handle_answers(answers),
                Message::AdminAnswer(ticket, response) => {
                    let mut reply = Vec::new();
                    match response {
                        Ok(json) => write::bulk(&mut reply, json),
                        Err(message) => write::error(&mut reply, format!("ERR {message}")),
                    }
                    self.dispatch.mark_admin_answered();
                    self.handle_reply(ticket, reply.into());
                }
                Message::Reply(ticket, reply) => self.handle_reply(ticket, reply.into()),
                Message::SlowRequest(ticket, words, time) => {
                    if let Some(entry) = self.entries.get(index_of(ticket)) {
                        let (session, shared) = (&entry.connection.session, &self.dispatch.shared);
                        _ = contain(|| session.log_slow_request(words, time, shared));
                    }
                }
                Message::Accepted(stream, admission) => {
                    if let Err(error) = self.adopt(stream, admission) {
                        tracing::debug!(%error, "a client left before it was served");
                    }
                }
                Message::Mail(index) => {
                    if let Some(entry) = self.entries.get_mut(index) {
                        if self.dispatch.shared.budget.is_short() {
                            entry.connection.session.shorten_invalidations();
                        }
                        _ = entry.connection.guarded(&mut self.dispatch, Connection::collect_mail);
                        self.charge(index);
                        self.touch(index);
                    }
                }
                Message::CheckRules => self.rules_probe.ask(&mut self.dispatch),
                Message::Stop => {
                    let is_gateway = self.dispatch.shared.is_gateway();
                    let time = if is_gateway { GATEWAY_ANSWER_TIME } else { ANSWER_TIME };
                    self.stop_by = Some(self.dispatch.now + time);
                    self.next_sweep = self.dispatch.now;
                }
            }
        }
    }

    fn handle_answers(&mut self, answers: Vec<Answer>) {
        let mut answers = answers.into_iter();
        for done in 0.. {
            if done % PREFETCHED_ANSWERS == 0 {
                self.prefetch_for(answers.as_slice());
            }
            let Some(Answer { request, outcome }) = answers.next() else { break };
            let Some(entry) = self.entries.get_mut(index_of(request.ticket)) else {
                match request.ticket.connection {
                    NO_CONNECTION => {
                        self.rules_probe.take(Answer { request, outcome }, &self.dispatch)
                    }
                    _ => tracing::error!(?request, "the node answered a request that nobody sent"),
                }
                continue;
            };
            let reply = entry.connection.take_outcome(request, outcome, &self.dispatch);
            self.handle_reply(request.ticket, reply);
        }
    }

    fn prefetch_for(&self, answers: &[Answer]) {
        let tickets = answers.iter().take(PREFETCHED_ANSWERS).map(|it| it.request.ticket);
        let next = tickets.filter_map(|it| Some((self.entries.get(index_of(it))?, it)));
        next.clone().map(|(entry, _)| entry).filter(|it| !it.is_touched).for_each(prefetch_all);
        next.for_each(|(entry, ticket)| entry.connection.output().prefetch_for(ticket.sequence));
    }

    fn handle_reply(&mut self, ticket: Ticket, reply: Reply) {
        let index = index_of(ticket);
        let Some(entry) = self.entries.get_mut(index) else {
            return tracing::error!(?ticket, "the node answered a request that nobody sent");
        };
        entry.connection.handle_reply(ticket, reply, &mut self.dispatch);
        self.touch(index);
    }

    fn adopt(&mut self, mut stream: Stream, admission: Admission) -> io::Result<()> {
        let Dispatch { shared, counters, now, .. } = &mut self.dispatch;
        let session = Session::new(shared, &stream, *now)?;
        let token = Token(self.entries.vacant_key());
        self.poller.registry().register(
            &mut stream,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        counters.connections_accepted += 1;
        let connection = Connection::new(stream, admission, session);
        self.entries.insert(Entry {
            connection,
            is_queued: false,
            starvation: None,
            is_touched: false,
            is_held: false,
            has_departed: false,
            buffer_bytes: 0,
            charge: 0,
            has_backlog: false,
            has_overspent: false,
            debt: Duration::ZERO,
        });
        Ok(())
    }

    fn give_turns(&mut self) {
        if self.ready.is_empty() && self.starved.is_empty() && self.overspent.is_empty() {
            return;
        }
        self.cpu = CpuTimer::start();
        let backlog_time = self.backlog_time();
        let until = Instant::now() + backlog_time;
        while self.dispatch.has_room()
            && Instant::now() < until
            && let Some((_, index)) = self.starved.pop_first()
        {
            self.give_turn(index);
        }
        // One turn can queue megabytes of scripts, so connections are closed before any more come.
        for done in 0.. {
            if done % PREFETCHED_CONNECTIONS == 0 {
                prefetch(&self.entries, self.ready.caught_up.iter().copied());
            }
            let may_go_on = !self.is_overdrawn();
            let Some(index) = self.ready.caught_up.pop_front_if(|_| may_go_on) else { break };
            self.offer_turn(index);
        }
        let until = Instant::now() + backlog_time;
        while !self.is_overdrawn()
            && Instant::now() < until
            && let Some(index) = self.ready.backlogged.pop_front()
        {
            self.offer_turn(index);
        }
        if self.backlogs_rest_until.is_some() {
            let began = Instant::now();
            if began >= self.next_shedding {
                self.shed(began + BACKLOG_TIME);
                self.next_shedding =
                    began + TIME_PER_SHEDDING * began.elapsed().min(2 * BACKLOG_TIME);
            }
        } else if !self.dispatch.has_room() {
            self.shed(until);
        }
        // Many of these turns are quick after all.
        let until = Instant::now() + TURN_TIME;
        while (self.next_long_turn..until).contains(&Instant::now())
            && let Some(Reverse((_, index))) = self.overspent.pop()
        {
            self.offer_turn(index);
        }
    }

    /// What backlogs get of this round. A request that the shards have no time for waits best as input:
    /// there it costs nothing, and is not given up with all that is behind it (rule P3).
    fn backlog_time(&mut self) -> Duration {
        let now = self.dispatch.now;
        let has_backlogs = !(self.ready.backlogged.is_empty() && self.starved.is_empty());
        let until = self.backlogs_rest_until.unwrap_or(now + LONGEST_REST);
        let rests =
            has_backlogs && now < until && self.dispatch.shared.gateway.has_enough_requests();
        self.backlogs_rest_until = rests.then_some(until);
        if rests { Duration::ZERO } else { BACKLOG_TIME }
    }

    /// Refuses what is overdue at the head of the line. A gateway lets requests wait for longer.
    fn shed(&mut self, until: Instant) {
        self.dispatch.is_shedding = true;
        while !self.dispatch.shared.is_gateway() && !self.is_overdrawn() && Instant::now() < until {
            let is_overdue = |it: usize| self.entries[it].connection.is_overdue(self.dispatch.now);
            let starved = self.starved.first_entry().filter(|it| is_overdue(*it.get()));
            let next = (starved.map(|it| it.remove()))
                .or_else(|| self.ready.backlogged.pop_front_if(|it| is_overdue(*it)));
            let Some(index) = next else { break };
            self.give_turn(index);
        }
        self.dispatch.is_shedding = false;
    }

    fn offer_turn(&mut self, index: usize) {
        if self.entries[index].connection.has_share(&self.dispatch) {
            self.give_turn(index);
        } else {
            self.starvations += 1;
            self.starved.insert(self.starvations, index);
            self.entries[index].starvation = Some(self.starvations);
        }
    }

    fn give_turn(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        entry.starvation = None;
        if entry.connection.awaits_long_turn(&self.dispatch) {
            return entry.connection.join_long_requests(index, &mut self.long_requests);
        }
        self.run_turn(index);
    }

    fn run_turn(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        entry.is_queued = false;
        let started = Instant::now();
        entry.connection.set_ration(self.dispatch.shared.ration());
        let output = entry.connection.output();
        let (first, awaited_before) = (output.next_sequence(), output.awaited_bytes());
        let position = entry.connection.position();
        _ = entry.connection.guarded(&mut self.dispatch, |connection, dispatch| {
            connection.take_turn(index, started, &mut self.scratch, dispatch);
        });
        let output = entry.connection.output();
        let bytes = output.awaited_bytes().saturating_sub(awaited_before);
        self.long_requests.note_started(index, first..output.next_sequence(), bytes);
        let mut time = started.elapsed();
        if time > TURN_TIME {
            time = time.min(std::mem::replace(&mut self.cpu, CpuTimer::start()).elapsed());
        }
        entry.has_overspent = time > TURN_TIME;
        entry.has_backlog = entry.connection.has_backlog(position);
        if entry.has_overspent {
            entry.debt += time;
            self.next_long_turn = started + 2 * time;
        }
        self.charge(index);
        self.touch(index);
    }

    /// Goes through the long requests, oldest first, as far as one that has more in its socket.
    fn give_long_requests_turns(&mut self) {
        self.long_requests.forget_answered(|index, sequences| {
            self.entries
                .get(index)
                .map_or(0, |it| it.connection.output().awaited_bytes_of(sequences))
        });
        while !self.is_overdrawn()
            && let Some(place @ (_, index)) =
                self.long_requests.next(self.dispatch.shared.budget.has_plenty(), Instant::now())
        {
            self.cpu = CpuTimer::start();
            self.run_turn(index);
            let connection = &self.entries[index].connection;
            if !connection.awaits_long_turn(&self.dispatch) {
                continue;
            }
            // Even with more in its socket, it may be slow to queue again after a long turn.
            if self.dispatch.shared.budget.is_short() {
                self.long_requests.keep(place, Instant::now());
            }
            if connection.wants_turn() {
                break;
            }
        }
    }

    fn touch(&mut self, index: usize) {
        self.entries[index].touch(index, &mut self.touched);
    }

    fn release_held(&mut self) {
        let period = self.dispatch.shared.gateway.send_period();
        if self.dispatch.holdback.advance(self.dispatch.now, period) {
            while let Some(index) = self.held.pop() {
                self.entries[index].is_held = false;
                self.touch(index);
            }
        }
    }

    fn release_throttled(&mut self) {
        if self.throttled.is_empty() || self.dispatch.shared.gateway.are_broadcasts_behind() {
            return;
        }
        for index in std::mem::take(&mut self.throttled) {
            if let Some(entry) =
                self.entries.get_mut(index).filter(|it| it.connection.is_throttled())
            {
                entry.connection.end_throttle(self.dispatch.now);
                entry.touch(index, &mut self.touched);
            }
        }
    }

    fn settle_touched(&mut self) {
        let mut touched = std::mem::take(&mut self.touched);
        for (done, &index) in touched.iter().enumerate() {
            if done % PREFETCHED_CONNECTIONS == 0 {
                prefetch(&self.entries, touched[done..].iter().copied());
            }
            let entry = &mut self.entries[index];
            entry.is_touched = false;
            if entry.connection.hold_back(&mut self.dispatch.holdback) {
                self.held.extend((!std::mem::replace(&mut entry.is_held, true)).then_some(index));
            } else {
                _ = entry.connection.guarded(&mut self.dispatch, |connection, dispatch| {
                    connection.read_ahead(&mut self.scratch, dispatch);
                    connection.settle(index, self.stop_by.is_some(), dispatch);
                    connection.hand_over_if_gateway(self.poller.registry(), &dispatch.shared);
                });
            }
            self.review(index);
        }
        touched.clear();
        self.touched = touched;
        if self.is_overdrawn() {
            self.close_largest();
        }
    }

    fn is_overdrawn(&self) -> bool {
        let Shared { budget, threads, .. } = &*self.dispatch.shared;
        budget.is_overdrawn_by(self.buffer_bytes, threads.len())
    }

    /// Rations cannot hold back a request that is half read, nor replies larger than expected.
    /// Those who have not logged in give way first.
    fn close_largest(&mut self) {
        // Spare room goes first.
        let indices: Vec<_> = self.entries.iter().map(|(index, _)| index).collect();
        indices.into_iter().for_each(|index| self.review(index));
        let rank = |entry: &Entry| {
            let is_stranger =
                entry.buffer_bytes > 0 && !entry.connection.session.is_authenticated();
            (is_stranger, entry.buffer_bytes)
        };
        while self.is_overdrawn()
            && let Some((index, entry)) = self.entries.iter_mut().max_by_key(|(_, it)| rank(it))
        {
            entry.connection.evict("clients' buffers take too much memory", &mut self.dispatch);
            self.review(index);
        }
    }

    /// Brings the books up to date after a connection has changed.
    fn review(&mut self, index: usize) {
        self.entries[index].connection.set_ration(self.dispatch.shared.ration());
        self.charge(index);
        let entry = &mut self.entries[index];
        // While there is room, the starved keep their order.
        let is_within_reserve =
            !self.dispatch.has_room() && entry.connection.has_share(&self.dispatch);
        if let Some(key) = entry.starvation.take_if(|_| is_within_reserve) {
            self.starved.remove(&key);
            entry.is_queued = false;
        }
        if entry.connection.is_finished() && !entry.is_queued && !entry.is_held {
            let entry = self.entries.remove(index);
            self.buffer_bytes -= entry.buffer_bytes;
            return self.dispatch.shared.budget.charge(entry.charge, 0);
        }
        if entry.connection.is_closed() && !std::mem::replace(&mut entry.has_departed, true) {
            self.dispatch.shared.gateway.note_departure(number_of(index));
        }
        if entry.connection.is_stalled_on_large_reply() {
            self.stalled.insert(index);
        }
        if entry.connection.is_throttled() {
            self.throttled.insert(index);
        }
        entry.queue_if_ready(index, &mut self.ready, &mut self.overspent);
    }

    fn check_stalls(&mut self) {
        self.next_stall_check = self.dispatch.now + STALL_CHECK_INTERVAL;
        for index in std::mem::take(&mut self.stalled) {
            let entry = self.entries.get_mut(index);
            if let Some(entry) = entry.filter(|it| it.connection.is_stalled_on_large_reply()) {
                entry.connection.check_stall(&mut self.dispatch);
                entry.touch(index, &mut self.touched);
            }
        }
    }

    fn charge(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        let held = entry.connection.held_bytes();
        self.buffer_bytes += held;
        self.buffer_bytes -= std::mem::replace(&mut entry.buffer_bytes, held);
        let charge = held + entry.connection.expected_bytes();
        self.dispatch.shared.budget.charge(std::mem::replace(&mut entry.charge, charge), charge);
    }

    fn sweep(&mut self) {
        let (interval, linger) = match self.stop_by {
            Some(_) => (STOP_INTERVAL, STOP_INTERVAL),
            None => (SWEEP_INTERVAL, LINGER),
        };
        self.next_sweep = self.dispatch.now + interval;
        _ = contain(|| self.dispatch.report_hot_keys());
        self.long_requests.renew_wait_budget();
        for (index, entry) in &mut self.entries {
            entry.debt /= 2;
            _ = entry
                .connection
                .guarded(&mut self.dispatch, |it, dispatch| it.sweep(linger, dispatch));
            entry.touch(index, &mut self.touched);
        }
    }
}
