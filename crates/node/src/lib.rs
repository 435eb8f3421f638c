//! One node's data path, free of I/O: requests in, replies out.
//!
//! A write's way: `requests` admits it; a `worker` evaluates it as a `task` on its table;
//! `proposals` logs the change; its reply waits in `waiters`; the replicator journals, sends and
//! commits the change; `answers` releases the reply. `upkeep` expires keys. The real node and the
//! simulator both drive this.

mod answers;
mod copy_table;
mod meter;
mod proposals;
mod refusal;
mod requests;
mod task;
mod upkeep;
mod waiters;
mod worker;

use std::sync::Arc;

use braidstream_cluster::Map;
use braidstream_log::{Offer, Store};
use braidstream_replication::{
    Admission, Checkpoint, Identity, Millis, PartitionId, Replicator, StoredCopy,
};
use braidstream_seats::port::Replies;
use braidstream_seats::table::{UnixMillis, digest_mark};

pub use copy_table::CopyTable;
pub use refusal::Refusal;
use requests::HeldRequests;
use task::{Results, Task};
use upkeep::Upkeep;
use waiters::Waiters;
pub use worker::Worker;

/// With this many requests at the workers, further ones are better left with the client port.
const MAX_REQUESTS_AT_WORKERS: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub replication: braidstream_replication::Settings,
    /// A request that its partition does not admit within this is refused.
    pub hold_limit: Millis,
    /// A request that no majority has confirmed within this is given up. Clients resend after 2 s.
    pub answer_limit: Millis,
    /// Every table is searched for overdue keys once in this time.
    pub expiry_interval: Millis,
    /// Tombstones are kept for one to two times this, and for as long as a copy is away.
    pub tombstone_age: Millis,
    /// Once the tables take this much, commands that would grow them are refused.
    pub memory_limit_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            replication: braidstream_replication::Settings::default(),
            hold_limit: 1_500,
            answer_limit: 1_750,
            expiry_interval: 1_000,
            tombstone_age: 30_000,
            memory_limit_bytes: u64::MAX,
        }
    }
}

/// The two clocks, read at the start of a turn. Each batch of requests brings a newer `unix`.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub monotonic: Millis,
    /// Decides only when keys expire.
    pub unix: UnixMillis,
}

/// Totals since the engine was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub writes: u64,
    pub reads: u64,
    pub expiries: u64,
}

/// A turn goes: [`begin_turn`](Self::begin_turn); maps, syncs and frames, through the `handle_*`
/// calls of the engine and of its [`replicator`](Self::replicator); [`answer`](Self::answer);
/// [`handle_requests`](Self::handle_requests); [`end_turn`](Self::end_turn). The host then sends
/// the [`replies`](Self::replies), and polls the replicator for frames and events.
pub struct Engine {
    pub replicator: Replicator<CopyTable>,
    pub replies: Replies,
    pub meter: meter::Meter,
    settings: Settings,
    clock: Clock,
    map: Map,
    /// `None` while the node is loading.
    store: Option<Store>,
    spare_batch: Vec<u8>,

    /// Never empty. Until the host adds its own, there is one that runs on the data thread.
    workers: Vec<Arc<Worker>>,
    has_worker_threads: bool,
    results: Results,
    held: HeldRequests,
    waiters: Waiters,
    timeouts_due: Millis,
    upkeep: Upkeep,
    identity: Identity,
    counters: Counters,
}

impl Engine {
    /// `map` must name this incarnation (rule F2).
    pub fn new(identity: Identity, settings: Settings, map: &Map, clock: Clock) -> Self {
        let mut engine = Self {
            replicator: Replicator::new(identity, settings.replication, clock.monotonic),
            replies: Replies::default(),
            meter: Default::default(),
            settings,
            clock,
            map: Map::default(),
            store: None,
            spare_batch: Vec::new(),
            workers: vec![Arc::new(Worker::new(Box::new(|| {})))],
            has_worker_threads: false,
            results: Results::default(),
            held: HeldRequests::default(),
            waiters: Waiters::new(identity.partitions),
            timeouts_due: clock.monotonic,
            upkeep: Upkeep::new(identity.partitions, clock.monotonic),
            identity,
            counters: Counters::default(),
        };
        engine.handle_map(map);
        engine
    }

