//! The thread that carries the links: it waits for something to happen, and steps the node.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::{LineageId, Vitals};
use braidstream_control::Control;
use braidstream_net::Poller;
use braidstream_net::links::{Connection, Sockets};
use braidstream_net::mailbox::Outbox;
use braidstream_node::{
    Clocks, ClusterClock, Counters, Host, Input, Node, Proofs, RemoteTable, Replies, SavedClock,
    Settings, ShardInput, Table, Tasks,
};
use braidstream_replication::{
    Event, HeardMarks, Identity, NodeId, PartitionId, Replicator, Report,
};

use crate::boot_record::DiskRecord;
use crate::clock_store::ClockStore;
use crate::event_log::EventLog;
use crate::event_loop::EventLoop;
use crate::gauges::RecentDelays;
use crate::idle_meter::IdleMeter;
use crate::port::{ClientPort, deliver};
use crate::stopping::REDIRECT_TIME;
use crate::timing::{Patience, Timing, Totals, distance_to_most, read_clocks, wall_millis};
use crate::workers::{ShardQueue, Stages};

type Work<T> = Box<dyn FnOnce(&mut Node<T>, &Wiring<T>) + Send>;

/// The queue needs no bound of its own: each sender bounds what it has outstanding.
pub enum Message<T: Table> {
    /// The node is registered, as this, in that map. It had kept those marks.
    Start(Identity, braidstream_cluster::Map, HeardMarks),
    Input(Input<T>),
    Connected(Connection),
    Call(Work<T>),
    /// The store wants an image. Every step looks for that.
    Wake,
    Exit,
}

/// Runs `work` on the link thread, between two steps. `None` if there is no node, yet or any more.
pub async fn call<T: Table, R: Send + 'static>(
    outbox: &Outbox<Message<T>>,
    work: impl FnOnce(&mut Node<T>, &Wiring<T>) -> R + Send + 'static,
) -> Option<R> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    outbox.send(Message::Call(Box::new(|node, wiring| drop(sender.send(work(node, wiring))))));
    receiver.await.ok()
}

/// What the node is connected to.
pub struct Wiring<T: Table> {
    pub sockets: Sockets,
    pub event_log: EventLog,
    pub delays: RecentDelays,
    poller: Poller<Message<T>>,
    shards: Vec<Arc<ShardQueue<T>>>,
    port: Arc<dyn ClientPort>,
    control: Control,
    timing: Arc<Timing>,
    patience: Patience,
    idle: IdleMeter,
    /// The round trip within which most members are.
    distance: Duration,
    /// How many peers it hears.
    links: u32,
    /// `None` until the node has registered.
    clock_store: Option<ClockStore>,
    pub record: Arc<DiskRecord>,
    inputs: VecDeque<Input<T>>,
    connections: Vec<Connection>,
    reports: Vec<(PartitionId, Report)>,
    /// What the port was last told.
    cut_off_from: Vec<NodeId>,
    lacks_majority: bool,
    /// When the port last had clients to redirect.
    had_clients_at: Option<Instant>,
}

impl<T: Table> Wiring<T> {
    pub fn new(
        poller: Poller<Message<T>>,
        shards: Vec<Arc<ShardQueue<T>>>,
        port: Arc<dyn ClientPort>,
        control: Control,
        timing: Arc<Timing>,
        record: Arc<DiskRecord>,
        idle: IdleMeter,
    ) -> Self {
        let (sockets, event_log, inputs, connections, reports) = Default::default();
        Self {
            sockets,
            event_log,
            delays: RecentDelays::default(),
            poller,
            shards,
            port,
            control,
            timing,
            patience: Patience::default(),
            idle,
            distance: Duration::ZERO,
            links: 0,
            clock_store: None,
            record,
            inputs,
            connections,
            reports,
            cut_off_from: Vec::new(),
            lacks_majority: false,
            had_clients_at: None,
        }
    }

    /// Runs until [`Message::Exit`].
    pub fn run(self, stages: &Stages, settings: Settings, clock: ClusterClock) -> io::Result<()> {
        let first_lineage = self.control.standing().lineage().map(|it| it.id);
        let links = LinkLoop {
            wiring: self,
            node: None,
            settings,
            clock,
            first_lineage,
            needs_step: false,
        };
        stages.run_links(Box::new(links))
    }

    fn step(&mut self, node: &mut Node<T>) -> io::Result<()> {
        let now = self.timing.millis(Instant::now());
        self.control.check_for_revert().map_err(io::Error::other)?;
        let stepped = node.step(now, self);
        if node.replicator().is_reverted() {
            self.control.stop_as_reverted();
        }
        stepped?;
        self.timing.set_confirmation_time(node.confirmation_time(), self.distance, self.links);
        self.patience.review(wall_millis(), || {
            let Counters { writes, reads, .. } = node.counters();
            let (links, (_, wait)) = (node.replicator().counters(), node.load());
            let catch_up =
                links.catch_up_bytes_received + links.catch_up_bytes_sent + links.replay_turns;
            let copied = links.live_records_received;
            Totals { at: self.timing.nanos(), writes, reads, copied, catch_up, wait }
        });
        let (replies, patient) = (node.replies_per_milli(), self.patience.patient_writes());
        self.timing.set_reply_rate(replies, node.confirmation_time(), patient);
        self.event_log.summarise(now);
        self.event_log.watch_clock(now, || node.clock_status(read_clocks()).problem);
        if node.cut_off_from().ne(self.cut_off_from.iter().copied()) {
            self.cut_off_from = node.cut_off_from().collect();
            self.port.set_cut_off_from(&self.cut_off_from);
        }
        if node.lacks_majority() != self.lacks_majority {
            self.lacks_majority = node.lacks_majority();
            self.port.set_lacks_majority(self.lacks_majority);
        }
        self.send_reports();
        Ok(())
    }

