//! The harness. Each node has a runtime of its own, and dropping that is its crash.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::{Lineage, LineageId, Map, Vitals};
use braidstream_config::{ClusterId, Config, Member, Route};
use braidstream_peer::{Proxy, Side, Trouble};
use braidstream_replication::{HeardMarks, Incarnation, NodeId};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::runtime::Runtime;

use crate::host::MemoryRecord;
use crate::{Control, Error, Evidence, Intent, Remains, RequestError, Service, prepare_recovery};

pub const PATIENCE: Duration = Duration::from_secs(30);
/// Long enough for several elections, when a test expects none to succeed.
pub const A_WHILE: Duration = Duration::from_millis(1500);

pub struct Cluster {
    pub configs: Vec<Config>,
    /// Otherwise every start follows a reboot. See also [`Self::trust_boot_records`].
    pub keeps_boot_records: bool,
    pub boot_records: BTreeMap<NodeId, Arc<MemoryRecord>>,
    /// What each node's vitals say that it has heard of its peers.
    pub marks: Arc<Mutex<BTreeMap<NodeId, HeardMarks>>>,
    /// The nodes whose hypervisors say that they have been restored.
    pub restored: Arc<Mutex<BTreeSet<NodeId>>>,
    running: BTreeMap<NodeId, (Runtime, Control)>,
    proxies: BTreeMap<(NodeId, NodeId), Proxy>,
    is_founded: bool,
    /// Bound and never listening, which keeps a dead node's port from being given out again.
    _ports: Vec<TcpSocket>,
    _folder: TempDir,
}

pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

pub fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    socket
}

/// Only the control port is ever opened or dialed.
fn member(id: NodeId, control: SocketAddr) -> Member {
    let unused = |name| format!("{name}{id}.invalid:1").parse().unwrap();
    Member {
        id,
        client: unused("client"),
        link: unused("link"),
        control: control.into(),
        rack: None,
    }
}

impl Cluster {
    /// Configs for `founders` nodes and then `joiners` more, none of them running.
    pub fn new(founders: u32, joiners: u32) -> Self {
        let folder = braidstream_folders::in_memory();
        let ports: Vec<_> = (0..founders + joiners).map(|_| reserve_port()).collect();
        let members: Vec<_> =
            (0..).zip(&ports).map(|(id, port)| member(id, port.local_addr().unwrap())).collect();
        let cluster_id = ClusterId(rand::random());
        let configs = members.iter().map(|me| Config {
            partitions: 16,
            data_dir: folder.path().join(me.id.to_string()),
            join: (me.id >= founders).then(|| me.clone()),
            ..Config::new(cluster_id, me.id, members[..founders as usize].to_vec())
        });
        let (configs, running, proxies) = (configs.collect(), BTreeMap::new(), BTreeMap::new());
        Self {
            configs,
            keeps_boot_records: false,
            boot_records: BTreeMap::new(),
            marks: Arc::default(),
            restored: Arc::default(),
            running,
            proxies,
            is_founded: false,
            _ports: ports,
            _folder: folder,
        }
    }

    /// A registered cluster whose connections can be cut.
    pub fn running(nodes: u32) -> Self {
        let mut cluster = Self::new(nodes, 0);
        cluster.add_proxies();
        cluster.start_all(0..nodes);
        cluster
    }

    pub fn add_proxies(&mut self) {
        let targets: Vec<_> = (0..).zip(self.configs.iter().map(Config::control_listen)).collect();
        for (index, config) in (0..).zip(&mut self.configs) {
            for &(node, target) in &targets {
                let proxy = Proxy::start(target.to_string()).unwrap();
                config.routes.push(Route {
                    node,
                    link: None,
                    control: Some(proxy.address().into()),
                });
                self.proxies.insert((index, node), proxy);
            }
        }
    }

    pub fn trust_boot_records(&mut self) {
        self.keeps_boot_records = true;
        self.configs.iter_mut().for_each(|it| it.trust_boot_record = true);
    }