    /// Adds a worker for the host to run, before the first turn. `on_results` is called, on any
    /// thread, when the worker has something for the next turn.
    pub fn add_worker(&mut self, on_results: impl Fn() + Send + Sync + 'static) -> Arc<Worker> {
        if !std::mem::replace(&mut self.has_worker_threads, true) {
            self.workers.clear();
        }
        Arc::clone(self.workers.push_mut(Arc::new(Worker::new(Box::new(on_results)))))
    }

    pub fn begin_turn(&mut self, clock: Clock) {
        self.clock = clock;
        self.replicator.handle_time(clock.monotonic);
    }

    /// Versions may be skipped, but never go backwards.
    pub fn handle_map(&mut self, map: &Map) {
        self.finish_tasks();
        let older = std::mem::replace(&mut self.map, map.clone());
        for (partition, entry) in map.changed_since(&older) {
            let is_new_term = entry.assignment.epoch != self.replicator.assignment(partition).epoch
                || entry.assignment.active.is_none();
            if is_new_term && self.replicator.is_active(partition) {
                // Nothing is evaluated again until these have committed or been rolled back.
                self.queue_task(partition, Task::DiscardPending, &[]);
            }
            self.replicator.assign(partition, &entry.assignment);
            self.waiters.watch(partition);
        }
    }

    pub fn handle_loaded(&mut self, copies: Vec<StoredCopy<CopyTable>>, store: Store) {
        self.replicator.handle_loaded(copies);
        self.store = Some(store);
    }

    /// Hands the turn's journal entries to the store, and the images that it wants.
    pub fn end_turn(&mut self) {
        self.do_upkeep();
        self.wake_workers();
        self.take_results();
        self.release_ready();
        let data_bytes = self.memory_bytes();
        let Some(store) = &mut self.store else { return };
        store.set_data_bytes(data_bytes);
        let spare = || std::mem::take(&mut self.spare_batch);
        if let Some((number, batch)) = self.replicator.poll_journal(spare) {
            self.meter.note_issued(number, self.clock.monotonic);
            self.spare_batch = store.append(batch, number);
        }
        while let Some(partition) = store.wanted_image() {
            let offer = match self.replicator.checkpoint(partition) {
                Checkpoint::Ready(image) => Offer::Image(Box::new(image)),
                Checkpoint::NoCopy => Offer::NoCopy,
                Checkpoint::Busy => Offer::Busy,
            };
            store.supply_image(partition, offer);
        }
    }

    /// When the next turn is due, if nothing else happens first.
    pub fn next_deadline(&self) -> Millis {
        let is_waiting = !self.waiters.is_empty() || !self.held.is_empty();
        let timeouts = if is_waiting { self.timeouts_due } else { Millis::MAX };
        let upkeep = if self.has_upkeep_due() { self.clock.monotonic + 1 } else { Millis::MAX };
        self.replicator.next_deadline().min(timeouts).min(upkeep)
    }

    /// Logs a mark at which every copy freezes its state for a digest, if this is the active.
    pub fn mark_for_digest(&mut self, partition: PartitionId, token: u64) -> bool {
        self.finish_tasks();
        let is_open = matches!(self.replicator.admission(partition), Admission::Open(_));
        if is_open {
            self.replicator.propose(partition, &digest_mark(token));
        }
        is_open
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    pub fn memory_bytes(&self) -> u64 {
        self.workers.iter().map(|worker| worker.memory_bytes() as u64).sum()
    }

    /// The keys in the partitions that are active here.
    pub fn active_keys(&self) -> u64 {
        let is_active = |partition| self.replicator.is_active(partition);
        self.workers.iter().map(|worker| worker.count_keys(is_active) as u64).sum()
    }

    /// Whether to pass more requests now. If not, a worker will call back.
    pub fn wants_requests(&self) -> bool {
        self.waiters.expected() < MAX_REQUESTS_AT_WORKERS
    }
}
