//! A thread that owns some partitions whole: their replicator, their tables and their replies.
//!
//! It works in turns: it evaluates the requests that have come, steps its node once, and then
//! applies changes. A busy node's shards all begin their turns on one beat, so that nobody has to
//! wake them, and their frames and journal batches leave together. A quiet shard begins at once.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use braidstream_cluster::raft::Control;
use braidstream_cluster::{Map, Vitals};
use braidstream_net::lanes::{LaneEnds, Wire};
use braidstream_node::{
    Clocks, ClusterClock, Host, Input, Nanos, Node, RemoteTable, Replies, ReplyMemory,
    RequestBatch, Results, Settings, Shard, ShardHost, ShardInput, Table, Tasks, Workspace,
};
use braidstream_replication::{Event, Identity, PartitionId, Replicator, Report};
use parking_lot::Mutex;

use crate::event_log::EventLog;
use crate::link_thread::Links;
use crate::port::{ClientPort, SLOW_REQUEST, deliver};
use crate::timing::{Timing, read_clocks};
use crate::vitals::VitalsBoard;

const NANOS_PER_MILLI: Nanos = 1_000_000;
/// A turn evaluates requests for at most this long before it steps the node.
const MAX_EVALUATION: Nanos = 1_000_000;
/// After a step the tables may have this long, or twice what the step took, even past the beat.
const MIN_TABLE_TIME: Nanos = 100_000;

type Work<T> = Box<dyn FnOnce(&mut Node<T>, &mut Wiring<T>) + Send>;

/// The queue needs no bound of its own: each sender bounds what it has outstanding.
pub enum Message<T: Table> {
    /// The node is registered, as this, in that map.
    Start(Identity, Map),
    Input(Input<T>),
    Requests(RequestBatch),
    Connected(Arc<Wire>),
    Call(Work<T>),
    Exit,
}

#[repr(align(128))]
struct Mailbox<T: Table> {
    messages: Mutex<Vec<Message<T>>>,
    /// The last of the shard's journal batches that is synced.
    synced: AtomicU64,
    is_rung: AtomicBool,
    /// Not so while it only waits for the next beat.
    needs_waking: AtomicBool,
    thread: OnceLock<Thread>,
}

/// How other threads reach the shards.
pub struct Shards<T: Table>(Arc<[Mailbox<T>]>);

impl<T: Table> Clone for Shards<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T: Table> Shards<T> {
    pub fn new(count: usize) -> Self {
        let mailbox = |_| {
            let (messages, synced, is_rung, needs_waking, thread) = Default::default();
            Mailbox { messages, synced, is_rung, needs_waking, thread }
        };
        Self((0..count).map(mailbox).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Has the shard take a turn.
    pub fn ring(&self, shard: usize) {
        let mailbox = &self.0[shard];
        mailbox.is_rung.store(true, SeqCst);
        if mailbox.needs_waking.swap(false, SeqCst) {
            mailbox.thread.get().expect("it has gone to sleep").unpark();
        }
    }

    pub fn send(&self, shard: usize, message: Message<T>) {
        self.0[shard].messages.lock().push(message);
        self.ring(shard);
    }

    pub fn send_all(&self, message: impl Fn() -> Message<T>) {
        (0..self.count()).for_each(|shard| self.send(shard, message()));
    }

    pub fn note_synced(&self, shard: usize, batch: u64) {
        if self.0[shard].synced.swap(batch, SeqCst) != batch {
            self.ring(shard);
        }
    }

    /// Runs `work` on a shard's thread, between two turns. `None` if there is no node yet.
    pub fn call<R, F>(
        &self,
        shard: usize,
        work: F,
    ) -> impl Future<Output = Option<R>> + use<T, R, F>
    where
        R: Send + 'static,
        F: FnOnce(&mut Node<T>, &mut Wiring<T>) -> R + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let work: Work<T> = Box::new(|node, wiring| drop(sender.send(work(node, wiring))));
        self.send(shard, Message::Call(work));
        async { receiver.await.ok() }
    }

    /// The same on every shard at once.
    pub async fn call_all<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Node<T>, &mut Wiring<T>) -> R + Clone + Send + 'static,
    ) -> Vec<R> {
        let calls: Vec<_> = (0..self.count()).map(|it| self.call(it, work.clone())).collect();
        let mut results = Vec::new();
        for call in calls {
            results.extend(call.await);
        }
        results
    }
}

