//! Turns the replicator's calls on a [`State`] and its snapshots into tasks for the table's shard.

use std::sync::Arc;

use braidstream_log::Incoming;
use braidstream_log::run::{Entry, is_transfer};
use braidstream_replication::wire::Record;
use braidstream_replication::{
    Changes, DiskQueue, Malformed, PartitionId, Seqno, Snapshot, State, Urgency,
};

use super::outbox::{Backlog, SharedOutbox};
use super::pace::cores_for_snapshots;
use crate::Table;
use crate::disk_queue::RemoteQueue;
use crate::frozen::Frozen;
use crate::messages::{Generation, Order, Purpose, Task};
use crate::panics::contain;
use crate::run_snapshot::{Mend, RunPolicy};

/// A task for less would only keep a table from joining the changes around it.
const MIN_EXPANDED_BYTES: u64 = 64 << 10;
/// The size is a peer's claim.
const MAX_EXPANDED_BYTES: u64 = 1 << 30;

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
    /// What its changes have expanded to, and its backlog does not show yet.
    expanded_bytes: u64,
}

/// What a successor has been given.
#[derive(Default)]
enum Absorbed {
    #[default]
    Nothing,
    /// Chunks of this size together.
    Items(u64),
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
            expanded_bytes: 0,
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
            expanded_bytes: 0,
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
            expanded_bytes: 0,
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

    pub(crate) fn mended(&self, mend: Mend) -> RemoteSnapshot<T> {
        self.freeze_for_stream(0, Purpose::Mend(Box::new(mend)))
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

    fn put_change_for_observer(change: &[u8], out: &mut Vec<u8>) {
        T::put_change_for_observer(change, out);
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
        Some(Box::new(RemoteQueue::new(self.outbox(), self.partition)))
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
            (Absorbed::Nothing | Absorbed::Items(_), false) => {
                let before = if let Absorbed::Items(bytes) = self.absorbed { bytes } else { 0 };
                self.absorbed = Absorbed::Items(before + chunk.len() as u64);
                outbox.sizes.note_arrived(self.partition, before + chunk.len() as u64);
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

    #[inline]
    fn expanded_bytes(change: &[u8]) -> u64 {
        contain(|| T::expanded_bytes(change)).unwrap_or(0)
    }

    fn has_room_to_expand(&self, bytes: u64) -> bool {
        self.outbox().lock().admit_expansion(self.partition, bytes)
    }

    fn note_expanded(&mut self, bytes: u64) {
        self.expanded_bytes += bytes.min(MAX_EXPANDED_BYTES);
        if self.expanded_bytes >= MIN_EXPANDED_BYTES {
            let task = Task::Expanded(std::mem::take(&mut self.expanded_bytes));
            self.outbox().lock().queue_task(self.partition, task);
            self.is_known_to_have_room = false;
        }
    }

    fn memory_bytes(&self) -> u64 {
        self.outbox().lock().sizes.present(self.partition)
    }

    fn postpones_snapshot(&self, bytes: u64) -> bool {
        T::READS_RUNS && self.outbox().lock().sizes.is_crowded_out(self.partition, bytes)
    }

    fn reserve(&mut self, bytes: u64, is_forced: bool) -> bool {
        self.is_known_to_have_room = false;
        self.outbox().lock().sizes.reserve(self.partition, bytes, is_forced)
    }

    fn expect_chunks(&mut self, bytes: u64) {
        self.outbox().lock().sizes.expect(self.partition, bytes);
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

    fn set_urgency(&mut self, urgency: Urgency) {
        let Some(reader) = &self.reader else { return };
        self.frozen.set_cores(cores_for_snapshots(urgency, reader.outbox.lock().request_load));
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
        self.has_failed || (self.reader.is_none() && self.frozen.is_abandoned())
    }
}

impl<T: Table> Drop for RemoteSnapshot<T> {
    fn drop(&mut self) {
        if let Some(reader) = &self.reader {
            reader.outbox.lock().queue_task(reader.partition, Task::Release(self.frozen.clone()));
        }
    }
}
