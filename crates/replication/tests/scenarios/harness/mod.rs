//! A few replicators under virtual time. The test plays the network, the disks and the controller.

mod node;
mod pairs;
mod script;
mod wire;

use braidstream_replication::wire::{begin_frame, finish_frame};
use braidstream_replication::{
    Assignment, Identity, Millis, NodeId, PartitionId, Replicator, Settings, dials,
};

use node::Node;
pub use pairs::Pairs;
use wire::Wire;
pub use wire::{Message, Sent};

/// Long enough for the longest back-off, and for what follows it.
const PATIENCE: Millis = 3_000;

pub struct Cluster {
    pub now: Millis,
    pub transcript: Vec<Sent>,
    /// Links that a replicator has ended, rather than the test.
    pub links_dropped: usize,
    settings: Settings,
    nodes: Vec<Node>,
    wires: Vec<Wire>,
    map: Vec<Assignment>,
}

/// Windows and budgets that a few kilobytes fill. Links survive any delay.
pub fn small_settings() -> Settings {
    Settings {
        link_window_bytes: 4096,
        stream_window_bytes: 1024,
        catch_up_window_bytes: 256,
        batch_bytes: 256,
        frame_bytes: 1024,
        retained_bytes: 2048,
        silence_limit: 1_000_000,
        ..Settings::default()
    }
}

impl Cluster {
    /// Five linked nodes. Node 0 is every partition's active, and 1 and 2 are in step with it.
    /// Each log holds one record, the branch.
    pub fn new(partitions: usize) -> Self {
        Self::with_settings(partitions, small_settings())
    }

    pub fn with_settings(partitions: usize, settings: Settings) -> Self {
        let (transcript, nodes, wires) = Default::default();
        let map = vec![Assignment::default(); partitions];
        let mut cluster =
            Self { now: 0, transcript, links_dropped: 0, settings, nodes, wires, map };
        (0..5).for_each(|node| cluster.add_node(node));
        for partition in cluster.partitions() {
            cluster.edit(partition, |entry| entry.copies.extend([0, 1, 2]));
            cluster.raise_epoch(partition);
            cluster.appoint(partition, 0);
        }
        cluster.settle();
        cluster
    }

    pub fn add_node(&mut self, node: NodeId) {
        let partitions = self.map.len();
        let identity = Identity { cluster: 1, node, incarnation: 0, partitions, random: 0 };
        self.nodes.push(Node::new(identity, self.settings, self.now, Vec::new()));
        self.restart(node);
    }

    pub fn partitions(&self) -> std::ops::Range<PartitionId> {
        0..self.map.len() as PartitionId
    }

    pub fn node(&mut self, node: NodeId) -> &mut Node {
        self.nodes.iter_mut().find(|it| it.identity.node == node).unwrap()
    }

    pub fn on(&self, node: NodeId) -> &Replicator<Pairs> {
        &self.nodes.iter().find(|it| it.identity.node == node).unwrap().replicator
    }

    /// One millisecond, in which a frame crosses a wire and a batch is synced.
    pub fn turn(&mut self) {
        self.now += 1;
        pairs::NOW.set(self.now);
        for node in self.nodes.iter_mut().filter(|node| node.is_running) {
            let id = node.identity.node;
            node.replicator.handle_time(self.now);
            for wire in self.wires.iter_mut().filter(|wire| wire.to.0 == id && !wire.is_delayed) {
                for frame in wire.take_arrived(self.now) {
                    assert_eq!(node.replicator.handle_bytes(wire.to.1, &frame), frame.len());
                }
            }
            node.write_journal();
        }
        for index in 0..self.nodes.len() {
            self.transmit(index);
        }
    }

    fn transmit(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let id = node.identity.node;
        for wire in self.wires.iter_mut().filter(|wire| wire.from.0 == id && !wire.is_blocked) {
            let mut frame = Vec::new();
            while node.replicator.poll_transmit(wire.from.1, &mut frame) {
                wire.send(std::mem::take(&mut frame), &mut self.transcript);
                wire.pass_through(&mut node.uplink, self.now);
            }
        }
        for link in node.take_events() {
            let is_lost = |wire: &Wire| [wire.from, wire.to].contains(&(id, link));
            self.links_dropped += usize::from(self.wires.iter().any(is_lost));
            self.disconnect(is_lost);
        }
    }

    pub fn run(&mut self, duration: Millis) {
        (0..duration).for_each(|_| self.turn());
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + PATIENCE;
        while !is_done(self) {
            assert!(self.now < deadline, "it never happened");
            self.turn();
        }
    }

    /// Adds a connection, beside any that the two have.
    pub fn connect(&mut self, one: NodeId, other: NodeId) {
        let (dialer, acceptor) = if dials(one, other) { (one, other) } else { (other, one) };
        let dialer = (dialer, self.node(dialer).replicator.handle_connected(Some(acceptor)));
        let acceptor = (acceptor, self.node(acceptor).replicator.handle_connected(None));
        self.wires.extend([Wire::new(dialer, acceptor), Wire::new(acceptor, dialer)]);
    }

    pub fn cut(&mut self, one: NodeId, other: NodeId) {
        let joins = |from, to| [(one, other), (other, one)].contains(&(from, to));
        self.disconnect(|wire| joins(wire.from.0, wire.to.0));
    }

    fn disconnect(&mut self, matches: impl Fn(&Wire) -> bool) {
        for wire in self.wires.extract_if(.., |wire| matches(wire)).collect::<Vec<_>>() {
            self.node(wire.from.0).replicator.handle_disconnected(wire.from.1);
        }
    }

    /// The newest connection's half.
    pub fn wire(&mut self, from: NodeId, to: NodeId) -> &mut Wire {
        self.wires.iter_mut().rfind(|wire| (wire.from.0, wire.to.0) == (from, to)).unwrap()
    }

    pub fn deliver_everything(&mut self) {
        self.wires.iter_mut().for_each(|wire| (wire.is_delayed, wire.is_blocked) = (false, false));
    }

    /// Sends a frame that `from` did not make.
    pub fn forge(&mut self, from: NodeId, to: NodeId, put_parts: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        let start = begin_frame(&mut frame);
        put_parts(&mut frame);
        finish_frame(&mut frame, start);
        self.wire(from, to).in_flight.push_back(frame);
    }

    /// A power loss: what is not synced is gone.
    pub fn crash(&mut self, node: NodeId) {
        self.node(node).is_running = false;
        self.disconnect(|wire| wire.from.0 == node || wire.to.0 == node);
    }

    /// Starts a new incarnation, which is linked and has the map, but has not loaded.
    pub fn start_loading(&mut self, id: NodeId) {
        self.crash(id);
        let (settings, now, node) = (self.settings, self.now, self.node(id));
        let incarnation = node.identity.incarnation + 1;
        let identity = Identity { incarnation, random: now << 32, ..node.identity };
        *node = Node::new(identity, settings, now, std::mem::take(&mut node.disk));
        let running = self.nodes.iter().filter(|node| node.is_running);
        for peer in running.map(|node| node.identity.node).collect::<Vec<_>>() {
            if peer != id {
                self.connect(id, peer);
            }
        }
        self.inform(id);
    }

    pub fn restart(&mut self, node: NodeId) {
        self.start_loading(node);
        self.node(node).load();
    }
}