/// What all the shards talk to.
pub struct Surroundings<T: Table> {
    pub shards: Shards<T>,
    pub links: Arc<Links>,
    pub port: Arc<dyn ClientPort>,
    pub control: Control,
    pub timing: Arc<Timing>,
    pub vitals: Arc<VitalsBoard>,
    pub memory: ReplyMemory,
}

/// What one shard's node is connected to.
pub struct Wiring<T: Table> {
    pub index: usize,
    pub tables: Shard<T>,
    pub event_log: EventLog,
    around: Arc<Surroundings<T>>,
    queues: Queues<T>,
    lanes: LaneEnds,
    wires: Vec<Arc<Wire>>,
    reports: Vec<(PartitionId, Report)>,
    vitals: Option<Vitals>,
}

/// Between the node and its tables.
struct Queues<T: Table> {
    to_node: VecDeque<Input<T>>,
    to_tables: VecDeque<ShardInput<T>>,
    port: Arc<dyn ClientPort>,
}

/// Runs until [`Message::Exit`].
pub fn run<T: Table>(
    index: usize,
    partitions: usize,
    settings: Settings,
    clock: ClusterClock,
    around: Arc<Surroundings<T>>,
) -> io::Result<()> {
    let (settings, timing) = (settings.for_lane(index), &*around.timing);
    let mailbox = &around.shards.0[index];
    mailbox.thread.get_or_init(std::thread::current);
    let mut workspace = Workspace::new(around.memory.clone(), &settings);
    let (event_log, to_node, to_tables, wires, reports, vitals) = Default::default();
    let mut wiring = Wiring {
        index,
        tables: Shard::new(index, partitions, settings, around.memory.clone(), clock.clone()),
        event_log,
        around: Arc::clone(&around),
        queues: Queues { to_node, to_tables, port: Arc::clone(&around.port) },
        lanes: LaneEnds::new(index),
        wires,
        reports,
        vitals,
    };
    let (mut node, mut messages, mut synced) = (None::<Node<T>>, Vec::new(), 0);
    loop {
        let began = timing.nanos();
        let (beat, mut has_requests) = (timing.next_turn(began), false);
        mailbox.is_rung.swap(false, SeqCst);
        std::mem::swap(&mut messages, &mut mailbox.messages.lock());
        for message in messages.drain(..) {
            match message {
                Message::Start(identity, map) => {
                    let (now, clocks) = (began / NANOS_PER_MILLI, (clock.clone(), read_clocks()));
                    node = Some(Node::new(identity, settings, &map, now, clocks));
                }
                Message::Input(input) => wiring.queues.to_node.push_back(input),
                Message::Requests(batch) => {
                    wiring.queues.to_tables.push_back(ShardInput::Requests(batch));
                    has_requests = true;
                }
                Message::Connected(wire) => wiring.wires.push(wire),
                Message::Call(work) => drop(node.as_mut().map(|node| work(node, &mut wiring))),
                Message::Exit => return Ok(()),
            }
        }
        if has_requests {
            wiring.run_jobs(&mut workspace, began + MAX_EVALUATION, true);
        }

        let step_began = timing.nanos();
        let mut deadline = step_began / NANOS_PER_MILLI + settings.vitals_interval;
        if let Some(node) = &mut node {
            let batch = mailbox.synced.load(SeqCst);
            if std::mem::replace(&mut synced, batch) != batch {
                wiring.queues.to_node.push_back(Input::Synced(batch));
            }
            wiring.step(node, step_began / NANOS_PER_MILLI)?;
            deadline = deadline.min(node.next_deadline());
        }

        let now = timing.nanos();
        let until = beat.max(now + MIN_TABLE_TIME.max(2 * (now - step_began)));
        if !wiring.run_jobs(&mut workspace, until, false) {
            continue;
        }
        std::thread::sleep(Duration::from_nanos(beat.saturating_sub(timing.nanos())));
        if node.is_some() && !wiring.queues.to_node.is_empty() {
            continue;
        }
        if wiring.lanes.is_blocked() {
            deadline = deadline.min(now / NANOS_PER_MILLI + 1);
        }
        let deadline = deadline.min(wiring.tables.next_deadline()) * NANOS_PER_MILLI;
        mailbox.needs_waking.store(true, SeqCst);
        while !mailbox.is_rung.load(SeqCst)
            && let Some(wait) = deadline.checked_sub(timing.nanos())
        {
            std::thread::park_timeout(Duration::from_nanos(wait));
            mailbox.needs_waking.store(true, SeqCst);
        }
        mailbox.needs_waking.store(false, SeqCst);
    }
}

