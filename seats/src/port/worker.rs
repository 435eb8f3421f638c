//! One port thread's event loop.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_net::Stream;
use braidstream_net::mailbox::Inbox;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use crate::port::acceptor::Admission;
use crate::port::batch::{Ticket, connection_of, sequence_of};
use crate::port::connection::Connection;
use crate::port::dispatch::Dispatch;
use crate::port::exchange::Message;
use crate::port::limits::*;
use crate::port::session::Session;
use crate::port::shared::Shared;

pub(crate) const WAKER: Token = Token(usize::MAX);

/// Few enough that replies are not kept waiting behind a long run of reads.
const EVENTS_PER_POLL: usize = 256;

struct Entry {
    connection: Connection,
    /// It is in `ready`, `starved` or `overspent`.
    is_queued: bool,
    /// It is in `touched`.
    is_touched: bool,
    /// Its part of `buffer_bytes`.
    buffer_bytes: usize,
    /// Whether its last turn took more than [`TURN_TIME`].
    has_overspent: bool,
    /// The time of such turns, halved at each sweep.
    debt: Duration,
}

pub(crate) struct Worker {
    poll: Poll,
    inbox: Inbox<Message>,
    dispatch: Dispatch,
    /// An index is a connection's token and part of its tickets, so it is kept until all are back.
    entries: Slab<Entry>,
    /// Connections that want a turn.
    ready: VecDeque<usize>,
    /// Those that wanted one while the engine had no room, longest wait first.
    starved: VecDeque<usize>,
    /// Those that want one after a long turn, least debt first. One of them goes in each round, so
    /// that the others wait for one long turn, however many connections have them.
    overspent: BinaryHeap<Reverse<(Duration, usize)>>,
    /// Connections to settle at the end of this round. That makes one write of all their replies.
    touched: Vec<usize>,
    buffer_bytes: usize,
    scratch: Box<[u8]>,
    next_sweep: Instant,
    stop_by: Option<Instant>,
}

impl Worker {
    pub fn new(thread: usize, shared: Arc<Shared>, poll: Poll, inbox: Inbox<Message>) -> Self {
        Self {
            poll,
            inbox,
            dispatch: Dispatch::new(thread, shared),
            entries: Slab::new(),
            ready: VecDeque::new(),
            starved: VecDeque::new(),
            overspent: BinaryHeap::new(),
            touched: Vec::new(),
            buffer_bytes: 0,
            scratch: vec![0; READ_BYTES].into(),
            next_sweep: Instant::now(),
            stop_by: None,
        }
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        while self.stop_by.is_none_or(|by| self.dispatch.now < by && !self.entries.is_empty()) {
            self.wait(&mut events);
            self.handle_events(&events);
            self.handle_messages();
            self.give_turns();
            self.dispatch.send_batch();
            if self.dispatch.now >= self.next_sweep {
                self.sweep();
            }
            self.settle_touched();
            self.dispatch.report();
        }
    }

