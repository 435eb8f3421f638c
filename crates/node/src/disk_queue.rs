//! Records that wait in a spool for a copy that is catching up. The link thread pushes and pops them,
//! and the threads that may wait for the disk move them to and from the file (rule I1).

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use braidstream_replication::{DiskQueue, PartitionId};
use parking_lot::Mutex;

use crate::messages::Task;
use crate::remote::SharedOutbox;
use crate::spool::Spool;
use crate::{Spools, Table};

/// A queue fails once the disk is behind by this many times the records that memory retains...
const MAX_UNWRITTEN_PER_RETAINED: usize = 3;
/// ...or all of a node's queues have been given this many times as much.
const MAX_SPOOLED_PER_RETAINED: u64 = 256;
/// The fraction of those records that is read ahead.
const RETAINED_PER_READ_AHEAD: usize = 16;

pub(crate) struct RemoteQueue<T: Table> {
    outbox: SharedOutbox<T>,
    partition: PartitionId,
    shared: Arc<SpooledQueue>,
    /// A spool's file does not shrink, so this is what it may take.
    pushed_bytes: u64,
}

pub(crate) struct SpooledQueue {
    retained_bytes: usize,
    /// Never locked across disk I/O.
    state: Mutex<State>,
    /// What is between `ready` and `unwritten`.
    spool: Mutex<Option<Spool>>,
}

#[derive(Default)]
struct State {
    ready: Batches,
    unwritten: Batches,
    has_worker: bool,
    has_failed: bool,
}

#[derive(Default)]
struct Batches {
    queue: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Batches {
    fn push(&mut self, batch: Vec<u8>) {
        self.bytes += batch.len();
        self.queue.push_back(batch);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        self.queue.pop_front().inspect(|batch| self.bytes -= batch.len())
    }
}

impl<T: Table> RemoteQueue<T> {
    pub fn new(outbox: &SharedOutbox<T>, partition: PartitionId, retained_bytes: usize) -> Self {
        let (state, spool) = Default::default();
        let shared = Arc::new(SpooledQueue { retained_bytes, state, spool });
        Self { outbox: Arc::clone(outbox), partition, shared, pushed_bytes: 0 }
    }

    fn ask_for_worker(&self) {
        if !std::mem::replace(&mut self.shared.state.lock().has_worker, true) {
            self.outbox.lock().queue_task(self.partition, Task::Spool(Arc::clone(&self.shared)));
        }
    }
}

impl<T: Table> DiskQueue for RemoteQueue<T> {
    fn push(&mut self, bytes: &[u8]) {
        let (mut outbox, mut state) = (self.outbox.lock(), self.shared.state.lock());
        let retained_bytes = self.shared.retained_bytes;
        self.pushed_bytes += bytes.len() as u64;
        outbox.spooled_bytes += bytes.len() as u64;
        let room = outbox.disk_room.min(MAX_SPOOLED_PER_RETAINED * retained_bytes as u64);
        state.has_failed |= outbox.spooled_bytes > room
            || state.unwritten.bytes > MAX_UNWRITTEN_PER_RETAINED * retained_bytes;
        if !state.has_failed {
            state.unwritten.push(bytes.to_vec());
        }
        drop((outbox, state));
        self.ask_for_worker();
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let batch = self.shared.state.lock().ready.pop();
        batch.inspect(|_| self.ask_for_worker())
    }

    fn has_failed(&self) -> bool {
        self.shared.state.lock().has_failed
    }
}

impl<T: Table> Drop for RemoteQueue<T> {
    /// Closing a large file takes long, so a worker does that too.
    fn drop(&mut self) {
        self.outbox.lock().spooled_bytes -= self.pushed_bytes;
        self.shared.state.lock().has_failed = true;
        self.ask_for_worker();
    }
}

impl SpooledQueue {
    /// Reads ahead, and writes out the rest.
    pub fn work(&self, spools: &Spools) {
        let mut spool = self.spool.lock();
        loop {
            match self.step(&mut spool, spools) {
                Ok(true) => {}
                Ok(false) => return,
                Err(_) => self.state.lock().has_failed = true,
            }
        }
    }

    /// Returns whether there was work.
    fn step(&self, spool: &mut Option<Spool>, spools: &Spools) -> io::Result<bool> {
        spool.take_if(|spool| spool.is_empty());
        let mut state = self.state.lock();
        let wants_more = state.ready.bytes <= self.retained_bytes / RETAINED_PER_READ_AHEAD;
        if state.has_failed {
            let unwritten = std::mem::take(&mut state.unwritten);
            drop((state, unwritten, spool.take()));
            return Ok(false);
        } else if let (Some(spool), true) = (&mut *spool, wants_more) {
            drop(state);
            let mut batch = Vec::new();
            spool.pop(&mut batch)?;
            self.state.lock().ready.push(batch);
            return Ok(true);
        }
        let Some(batch) = state.unwritten.pop() else {
            state.has_worker = false;
            return Ok(false);
        };
        if wants_more {
            state.ready.push(batch);
            return Ok(true);
        }
        drop(state);
        let file = spool.take().map_or_else(|| spools.create(), Ok)?;
        spool.insert(file).push(&batch).map(|()| true)
    }
}