impl<T: Table> Wiring<T> {
    /// Returns whether the tables have nothing left to do.
    fn run_jobs(
        &mut self,
        workspace: &mut Workspace<T>,
        until: Nanos,
        only_requests: bool,
    ) -> bool {
        let timing = &*self.around.timing;
        let mut now = timing.nanos();
        while let Some(job) = self.tables.next_job(now, &mut self.queues) {
            let (began, finished) = (now, job.run(workspace));
            now = timing.nanos();
            if now - began >= SLOW_REQUEST.as_nanos() as Nanos
                && let Some((request, body)) = finished.request()
            {
                self.around.port.note_slow(request, body, Duration::from_nanos(now - began));
            }
            self.tables.finish(finished, now);
            let is_past_requests =
                self.queues.to_tables.is_empty() && !self.tables.has_ready_requests();
            if now >= until || (only_requests && is_past_requests) {
                self.tables.flush(&mut self.queues);
                return false;
            }
        }
        true
    }

    fn step(&mut self, node: &mut Node<T>, now: u64) -> io::Result<()> {
        node.step(now, self)?;
        let around = &*self.around;
        if let Some(vitals) = self.vitals.take()
            && let Some((vitals, time)) =
                around.vitals.post(self.index, vitals, node.confirmation_time(), now)
        {
            around.timing.set_confirmation_time(time);
            around.control.set_vitals(vitals);
        }
        self.event_log.summarise(now);
        if self.index == 0 {
            self.event_log.watch_clock(now, || node.clock_status().problem);
        }
        if !self.reports.is_empty() {
            around.control.report(self.reports.drain(..));
        }
        Ok(())
    }
}

impl<T: Table> ShardHost<T> for Queues<T> {
    fn poll_input(&mut self) -> Option<ShardInput<T>> {
        self.to_tables.pop_front()
    }

    fn clocks(&mut self) -> Clocks {
        read_clocks()
    }

    fn send_results(&mut self, results: Results) {
        self.to_node.push_back(Input::Results(results));
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        deliver(&*self.port, replies);
    }
}

impl<T: Table> Host<T> for Wiring<T> {
    fn poll_input(&mut self) -> Option<Input<T>> {
        self.queues.to_node.pop_front()
    }

    fn clocks(&mut self) -> Clocks {
        read_clocks()
    }

    fn receive(&mut self, replicator: &mut Replicator<RemoteTable<T>>) {
        self.wires.drain(..).for_each(|wire| self.lanes.add(wire, replicator));
        self.lanes.receive(replicator);
    }

    fn transmit(&mut self, replicator: &mut Replicator<RemoteTable<T>>) {
        if self.lanes.transmit(replicator) {
            self.around.links.notify();
        }
    }

    fn send_tasks(&mut self, shard: usize, tasks: Tasks<T>) {
        if shard == self.index {
            self.queues.to_tables.push_back(ShardInput::Tasks(tasks));
        }
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        deliver(&*self.around.port, replies);
    }

    fn handle_event(&mut self, _: &Replicator<RemoteTable<T>>, event: Event) {
        self.event_log.record(&event);
        match event {
            Event::Report(partition, report) => self.reports.push((partition, report)),
            Event::LinkDown { link, .. } => {
                self.lanes.remove(link);
                self.around.links.notify();
            }
            _ => {}
        }
    }

    fn set_vitals(&mut self, vitals: Vitals) {
        self.vitals = Some(vitals);
    }
}
