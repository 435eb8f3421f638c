//! A machine, and the life of the process on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use braidstream_cluster::{HeartbeatReply, Map, Reporter};
use braidstream_log::{FakeDisk, Store};
use braidstream_node::{Clock, CopyTable, Engine, Worker};
use braidstream_replication::{LinkId, Millis, NodeId, Seqno, StoredCopy};
use braidstream_seats::port::RequestBatch;
use braidstream_seats::table::UnixMillis;

use crate::check::DiskWatch;
use crate::control::ControlEvent;
use crate::disk::Storage;
use crate::network::{ConnectionId, End};
use crate::world::{Event, NEVER, World};

/// What wall clocks show when a run starts.
const FIRST_UNIX_TIME: UnixMillis = 1_000_000;

pub struct Node {
    pub process: Option<Box<Process>>,
    pub turn_at: Millis,
    pub disk: FakeDisk,
    pub disk_watch: DiskWatch,
    /// The disk as it was at some earlier time.
    pub backup: FakeDisk,
    pub disk_is_slow_until: Millis,
    pub next_load_is_slow: bool,
    /// It hears nothing from Raft, and Raft nothing from it.
    pub control_is_cut_until: Millis,
    /// The wall clock minus the simulation's time.
    pub clock_offset: UnixMillis,
    pub paused_until: Millis,
}

impl Node {
    pub fn new(partitions: usize) -> Self {
        Self {
            process: None,
            turn_at: NEVER,
            disk: FakeDisk::new(),
            disk_watch: DiskWatch::new(partitions),
            backup: FakeDisk::new(),
            disk_is_slow_until: 0,
            next_load_is_slow: false,
            control_is_cut_until: 0,
            clock_offset: FIRST_UNIX_TIME,
            paused_until: 0,
        }
    }

    pub fn engine(&self) -> Option<&Engine> {
        self.process.as_ref()?.running.as_ref().map(|running| &running.engine)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId {
    pub node: NodeId,
    /// What it registers with.
    pub token: u64,
}

pub struct Process {
    pub id: ProcessId,
    pub started_at: Millis,
    /// The newest map that has reached it, which its engine may not have seen yet.
    pub map: Map,
    /// `None` until it has registered.
    pub running: Option<Running>,
    /// `None` until it has loaded.
    pub storage: Option<Storage>,
    pub inbox: Vec<Input>,
    pub is_stopping: bool,
    /// For each partition, what was committed anywhere when the process started.
    pub committed_at_start: Vec<Seqno>,
}

pub struct Running {
    pub engine: Engine,
    pub workers: Vec<Arc<Worker>>,
    pub reporter: Reporter,
    pub links: BTreeMap<LinkId, End>,
    /// When to dial each peer again. A peer that has a dialed connection is at `NEVER`.
    pub dial_at: Vec<Millis>,
    /// For each peer, the newest connection whose hello has arrived.
    pub newest_greeting: Vec<ConnectionId>,
    pub heartbeat_at: Millis,
    /// For each partition, the commit point that was last checked.
    pub checked_commits: Vec<Seqno>,
}

/// What waits for the data thread's next turn.
pub enum Input {
    Loaded(Vec<StoredCopy<CopyTable>>, Store),
    Synced(u64),
    Accepted(End),
    /// A second connection to a peer, while the first is still open.
    DialAgain(NodeId),
    Requests(RequestBatch, Millis),
}

pub enum ProcessEvent {
    Input(Input),
    Map(Map),
    HeartbeatReply(HeartbeatReply),
    Load,
    WriteLog,
    SyncLog,
    StepCheckpointer,
    Exit(Death),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// Peers hear of it at once, and the disk keeps what was written.
    Exit,
    PowerLoss,
}

impl World {
    pub fn start(&mut self, node: NodeId) {
        if self.node(node).process.is_some() {
            return;
        }
        trace!(self, "node {node} starts");
        let id = ProcessId { node, token: self.dice.bits() };
        self.node(node).process = Some(Box::new(Process {
            id,
            started_at: self.now,
            map: Map::default(),
            running: None,
            storage: None,
            inbox: Vec::new(),
            is_stopping: false,
            committed_at_start: self.ledgers.iter().map(|ledger| ledger.commit()).collect(),
        }));
        self.wake(node, self.now);
        let is_slow = std::mem::take(&mut self.node(node).next_load_is_slow);
        let load_time = self.dice.up_to(if is_slow { 3_000 / self.shape.pace } else { 30 });
        self.schedule(load_time, Event::Process(id, ProcessEvent::Load));
    }

    /// Ends the node's process, if it has one, and has another started after `downtime`.
    pub fn kill(&mut self, node: NodeId, death: Death, downtime: Millis) {
        self.schedule(downtime, Event::Start(node));
        if let Some(process) = self.node(node).process.take() {
            trace!(self, "node {node} ends: {death:?}");
            let notice_delay = if death == Death::Exit { 0 } else { downtime };
            self.close_connections_of(process.id, notice_delay);
            self.schedule(notice_delay, Event::Control(ControlEvent::ConnectionLost(node)));
            self.depose_leader_on(node);
            self.history.abandon_requests_to(node, self.now);
            self.count_checkpoints(&process);
        }
        let seed = self.dice.bits();
        let node = self.node(node);
        (node.turn_at, node.paused_until) = (NEVER, 0);
        node.disk.fail_after(None);
        if death == Death::PowerLoss {
            node.disk.power_loss(seed);
        }
    }

    /// How long a fault lasts. Some last until the run is healed.
    pub fn draw_downtime(&mut self) -> Millis {
        if !self.is_storming {
            return 10;
        }
        self.dice.spread(&[20, 200, 200, 1_000, 2_500, 2_500, 10_000]) / self.shape.pace
    }

    pub fn wake(&mut self, node: NodeId, at: Millis) {
        let now = self.now;
        let node = self.node(node);
        node.turn_at = node.turn_at.min(at.max(now)).max(node.paused_until);
    }

    pub fn clock(&self, process: &Process) -> Clock {
        let offset = self.nodes[process.id.node as usize].clock_offset;
        Clock { monotonic: self.now - process.started_at, unix: self.now + offset }
    }

    pub fn handle_process_event(&mut self, id: ProcessId, event: ProcessEvent) -> Result<()> {
        let now = self.now;
        let node = self.node(id.node);
        let Some(process) = node.process.as_mut().filter(|process| process.id == id) else {
            return Ok(());
        };
        if node.paused_until > now {
            // In short steps, because healing can end the pause early.
            let delay = (node.paused_until - now).min(100);
            self.schedule(delay, Event::Process(id, event));
            return Ok(());
        }
        match event {
            ProcessEvent::Input(input) => process.inbox.push(input),
            ProcessEvent::Map(map) if map.version() > process.map.version() => process.map = map,
            ProcessEvent::Map(_) => {}
            ProcessEvent::HeartbeatReply(reply) => {
                process.running.iter_mut().for_each(|running| running.reporter.handle_reply(reply));
            }
            ProcessEvent::Load => return self.load(id),
            ProcessEvent::WriteLog => return self.write_log(id),
            ProcessEvent::SyncLog => return self.sync_log(id),
            ProcessEvent::StepCheckpointer => return self.step_checkpointer(id),
            ProcessEvent::Exit(death) => {
                let downtime = self.draw_downtime();
                self.kill(id.node, death, downtime);
                return Ok(());
            }
        }
        self.wake(id.node, now);
        Ok(())
    }
}
