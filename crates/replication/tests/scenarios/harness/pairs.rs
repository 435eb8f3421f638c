//! A small state machine. The change `k=v` sets a key, and `k=` deletes it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{DiskQueue, Malformed, Millis, Seqno, Snapshot, State};

thread_local! {
    /// The time of this test's cluster.
    pub static NOW: Cell<Millis> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
pub struct Pairs {
    /// An empty value is a tombstone.
    items: BTreeMap<String, (Seqno, String)>,
    applied: Seqno,
    /// The last seqno that `apply` was given. A test can keep it when the state is deleted.
    pub last_change: Arc<AtomicU64>,
    purged: Seqno,
    pub refuses_chunks: bool,
    /// It acts as if the host kept its chunks, so only a checkpoint can be loaded afterwards.
    pub gives_receipts: bool,
    /// What it says that it takes.
    pub memory_bytes: u64,
    pub lacks_memory: bool,
    /// What it has set aside for a snapshot, until that is installed.
    pub reserved_bytes: u64,
    pub expanded_bytes: u64,
    pub expansion_limit: Option<u64>,
    pub postpones_snapshots: bool,
    /// The size that it was last told to expect of a snapshot.
    pub expected_bytes: u64,
    /// After a snapshot's end it has no room, until the test says so.
    pub is_slow_to_install: bool,
    pub is_installing: bool,
    /// How long its snapshots take to become ready, as if it were on another thread.
    pub freeze_time: Millis,
    /// How many bytes of records a stream may put on disk.
    pub disk_bytes: Option<usize>,
    /// How many times each new queue on disk is asked in vain for its first records.
    pub unready_reads: usize,
}

struct Queue {
    batches: VecDeque<Vec<u8>>,
    room: Option<usize>,
    unready_reads: usize,
}

impl DiskQueue for Queue {
    fn push(&mut self, bytes: &[u8]) {
        self.room = self.room.and_then(|room| room.checked_sub(bytes.len()));
        self.batches.extend(self.room.map(|_| bytes.to_vec()));
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let is_ready = self.unready_reads == 0;
        self.unready_reads = self.unready_reads.saturating_sub(1);
        self.batches.pop_front_if(|_| is_ready)
    }

    fn has_failed(&self) -> bool {
        self.room.is_none()
    }
}

impl Pairs {
    /// The live pairs in key order, as in `a=1 b=2`.
    pub fn text(&self) -> String {
        let live = self.items.iter().filter(|(_, (_, value))| !value.is_empty());
        live.map(|(key, (_, value))| format!("{key}={value}")).collect::<Vec<_>>().join(" ")
    }

    pub fn purge_tombstones(&mut self) {
        self.items.retain(|_, (_, value)| !value.is_empty());
        self.purged = self.applied;
    }

    fn put(&mut self, seqno: Seqno, change: &[u8]) -> Result<(), Malformed> {
        let (key, value) = split(change).ok_or(Malformed)?;
        self.items.insert(key.to_owned(), (seqno, value.to_owned()));
        self.applied = self.applied.max(seqno);
        Ok(())
    }
}

fn split(change: &[u8]) -> Option<(&str, &str)> {
    str::from_utf8(change).ok()?.split_once('=')
}

impl State for Pairs {
    type Snapshot = Frozen;

    fn is_valid_change(change: &[u8]) -> bool {
        split(change).is_some()
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        assert!(seqno > self.applied, "{seqno} is applied after {}", self.applied);
        self.put(seqno, change).unwrap();
        self.last_change.store(seqno, Relaxed);
    }

    fn disk_queue(&self) -> Option<Box<dyn DiskQueue>> {
        let (room, unready_reads) = (Some(self.disk_bytes?), self.unready_reads);
        Some(Box::new(Queue { batches: VecDeque::new(), room, unready_reads }))
    }

    fn snapshot(&self, since: Seqno) -> Frozen {
        let since = if since < self.purged { 0 } else { since };
        let newer = self.items.iter().filter(|(_, (seqno, _))| *seqno > since);
        let items = newer.map(|(key, (seqno, value))| (*seqno, format!("{key}={value}")));
        Frozen { since, ready_at: NOW.get() + self.freeze_time, items: items.collect() }
    }

    fn empty(&self) -> Self {
        Self { gives_receipts: self.gives_receipts, ..Self::default() }
    }

    fn receipt(&self, _: Seqno) -> Result<Option<Vec<u8>>, Malformed> {
        Ok(self.gives_receipts.then(Vec::new))
    }

    fn fork(&self) -> Self {
        self.clone()
    }

    fn replace(&mut self, new: Self, _: Seqno) -> Self {
        std::mem::replace(
            self,
            Self { is_installing: self.is_slow_to_install, reserved_bytes: 0, ..new },
        )
    }

    fn has_room(&self) -> bool {
        !self.is_installing
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    fn reserve(&mut self, bytes: u64, is_forced: bool) -> bool {
        let is_granted = is_forced || !self.lacks_memory;
        if is_granted {
            self.reserved_bytes = bytes;
        }
        is_granted
    }

    /// A value that starts with `!` is taken to be large.
    fn expanded_bytes(change: &[u8]) -> u64 {
        split(change).filter(|(_, value)| value.starts_with('!')).map_or(0, |_| 1_000)
    }

    fn has_room_to_expand(&self, _: u64) -> bool {
        self.expansion_limit.is_none_or(|limit| self.expanded_bytes < limit)
    }

    fn note_expanded(&mut self, bytes: u64) {
        self.expanded_bytes += bytes;
    }

    fn postpones_snapshot(&self, _: u64) -> bool {
        self.postpones_snapshots
    }

    fn expect_chunks(&mut self, bytes: u64) {
        self.expected_bytes = bytes;
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        if self.refuses_chunks {
            return Err(Malformed);
        }
        let mut reader = Reader(chunk);
        if reader.is_empty() { Ok(()) } else { self.put(reader.varint()?, reader.rest()) }
    }
}

/// One item to a chunk, so that a snapshot of a few items takes many steps.
pub struct Frozen {
    since: Seqno,
    ready_at: Millis,
    items: Vec<(Seqno, String)>,
}

impl Snapshot for Frozen {
    fn is_ready(&mut self) -> bool {
        NOW.get() >= self.ready_at
    }

    fn since(&self) -> Seqno {
        self.since
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        if let Some((seqno, change)) = self.items.pop() {
            put_varint(out, seqno);
            out.extend_from_slice(change.as_bytes());
        }
        !self.items.is_empty()
    }
}
