//! One thread's requests on their way to the node, and the count of those not yet answered.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use crate::commands::Route;
use crate::resp::{Protocol, write};
use braidstream_net::{Asker, Holdback};
use braidstream_node::{Answer, Refusal, Request, RequestBatch, Ticket, shard_of};

use braidstream_runtime::AdminAnswer;

use crate::blocking::Waiter;
use crate::port::counters::Counters;
use crate::port::hot_keys::KeySampler;
use crate::port::limits::{
    BATCH_REQUESTS, KEPT_BUFFER_BYTES, MIN_ROUND_REQUESTS, NEGLIGIBLE_WAIT, RESERVE_SHARES,
    SWEEP_INTERVAL, THREAD_ADMIN_REQUESTS, THREAD_REQUEST_BYTES, THREAD_REQUESTS,
};
use crate::port::output::Output;
use crate::port::partition_of;
use crate::port::shared::Shared;
use crate::port::worker::Message;
use crate::{Database, Tag};

/// In the ticket of a request that is the port's own. The node keeps a row for every number up to
/// the highest, so it is the first.
pub(super) const NO_CONNECTION: u32 = 0;

/// What the connection with this index is called in its tickets.
#[inline]
pub(super) fn number_of(index: usize) -> u32 {
    index as u32 + 1
}

/// No connection has that of [`NO_CONNECTION`].
#[inline]
pub(super) fn index_of(ticket: Ticket) -> usize {
    (ticket.connection as usize).wrapping_sub(1)
}

pub(crate) struct Dispatch {
    pub shared: Arc<Shared>,
    pub counters: Counters,
    pub keys: KeySampler,
    /// When this turn of the event loop began.
    pub now: Instant,
    /// The last time in which the loop did not run, as in a pause.
    stall: Option<Range<Instant>>,
    /// Where the next program is built.
    pub program: Vec<u8>,
    /// Of the blocked commands, each with its waiter's number.
    pub timeouts: BTreeMap<(Instant, u64), Arc<Waiter>>,
    /// What the port has refused by itself, and no connection has taken yet.
    pub refused: Vec<Answer>,
    /// This turn is only for refusing what is overdue.
    pub is_shedding: bool,
    thread: usize,
    pub holdback: Holdback,
    /// One for each shard.
    batches: Vec<RequestBatch>,
    batched: usize,
    /// When the requests that are being started arrived, if it was before this turn.
    arrival: Option<Instant>,
    requests: usize,
    request_bytes: usize,
    admin_requests: usize,
}

impl Dispatch {
    pub fn new(thread: usize, shared: Arc<Shared>) -> Self {
        Self {
            batches: (0..shared.gateway.shards()).map(|_| RequestBatch::default()).collect(),
            shared,
            counters: Counters::default(),
            keys: KeySampler::new(thread as u64, Instant::now()),
            now: Instant::now(),
            stall: None,
            program: Vec::new(),
            timeouts: BTreeMap::new(),
            refused: Vec::new(),
            is_shedding: false,
            thread,
            holdback: Holdback::default(),
            batched: 0,
            arrival: None,
            requests: 0,
            request_bytes: 0,
            admin_requests: 0,
        }
    }

    /// An idle loop still has a turn for each sweep, so a longer gap is a stall.
    #[inline]
    pub fn begin_turn(&mut self) {
        let last = mem::replace(&mut self.now, Instant::now());
        if self.now - last > SWEEP_INTERVAL + SWEEP_INTERVAL / 4 {
            self.stall = Some(last..self.now);
        }
    }

    /// As [`Self::arrival`], but what is read just after a stall may have come at its start.
    pub fn earliest_arrival(&self) -> Instant {
        let read_at = self.arrival();
        let stall = self.stall.as_ref().filter(|it| read_at < it.end + SWEEP_INTERVAL / 2);
        stall.map_or(read_at, |it| it.start.min(read_at))
    }

    /// Whether any connection may start more requests.
    pub fn has_room(&self) -> bool {
        self.requests < THREAD_REQUESTS && self.request_bytes < THREAD_REQUEST_BYTES
    }

    /// How many partitions a listing may ask at once. Its requests start whether or not there is room.
    pub fn round_requests(&self) -> usize {
        (THREAD_REQUESTS.saturating_sub(self.requests) / 2).max(MIN_ROUND_REQUESTS)
    }

    /// Whether a connection that has this much open may. Its share of the reserve is a part of
    /// what is left, so connections that are kept waiting cannot take it all. However many there are,
    /// one with nothing open may start a request.
    pub fn has_reserve(&self, requests: usize, request_bytes: usize) -> bool {
        (requests == 0 || self.requests + RESERVE_SHARES * requests < 2 * THREAD_REQUESTS)
            && self.request_bytes + RESERVE_SHARES * request_bytes < 2 * THREAD_REQUEST_BYTES
    }

    /// Whether a connection with nothing open may start a short request, though long ones have taken
    /// the reserve.
    pub fn has_room_for_short_request(&self) -> bool {
        self.request_bytes < 3 * THREAD_REQUEST_BYTES
    }

    pub fn mark_answered(&mut self, request_bytes: usize) {
        self.requests -= 1;
        self.request_bytes -= request_bytes;
    }

    pub fn mark_admin_answered(&mut self) {
        self.admin_requests -= 1;
    }

    /// Dates the requests that follow. `None` means now.
    #[inline]
    pub fn set_arrival(&mut self, arrival: Option<Instant>) {
        let arrival = arrival.filter(|&it| it != self.now && self.now - it >= NEGLIGIBLE_WAIT);
        if arrival != self.arrival {
            self.send_batches();
            self.arrival = arrival;
        }
    }

