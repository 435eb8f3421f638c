//! The least that a controller can be: it lives in the same process as three nodes, never fails,
//! and is told when one does. docs/embedding.md says what a real one adds.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use braidstream_replication::{
    Appointment, Assignment, Identity, Incarnation, NodeId, PartitionId, Position, Report,
};

use crate::node::{Call, Node};

pub const NODES: [NodeId; 3] = [0, 1, 2];
pub const PARTITIONS: PartitionId = 6;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Controller {
    folder: PathBuf,
    listeners: Vec<TcpListener>,
    running: [Option<Running>; 3],
    last_incarnation: Incarnation,
    map: Vec<Assignment>,
}

struct Running {
    incarnation: Incarnation,
    calls: Sender<Call>,
    thread: JoinHandle<io::Result<()>>,
}

pub fn wait_for<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting");
        thread::sleep(Duration::from_millis(1));
    }
}

impl Controller {
    pub fn start(folder: PathBuf) -> io::Result<Self> {
        let listeners = NODES.iter().map(|_| TcpListener::bind("127.0.0.1:0"));
        let entry = Assignment { copies: NODES.into_iter().collect(), ..Assignment::default() };
        let mut controller = Self {
            folder,
            listeners: listeners.collect::<io::Result<_>>()?,
            running: Default::default(),
            last_incarnation: 0,
            map: vec![entry; PARTITIONS.into()],
        };
        NODES.into_iter().try_for_each(|node| controller.start_node(node))?;
        (0..PARTITIONS).for_each(|partition| controller.elect(partition));
        Ok(controller)
    }

    pub fn start_node(&mut self, node: NodeId) -> io::Result<()> {
        self.last_incarnation += 1;
        let (incarnation, random) = (self.last_incarnation, RandomState::new().hash_one(node));
        let identity =
            Identity { cluster: 1, node, incarnation, partitions: self.map.len(), random };
        let addresses = self.listeners.iter().map(TcpListener::local_addr);
        let loaded = Node::load(
            identity,
            self.listeners[node as usize].try_clone()?,
            addresses.collect::<io::Result<_>>()?,
            &self.folder.join(format!("journal{node}")),
        )?;
        let (calls, receiver) = mpsc::channel();
        let thread = thread::spawn(move || loaded.run(&receiver));
        self.running[node as usize] = Some(Running { incarnation, calls, thread });
        (0..PARTITIONS).for_each(|partition| self.publish(partition));
        Ok(())
    }

    /// Ends a node with no handover, and replaces it wherever it was the active.
    pub fn kill_node(&mut self, node: NodeId) -> io::Result<()> {
        let Running { calls, thread, .. } = self.running[node as usize].take().expect("it runs");
        drop(calls);
        thread.join().expect("a node does not panic")?;
        for partition in 0..PARTITIONS {
            if self.active(partition) == node {
                self.elect(partition);
            }
        }
        Ok(())
    }

    pub fn active(&self, partition: PartitionId) -> NodeId {
        self.map[usize::from(partition)].active.expect("elections are waited for").node
    }

    /// Runs `work` on a node's thread. `None` if the node is down.
    pub fn call<T: Send + 'static>(
        &self,
        node: NodeId,
        work: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = mpsc::channel();
        let call: Call = Box::new(move |node| drop(sender.send(work(node))));
        self.running[node as usize].as_ref()?.calls.send(call).ok()?;
        result.recv().ok()
    }

    fn publish(&self, partition: PartitionId) {
        for node in NODES {
            let entry = self.map[usize::from(partition)].clone();
            self.call(node, move |node| node.replicator.assign(partition, &entry));
        }
    }

    /// A raised epoch with no active is the question, and the copies' positions are the answers.
    fn elect(&mut self, partition: PartitionId) {
        let entry = &mut self.map[usize::from(partition)];
        (entry.epoch, entry.active) = (entry.epoch + 1, None);
        self.publish(partition);
        let node = wait_for(|| self.winner(partition));
        let incarnation = self.running[node as usize].as_ref().expect("it answered").incarnation;
        self.map[usize::from(partition)].active = Some(Appointment { node, incarnation });
        self.publish(partition);
    }

    fn winner(&self, partition: PartitionId) -> Option<NodeId> {
        let epoch = self.map[usize::from(partition)].epoch;
        let answer =
            |id| match self.call(id, move |node| node.reports.get(&partition).cloned())?? {
                Report::Position(answered, position) if answered == epoch => Some((id, position)),
                _ => None,
            };
        let answers: Vec<(NodeId, Position)> = NODES.into_iter().filter_map(answer).collect();
        // An unproven copy may have forgotten what it acknowledged (rule F4).
        let proven = answers.iter().filter(|(_, position)| position.proven).count();
        let is_decided = proven > NODES.len() / 2 || answers.len() == NODES.len();
        let is_home = |node| node as usize == usize::from(partition) % NODES.len();
        let best = answers.iter().max_by_key(|&&(node, position)| (position.rank(), is_home(node)));
        best.filter(|_| is_decided).map(|&(node, _)| node)
    }
}