    fn send_reports(&mut self) {
        if !self.reports.is_empty() {
            self.control.report(self.reports.drain(..));
        }
    }
}

struct LinkLoop<T: Table> {
    wiring: Wiring<T>,
    /// `None` until it has registered.
    node: Option<Node<T>>,
    settings: Settings,
    clock: ClusterClock,
    first_lineage: Option<LineageId>,
    /// The node has taken input since its last step.
    needs_step: bool,
}

impl<T: Table> EventLoop for LinkLoop<T> {
    type Message = Message<T>;

    fn poller(&mut self) -> &mut Poller<Message<T>> {
        &mut self.wiring.poller
    }

    fn deadlines(&mut self) -> (Instant, Option<Instant>) {
        let Wiring { sockets, timing, .. } = &self.wiring;
        let deadline = match &self.node {
            Some(node) if self.needs_step || sockets.has_work(node.replicator()) => 0,
            Some(node) => node.next_deadline(),
            None => timing.millis(Instant::now()) + self.settings.vitals_interval,
        };
        (timing.instant(deadline), sockets.release())
    }

    fn take_turn(&mut self) -> io::Result<ControlFlow<()>> {
        let flow = self.take_messages();
        if let Some(node) = self.node.as_mut().filter(|_| flow.is_continue()) {
            self.needs_step = false;
            self.wiring.step(node)?;
        }
        Ok(flow)
    }

    fn take_input(&mut self) -> io::Result<ControlFlow<()>> {
        let flow = self.take_messages();
        if let Some(node) = self.node.as_mut().filter(|_| flow.is_continue()) {
            self.needs_step = true;
            node.take_input(self.wiring.timing.millis(Instant::now()), &mut self.wiring)?;
        }
        Ok(flow)
    }
}

impl<T: Table> LinkLoop<T> {
    fn take_messages(&mut self) -> ControlFlow<()> {
        let Self { wiring, node, settings, clock, first_lineage, .. } = self;
        wiring.poller.events().for_each(|event| wiring.sockets.handle_event(event));
        while let Some(message) = wiring.poller.inbox().receive() {
            match message {
                Message::Start(identity, map, heard) => {
                    let store = ClockStore::new(&map, identity.node);
                    clock.restore(wiring.clock_store.insert(store).load(*first_lineage));
                    let node = node.insert(Node::new(
                        identity,
                        *settings,
                        &map,
                        wiring.timing.millis(Instant::now()),
                        (clock.clone(), read_clocks()),
                    ));
                    let proofs = wiring.record.proofs().unwrap_or_default();
                    node.restore_proofs(proofs.inherited_by(wiring.control.succession_origin()));
                    node.restore_marks(wiring.control.predecessor(), heard);
                }
                Message::Input(input) => {
                    if let (Input::Map(map), Some(store)) = (&input, &mut wiring.clock_store) {
                        store.handle_map(map);
                    }
                    wiring.inputs.push_back(input);
                }
                Message::Connected(connection) => wiring.connections.push(connection),
                Message::Call(work) => drop(node.as_mut().map(|node| work(node, wiring))),
                Message::Wake => {}
                Message::Exit => return ControlFlow::Break(()),
            }
        }
        ControlFlow::Continue(())
    }
}

impl<T: Table> Host<T> for Wiring<T> {
    fn poll_input(&mut self) -> Option<Input<T>> {
        self.inputs.pop_front()
    }

    fn clocks(&mut self) -> Clocks {
        read_clocks()
    }

    fn is_map_held(&self) -> bool {
        self.control.is_map_held()
    }

    fn save_clock(&mut self, clock: SavedClock) {
        self.clock_store.as_mut().expect("it is made with the node").save(clock);
    }

    fn save_proofs(&mut self, proofs: &Proofs) {
        self.record.save_proofs(proofs);
    }

    fn receive(&mut self, replicator: &mut Replicator<RemoteTable<T>>) {
        for connection in self.connections.drain(..) {
            self.sockets.add(connection, self.poller.registry(), replicator);
        }
        self.sockets.receive(replicator);
    }

    fn transmit(&mut self, replicator: &mut Replicator<RemoteTable<T>>) {
        self.control.set_told_position(replicator.told_position());
        self.sockets.transmit(replicator, self.timing.send_period());
    }

    fn send_tasks(&mut self, shard: usize, tasks: Tasks<T>) {
        self.shards[shard].send(ShardInput::Tasks(tasks));
    }

    fn send_replies(&mut self, replies: &mut Replies) {
        deliver(&*self.port, replies);
    }

    fn handle_event(&mut self, _: &Replicator<RemoteTable<T>>, event: Event) {
        self.event_log.record(&event);
        match event {
            Event::Report(partition, report) => self.reports.push((partition, report)),
            Event::LinkDown { link, .. } => self.sockets.remove(link),
            _ => {}
        }
    }

    fn set_vitals(&mut self, mut vitals: Vitals) {
        if let Some(load) = &mut vitals.load {
            load.is_scanned = self.timing.is_scanned(Instant::now());
            load.cores = Some(self.idle.measure());
        }
        self.delays.record(&vitals.delays, self.timing.millis(Instant::now()));
        self.distance = distance_to_most(&vitals.delays.distances_ms);
        self.links = vitals.links_up.len() as u32;
        if self.port.has_clients_to_redirect() {
            self.had_clients_at = Some(Instant::now());
        }
        vitals.has_clients = self.had_clients_at.is_some_and(|at| at.elapsed() < REDIRECT_TIME);
        // The vitals say which marks the answers take into account, so those go first.
        self.send_reports();
        self.control.set_vitals(vitals);
    }
}
