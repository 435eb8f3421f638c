//! The replicator's view of a table that a shard owns. Every call only queues a task (rule I1).

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_log::run::{Entry, is_transfer};
use braidstream_log::{Incoming, Inlet};
use braidstream_replication::wire::Record;
use braidstream_replication::{
    Changes, DiskQueue, Identity, Malformed, Millis, PartitionId, Seqno, Snapshot, State,
};
use parking_lot::Mutex;

use crate::disk_queue::RemoteQueue;
use crate::frozen::Frozen;
use crate::messages::{
    Gate, Generation, Order, Pressure, Purpose, StaleReads, Task, Tasks, weight,
};
use crate::panics::contain;
use crate::run_snapshot::RunPolicy;
use crate::sizes::Sizes;
use crate::{Settings, Table, shard_of};

/// Changes to apply leave early once there are this many bytes of them.
const FULL_BATCH_BYTES: usize = 256 << 10;

/// The tasks that have yet to leave for the shards, and how far behind those are. Only the node's
/// thread takes the lock. It is there because a [`State`] is given no context.
pub(crate) struct ShardOutbox<T: Table> {
    settings: Settings,
    shards: Vec<ShardQueue<T>>,
    tables: Vec<Backlog>,
    pub sizes: Sizes,
    /// No snapshot may begin to arrive.
    pub holds_snapshots: bool,
    /// `None` while the node is loading.
    pub inlet: Option<Inlet>,
    /// What the store last said, and what records in spools may take of that.
    pub disk_room: u64,
    pub spooled_bytes: u64,
    pressure: Pressure,
    /// A durable table's work waits here for the journal. A table that a crash left ahead of the
    /// journal could not be told from a wrong one.
    unsynced: VecDeque<Unsynced<T>>,
    /// The same on all of a cluster's nodes.
    image_seed: u64,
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
struct Backlog {
    weight_queued: u64,
    weight_done: u64,
    generation: Generation,
    /// Of that generation.
    unconfirmed_chunks: u32,
    has_successor: bool,
    /// Successors that the shard has yet to install, which takes long if chunks wait in a file.
    installs: u32,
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
            inlet: None,
            disk_room: 0,
            spooled_bytes: 0,
            pressure,
            unsynced,
            image_seed,
        }))
    }

    #[inline]
    pub fn queue(&mut self, partition: PartitionId, order: Order<T>, bytes: &[u8]) {
        if let Order::Work(_) = order {
            let shard = &mut self.shards[shard_of(partition, self.settings.shards)];
            shard.weight_queued += weight(bytes.len());
            self.tables[usize::from(partition)].weight_queued += weight(bytes.len());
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
            let orders = Vec::with_capacity(open.orders.len());
            let bytes = Vec::with_capacity(open.bytes.len().min(FULL_BATCH_BYTES));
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

    fn has_room(&self, partition: PartitionId, incoming_bytes: u64) -> bool {
        let table = &self.tables[usize::from(partition)];
        let is_held =
            self.holds_snapshots && !table.has_successor && self.sizes.awaits_snapshot(partition);
        table.installs == 0
            && !is_held
            && table.weight_queued - table.weight_done + incoming_bytes
                < self.settings.table_backlog_bytes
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

/// Stands for a table in the replicator. `Default` stands for one that is not loaded yet.
pub struct RemoteTable<T: Table> {
    outbox: Option<SharedOutbox<T>>,
    partition: PartitionId,
    /// `Some` if this stands for the table's successor.
    generation: Option<Generation>,
    absorbed: Absorbed,
    /// It had room after its last changes, and no snapshot has been offered or installed since.
    /// This spares each record that arrives the outbox's lock, and a cache miss behind it.
    is_known_to_have_room: bool,
}

/// What a successor has been given.
#[derive(Default)]
enum Absorbed {
    #[default]
    Nothing,
    Items,
    Run(Box<Incoming>),
}

impl<T: Table> Default for RemoteTable<T> {
    fn default() -> Self {
        Self {
            outbox: None,
            partition: 0,
            generation: None,
            absorbed: Absorbed::Nothing,
            is_known_to_have_room: false,
        }
    }
}

impl<T: Table> RemoteTable<T> {
    pub(crate) fn new(outbox: &SharedOutbox<T>, partition: PartitionId) -> Self {
        Self {
            outbox: Some(Arc::clone(outbox)),
            partition,
            generation: None,
            absorbed: Absorbed::Nothing,
            is_known_to_have_room: false,
        }
    }

    #[inline]
    fn outbox(&self) -> &SharedOutbox<T> {
        self.outbox.as_ref().expect("a loading replicator uses no state")
    }

    fn backlog(&self) -> Backlog {
        self.outbox().lock().tables[usize::from(self.partition)]
    }

    fn begin_successor(&self, is_partial: bool) -> Self {
        let mut outbox = self.outbox().lock();
        outbox.queue_task(self.partition, Task::BeginSuccessor { is_partial });
        let table = &mut outbox.tables[usize::from(self.partition)];
        table.generation = table.generation.wrapping_add(1);
        (table.unconfirmed_chunks, table.has_successor) = (0, true);
        Self {
            outbox: self.outbox.clone(),
            partition: self.partition,
            generation: Some(table.generation),
            absorbed: Absorbed::Nothing,
            is_known_to_have_room: false,
        }
    }

    /// Tells the shard what becomes of the successor that this stands for, if it is the latest.
    fn end_successor(&mut self, task: Task<T>) {
        let Some(generation) = self.generation.take() else { return };
        let mut outbox = self.outbox().lock();
        let table = &mut outbox.tables[usize::from(self.partition)];
        if table.generation == generation {
            table.has_successor = false;
            table.installs += u32::from(matches!(task, Task::Install(_)));
            outbox.queue_task(self.partition, task);
        }
    }

    fn freeze_for_stream(&self, since: Seqno, purpose: Purpose) -> RemoteSnapshot<T> {
        let frozen = self.freeze(true, |into| Task::Freeze { since, purpose, into });
        let reader = ChunkReader { outbox: self.outbox().clone(), partition: self.partition };
        RemoteSnapshot { frozen, reader: Some(reader), has_failed: false }
    }

    /// Of the chunks of a run, which the store has yet to check and write.
    #[inline]
    fn incoming_bytes(&self) -> u64 {
        if let Absorbed::Run(incoming) = &self.absorbed {
            incoming.queued_bytes() as u64
        } else {
            0
        }
    }

    fn freeze(&self, is_for_stream: bool, task: impl FnOnce(Frozen) -> Task<T>) -> Frozen {
        let frozen = Frozen::new(is_for_stream);
        self.outbox().lock().queue_task(self.partition, task(frozen.clone()));
        frozen
    }
}

impl<T: Table> Drop for RemoteTable<T> {
    fn drop(&mut self) {
        self.end_successor(Task::DropSuccessor);
    }
}

impl<T: Table> State for RemoteTable<T> {
    type Snapshot = RemoteSnapshot<T>;
    const IS_DURABLE: bool = T::IS_DURABLE;

    #[inline]
    fn is_valid_change(change: &[u8]) -> bool {
        contain(|| T::is_valid_change(change)).unwrap_or(false)
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        let mut records = Vec::new();
        Record::Prepare(change).put(&mut records);
        self.apply_all(Changes { after: seqno - 1, records: &records });
    }

    /// One copy of bytes that this thread does not look into (rule P1).
    fn apply_all(&mut self, Changes { after, records }: Changes) {
        self.is_known_to_have_room = {
            let mut outbox = self.outbox().lock();
            outbox.queue(self.partition, Order::Work(Task::Apply(after)), records);
            outbox.has_room(self.partition, 0) && outbox.sizes.reserved == 0
        };
    }

    fn snapshot(&self, since: Seqno) -> RemoteSnapshot<T> {
        self.freeze_for_stream(since, Purpose::Observer)
    }

    fn snapshot_for_copy(&self, since: Seqno) -> RemoteSnapshot<T> {
        let policy = RunPolicy::new(&self.outbox().lock().settings);
        self.freeze_for_stream(since, Purpose::Copy(Box::new(policy)))
    }

    fn disk_queue(&self) -> Option<Box<dyn DiskQueue>> {
        let retained_bytes = self.outbox().lock().settings.replication.retained_bytes;
        Some(Box::new(RemoteQueue::new(self.outbox(), self.partition, retained_bytes)))
    }

    fn image(&self, since: Seqno, seqno: Seqno) -> RemoteSnapshot<T> {
        let purpose = Purpose::Checkpoint(self.outbox().lock().image_seed);
        let frozen = self.freeze(false, |into| match T::IS_DURABLE {
            true => Task::Sync { seqno, then: into },
            false => Task::Freeze { since, purpose, into },
        });
        RemoteSnapshot { frozen, reader: None, has_failed: false }
    }

    fn fork(&self) -> Self {
        self.begin_successor(true)
    }

    fn empty(&self) -> Self {
        self.begin_successor(false)
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let generation = self.generation.expect("snapshots arrive in successors");
        let outbox = Arc::clone(self.outbox());
        let mut outbox = outbox.lock();
        match (&self.absorbed, Self::keeps_chunk(chunk)) {
            (Absorbed::Nothing | Absorbed::Items, false) => {
                self.absorbed = Absorbed::Items;
                outbox.tables[usize::from(self.partition)].unconfirmed_chunks += 1;
                outbox.queue(self.partition, Order::Work(Task::Absorb(generation)), chunk);
            }
            (Absorbed::Nothing, true) => {
                let is_valid = |entry: Entry| contain(|| T::is_valid_entry(entry)).unwrap_or(false);
                let inlet = outbox.inlet.as_ref().expect("the node has loaded");
                let incoming = inlet.begin(self.partition, outbox.image_seed, is_valid);
                incoming.push(chunk);
                self.absorbed = Absorbed::Run(Box::new(incoming));
            }
            (Absorbed::Run(incoming), true) => incoming.push(chunk),
            _ => return Err(Malformed),
        }
        Ok(())
    }

    fn keeps_chunk(chunk: &[u8]) -> bool {
        is_transfer(chunk) && T::READS_RUNS
    }

    fn receipt(&self, seqno: Seqno) -> Result<Option<Vec<u8>>, Malformed> {
        let Absorbed::Run(incoming) = &self.absorbed else { return Ok(None) };
        incoming.receipt(seqno).map(Some).ok_or(Malformed)
    }

    fn replace(&mut self, mut new: Self, seqno: Seqno) -> Self {
        if let Absorbed::Run(incoming) = std::mem::take(&mut new.absorbed) {
            self.outbox().lock().queue_task(self.partition, Task::AbsorbStack(incoming.install()));
        }
        new.end_successor(Task::Install(seqno));
        self.is_known_to_have_room = false;
        new
    }

    #[inline]
    fn has_room(&self) -> bool {
        self.is_known_to_have_room
            || self.outbox().lock().has_room(self.partition, self.incoming_bytes())
    }

    fn memory_bytes(&self) -> u64 {
        self.outbox().lock().sizes.present(self.partition)
    }

    fn reserve(&mut self, bytes: u64, is_forced: bool) -> bool {
        self.is_known_to_have_room = false;
        self.outbox().lock().sizes.reserve(self.partition, bytes, is_forced)
    }

    fn has_absorbed(&self) -> bool {
        self.backlog().unconfirmed_chunks == 0 && self.incoming_bytes() == 0
    }
}

/// A stream's snapshot is encoded by the shard. A checkpoint's is encoded by whoever writes it.
pub struct RemoteSnapshot<T: Table> {
    frozen: Frozen,
    reader: Option<ChunkReader<T>>,
    has_failed: bool,
}

struct ChunkReader<T: Table> {
    outbox: SharedOutbox<T>,
    partition: PartitionId,
}

impl<T: Table> Snapshot for RemoteSnapshot<T> {
    fn is_ready(&mut self) -> bool {
        let Some(reader) = &mut self.reader else { return self.frozen.since().is_some() };
        while self.frozen.wants_read() {
            reader.outbox.lock().queue_task(reader.partition, Task::ReadChunk(self.frozen.clone()));
        }
        self.frozen.has_chunk()
    }

    fn since(&self) -> Seqno {
        self.frozen.since().expect("it is ready")
    }

    fn whole_bytes(&self) -> Option<u64> {
        self.frozen.whole_bytes()
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        if self.reader.is_none() {
            let read = contain(|| self.frozen.encode_chunk(out)).unwrap_or(Ok(None));
            let has_more = read.expect("cannot read an image");
            self.has_failed = has_more.is_none();
            return has_more.unwrap_or(false);
        }
        let (chunk, has_more) = self.frozen.take_chunk().expect("it is ready");
        out.extend_from_slice(&chunk);
        has_more
    }

    fn has_failed(&self) -> bool {
        self.has_failed
    }
}

impl<T: Table> Drop for RemoteSnapshot<T> {
    fn drop(&mut self) {
        if let Some(reader) = &self.reader {
            reader.outbox.lock().queue_task(reader.partition, Task::Release(self.frozen.clone()));
        }
    }
}
