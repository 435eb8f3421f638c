//! Nodes that speak the admin protocol and do nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};

use braidstream_cluster::{Command, Map, NodeInfo, PartitionStep, Step};
use braidstream_replication::{Appointment, NodeId, PartitionId};
use braidstream_runtime::admin::{
    Admin, Digest, LinkStatus, NodeState, NodeStatus, Request, Response,
};
use braidstream_seats::resp::{Connection, write};

pub const PARTITIONS: u32 = 512;
pub const NODES: NodeId = 4;

#[derive(Default)]
pub struct World {
    pub map: Map,
    pub statuses: BTreeMap<NodeId, NodeStatus>,
    /// These nodes accept connections and never answer.
    pub paused: BTreeSet<NodeId>,
    /// These copies have other contents than the rest.
    pub diverged: BTreeSet<(NodeId, PartitionId)>,
    /// These copies miss their partition's first mark.
    pub skipping: BTreeSet<(NodeId, PartitionId)>,
    /// These copies are at work on a digest until they have been asked so often for their effort.
    pub large: BTreeMap<(NodeId, PartitionId), i64>,
    effort: i64,
    pub most_marks_at_once: usize,
    pub marks: BTreeMap<PartitionId, Vec<u64>>,
    unanswered: Vec<Connection>,
}

pub struct FakeCluster {
    world: Arc<Mutex<World>>,
    addresses: Vec<String>,
}

impl FakeCluster {
    /// A healthy cluster whose Raft leader is node 1.
    pub fn start() -> Self {
        let world = Arc::<Mutex<World>>::default();
        let addresses: Vec<_> = (0..NODES).map(|id| serve(id, world.clone())).collect();
        let map = running_map(&addresses);
        let statuses = (0..NODES).map(|id| (id, status_in_step(id, &map))).collect();
        *world.lock().unwrap() = World { map, statuses, ..World::default() };
        Self { world, addresses }
    }

    pub fn admin(&self) -> Admin {
        Admin::new([self.addresses[0].clone()])
    }

    pub fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }
}

fn running_map(addresses: &[String]) -> Map {
    let info = |(id, address): (NodeId, &String)| NodeInfo {
        id,
        client_address: address.clone(),
        ..NodeInfo::default()
    };
    let members: Vec<_> = (0..).zip(addresses).map(info).collect();
    let mut map = Map::default();
    map.apply(&Command::Bootstrap { members: members.clone(), partitions: PARTITIONS }).unwrap();
    for info in members {
        map.apply(&Command::Register { info, token: 1, replaces: 0 }).unwrap();
    }
    let steps = map.partitions().flat_map(|(partition, entry)| {
        let incarnation = map.member(entry.home).unwrap().incarnation;
        let active = Appointment { node: entry.home, incarnation };
        [Step::Publish { active, excluded: Default::default() }, Step::MarkEstablished]
            .map(|step| PartitionStep { partition, epoch: entry.assignment.epoch, step })
    });
    map.apply(&Command::Steps(steps.collect())).unwrap();
    map
}

fn status_in_step(id: NodeId, map: &Map) -> NodeStatus {
    let actives = map.partitions().filter(|(_, entry)| entry.active() == Some(id)).count();
    let copies = map.partitions().filter(|(_, entry)| entry.assignment.counts(id)).count();
    let link = |peer| LinkStatus { peer, up: true, lag_ms: peer.into(), ..LinkStatus::default() };
    NodeStatus {
        id,
        state: NodeState::Up,
        incarnation: map.member(id).unwrap().incarnation,
        map_version: map.version(),
        raft_leader: Some(1),
        actives: actives as u32,
        replicas: (copies - actives) as u32,
        links: (0..NODES).filter(|&peer| peer != id).map(link).collect(),
        founders: [(0, "127.0.0.1:1".into())].into(),
        ..NodeStatus::default()
    }
}

fn serve(id: NodeId, world: Arc<Mutex<World>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        listener.incoming().for_each(|socket| converse(id, socket.unwrap(), &world));
    });
    address
}

fn converse(id: NodeId, socket: TcpStream, world: &Mutex<World>) {
    let mut connection = Connection::new(socket);
    let words = connection.receive().unwrap();
    let request = Request::from_json(words.as_array().unwrap()[1].as_bytes().unwrap()).unwrap();
    let mut world = world.lock().unwrap();
    if world.paused.contains(&id) {
        return world.unanswered.push(connection);
    }
    let mut reply = Vec::new();
    match world.answer(id, request) {
        Some(response) => write::bulk(&mut reply, response.to_json()),
        None => write::error(&mut reply, "ERR no leader"),
    }
    drop(world);
    connection.send_raw(&reply).unwrap();
}

impl World {
    fn answer(&mut self, id: NodeId, request: Request) -> Option<Response> {
        Some(match request {
            Request::ResetClock { .. } => return None,
            Request::Members => Response::Members(Default::default()),
            Request::Status { .. } => Response::Status(Box::new(self.statuses[&id].clone())),
            Request::Map => Response::Map(self.map.clone()),
            Request::Found { .. }
            | Request::Upgrade
            | Request::Remains
            | Request::Seal(_)
            | Request::Vouch(_)
            | Request::PrepareRecovery(_)
            | Request::BeginLineage(_)
            | Request::SwapListed(_)
            | Request::Ticket
            | Request::Order(..)
            | Request::BadRanges { .. }
            | Request::Excerpt { .. }
            | Request::StageExcerpt { .. }
            | Request::KeepExcerpt { .. }
            | Request::Mend { .. }
            | Request::Operate(_) => return None,
            Request::Mark { token, partitions } => {
                self.most_marks_at_once = self.most_marks_at_once.max(partitions.len());
                partitions.iter().for_each(|&it| self.marks.entry(it).or_default().push(token));
                Response::Marked(partitions)
            }
            Request::Site | Request::Branches(_) | Request::StandbyLag { .. } => return None,
            Request::EditTurn | Request::EditUsers(_) => return None,
            Request::DigestEffort => {
                self.effort += i64::from(self.large.values().any(|&it| it > self.effort));
                Response::Millis(self.effort)
            }
            Request::Digests { token, partitions } => {
                let digests = partitions.into_iter().filter_map(|it| self.digest(id, it, token));
                Response::Digests(digests.collect())
            }
        })
    }

    fn digest(&self, id: NodeId, partition: PartitionId, token: u64) -> Option<Digest> {
        let mark = self.marks[&partition].iter().position(|&mark| mark == token)?;
        let digest = self.diverged.contains(&(id, partition)).into();
        let skipped = mark == 0 && self.skipping.contains(&(id, partition));
        let is_at_work = self.large.get(&(id, partition)).is_some_and(|&it| it > self.effort);
        (!skipped && !is_at_work).then_some(Digest { partition, seqno: mark as u64, digest })
    }
}