    fn wait(&mut self, events: &mut Events) {
        let has_work = !self.ready.is_empty()
            || !self.overspent.is_empty()
            || (!self.starved.is_empty() && self.dispatch.has_room());
        let timeout = match !has_work && self.inbox.try_sleep() {
            true => self.next_sweep - self.dispatch.now,
            false => Duration::ZERO,
        };
        if let Err(error) = self.poll.poll(events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "cannot poll the clients: {error}");
        }
        self.inbox.mark_awake();
        self.dispatch.now = Instant::now();
    }

    fn handle_events(&mut self, events: &Events) {
        for event in events {
            let Token(index) = event.token();
            if let Some(entry) = self.entries.get_mut(index) {
                entry.connection.handle_event(event);
                self.touch(index);
                self.queue_if_ready(index);
            }
        }
    }

    fn handle_messages(&mut self) {
        while let Some(message) = self.inbox.receive() {
            match message {
                Message::Replies(mut batch) => {
                    batch.iter().for_each(|(ticket, reply)| self.handle_reply(ticket, reply));
                    batch.clear();
                    self.dispatch.shared.spare_replies.give(batch);
                }
                Message::AdminReply(ticket, reply) => {
                    self.dispatch.mark_admin_answered();
                    self.handle_reply(ticket, &reply);
                }
                Message::Accepted(socket, admission) => {
                    if let Err(error) = self.adopt(socket, admission) {
                        tracing::debug!(%error, "a client left before it was served");
                    }
                }
                Message::Stop => {
                    self.stop_by = Some(self.dispatch.now + STOP_TIMEOUT);
                    self.next_sweep = self.dispatch.now;
                }
            }
        }
    }

    fn handle_reply(&mut self, ticket: Ticket, reply: &[u8]) {
        let index = connection_of(ticket);
        let Some(entry) = self.entries.get_mut(index) else {
            return tracing::error!(ticket, "the engine answered a request that nobody sent");
        };
        entry.connection.handle_reply(sequence_of(ticket), reply, &mut self.dispatch);
        self.touch(index);
    }

    fn adopt(&mut self, socket: Arc<TcpStream>, admission: Admission) -> io::Result<()> {
        let Dispatch { shared, counters, now, .. } = &mut self.dispatch;
        let session = Session::new(shared, socket.peer_addr()?, socket.local_addr()?, *now);
        let mut stream = Stream::accept(socket, shared.config.access.tls().as_ref())?;
        let token = Token(self.entries.vacant_key());
        self.poll.registry().register(
            &mut stream,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        counters.connections_accepted += 1;
        let connection = Connection::new(stream, admission, session, *now);
        self.entries.insert(Entry {
            connection,
            is_queued: false,
            is_touched: false,
            buffer_bytes: 0,
            has_overspent: false,
            debt: Duration::ZERO,
        });
        Ok(())
    }

    fn give_turns(&mut self) {
        while self.dispatch.has_room()
            && let Some(index) = self.starved.pop_front()
        {
            self.give_turn(index);
        }
        self.ready.extend(self.overspent.pop().map(|Reverse((_, index))| index));
        while let Some(index) = self.ready.pop_front() {
            let is_idle = self.entries[index].connection.is_idle();
            if self.dispatch.has_room() || (is_idle && self.dispatch.has_reserve()) {
                self.give_turn(index);
            } else {
                self.starved.push_back(index);
            }
        }
    }

    fn give_turn(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        entry.is_queued = false;
        let started = Instant::now();
        entry.connection.take_turn(index, started, &mut self.scratch, &mut self.dispatch);
        let time = started.elapsed();
        entry.has_overspent = time > TURN_TIME;
        if entry.has_overspent {
            entry.debt += time;
        }
        self.touch(index);
    }

    fn touch(&mut self, index: usize) {
        if !std::mem::replace(&mut self.entries[index].is_touched, true) {
            self.touched.push(index);
        }
    }

    fn queue_if_ready(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        if !entry.is_queued && entry.connection.wants_turn() {
            entry.is_queued = true;
            match entry.has_overspent {
                true => self.overspent.push(Reverse((entry.debt, index))),
                false => self.ready.push_back(index),
            }
        }
    }

    fn settle_touched(&mut self) {
        let mut touched = std::mem::take(&mut self.touched);
        for index in touched.drain(..) {
            let entry = &mut self.entries[index];
            entry.is_touched = false;
            entry.connection.settle(self.stop_by.is_some(), &mut self.dispatch);
            self.review(index);
        }
        self.touched = touched;
        while self.buffer_bytes > THREAD_BUFFER_BYTES
            && let Some((index, entry)) =
                self.entries.iter_mut().max_by_key(|(_, entry)| entry.buffer_bytes)
        {
            entry.connection.evict("clients' buffers take too much memory", &mut self.dispatch);
            self.review(index);
        }
    }

    /// Brings the books up to date after a connection has changed.
    fn review(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        self.buffer_bytes -= entry.buffer_bytes;
        if entry.connection.is_finished() && !entry.is_queued {
            self.entries.remove(index);
            return;
        }
        entry.buffer_bytes = entry.connection.allocated_bytes();
        self.buffer_bytes += entry.buffer_bytes;
        self.queue_if_ready(index);
    }

    fn sweep(&mut self) {
        let (interval, linger) = match self.stop_by {
            Some(_) => (STOP_INTERVAL, STOP_INTERVAL),
            None => (SWEEP_INTERVAL, LINGER),
        };
        self.next_sweep = self.dispatch.now + interval;
        for (index, entry) in &mut self.entries {
            entry.debt /= 2;
            entry.connection.sweep(linger, &mut self.dispatch);
            if !std::mem::replace(&mut entry.is_touched, true) {
                self.touched.push(index);
            }
        }
    }
}
