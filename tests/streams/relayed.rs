//! A cluster whose last node, the subject, has a relay on each of its links.

use std::ops::{Deref, DerefMut};

use braidstream_bench::{Load, Options, Report, WorkloadName};
use braidstream_config::{Address, Route};
use braidstream_local::Turn;
use braidstream_peer::{Relay, StreamTrace};
use braidstream_replication::wire::{Hello, Open, ToProducer};
use braidstream_replication::{FIRST_OBSERVER_ID, History, NodeId, PartitionId};
use braidstream_rig::{Rig, Setup, assert_ok, eventually};
use braidstream_runtime::admin::NodeStatus;
use braidstream_seats::resp::Connection;

/// Writes a second that two cores carry with ease.
pub const LIGHT_LOAD: u64 = 4_000;

pub struct Relayed {
    rig: Rig,
    pub subject: NodeId,
    /// Indexed by the node at the other end.
    pub relays: Vec<Relay>,
}

impl Relayed {
    pub fn start(nodes: u32, partitions: u32) -> Self {
        Self::start_with(nodes, partitions, false)
    }

    pub fn start_with(nodes: u32, partitions: u32, is_pinned: bool) -> Self {
        let setup = Setup::nodes(nodes)
            .edit(|it| (it.table_threads, it.pin_actives) = (Some(2), is_pinned));
        let mut rig = setup.partitions(partitions).turn(Turn::shared()).open();
        let subject = nodes - 1;
        let link_address = rig.cluster.config(subject).me().link.to_string();
        let relays = Vec::from_iter((0..subject).map(|node| {
            let relay = Relay::start(node, subject, link_address.clone()).unwrap();
            let link = Some(Address::loopback(relay.address().port()));
            let route = Route { node: subject, link, control: None };
            rig.cluster.edit_config(node, |config| config.routes.push(route)).unwrap();
            relay
        }));
        rig.start_all();
        Self { rig, subject, relays }
    }

    /// With about 340 streams on each link.
    pub fn with_busy_links() -> Self {
        let rig = Self::start(4, 1_024);
        assert!(rig.relays[0].trace().unended().count() >= 290);
        rig
    }

    /// Waits for the node to answer.
    pub fn status_with_copies(&self, node: NodeId) -> NodeStatus {
        let (admin, address) = (self.cluster.admin(), self.address(node));
        eventually("a status", || admin.node_status(&address, true).ok())
    }

    pub fn kill_subject(&mut self) {
        self.rig.cluster.kill(self.subject).unwrap();
    }

    pub fn start_subject(&mut self) {
        self.rig.cluster.start(self.subject).unwrap();
    }

    /// The partitions that have a stream from `producer` to `consumer`.
    pub fn flowing(&self, producer: NodeId, consumer: NodeId) -> Vec<PartitionId> {
        let flows = self.map.partitions().filter(|(_, entry)| {
            entry.active() == Some(producer) && entry.assignment.is_held_by(consumer)
        });
        flows.map(|(partition, _)| partition).collect()
    }

    pub fn stale_client(&self, node: NodeId) -> Connection {
        let mut client = self.connect(node);
        assert_ok(client.call(&["READONLY", "STALE"]).unwrap());
        client
    }

    /// Writes one key, on the partition's active.
    pub fn set(&self, partition: PartitionId, name: &str, value: &str) {
        let active = self.map.partition(partition).unwrap().active().unwrap();
        assert_ok(self.connect(active).call(&["SET", &self.key(partition, name), value]).unwrap());
    }

    pub fn workload(&self, workload: WorkloadName, rate: u64) -> Load {
        self.load(rate, Options { workload, ..Options::default() })
    }

    pub fn link_address(&self, node: NodeId) -> String {
        self.cluster.config(node).me().link.to_string()
    }

    pub fn observer_hello(&self, dialed: NodeId, attempt: u64) -> Hello {
        let config = self.cluster.config(dialed);
        let (cluster, partitions) = (config.cluster_id.0, config.partitions.into());
        let (node, credit) = (FIRST_OBSERVER_ID, u64::MAX);
        Hello { cluster, partitions, node, incarnation: 1, dialed, attempt, credit, lineage: 0 }
    }

    /// Asks for a partition from its start.
    pub fn open(&self, partition: PartitionId, credit: u64) -> ToProducer {
        let epoch = self.map.assignment(partition).unwrap().epoch;
        ToProducer::Open(Open {
            epoch,
            last: 0,
            commit: 0,
            credit,
            history: History::default(),
            resume: None,
        })
    }

    /// A partition's streams on the link between `peer` and the subject, oldest first.
    pub fn streams(&self, peer: NodeId, partition: PartitionId) -> Vec<StreamTrace> {
        let trace = self.relays[peer as usize].trace();
        trace.streams().filter(|stream| stream.partition == partition).cloned().collect()
    }

    /// Every stream has had exactly one end and nothing after it, but for those that the map calls
    /// for and those that died with a connection. And the copies of every partition are equal.
    pub fn audit(&mut self) {
        self.settle();
        for (peer, relay) in (0..).zip(&self.relays) {
            let mut wanted = self.flowing(peer, self.subject);
            wanted.extend(self.flowing(self.subject, peer));
            wanted.sort_unstable();
            eventually("every other stream's end", || {
                let mut unended = Vec::from_iter(relay.trace().unended().map(|it| it.partition));
                unended.sort_unstable();
                (unended == wanted).then_some(())
            });
            relay.traces().iter().for_each(|trace| assert_eq!(trace.faults(), []));
        }
        self.verify();
    }
}

impl Deref for Relayed {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl DerefMut for Relayed {
    fn deref_mut(&mut self) -> &mut Rig {
        &mut self.rig
    }
}

/// Stops the load, which must have had a right answer to every request.
pub fn finish(load: Load) -> Report {
    load.stop();
    let report = load.finish().unwrap();
    report.verdict().unwrap();
    assert_eq!(report.total.unanswered, 0, "{}", report.total.error_list());
    report
}