    pub fn try_start(&mut self, id: NodeId) -> Result<(), Error> {
        if !self.keeps_boot_records {
            self.boot_records.remove(&id);
        }
        let runtime = runtime();
        let (marks, restored) = (self.marks.clone(), self.restored.clone());
        let was_restored = move || restored.lock().contains(&id);
        let control = runtime.block_on(Control::start(
            &self.configs[id as usize],
            "test",
            Default::default(),
            self.boot_records.entry(id).or_default().clone(),
            Evidence { was_restored: Some(Arc::new(was_restored)), ..Evidence::default() },
        ))?;
        let (ticked, others) = (control.clone(), self.configs.len() as NodeId);
        runtime.spawn(async move {
            loop {
                let links_up = (0..others).filter(|&peer| peer != id).collect();
                let capacity = braidstream_cluster::Capacity::of_disk(1 << 30);
                let space = braidstream_cluster::Space { capacity, ..Default::default() };
                let map_version = ticked.maps().borrow().version();
                ticked.set_vitals(Vitals {
                    loaded: true,
                    links_up,
                    marks: marks.lock().get(&id).cloned().unwrap_or_default(),
                    space,
                    map_version,
                    ..Vitals::default()
                });
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        self.running.insert(id, (runtime, control));
        Ok(())
    }

    pub fn start(&mut self, id: NodeId) {
        self.try_start(id).unwrap();
    }

    /// Starts the nodes, founds the cluster the first time, and waits until all have registered.
    pub fn start_all(&mut self, ids: impl IntoIterator<Item = NodeId> + Clone) -> Vec<Incarnation> {
        ids.clone().into_iter().for_each(|id| self.start(id));
        if !std::mem::replace(&mut self.is_founded, true) {
            let is_new = eventually("all the founders answer", || self.found(0).ok());
            assert!(is_new, "an attempt that reported a failure has founded the cluster");
        }
        ids.into_iter().map(|id| self.registered(id)).collect()
    }

    pub fn found(&self, id: NodeId) -> Result<bool, RequestError> {
        self.on(id, async |control| control.found(false).await)
    }

    pub fn kill(&mut self, id: NodeId) {
        self.running.remove(&id).expect("a running node");
    }

    /// None of them answers after another has gone.
    pub fn kill_at_once(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|&id| self.control(id).node().stopped.cancel());
        ids.iter().for_each(|&id| self.kill(id));
    }

    pub fn kill_all(&mut self) {
        self.running.clear();
    }

    pub fn control(&self, id: NodeId) -> &Control {
        &self.running[&id].1
    }

    /// Runs `task` on the runtime of node `id`.
    pub fn on<T>(&self, id: NodeId, task: impl AsyncFnOnce(&Control) -> T) -> T {
        let (runtime, control) = &self.running[&id];
        let in_time = async { tokio::time::timeout(PATIENCE, task(control)).await };
        runtime.block_on(in_time).unwrap_or_else(|_| panic!("gave up waiting for node {id}"))
    }

    pub fn registered(&self, id: NodeId) -> Incarnation {
        self.on(id, Control::registered).unwrap()
    }

    pub fn map(&self, id: NodeId) -> Map {
        self.control(id).maps().borrow().clone()
    }

    /// The incarnation of `member` in the map of node `id`.
    pub fn incarnation_seen(&self, id: NodeId, member: NodeId) -> Incarnation {
        self.map(id).member(member).map_or(0, |member| member.incarnation)
    }

    /// Commits an entry through node `id`, and returns the map's version after it.
    pub fn commit_something(&self, id: NodeId) -> u64 {
        eventually("an entry commits", || self.on(id, Control::cancel_moves).ok());
        self.control(id).node().feed.latest().map.version()
    }

    pub fn is_leading(&self, id: NodeId) -> bool {
        self.control(id).node().leader.lock().is_some()
    }

    /// Waits until one of `ids` leads, and all of them know it.
    pub fn leader_among(&self, ids: &[NodeId]) -> NodeId {
        eventually("the nodes agree on a leader", || {
            let leader = ids.iter().copied().find(|&id| self.is_leading(id))?;
            let follows = |&id| self.control(id).raft_status().leader == Some(leader);
            ids.iter().all(follows).then_some(leader)
        })
    }

    pub fn leader(&self) -> NodeId {
        self.leader_among(&self.all_but(&[]))
    }

    /// The running nodes, without these.
    pub fn all_but(&self, excluded: &[NodeId]) -> Vec<NodeId> {
        self.running.keys().copied().filter(|id| !excluded.contains(id)).collect()
    }

    /// Waits until every running node knows exactly these voters.
    pub fn await_voters(&self, voters: &[NodeId]) {
        let agrees = |(_, control): &(_, Control)| {
            control.node().feed.latest().membership.get_joint_config().len() == 1
                && control.raft_status().voters == voters
        };
        eventually("the voters have changed", || self.running.values().all(agrees).then_some(()));
    }

    /// Waits until every running voter has synced what the leader has committed.
    pub fn settle(&self) {
        let leader = &self.control(self.leader()).node();
        let committed = leader.feed.latest().log_id;
        for voter in self.control(leader.id).raft_status().voters {
            let Some((_, control)) = self.running.get(&voter) else { continue };
            let store = &control.node().store;
            let is_synced = || store.state().last_log() >= committed && store.busy_for().is_none();
            eventually("a voter has caught up", || is_synced().then_some(()));
        }
    }

    pub fn await_reason(&self, id: NodeId, part: &str) {
        let has_part = |reason: &String| reason.contains(part);
        eventually(&format!("node {id} {part}"), || {
            self.control(id).waiting_reason().filter(has_part)
        });
    }

    pub fn lineage(&self, id: NodeId) -> Lineage {
        self.control(id).standing().lineage().expect("a lineage").clone()
    }

    /// Makes the joiner `spare` run as the founder `id`, at its own addresses.
    pub fn impersonate(&mut self, id: NodeId, spare: NodeId) {
        let config = &mut self.configs[spare as usize];
        config.members[id as usize] = Member { id, ..config.join.take().unwrap() };
        config.node_id = id;
    }

    pub fn copy_folder(&self, from: NodeId, to: NodeId) {
        let label = |id: NodeId| self.configs[id as usize].data_dir.join("lineage");
        std::fs::create_dir_all(&self.configs[to as usize].data_dir).unwrap();
        std::fs::copy(label(from), label(to)).unwrap();
        self.write_log(to, &fs::read(self.log_file(from)).unwrap());
    }

    pub fn write_log(&self, id: NodeId, bytes: &[u8]) {
        fs::create_dir_all(self.log_file(id).parent().unwrap()).unwrap();
        fs::write(self.log_file(id), bytes).unwrap();
    }

    /// Waits until none of these has a leader.
    pub fn remains(&self, ids: &[NodeId]) -> Vec<Remains> {
        eventually("they have no leader", || {
            let remains =
                Vec::from_iter(ids.iter().map(|&id| self.on(id, async |it| it.remains())));
            remains.iter().all(|it| !it.has_leader).then_some(remains)
        })
    }

    /// Plans a recovery of `ids`, and prepares the first `count` of them.
    pub fn prepare(&self, intent: &Intent, ids: &[NodeId], count: usize) -> LineageId {
        let lineage = LineageId(rand::random());
        let (_, preparations) = prepare_recovery(intent, &self.remains(ids), lineage).unwrap();
        for (&id, preparation) in ids.iter().zip(preparations).take(count) {
            self.on(id, async |it| it.prepare_recovery(preparation).await).unwrap();
        }
        lineage
    }

    pub fn begin(&self, id: NodeId, lineage: LineageId) -> Result<(), RequestError> {
        self.on(id, async |it| it.begin_lineage(lineage).await)
    }

    pub fn recover(&self, intent: &Intent, ids: &[NodeId]) -> LineageId {
        let lineage = self.prepare(intent, ids, ids.len());
        ids.iter().for_each(|&id| self.begin(id, lineage).unwrap());
        self.await_service(ids, lineage);
        lineage
    }

    pub fn await_service(&self, ids: &[NodeId], lineage: LineageId) {
        let serves = |&id| *self.control(id).service().borrow() == Service::Serving(lineage);
        eventually("they serve in that lineage", || ids.iter().all(serves).then_some(()));
    }

    pub fn cut(&self, side: &[NodeId], other_side: &[NodeId]) {
        for (&a, &b) in side.iter().flat_map(|a| other_side.iter().map(move |b| (a, b))) {
            self.proxies[&(a, b)].trouble(Side::Dialer, Trouble::Severed);
            self.proxies[&(b, a)].trouble(Side::Dialer, Trouble::Severed);
        }
    }

    /// Cuts the connections that others dial to `node`, and leaves those that it dials.
    pub fn deafen(&self, node: NodeId) {
        let inward = self.proxies.iter().filter(|((_, to), _)| *to == node);
        inward.for_each(|(_, proxy)| proxy.trouble(Side::Dialer, Trouble::Severed));
    }

    pub fn heal(&self) {
        self.proxies.values().for_each(Proxy::heal);
    }

    pub fn log_file(&self, id: NodeId) -> PathBuf {
        self.configs[id as usize].data_dir.join("raft/log")
    }

    pub fn wipe(&self, id: NodeId) {
        fs::remove_dir_all(&self.configs[id as usize].data_dir).unwrap();
    }
}
