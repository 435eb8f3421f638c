//! The event loop that drives the engine and the links.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use braidstream_cluster::raft::Control;
use braidstream_cluster::{Map, Vitals};
use braidstream_net::links::Sockets;
use braidstream_node::{Clock, Counters, Engine, Refusal, Settings};
use braidstream_replication::{Event, FIRST_OBSERVER_ID, Identity, Millis};
use braidstream_seats::port::{EngineEnd, Replies, RequestBatch};
use crossbeam_channel::Sender;
use mio::{Events, Poll, Token};

use crate::event_log::EventLog;
use crate::inbox::{Inbox, Message, Outbox};
use crate::pacer::Pacer;
use crate::topology::log_member_changes;

/// Links' tokens start at 1.
pub const WAKER: Token = Token(0);
/// A turn takes no further batch after this many requests, so that commits are not kept waiting.
const REQUESTS_PER_TURN: usize = 1024;
/// The control plane takes the vitals as proof that this thread is running.
const VITALS_INTERVAL: Millis = 100;
/// A link that has been silent for this long is reported as down, before it is ended.
const UNRESPONSIVE_AFTER: Millis = 800;

/// Everything that the thread needs, before it has the map that an engine needs.
pub struct Wiring {
    pub poll: Poll,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub clients: EngineEnd,
    pub control: Control,
    /// To a thread that drops what is slow to drop.
    pub garbage: Sender<Box<dyn Send>>,
    pub table_threads: usize,
    pub started: Instant,
}

pub struct DataThread {
    pub engine: Engine,
    pub sockets: Sockets,
    pub event_log: EventLog,
    pub is_stopping: bool,
    wiring: Wiring,
    vitals_due: Millis,
    now: Millis,
    pacer: Pacer,
}

/// Runs until [`Message::Exit`]. `identity` gets its incarnation from the first map.
pub fn run(wiring: Wiring, identity: Identity, settings: Settings) -> io::Result<()> {
    let mut early = EarlyArrivals::default();
    let Some((map, incarnation)) = early.wait_for_map(&wiring, settings) else { return Ok(()) };
    let mut data = DataThread {
        engine: Engine::new(Identity { incarnation, ..identity }, settings, &map, wiring.clock()),
        sockets: Sockets::default(),
        event_log: EventLog::default(),
        is_stopping: false,
        wiring,
        vitals_due: 0,
        now: 0,
        pacer: Pacer::default(),
    };
    for _ in 0..data.wiring.table_threads {
        let outbox = data.wiring.outbox.clone();
        let worker = data.engine.add_worker(move || outbox.send(Message::Wake));
        std::thread::Builder::new().name("table".into()).spawn(move || worker.run())?;
    }
    for message in early.messages {
        data.handle_message(message);
    }
    for batch in early.requests {
        data.handle_requests(batch);
    }
    let mut events = Events::with_capacity(256);
    while data.turn(&mut events)? {}
    Ok(())
}

impl Wiring {
    fn clock(&self) -> Clock {
        Clock { monotonic: self.millis(Instant::now()), unix: self.control.clock().now() }
    }

    fn millis(&self, instant: Instant) -> Millis {
        instant.saturating_duration_since(self.started).as_millis() as Millis
    }

    fn arrival(&self, batch: &RequestBatch) -> Millis {
        self.millis(batch.read_at.unwrap_or_else(Instant::now))
    }
}

/// What arrives while the node registers. Requests wait for as long as the engine would hold them.
#[derive(Default)]
struct EarlyArrivals {
    messages: Vec<Message>,
    requests: Vec<RequestBatch>,
}

impl EarlyArrivals {
    fn wait_for_map(&mut self, wiring: &Wiring, settings: Settings) -> Option<(Map, u64)> {
        loop {
            match wiring.inbox.receive_within(Duration::from_millis(VITALS_INTERVAL)) {
                Some(Message::Map(map, incarnation)) => return Some((map, incarnation)),
                Some(Message::Exit) => return None,
                Some(Message::Call(_)) | None => {}
                Some(message) => self.messages.push(message),
            }
            self.requests.extend(std::iter::from_fn(|| wiring.clients.receive()));
            let (now, mut replies) = (wiring.clock().monotonic, Replies::default());
            let is_overdue =
                |it: &mut RequestBatch| now >= wiring.arrival(it) + settings.hold_limit;
            for batch in self.requests.extract_if(.., is_overdue) {
                for (request, _) in batch.iter() {
                    Refusal::Loading.send(&mut replies, request.ticket);
                }
            }
            wiring.clients.send(&mut replies);
        }
    }
}