    /// When the request that is being started arrived.
    pub fn arrival(&self) -> Instant {
        self.arrival.unwrap_or_else(Instant::now)
    }

    /// Adds [`Self::program`] to its shard's batch, and empties it.
    #[inline]
    pub fn send(&mut self, request: Request) {
        let shard = shard_of(request.partition, self.batches.len());
        let batch = &mut self.batches[shard];
        if batch.is_empty() {
            batch.arrived_at = self.shared.gateway.millis(self.arrival.unwrap_or(self.now));
        }
        batch.push(request, &self.program);
        self.program.clear();
        self.batched += 1;
        if self.batched >= BATCH_REQUESTS {
            self.send_batches();
        }
    }

    /// In place of [`Self::send`].
    pub fn refuse(&mut self, request: Request, refusal: Refusal) {
        self.program.clear();
        self.refused.push(Answer { request, outcome: Err(refusal) });
    }

    /// The refusals that no connection has taken at once come as the node's own would.
    pub fn send_refusals(&mut self) {
        if !self.refused.is_empty() {
            let answers = Message::Answers(mem::take(&mut self.refused));
            self.shared.threads[self.thread].outbox.send(answers);
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.timeouts.first_key_value().map(|(&(at, _), _)| at)
    }

    pub fn time_out_waiters(&mut self) {
        while let Some(first) = self.timeouts.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((at, _), waiter) = first.remove_entry();
            waiter.time_out(at);
        }
    }

    pub fn send_batches_if_due(&mut self) {
        if self.batched > 0 {
            self.send_batches();
        }
    }

    fn send_batches(&mut self) {
        for (shard, batch) in self.batches.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let next = batch.of_like_size();
            self.shared.gateway.submit(shard, mem::replace(batch, next));
        }
        self.batched = 0;
        self.program.shrink_to(KEPT_BUFFER_BYTES);
    }

    pub fn report_hot_keys(&mut self) {
        let keys = self.keys.take(&self.shared.config, self.now);
        self.shared.threads[self.thread].report_hot_keys(keys);
    }

    pub fn report(&self) {
        let counters = Counters { requests_in_flight: self.requests as u64, ..self.counters };
        self.shared.threads[self.thread].report(counters);
    }
}

/// Where one connection's commands put their replies and their programs.
pub(crate) struct Sink<'a> {
    pub dispatch: &'a mut Dispatch,
    pub output: &'a mut Output,
    pub connection: usize,
}

impl Sink<'_> {
    /// Keeps a place for the reply to [`Dispatch::program`], which must then be sent.
    #[inline]
    pub fn request(
        &mut self,
        route: Route,
        (protocol, database): (Protocol, Database),
        allows_stale: bool,
    ) -> Request {
        let tag = Tag { slot: route.slot.unwrap_or(0), protocol, database };
        // At a removed node it goes by slot 0, and so is redirected.
        let is_keyless = route.slot.is_none() && !self.dispatch.shared.is_removed();
        let (may_write, allows_stale) = (route.writes && !is_keyless, allows_stale && !is_keyless);
        let ticket = self.reserve(self.dispatch.program.len());
        let partition = partition_of(tag.slot, self.dispatch.shared.config.partitions);
        Request {
            ticket,
            partition,
            may_write,
            allows_stale,
            is_keyless,
            chain: None,
            tag: tag.into(),
        }
    }

    pub fn submit_admin(&mut self, json: &[u8], asker: Asker) {
        if self.dispatch.admin_requests >= THREAD_ADMIN_REQUESTS {
            return self.fail("TRYAGAIN too many admin requests are in progress");
        }
        self.dispatch.admin_requests += 1;
        let ticket = self.reserve(json.len());
        let Dispatch { shared, thread, .. } = &*self.dispatch;
        let outbox = shared.threads[*thread].outbox.clone();
        let answer =
            AdminAnswer::new(move |response| outbox.send(Message::AdminAnswer(ticket, response)));
        shared.gateway.ask_admin(json, asker, answer);
    }

    /// Keeps the place of a reply that another thread will make, and give to the returned function.
    pub fn defer(&mut self) -> impl FnOnce(Vec<u8>) + Send + use<> {
        self.defer_holding(0)
    }

    /// The same, for a request that keeps this many bytes until then.
    pub fn defer_holding(&mut self, bytes: usize) -> impl FnOnce(Vec<u8>) + Send + use<> {
        let ticket = self.reserve(bytes);
        let outbox = self.dispatch.shared.threads[self.dispatch.thread].outbox.clone();
        move |reply| outbox.send(Message::Reply(ticket, reply))
    }

    /// A function that has this connection collect its mail.
    pub fn waker(&self) -> impl Fn() + Send + Sync + use<> {
        let outbox = self.dispatch.shared.threads[self.dispatch.thread].outbox.clone();
        let connection = self.connection;
        move || outbox.send(Message::Mail(connection))
    }

    /// Replies with an error.
    pub fn fail(&mut self, text: impl AsRef<[u8]>) {
        self.dispatch.counters.errors.count(&text);
        let mut reply = Vec::new();
        write::error(&mut reply, text);
        self.output.push(&reply);
    }

    pub fn reserve(&mut self, request_bytes: usize) -> Ticket {
        self.dispatch.requests += 1;
        self.dispatch.request_bytes += request_bytes;
        let (thread, connection) = (self.dispatch.thread as u8, number_of(self.connection));
        Ticket { thread, connection, sequence: self.output.reserve(request_bytes) }
    }
}
