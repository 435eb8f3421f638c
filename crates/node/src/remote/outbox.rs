//! Batches the link thread's tasks for the shards, and counts how far behind each table is (rule I2).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use braidstream_log::Inlet;
use braidstream_replication::{Identity, Millis, NodeId, PartitionId};
use parking_lot::Mutex;

use super::expansion::{Expansions, Work};
use crate::disk_queue::QueueFiles;
use crate::messages::{Gate, Generation, Order, Pressure, StaleReads, Task, Tasks, of_like_size};
use crate::sizes::Sizes;
use crate::time::Round;
use crate::{Settings, Table, shard_of};

/// Changes to apply leave early once there are this many bytes of them.
const FULL_BATCH_BYTES: usize = 256 << 10;

/// The tasks that have yet to leave for the shards, and how far behind those are. Only the node's
/// thread takes the lock. It is there because a [`State`] is given no context.
pub(crate) struct ShardOutbox<T: Table> {
    pub(super) settings: Settings,
    shards: Vec<ShardQueue<T>>,
    pub(super) tables: Vec<Backlog>,
    pub sizes: Sizes,
    /// No snapshot may begin to arrive.
    pub holds_snapshots: bool,
    /// The catch-ups that have had to wait for that.
    pub held_catch_ups: BTreeSet<PartitionId>,
    expansions: Expansions,
    /// `None` while the node is loading.
    pub inlet: Option<Inlet>,
    pub queue_files: Arc<QueueFiles>,
    /// The part of the shards' time that requests have lately taken.
    pub request_load: f64,
    pressure: Pressure,
    /// A durable table's work waits here for the journal. A table that a crash left ahead of the
    /// journal could not be told from a wrong one.
    unsynced: VecDeque<Unsynced<T>>,
    /// The same on all of a cluster's nodes.
    pub(super) image_seed: u64,
}

struct Unsynced<T: Table> {
    /// The journal batch that it waits for, from the end of its step.
    batch: Option<u64>,
    partition: PartitionId,
    order: Order<T>,
    bytes: Vec<u8>,
    /// The partition's count of gates when it was queued.
    gates: u32,
}

pub(crate) type SharedOutbox<T> = Arc<Mutex<ShardOutbox<T>>>;

struct ShardQueue<T: Table> {
    open: Tasks<T>,
    /// When `open` must leave, once a step has found it waiting.
    due: Option<Millis>,
    weight_queued: u64,
    weight_done: u64,
    stuck: Vec<PartitionId>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    weight_queued: u64,
    weight_done: u64,
    pub(super) generation: Generation,
    /// Of that generation.
    pub(super) unconfirmed_chunks: u32,
    pub(super) has_successor: bool,
    /// Successors that the shard has yet to install, which takes long if chunks wait in a file.
    pub(super) installs: u32,
    gates: u32,
}

impl<T: Table> ShardOutbox<T> {
    pub fn new(identity: Identity, settings: Settings) -> SharedOutbox<T> {
        let Identity { cluster, partitions, .. } = identity;
        let image_seed = (cluster ^ cluster >> 64) as u64;
        let queue = |_| ShardQueue {
            open: Tasks::default(),
            due: None,
            weight_queued: 0,
            weight_done: 0,
            stuck: Vec::new(),
        };
        let shards = (0..settings.shards).map(queue).collect();
        let tables = vec![Backlog::default(); partitions];
        let (pressure, unsynced) = Default::default();
        let sizes = Sizes::new(partitions, &settings);
        Arc::new(Mutex::new(Self {
            settings,
            shards,
            tables,
            sizes,
            holds_snapshots: false,
            held_catch_ups: BTreeSet::new(),
            expansions: Expansions::new(partitions, settings.backlog_bytes),
            inlet: None,
            request_load: 0.0,
            queue_files: QueueFiles::new(settings.replication.retained_bytes),
            pressure,
            unsynced,
            image_seed,
        }))
    }

