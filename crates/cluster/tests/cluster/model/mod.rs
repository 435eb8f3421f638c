//! A cluster in which only the controller is real. It panics if a committed record is ever lost.

mod load;
mod memory;
mod node;
mod server;
mod step;

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{
    Command, Controller, Delays, Load, Map, MemberState, NodeInfo, Partition, Plan, Rebalance,
    Settings, Space, WeightCause, plan_rebalance_within,
};
use braidstream_replication::{Epoch, Millis, NodeId, PartitionId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use node::Disk;
use node::{Log, Node, Process};
pub use server::Server;

pub const TICK: Millis = 5;
/// The controller's name in [`World::cuts`].
pub const LEADER: NodeId = NodeId::MAX;

pub struct World {
    pub now: Millis,
    pub map: Map,
    pub controller: Controller,
    pub settings: Settings,
    pub nodes: Vec<Node>,
    /// Pairs, lower first, that cannot talk.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Nodes that do nothing, while their links seem to be up.
    pub frozen: BTreeSet<NodeId>,
    /// Nodes that take no records, but otherwise work.
    pub stalled: BTreeSet<NodeId>,
    /// Nodes that sync nothing: they take no records, and answer no election.
    pub hung: BTreeSet<NodeId>,
    /// What nodes measure of themselves. Round trips are worked out from `late_ms`.
    pub delays: BTreeMap<NodeId, Delays>,
    /// What a node adds to the round trip of each of its links.
    pub late_ms: BTreeMap<NodeId, Millis>,
    /// Each partition's load, wherever its active is.
    pub loads: BTreeMap<PartitionId, Load>,
    /// The load that each node can carry, and what runs out first. The others have plenty of room.
    pub capacities: BTreeMap<NodeId, (Load, WeightCause)>,
    /// Nodes whose waits follow a fuller model than that of `capacities`.
    pub servers: BTreeMap<NodeId, Server>,
    /// Nodes whose changes queue on all their links, whatever their capacity.
    pub queueing: BTreeSet<NodeId>,
    /// The node that a client is scanning.
    pub scanned: Option<NodeId>,
    pub lag_ms: Millis,
    /// Nodes that have no room for another copy.
    pub full: BTreeSet<NodeId>,
    /// How many copies a node has memory for. The others have plenty.
    pub limits: BTreeMap<NodeId, u64>,
    /// Partitions whose copies each take the room of this many.
    pub weights: BTreeMap<PartitionId, u64>,
    /// What nodes go on saying of their memory, whatever they take.
    pub stale_spaces: BTreeMap<NodeId, Space>,
    /// Copies that take no records, for want of memory.
    pub declined: BTreeSet<(PartitionId, NodeId)>,
    /// Copies that wait for their turn to catch up.
    pub lagging: BTreeSet<(PartitionId, NodeId)>,
    /// Each node's wall clock minus its steady clock.
    pub wall_leads_ms: BTreeMap<NodeId, i64>,
    /// What every steady clock shows. It stands still unless a test moves it.
    pub cluster_time: i64,
    /// Nodes whose clocks most members have not confirmed.
    pub unconfirmed: BTreeSet<NodeId>,
    /// The chance that any one message is late, lost or repeated.
    pub trouble: f64,
    /// The chance that an active takes a write in a tick.
    pub write_rate: f64,
    /// Everything that was applied to the map.
    pub applied: Vec<Command>,
    /// For each partition, the records known to be committed and the last epoch to commit any.
    pub committed: Vec<(Log, Epoch)>,
    pub rng: ChaCha8Rng,
    /// Raft commits nothing, and keeps what is proposed for later.
    pub holds_proposals: bool,
    proposals: Vec<Command>,
    map_changed_at: Millis,
}

pub fn info(id: NodeId) -> NodeInfo {
    NodeInfo {
        id,
        client_address: format!("host{id}:1"),
        link_address: format!("host{id}:2"),
        control_address: format!("host{id}:3"),
        rack: None,
    }
}

pub fn new_map(members: Vec<NodeInfo>, partitions: u32) -> Map {
    let mut map = Map::default();
    map.apply(&Command::found(members, partitions)).unwrap();
    map
}

pub fn new_map_of_five_copies(nodes: NodeId, partitions: usize) -> Map {
    let (mut map, members) = (Map::default(), Vec::from_iter((0..nodes).map(info)));
    let layout = braidstream_cluster::first_layout(&members, partitions, 5);
    map.apply(&Command::Found { members, layout }).unwrap();
    map
}

impl World {
    /// A cluster none of whose nodes has started. Two more nodes stand by, outside it.
    pub fn new(nodes: NodeId, partitions: u32, settings: Settings, seed: u64) -> Self {
        Self::on(new_map((0..nodes).map(info).collect(), partitions), settings, seed)
    }

    pub fn on(map: Map, settings: Settings, seed: u64) -> Self {
        let (nodes, partitions) = (map.members().count(), map.partition_count());
        Self {
            now: 0,
            controller: Controller::new(settings.clone(), map.clone(), 0),
            map,
            settings,
            nodes: (0..nodes + 2).map(|_| Node::default()).collect(),
            cuts: BTreeSet::new(),
            frozen: BTreeSet::new(),
            stalled: BTreeSet::new(),
            hung: BTreeSet::new(),
            delays: BTreeMap::new(),
            late_ms: BTreeMap::new(),
            loads: BTreeMap::new(),
            capacities: BTreeMap::new(),
            servers: BTreeMap::new(),
            queueing: BTreeSet::new(),
            scanned: None,
            lag_ms: 0,
            full: BTreeSet::new(),
            limits: BTreeMap::new(),
            weights: BTreeMap::new(),
            stale_spaces: BTreeMap::new(),
            declined: BTreeSet::new(),
            lagging: BTreeSet::new(),
            cluster_time: 0,
            wall_leads_ms: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            trouble: 0.0,
            write_rate: 0.1,
            applied: Vec::new(),
            committed: vec![Default::default(); partitions],
            rng: ChaCha8Rng::seed_from_u64(seed),
            holds_proposals: false,
            proposals: Vec::new(),
            map_changed_at: 0,
        }
    }

    /// A healthy cluster with default settings. Partition 0 is on nodes 0 (its active), 1 and 2.
    pub fn running(nodes: NodeId, partitions: u32) -> Self {
        Self::running_with(nodes, partitions, Settings::default())
    }

    pub fn running_with(nodes: NodeId, partitions: u32, settings: Settings) -> Self {
        Self::running_on((0..nodes).map(info).collect(), partitions, settings)
    }

    pub fn running_on(members: Vec<NodeInfo>, partitions: u32, settings: Settings) -> Self {
        Self::running_from(new_map(members, partitions), settings)
    }

    pub fn with_five_copies(nodes: NodeId, partitions: usize) -> Self {
        Self::running_from(new_map_of_five_copies(nodes, partitions), Settings::default())
    }

    fn running_from(map: Map, settings: Settings) -> Self {
        let nodes = map.members().count() as NodeId;
        let mut world = Self::on(map, settings, 1);
        (0..nodes).for_each(|node| world.start(node));
        world.settle();
        world.run(100);
        world.applied.clear();
        world
    }

    pub fn node(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[node as usize]
    }

    pub fn start(&mut self, node: NodeId) {
        self.start_loading(node, 20);
    }

    pub fn start_loading(&mut self, node: NodeId, load_time: Millis) {
        let (token, loaded_at) = (rand::RngExt::random(&mut self.rng), self.now + load_time);
        self.node(node).disk.values_mut().for_each(|copy| copy.proven = false);
        self.node(node).process = Some(Process { token, loaded_at, ..Process::default() });
    }

    pub fn kill(&mut self, node: NodeId) {
        self.node(node).process = None;
        self.controller.handle_connection_lost(node);
    }

    pub fn ask_to_stop(&mut self, node: NodeId) {
        if let Some(process) = &mut self.node(node).process {
            process.stopping = true;
        }
    }

    pub fn cut(&mut self, a: NodeId, b: NodeId) {
        self.cuts.insert((a.min(b), a.max(b)));
    }

    pub fn hang_disk(&mut self, node: NodeId) {
        self.hung.insert(node);
        self.delays.entry(node).or_default().disk_ms = 5000;
    }

    pub fn end_sickness(&mut self) {
        self.hung.clear();
        self.delays.clear();
        self.late_ms.clear();
    }

    pub fn change_leader(&mut self) {
        self.controller = Controller::new(self.settings.clone(), self.map.clone(), self.now);
    }

    pub fn apply(&mut self, command: Command) {
        if self.map.apply(&command).is_ok() {
            self.controller.handle_map(self.map.clone(), self.now);
            self.applied.push(command);
            self.map_changed_at = self.now;
        }
    }

    pub fn rebalance(&mut self, request: Rebalance) -> Plan {
        let plan = plan_rebalance_within(&self.map, self.controller.room(), &request).unwrap();
        self.apply(plan.clone().into());
        plan
    }

    pub fn cancel_moves(&mut self) {
        self.apply(Command::CancelMoves { plan_id: self.map.plan_id() });
    }

    pub fn run(&mut self, duration: Millis) {
        (0..duration / TICK).for_each(|_| self.tick());
    }

    /// Returns how long it took for `is_done` to hold.
    #[track_caller]
    pub fn run_until(&mut self, limit: Millis, is_done: impl Fn(&World) -> bool) -> Millis {
        let start = self.now;
        while !is_done(self) {
            let health = || self.controller.health();
            assert!(self.now - start < limit, "not done after {limit} ms: {:?}", health());
            self.tick();
        }
        self.now - start
    }

    /// Runs until all is healthy, at home and at rest.
    #[track_caller]
    pub fn settle(&mut self) -> Millis {
        self.run_until(120_000, |world| {
            let health = world.controller.health();
            let is_up = |member: &braidstream_cluster::Member| {
                member.state == MemberState::Up && !member.removing
            };
            health.healthy
                && health.away_from_home == 0
                && world.all_serve()
                && world.map.move_counts().remaining() == 0
                && world.map.members().all(is_up)
        })
    }

    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.map.partition(id).unwrap()
    }

    pub fn state(&self, node: NodeId) -> MemberState {
        self.map.member(node).unwrap().state
    }

    /// Whether the partition's active is running, and has committed in the present epoch.
    pub fn serves(&self, id: PartitionId) -> bool {
        let assignment = &self.partition(id).assignment;
        assignment.active.is_some_and(|active| {
            self.process(active.node).is_some_and(|p| p.incarnation == active.incarnation)
                && !self.frozen.contains(&active.node)
                && !self.partition(id).is_new()
                && self.committed[usize::from(id)].1 == assignment.epoch
        })
    }

    pub fn all_serve(&self) -> bool {
        self.map.partitions().all(|(id, _)| self.serves(id))
    }

    pub fn actives_on(&self, node: NodeId) -> usize {
        self.map.partitions().filter(|(_, partition)| partition.active() == Some(node)).count()
    }

    pub fn process(&self, node: NodeId) -> Option<&Process> {
        self.nodes[node as usize].process.as_ref()
    }
}
