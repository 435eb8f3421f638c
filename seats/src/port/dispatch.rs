//! One thread's requests on their way to the engine, and the count of those not yet answered.

use std::mem;
use std::sync::Arc;
use std::time::Instant;

use crate::resp::write;
use braidstream_net::Login;

use crate::port::batch::{Request, RequestBatch, Ticket, ticket};
use crate::port::counters::Counters;
use crate::port::exchange::AdminReply;
use crate::port::limits::{
    BATCH_REQUESTS, KEPT_BUFFER_BYTES, THREAD_ADMIN_REQUESTS, THREAD_REQUEST_BYTES, THREAD_REQUESTS,
};
use crate::port::output::Output;
use crate::port::shared::Shared;

pub(crate) struct Dispatch {
    pub shared: Arc<Shared>,
    pub counters: Counters,
    /// When this turn of the event loop began.
    pub now: Instant,
    /// Where the next program is built.
    pub program: Vec<u8>,
    thread: usize,
    batch: RequestBatch,
    /// When the requests in `batch` arrived, if it was before this turn.
    arrival: Option<Instant>,
    requests: usize,
    request_bytes: usize,
    admin_requests: usize,
}

impl Dispatch {
    pub fn new(thread: usize, shared: Arc<Shared>) -> Self {
        Self {
            shared,
            counters: Counters::default(),
            now: Instant::now(),
            program: Vec::new(),
            thread,
            batch: RequestBatch::default(),
            arrival: None,
            requests: 0,
            request_bytes: 0,
            admin_requests: 0,
        }
    }

    /// Whether any connection may start more requests.
    pub fn has_room(&self) -> bool {
        self.requests < THREAD_REQUESTS && self.request_bytes < THREAD_REQUEST_BYTES
    }

    /// Whether a connection with no open request may.
    pub fn has_reserve(&self) -> bool {
        self.requests < 2 * THREAD_REQUESTS && self.request_bytes < 2 * THREAD_REQUEST_BYTES
    }

    pub fn mark_answered(&mut self, request_bytes: usize) {
        self.requests -= 1;
        self.request_bytes -= request_bytes;
    }

    pub fn mark_admin_answered(&mut self) {
        self.admin_requests -= 1;
    }

    /// Dates the requests that follow. `None` means now.
    pub fn set_arrival(&mut self, arrival: Option<Instant>) {
        if arrival != self.arrival {
            self.send_batch();
            self.arrival = arrival;
        }
    }

    pub fn send_batch(&mut self) {
        if !self.batch.is_empty() {
            let mut batch = mem::replace(&mut self.batch, self.shared.spare_requests.take());
            batch.read_at = Some(self.arrival.unwrap_or(self.now));
            self.shared.engine.send(batch);
            self.program.shrink_to(KEPT_BUFFER_BYTES);
        }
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
    /// Sends [`Dispatch::program`] to the engine, and empties it.
    pub fn submit(&mut self, describe: impl FnOnce(Ticket) -> Request) {
        let request = describe(self.reserve(self.dispatch.program.len()));
        let dispatch = &mut *self.dispatch;
        dispatch.batch.push(request, &dispatch.program);
        dispatch.program.clear();
        if dispatch.batch.len() >= BATCH_REQUESTS {
            dispatch.send_batch();
        }
    }

    pub fn submit_admin(&mut self, json: &[u8], login: &Login) {
        if self.dispatch.admin_requests >= THREAD_ADMIN_REQUESTS {
            let busy = "TRYAGAIN too many admin requests are in progress";
            return self.output.push_with(|out| write::error(out, busy));
        }
        self.dispatch.admin_requests += 1;
        let ticket = self.reserve(json.len());
        let Dispatch { shared, thread, .. } = &*self.dispatch;
        (shared.admin)(
            json,
            login,
            AdminReply::new(ticket, shared.threads[*thread].outbox.clone()),
        );
    }

    fn reserve(&mut self, request_bytes: usize) -> Ticket {
        self.dispatch.requests += 1;
        self.dispatch.request_bytes += request_bytes;
        ticket(self.dispatch.thread, self.connection, self.output.reserve(request_bytes))
    }
}