    #[inline]
    pub fn queue(&mut self, partition: PartitionId, order: Order<T>, bytes: &[u8]) {
        if let Order::Work(task) = &order {
            let shard = &mut self.shards[shard_of(partition, self.settings.shards)];
            shard.weight_queued += task.weight(bytes.len());
            self.tables[usize::from(partition)].weight_queued += task.weight(bytes.len());
            if T::IS_DURABLE {
                return self.push_after_sync(partition, order, bytes);
            }
        }
        self.push(partition, order, bytes);
    }

    /// What a gate lets in must follow the work before it. What it keeps out need not, so that a
    /// hung disk does not keep a durable table's clients from being answered (rules H2 and H3).
    pub fn set_gate(&mut self, partition: PartitionId, gate: Gate, ends_tenure: bool) {
        if !T::IS_DURABLE {
            return self.push(partition, Order::Gate { gate, ends_tenure }, &[]);
        }
        let gates = &mut self.tables[usize::from(partition)].gates;
        *gates = gates.wrapping_add(1);
        if gate.tenure().is_none() {
            let stale_reads = match gate.stale_reads {
                StaleReads::Serve => StaleReads::LikeOthers,
                other => other,
            };
            self.push(
                partition,
                Order::Gate { gate: Gate { stale_reads, ..gate }, ends_tenure },
                &[],
            );
        }
        self.push_after_sync(partition, Order::Gate { gate, ends_tenure: false }, &[]);
    }

    fn push_after_sync(&mut self, partition: PartitionId, order: Order<T>, bytes: &[u8]) {
        let (bytes, gates) = (bytes.to_vec(), self.tables[usize::from(partition)].gates);
        self.unsynced.push_back(Unsynced { batch: None, partition, order, bytes, gates });
    }

    /// Call it at the end of each step, with the journal's latest batches.
    pub fn release_synced(&mut self, issued: u64, synced: u64) {
        let new = self.unsynced.iter_mut().rev().take_while(|it| it.batch.is_none());
        new.for_each(|it| it.batch = Some(issued));
        while let Some(Unsynced { partition, order, bytes, gates, .. }) =
            self.unsynced.pop_front_if(|it| it.batch <= Some(synced))
        {
            let is_superseded = matches!(order, Order::Gate { .. })
                && gates != self.tables[usize::from(partition)].gates;
            if !is_superseded {
                self.push(partition, order, &bytes);
            }
        }
    }

    #[inline]
    fn push(&mut self, partition: PartitionId, order: Order<T>, bytes: &[u8]) {
        let shard = &mut self.shards[shard_of(partition, self.settings.shards)];
        let (start, tasks) = (shard.open.bytes.len(), &mut shard.open);
        tasks.is_urgent |= !matches!(order, Order::Work(Task::Apply(_) | Task::Forget { .. }));
        tasks.bytes.extend_from_slice(bytes);
        tasks.orders.push((partition, order, start..tasks.bytes.len()));
    }

    pub fn queue_task(&mut self, partition: PartitionId, task: Task<T>) {
        self.queue(partition, Order::Work(task), &[]);
    }

    pub fn ping(&mut self, shard: usize) {
        let tasks = &mut self.shards[shard].open;
        (tasks.is_ping, tasks.is_urgent) = (true, true);
    }

    /// Has the shard look at the time again.
    pub fn wake(&mut self, shard: usize) {
        self.shards[shard].open.is_urgent = true;
    }

    pub fn pass_answer(&mut self, shard: usize, peer: NodeId, round: Round) {
        self.shards[shard].open.answers.push((peer, round));
        self.wake(shard);
    }

    pub fn set_pressure(&mut self, pressure: Pressure) {
        if std::mem::replace(&mut self.pressure, pressure) != pressure {
            self.shards.iter_mut().for_each(|shard| shard.open.is_urgent = true);
        }
    }

