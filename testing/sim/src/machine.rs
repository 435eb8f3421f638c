//! A machine, and the life of the process on it.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result};
use braidstream_cluster::{HeartbeatReply, Map, Reporter};
use braidstream_log::FakeDisk;
use braidstream_node::{Budgets, Chains, ClusterClock, Input, Node, RemoteTable, Reservation};
use braidstream_replication::{HeardMarks, Identity, Incarnation, LinkId, Millis, NodeId, Seqno};

use crate::check::{Client, DiskWatch};
use crate::clocks::MachineClock;
use crate::control::ControlEvent;
use crate::disk::Storage;
use crate::hardware::Hardware;
use crate::network::{ConnectionId, End};
use crate::restarts::{BootRecord, ProvenCopy};
use crate::shards::ShardThreads;
use crate::sickness::Sickness;
use crate::table::{TableDisk, WatchedTable};
use crate::world::{Event, NEVER, World};

/// What a fault holds up is tried again this often, because healing can end the fault early.
pub const RETRY_DELAY: Millis = 100;

pub type Replicator<const DURABLE: bool> =
    braidstream_replication::Replicator<RemoteTable<WatchedTable<DURABLE>>>;

pub struct Machine<const DURABLE: bool> {
    pub process: Option<Box<Process<DURABLE>>>,
    pub turn_at: Millis,
    pub hardware: Hardware,
    pub disk: FakeDisk,
    pub tables: TableDisk<DURABLE>,
    pub disk_watch: DiskWatch,
    /// The disk as it was at some earlier time.
    pub backup: (FakeDisk, TableDisk<DURABLE>),
    /// If that disk is in a machine that the node has left, that machine's record.
    pub record_of_backup: Option<BootRecord>,
    pub boot_record: BootRecord,
    /// The origin of the log at each load, oldest first.
    pub log_origins: Vec<u64>,
    /// Its disk went back together with another. Nothing is promised if it reboots before it has
    /// noticed that, so the record's last sync outlasts its reboots.
    pub keeps_sync_mark: bool,
    /// The incarnation that its process last asked to replace.
    pub predecessor: Incarnation,
    pub heard_marks: HeardMarks,
    /// It has been swapped or damaged since the last sync.
    pub is_disk_spoilt: bool,
    pub was_disk_ever_spoilt: bool,
    /// By partition, as of the end of the last process that had registered and loaded.
    pub proven_copies: Vec<Option<ProvenCopy>>,
    pub sickness: Sickness,
    pub next_load_is_slow: bool,
    /// It hears nothing from Raft, and Raft nothing from it.
    pub control_is_cut_until: Millis,
    pub clock: MachineClock,
    pub paused_until: Millis,
}

impl<const DURABLE: bool> Machine<DURABLE> {
    pub fn new(partitions: usize) -> Self {
        Self {
            process: None,
            turn_at: NEVER,
            hardware: Hardware::default(),
            disk: FakeDisk::new(),
            tables: TableDisk::new(partitions),
            disk_watch: DiskWatch::new(partitions),
            backup: (FakeDisk::new(), TableDisk::new(partitions)),
            record_of_backup: None,
            boot_record: BootRecord::default(),
            log_origins: Vec::new(),
            keeps_sync_mark: false,
            predecessor: 0,
            heard_marks: HeardMarks::new(),
            is_disk_spoilt: false,
            was_disk_ever_spoilt: false,
            proven_copies: vec![None; partitions],
            sickness: Sickness::default(),
            next_load_is_slow: false,
            control_is_cut_until: 0,
            clock: MachineClock::default(),
            paused_until: 0,
        }
    }

    pub fn lose_boot_record(&mut self) -> BootRecord {
        let sync_mark = self.boot_record.sync_mark.filter(|_| self.keeps_sync_mark);
        std::mem::replace(&mut self.boot_record, BootRecord { sync_mark, ..BootRecord::default() })
    }

