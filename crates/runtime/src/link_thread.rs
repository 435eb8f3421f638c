//! The thread that carries the links: it waits for something to happen, and steps the node.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::Vitals;
use braidstream_control::Control;
use braidstream_net::Poller;
use braidstream_net::links::{Connection, Sockets};
use braidstream_net::mailbox::Outbox;
use braidstream_node::{
    Clocks, ClusterClock, Host, Input, Node, Proofs, RemoteTable, Replies, SavedClock, Settings,
    ShardInput, Table, Tasks,
};
use braidstream_replication::{Event, Identity, NodeId, PartitionId, Replicator, Report};

use crate::boot_record::DiskRecord;
use crate::clock_store::ClockStore;
use crate::event_log::EventLog;
use crate::gauges::RecentDelays;
use crate::pace::Pace;
use crate::port::{ClientPort, deliver};
use crate::table_threads::ShardQueue;
use crate::timing::{Timing, distance_to_most, read_clocks};

type Work<T> = Box<dyn FnOnce(&mut Node<T>, &Wiring<T>) + Send>;

/// The queue needs no bound of its own: each sender bounds what it has outstanding.
pub enum Message<T: Table> {
    /// The node is registered, as this, in that map.
    Start(Identity, braidstream_cluster::Map),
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
    pace: Pace,
    /// The node's, after its last step.
    confirmation_time: Duration,
    /// The round trip within which most members are.
    distance: Duration,
    /// `None` until the node has registered.
    clock_store: Option<ClockStore>,
    record: Arc<DiskRecord>,
    inputs: VecDeque<Input<T>>,
    connections: Vec<Connection>,
    reports: Vec<(PartitionId, Report)>,
    /// What the port was last told.
    cut_off_from: Vec<NodeId>,
}

impl<T: Table> Wiring<T> {
    pub fn new(
        poller: Poller<Message<T>>,
        shards: Vec<Arc<ShardQueue<T>>>,
        port: Arc<dyn ClientPort>,
        control: Control,
        timing: Arc<Timing>,
        record: Arc<DiskRecord>,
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
            pace: Pace::new(),
            confirmation_time: Duration::ZERO,
            distance: Duration::ZERO,
            clock_store: None,
            record,
            inputs,
            connections,
            reports,
            cut_off_from: Vec::new(),
        }
    }

    /// Runs until [`Message::Exit`].
    pub fn run(mut self, settings: Settings, clock: ClusterClock) -> io::Result<()> {
        let mut node: Option<Node<T>> = None;
        let first_lineage = self.control.standing().lineage().map(|it| it.id);
        loop {
            let now = self.timing.millis(Instant::now());
            let deadline = match &node {
                Some(node) if self.sockets.has_work(node.replicator()) => now,
                Some(node) => node.next_deadline(),
                None => now + settings.vitals_interval,
            };
            self.poller.wait(self.timing.instant(deadline), self.sockets.release())?;
            self.poller.events().for_each(|event| self.sockets.handle_event(event));
            while let Some(message) = self.poller.inbox().receive() {
                match message {
                    Message::Start(identity, map) => {
                        let store = ClockStore::new(&map, identity.node);
                        clock.restore(self.clock_store.insert(store).load(first_lineage));
                        let node = node.insert(Node::new(
                            identity,
                            settings,
                            &map,
                            self.timing.millis(Instant::now()),
                            (clock.clone(), read_clocks()),
                        ));
                        let proofs = self.record.proofs().unwrap_or_default();
                        node.restore_proofs(proofs.inherited_by(self.control.succession_origin()));
                    }
                    Message::Input(input) => {
                        if let (Input::Map(map), Some(store)) = (&input, &mut self.clock_store) {
                            store.handle_map(map);
                        }
                        self.inputs.push_back(input);
                    }
                    Message::Connected(connection) => self.connections.push(connection),
                    Message::Call(work) => drop(node.as_mut().map(|node| work(node, &self))),
                    Message::Wake => {}
                    Message::Exit => return Ok(()),
                }
            }
            if let Some(node) = &mut node {
                let (tick, now) =
                    (self.timing.next_link_tick(), self.timing.millis(Instant::now()));
                self.step(node)?;
                if let Some(tick) = tick
                    && !self.sockets.has_work(node.replicator())
                    && node.next_deadline() > now
                {
                    self.poller.rest_until(tick);
                }
            }
        }
    }

    fn step(&mut self, node: &mut Node<T>) -> io::Result<()> {
        let now = self.timing.millis(Instant::now());
        node.step(now, self)?;
        self.confirmation_time = node.confirmation_time();
        self.timing.set_confirmation_time(self.confirmation_time, self.distance);
        self.shards.iter().for_each(|shard| shard.replace_stuck_leader());
        self.event_log.summarise(now);
        self.event_log.watch_clock(now, || node.clock_status(read_clocks()).problem);
        if node.cut_off_from().ne(self.cut_off_from.iter().copied()) {
            self.cut_off_from = node.cut_off_from().collect();
            self.port.set_cut_off_from(&self.cut_off_from);
        }
        if !self.reports.is_empty() {
            self.control.report(self.reports.drain(..));
        }
        Ok(())
    }
}

impl<T: Table> Host<T> for Wiring<T> {
    fn poll_input(&mut self) -> Option<Input<T>> {
        self.inputs.pop_front()
    }

    fn clocks(&mut self) -> Clocks {
        read_clocks()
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

    fn set_vitals(&mut self, vitals: Vitals) {
        self.delays.record(&vitals.delays, self.timing.millis(Instant::now()));
        self.distance = distance_to_most(&vitals.delays.distances_ms);
        self.timing.set_period(self.pace.review(vitals.delays.requests, self.confirmation_time));
        self.control.set_vitals(vitals);
    }
}