    /// Takes the shard's tasks, if it is time for them to leave.
    pub fn take_due(&mut self, shard: usize, now: Millis) -> Option<Tasks<T>> {
        let ShardQueue { open, due, .. } = &mut self.shards[shard];
        let is_due = open.is_urgent
            || open.bytes.len() >= FULL_BATCH_BYTES
            || (!open.orders.is_empty()
                && now >= *due.get_or_insert(now + self.settings.apply_delay));
        is_due.then(|| {
            let orders = of_like_size(&open.orders);
            let bytes = Vec::with_capacity((2 * open.bytes.len()).min(FULL_BATCH_BYTES));
            (*due, open.pressure) = (None, self.pressure);
            std::mem::replace(open, Tasks { orders, bytes, ..Tasks::default() })
        })
    }

    pub fn next_deadline(&self) -> Millis {
        let due = |shard: &ShardQueue<T>| if shard.open.is_urgent { Some(0) } else { shard.due };
        self.shards.iter().filter_map(due).min().unwrap_or(Millis::MAX)
    }

    /// The weight of the tasks that are not done. Stuck tables are left out: waiting would not help
    /// them, each has a bound of its own, and there are no more of them than threads.
    pub fn backlog(&self) -> u64 {
        let of_shard = |shard: &ShardQueue<T>| {
            let stuck = shard.stuck.iter().map(|&partition| &self.tables[usize::from(partition)]);
            let stuck = stuck.map(|table| table.weight_queued - table.weight_done).sum();
            (shard.weight_queued - shard.weight_done).saturating_sub(stuck)
        };
        self.shards.iter().map(of_shard).sum()
    }

    pub(super) fn has_room(&mut self, partition: PartitionId, incoming_bytes: u64) -> bool {
        let table = &self.tables[usize::from(partition)];
        let is_held =
            self.holds_snapshots && !table.has_successor && self.sizes.awaits_snapshot(partition);
        self.held_catch_ups.extend(is_held.then_some(partition));
        table.installs == 0
            && !is_held
            && table.weight_queued - table.weight_done + incoming_bytes
                < self.settings.table_backlog_bytes
    }

    /// Withholding credit stops other changes soon enough, but not those that expand.
    pub(super) fn admit_expansion(&mut self, partition: PartitionId, bytes: u64) -> bool {
        let work = self.work();
        self.expansions.admit(partition, bytes, work)
    }

    /// The next partition that has waited to expand, and now may.
    pub fn call_next_expansion(&mut self, is_overrun: bool) -> Option<PartitionId> {
        let work = self.work();
        self.expansions.call_next(work, is_overrun)
    }

    /// The partitions whose streams wait for the node's sake, and not for their own tables.
    pub fn held_back(&self) -> impl Iterator<Item = PartitionId> {
        self.expansions.waiting().chain(self.held_catch_ups.iter().copied())
    }

    fn work(&self) -> Work {
        Work { backlog: self.backlog(), done: self.shards.iter().map(|it| it.weight_done).sum() }
    }

    pub fn note_stuck(&mut self, shard: usize, partitions: Vec<PartitionId>) {
        self.shards[shard].stuck = partitions;
    }

    pub fn note_shard_done(&mut self, shard: usize, weight: u64) {
        self.shards[shard].weight_done = weight;
    }

    pub fn note_table_done(&mut self, partition: PartitionId, weight: u64) {
        self.tables[usize::from(partition)].weight_done = weight;
    }

    pub fn note_installed(&mut self, partition: PartitionId) {
        self.tables[usize::from(partition)].installs -= 1;
        self.sizes.note_installed(partition);
    }

    /// Returns whether the chunk belongs to the snapshot that is arriving now.
    pub fn note_absorbed(&mut self, partition: PartitionId, generation: Generation) -> bool {
        let table = &mut self.tables[usize::from(partition)];
        let is_current = table.has_successor && table.generation == generation;
        table.unconfirmed_chunks -= u32::from(is_current);
        is_current
    }
}