    pub fn node(&self) -> Option<&Node<WatchedTable<DURABLE>>> {
        self.process.as_ref()?.running.as_ref().map(|running| &running.node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId {
    pub node: NodeId,
    /// What it registers with.
    pub token: u64,
}

pub struct Process<const DURABLE: bool> {
    pub id: ProcessId,
    /// By the machine's monotonic clock.
    pub started_at: Millis,
    /// The newest map that has reached it, which its node may not have seen yet.
    pub map: Map,
    /// `None` until it has registered.
    pub running: Option<Running<DURABLE>>,
    /// `None` until it has loaded.
    pub storage: Option<Storage>,
    pub shards: Vec<ShardThreads<DURABLE>>,
    pub budgets: Budgets,
    pub clock: ClusterClock,
    /// The memory of the large replies that their clients have yet to read, oldest first.
    pub unread: VecDeque<Box<Reservation>>,
    pub chains: BTreeMap<Client, Chains>,
    /// What waits for the link thread's next turn.
    pub inputs: VecDeque<Input<WatchedTable<DURABLE>>>,
    pub connections: Vec<ConnectionEvent>,
    pub is_stopping: bool,
    /// For each partition, what was committed anywhere when the process started, or the earlier one
    /// whose proof it has kept.
    pub committed_at_start: Vec<Seqno>,
}

pub struct Running<const DURABLE: bool> {
    pub node: Node<WatchedTable<DURABLE>>,
    pub wiring: Wiring,
}

/// What the link thread keeps beside its node.
pub struct Wiring {
    pub identity: Identity,
    pub reporter: Reporter,
    pub links: BTreeMap<LinkId, End>,
    /// When to dial each peer again. A peer that has a dialed connection is at `NEVER`.
    pub dial_at: Vec<Millis>,
    /// For each peer, the newest connection whose hello has arrived.
    pub newest_greeting: Vec<ConnectionId>,
    /// For each peer, when its latest frame arrived.
    pub heard_at: Vec<Millis>,
    /// The same, or when one arrived at a collector that has passed on that peer's answer since.
    pub word_at: Vec<Millis>,
    /// The members that count by the node's map, and since when.
    pub counted: (Vec<NodeId>, Millis),
    /// For each partition, since when the node must have known that it lacks a majority.
    pub stuck_since: Vec<Option<Millis>>,
    pub heartbeat_at: Millis,
    /// For each partition, the commit point that was last checked.
    pub checked_commits: Vec<Seqno>,
}

pub enum ConnectionEvent {
    Accepted(End),
    /// A second connection to a peer, while the first is still open.
    DialAgain(NodeId),
}

pub enum ProcessEvent {
    Connection(ConnectionEvent),
    RunShard { shard: usize, due: Millis },
    ReadReply,
    Synced { batch: u64, position: u64 },
    Map(Map),
    HeartbeatReply(HeartbeatReply),
    Load,
    CrashWhileLoading,
    WriteLog,
    SyncLog,
    StepCheckpointer,
    StepIntake,
    Exit(Death),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// Peers hear of it at once, and the disk keeps what was written.
    Exit,
    PowerLoss,
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn start(&mut self, node: NodeId) {
        if self.machine(node).process.is_some() {
            return;
        }
        trace!(self, "node {node} starts");
        let id = ProcessId { node, token: self.dice.bits() };
        if !self.shape.trusts_boot_record {
            // As in the control plane, which this simulator leaves out.
            self.machine(node).boot_record.succession = Default::default();
        }
        let settings = self.shape.settings_of(node);
        let budgets = Budgets::new(&settings);
        let clock = ClusterClock::new(self.read_clocks(node));
        clock.restore(self.machine(node).clock.saved);
        clock.set_absence(self.machine(node).clock.absence.clone());
        let shard = |index| ShardThreads::new(index, &self.shape, settings, &budgets, &clock);
        let shards = (0..self.shape.node.shards).map(shard).collect();
        let started_at = self.start_clocks(node);
        self.machine(node).process = Some(Box::new(Process {
            id,
            started_at,
            map: Map::default(),
            running: None,
            storage: None,
            shards,
            budgets,
            clock,
            unread: VecDeque::new(),
            chains: BTreeMap::new(),
            inputs: VecDeque::new(),
            connections: Vec::new(),
            is_stopping: false,
            committed_at_start: self.ledgers.iter().map(|ledger| ledger.commit()).collect(),
        }));
        self.wake(node, self.now);
        if self.now < self.machine(node).sickness.crash_loop {
            let life = self.dice.up_to(300 / self.shape.pace);
            return self.schedule(life, Event::Process(id, ProcessEvent::CrashWhileLoading));
        }
        let is_slow = std::mem::take(&mut self.machine(node).next_load_is_slow);
        let load_time = self.dice.up_to(if is_slow { 3_000 / self.shape.pace } else { 30 });
        self.schedule(load_time, Event::Process(id, ProcessEvent::Load));
    }

    /// Ends the node's process, if it has one, and has another started after `downtime`.
    pub fn kill(&mut self, node: NodeId, death: Death, downtime: Millis) {
        self.schedule(downtime, Event::Start(node));
        if let Some(process) = self.machine(node).process.take() {
            self.machine(node).clock.absence = process.clock.absence();
            trace!(self, "node {node} ends: {death:?}");
            let notice_delay = if death == Death::Exit { 0 } else { downtime };
            self.close_connections_of(process.id, notice_delay);
            self.schedule(notice_delay, Event::Control(ControlEvent::ConnectionLost(node)));
            self.depose_leader_on(node);
            self.history.abandon_requests_to(node, self.now);
            self.count_checkpoints(&process);
            self.note_what_was_known(&process);
        }
        let seed = self.dice.bits();
        let node = &mut self.machines[node as usize];
        node.tables = node.tables.crashed(&mut self.dice);
        (node.turn_at, node.paused_until) = (NEVER, 0);
        node.clock.thaw(self.now);
        node.disk.fail_after(None);
        if death == Death::PowerLoss {
            node.clock.reboot();
            node.disk.power_loss(seed);
            node.lose_boot_record();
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
        let node = self.machine(node);
        node.turn_at = node.turn_at.min(at.max(now)).max(node.paused_until);
    }

    /// Lends out the node's process, if it has one.
    pub fn with_process(
        &mut self,
        node: NodeId,
        work: impl FnOnce(&mut Self, &mut Process<DURABLE>) -> Result<()>,
    ) -> Result<()> {
        let Some(mut process) = self.machine(node).process.take() else { return Ok(()) };
        let result = work(self, &mut process);
        self.machine(node).process = Some(process);
        result.with_context(|| format!("node {node}"))
    }

    pub fn handle_process_event(&mut self, id: ProcessId, event: ProcessEvent) -> Result<()> {
        let now = self.now;
        let node = self.machine(id.node);
        let Some(process) = node.process.as_mut().filter(|process| process.id == id) else {
            return Ok(());
        };
        if node.paused_until > now {
            let delay = (node.paused_until - now).min(RETRY_DELAY);
            self.schedule(delay, Event::Process(id, event));
            return Ok(());
        }
        match event {
            ProcessEvent::Connection(event) => process.connections.push(event),
            ProcessEvent::RunShard { shard, due } => {
                return self.with_process(id.node, |world, it| world.run_shard(it, shard, due));
            }
            ProcessEvent::ReadReply => {
                process.unread.pop_front();
                return Ok(());
            }
            ProcessEvent::Synced { batch, position } => {
                process.inputs.push_back(Input::Synced { batch, position })
            }
            ProcessEvent::Map(map) if map.version() > process.map.version() => process.map = map,
            ProcessEvent::Map(_) => {}
            ProcessEvent::HeartbeatReply(reply) => {
                if let Some(running) = &mut process.running {
                    running.wiring.reporter.handle_reply(reply);
                    if let Some(marks) = running.wiring.reporter.take_relayed_marks() {
                        running.node.handle_relayed_marks(marks);
                    }
                }
            }
            ProcessEvent::Load => return self.load(id),
            ProcessEvent::CrashWhileLoading => {
                let downtime = self.dice.up_to(300 / self.shape.pace);
                self.kill(id.node, Death::Exit, downtime);
                return Ok(());
            }
            ProcessEvent::WriteLog => return self.write_log(id),
            ProcessEvent::SyncLog if now < node.sickness.hung_syncs => {
                self.schedule(RETRY_DELAY, Event::Process(id, event));
                return Ok(());
            }
            ProcessEvent::SyncLog => return self.sync_log(id),
            ProcessEvent::StepCheckpointer => return self.step_checkpointer(id),
            ProcessEvent::StepIntake => return self.step_intake(id),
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