impl DataThread {
    /// Returns whether to go on.
    fn turn(&mut self, events: &mut Events) -> io::Result<bool> {
        let deadline = self.engine.next_deadline().min(self.vitals_due);
        self.wait(events)?;
        let (began, clock) = (Instant::now(), self.wiring.clock());
        self.engine.meter.note_step(deadline.max(self.now), clock.monotonic);
        self.now = clock.monotonic;
        self.engine.begin_turn(clock);
        while let Some(message) = self.wiring.inbox.receive() {
            if !self.handle_message(message) {
                return Ok(false);
            }
        }
        self.sockets.receive(&mut self.engine.replicator);
        self.engine.answer();
        self.wiring.clients.send(&mut self.engine.replies);

        let mut taken = 0;
        while taken < REQUESTS_PER_TURN
            && self.engine.wants_requests()
            && let Some(batch) = self.wiring.clients.receive()
        {
            taken += batch.len();
            self.handle_requests(batch);
        }
        self.engine.end_turn();
        self.sockets.transmit(&mut self.engine.replicator);
        self.wiring.clients.send(&mut self.engine.replies);
        self.handle_events(clock.monotonic);
        let is_behind =
            || self.sockets.has_work() || self.engine.next_deadline() <= clock.monotonic;
        if !self.pacer.interval().is_zero() && taken < REQUESTS_PER_TURN && !is_behind() {
            std::thread::sleep(self.pacer.interval().saturating_sub(began.elapsed()));
        }
        Ok(true)
    }

    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        let wiring = &mut self.wiring;
        let deadline = self.engine.next_deadline().min(self.vitals_due);
        let has_no_requests = !self.engine.wants_requests() || wiring.clients.try_sleep();
        let may_sleep = !self.sockets.has_work() && has_no_requests && wiring.inbox.try_sleep();
        let wake_at = wiring.started + Duration::from_millis(if may_sleep { deadline } else { 0 });
        match wiring.poll.poll(events, Some(wake_at.saturating_duration_since(Instant::now()))) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        wiring.clients.mark_awake();
        wiring.inbox.mark_awake();
        events.iter().for_each(|event| self.sockets.handle_event(event));
        Ok(())
    }

    fn handle_requests(&mut self, batch: RequestBatch) {
        self.engine.handle_requests(&batch, self.wiring.arrival(&batch), self.wiring.clock().unix);
        self.wiring.clients.recycle(batch);
    }

    /// Returns whether to go on.
    fn handle_message(&mut self, message: Message) -> bool {
        match message {
            Message::Map(map, _) => {
                log_member_changes(&map, self.engine.map());
                self.engine.handle_map(&map);
            }
            Message::Loaded(copies, store) => {
                self.engine.handle_loaded(copies, store);
                self.vitals_due = 0;
            }
            Message::Synced(batch) => {
                self.engine.meter.note_synced(batch, self.now);
                self.engine.replicator.handle_synced(batch);
            }
            Message::Wake => {}
            Message::Connected(connection) => {
                let registry = self.wiring.poll.registry();
                self.sockets.add(connection, registry, &mut self.engine.replicator);
            }
            Message::Call(work) => work(self),
            Message::Exit => return false,
        }
        true
    }

    fn handle_events(&mut self, now: Millis) {
        let mut reports = Vec::new();
        while let Some(event) = self.engine.replicator.poll_event() {
            self.event_log.record(&event);
            match event {
                Event::Report(partition, report) => reports.push((partition, report)),
                Event::LinkUp { .. } => self.vitals_due = now,
                Event::LinkDown { link, .. } => {
                    self.sockets.remove(link);
                    self.vitals_due = now;
                }
                // If the other thread is too far behind, it is dropped here after all.
                Event::Retired(garbage) => drop(self.wiring.garbage.try_send(garbage)),
                _ => {}
            }
        }
        self.event_log.summarise(now);
        if now >= self.vitals_due {
            self.vitals_due = now + VITALS_INTERVAL;
            let Counters { writes, reads, .. } = self.engine.counters();
            self.pacer.review(now, writes + reads, &self.sockets.round_trips());
            let vitals = self.read_vitals();
            self.wiring.control.set_vitals(vitals);
        }
        if !reports.is_empty() {
            self.wiring.control.report(reports);
        }
    }

    fn read_vitals(&mut self) -> Vitals {
        let mut links = self.engine.replicator.link_statuses();
        links.retain(|it| it.peer < FIRST_OBSERVER_ID && it.silent_for < UNRESPONSIVE_AFTER);
        links.sort_by_key(|link| link.peer);
        Vitals {
            loaded: self.engine.replicator.is_loaded(),
            stopping: self.is_stopping,
            links_up: links.iter().map(|link| link.peer).collect(),
            lag_ms: links.iter().map(|link| link.live_lag).max().unwrap_or(0),
            delays: self.engine.meter.take(
                &links,
                self.engine.counters().writes + self.engine.counters().reads,
                self.now,
            ),
        }
    }
}
