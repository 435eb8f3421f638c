//! Records that wait on disk for a copy that is behind or away. The link thread pushes and pops them,
//! and the threads that may wait for the disk move them to and from files (rule I1).
//!
//! A node's absence gives thousands of partitions a queue, so they all share the files.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use braidstream_replication::{DiskQueue, PartitionId};
use parking_lot::Mutex;

use crate::messages::Task;
use crate::remote::SharedOutbox;
use crate::spool::{SharedFile, SpooledChunk};
use crate::{Spools, Table};

/// A queue fails once the disk is behind by this many times the records that memory retains...
const MAX_UNWRITTEN_PER_RETAINED: u64 = 3;
/// ...and all of them once their files take this many times as much.
const MAX_SPOOLED_PER_RETAINED: u64 = 256;
/// The fraction of those records that a queue reads ahead, at most.
const RETAINED_PER_READ_AHEAD: u64 = 32;

/// What all of a node's queues share.
pub(crate) struct QueueFiles {
    retained_bytes: u64,
    /// What the store last said that the disk has left.
    disk_room: AtomicU64,
    file_bytes: Arc<AtomicU64>,
    unwritten_bytes: AtomicU64,
    /// It takes batches until it is `retained_bytes` long.
    newest: Mutex<Weak<SharedFile>>,
}

pub(crate) struct RemoteQueue<T: Table> {
    outbox: SharedOutbox<T>,
    partition: PartitionId,
    shared: Arc<SpooledQueue>,
}

pub(crate) struct SpooledQueue {
    files: Arc<QueueFiles>,
    /// Never locked across disk I/O.
    state: Mutex<State>,
    /// What is between `ready` and `unwritten`.
    written: Mutex<VecDeque<SpooledChunk>>,
}

#[derive(Default)]
struct State {
    ready: Batches,
    unwritten: Batches,
    /// It grows with what is taken, so a queue that nobody reads keeps nothing in memory.
    read_ahead_bytes: u64,
    has_worker: bool,
    has_failed: bool,
}

#[derive(Default)]
struct Batches {
    queue: VecDeque<Vec<u8>>,
    bytes: u64,
}

impl Batches {
    fn push(&mut self, batch: Vec<u8>) {
        self.bytes += batch.len() as u64;
        self.queue.push_back(batch);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        self.queue.pop_front().inspect(|batch| self.bytes -= batch.len() as u64)
    }
}

impl QueueFiles {
    pub fn new(retained_bytes: usize) -> Arc<Self> {
        let (disk_room, file_bytes, unwritten_bytes, newest) = Default::default();
        let retained_bytes = retained_bytes as u64;
        Arc::new(Self { retained_bytes, disk_room, file_bytes, unwritten_bytes, newest })
    }

    pub fn set_disk_room(&self, bytes: u64) {
        self.disk_room.store(bytes, Relaxed);
    }

    fn is_full(&self) -> bool {
        let room = self.disk_room.load(Relaxed).min(MAX_SPOOLED_PER_RETAINED * self.retained_bytes);
        self.file_bytes.load(Relaxed) + self.unwritten_bytes.load(Relaxed) > room
    }

    fn write(&self, batch: &[u8], spools: &Spools) -> io::Result<SpooledChunk> {
        let mut newest = self.newest.lock();
        let file = match newest.upgrade().filter(|file| file.bytes() < self.retained_bytes) {
            Some(file) => file,
            None => spools.create_shared(Arc::clone(&self.file_bytes))?,
        };
        *newest = Arc::downgrade(&file);
        file.append(batch)
    }
}

impl<T: Table> RemoteQueue<T> {
    pub fn new(outbox: &SharedOutbox<T>, partition: PartitionId) -> Self {
        let (files, (state, written)) =
            (Arc::clone(&outbox.lock().queue_files), Default::default());
        let shared = Arc::new(SpooledQueue { files, state, written });
        Self { outbox: Arc::clone(outbox), partition, shared }
    }

    fn ask_for_worker(&self) {
        if !std::mem::replace(&mut self.shared.state.lock().has_worker, true) {
            self.outbox.lock().queue_task(self.partition, Task::Spool(Arc::clone(&self.shared)));
        }
    }
}

impl<T: Table> DiskQueue for RemoteQueue<T> {
    fn push(&mut self, bytes: &[u8]) {
        let (files, mut state) = (&self.shared.files, self.shared.state.lock());
        let max_unwritten = MAX_UNWRITTEN_PER_RETAINED * files.retained_bytes;
        state.has_failed |= files.is_full() || files.unwritten_bytes.load(Relaxed) > max_unwritten;
        if !state.has_failed {
            files.unwritten_bytes.fetch_add(bytes.len() as u64, Relaxed);
            state.unwritten.push(bytes.to_vec());
        }
        drop(state);
        self.ask_for_worker();
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let mut state = self.shared.state.lock();
        let (batch, before) = (state.ready.pop(), state.read_ahead_bytes);
        let most = self.shared.files.retained_bytes / RETAINED_PER_READ_AHEAD;
        let taken = batch.as_ref().map_or(0, |batch| batch.len() as u64);
        state.read_ahead_bytes = (before + taken).max(most / 8).min(most).max(1);
        let is_running_out = taken > 0 && state.ready.bytes <= state.read_ahead_bytes / 2;
        drop(state);
        if is_running_out || before == 0 {
            self.ask_for_worker();
        }
        batch
    }

    fn has_failed(&self) -> bool {
        self.shared.state.lock().has_failed || self.shared.files.is_full()
    }
}

impl<T: Table> Drop for RemoteQueue<T> {
    /// Closing a large file takes long, so a worker does that too.
    fn drop(&mut self) {
        self.shared.state.lock().has_failed = true;
        self.ask_for_worker();
    }
}

impl SpooledQueue {
    /// Reads ahead, and writes out the rest. Returns whether its stream should look again.
    pub fn work(&self, spools: &Spools) -> bool {
        let mut written = self.written.lock();
        loop {
            match self.step(&mut written, spools) {
                Ok(true) => {}
                Ok(false) => return self.state.lock().ready.bytes > 0,
                Err(_) => self.state.lock().has_failed = true,
            }
        }
    }

    /// Returns whether there was work.
    fn step(&self, written: &mut VecDeque<SpooledChunk>, spools: &Spools) -> io::Result<bool> {
        let mut state = self.state.lock();
        let wants_more = state.ready.bytes < state.read_ahead_bytes;
        if state.has_failed {
            let unwritten = std::mem::take(&mut state.unwritten);
            self.files.unwritten_bytes.fetch_sub(unwritten.bytes, Relaxed);
            drop((state, unwritten, std::mem::take(written)));
            return Ok(false);
        } else if let Some(chunk) = written.pop_front_if(|_| wants_more) {
            drop(state);
            let mut batch = Vec::new();
            chunk.read(&mut batch)?;
            self.state.lock().ready.push(batch);
            return Ok(true);
        }
        let Some(batch) = state.unwritten.pop() else {
            state.has_worker = false;
            return Ok(false);
        };
        self.files.unwritten_bytes.fetch_sub(batch.len() as u64, Relaxed);
        if wants_more {
            state.ready.push(batch);
            return Ok(true);
        }
        drop(state);
        written.push_back(self.files.write(&batch, spools)?);
        Ok(true)
    }
}

impl Drop for SpooledQueue {
    /// Its last task may never have run.
    fn drop(&mut self) {
        self.files.unwritten_bytes.fetch_sub(self.state.get_mut().unwritten.bytes, Relaxed);
    }
}
