//! Applies replicas' changes away from the data thread.
//!
//! Two thirds of a node's changes are to tables that no request reads. The data thread lends those
//! tables to an applier and queues their changes. Whoever needs a lent table first applies what is
//! queued for it, so results are the same whether a thread runs the applier or not.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use braidstream_replication::{Seqno, State};
use braidstream_table::Table;
use parking_lot::{Condvar, Mutex, MutexGuard};
use slab::Slab;

/// The changes that are prefetched, and then applied, under one hold of the lock.
const GROUP_CHANGES: usize = 32;
/// With this much queued, the data thread has to help. It also bounds the wait for a lent table.
const MAX_QUEUED_BYTES: usize = 2 << 20;

/// Names a lent table.
pub(crate) type Place = usize;

#[derive(Default)]
pub struct Applier {
    /// Locked after `work`, if both are.
    queue: Mutex<Batch>,
    has_queued: Condvar,
    work: Mutex<Work>,
    memory_bytes: AtomicUsize,
}

#[derive(Default)]
struct Batch {
    tasks: Vec<(Place, Task)>,
    changes: Vec<u8>,
}

enum Task {
    Apply(Seqno, Range<usize>),
    PurgeTombstones(Seqno),
}

#[derive(Default)]
struct Work {
    tables: Slab<Borrowed>,
    batch: Batch,
    /// How many of the batch's tasks are done.
    done: usize,
    memory_bytes: usize,
}

struct Borrowed {
    table: Table,
    tasks_done: u64,
}

impl Applier {
    /// Applies changes as they are queued, for ever.
    pub fn run(&self) -> ! {
        loop {
            self.has_queued.wait_while(&mut self.queue.lock(), |queue| queue.tasks.is_empty());
            let mut work = self.work.lock();
            while self.step(&mut work) {
                MutexGuard::bump(&mut work);
            }
        }
    }

    /// Ends the data thread's turn.
    pub(crate) fn wake(&self) {
        let queue = self.queue.lock();
        let (is_empty, is_full) = (queue.tasks.is_empty(), queue.len_bytes() > MAX_QUEUED_BYTES);
        drop(queue);
        if !is_empty {
            self.has_queued.notify_one();
        }
        if is_full {
            let mut work = self.work.lock();
            while !self.queue.lock().tasks.is_empty() && self.step(&mut work) {}
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub(crate) fn borrow(&self, table: Table) -> Place {
        let mut work = self.work.lock();
        work.memory_bytes += table.memory_bytes();
        self.memory_bytes.store(work.memory_bytes, Relaxed);
        work.tables.insert(Borrowed { table, tasks_done: 0 })
    }

    pub(crate) fn queue_change(&self, place: Place, seqno: Seqno, change: &[u8]) {
        let mut queue = self.queue.lock();
        let start = queue.changes.len();
        queue.changes.extend_from_slice(change);
        queue.tasks.push((place, Task::Apply(seqno, start..start + change.len())));
    }

    pub(crate) fn queue_purge(&self, place: Place, up_to: Seqno) {
        self.queue.lock().tasks.push((place, Task::PurgeTombstones(up_to)));
    }

    /// Reads a table once the `tasks` queued for it so far are done.
    pub(crate) fn read<T>(&self, place: Place, tasks: u64, read: impl FnOnce(&Table) -> T) -> T {
        read(&self.finish(place, tasks).tables[place].table)
    }

    pub(crate) fn give_back(&self, place: Place, tasks: u64) -> Table {
        let mut work = self.finish(place, tasks);
        let table = work.tables.remove(place).table;
        work.memory_bytes -= table.memory_bytes();
        self.memory_bytes.store(work.memory_bytes, Relaxed);
        table
    }

    fn finish(&self, place: Place, tasks: u64) -> MutexGuard<'_, Work> {
        let mut work = self.work.lock();
        while work.tables[place].tasks_done < tasks {
            assert!(self.step(&mut work), "a queued task is missing");
        }
        work
    }

    /// Does one group of tasks. Returns whether there were any.
    fn step(&self, work: &mut Work) -> bool {
        if work.done == work.batch.tasks.len() {
            work.batch.clear();
            work.done = 0;
            std::mem::swap(&mut work.batch, &mut self.queue.lock());
        }
        let Work { tables, batch, done, memory_bytes } = work;
        let group = &batch.tasks[*done..batch.tasks.len().min(*done + GROUP_CHANGES)];
        Table::prefetch(group.iter().filter_map(|(place, task)| match task {
            Task::Apply(_, change) => Some((&tables[*place].table, &batch.changes[change.clone()])),
            Task::PurgeTombstones(_) => None,
        }));
        for (place, task) in group {
            let Borrowed { table, tasks_done } = &mut tables[*place];
            *memory_bytes -= table.memory_bytes();
            match task {
                Task::Apply(seqno, change) => table.apply(*seqno, &batch.changes[change.clone()]),
                Task::PurgeTombstones(up_to) => drop(table.purge_tombstones(*up_to)),
            }
            *memory_bytes += table.memory_bytes();
            *tasks_done += 1;
        }
        *done += group.len();
        self.memory_bytes.store(*memory_bytes, Relaxed);
        !group.is_empty()
    }
}

impl Batch {
    fn len_bytes(&self) -> usize {
        self.changes.len() + size_of_val(self.tasks.as_slice())
    }

    fn clear(&mut self) {
        self.tasks.clear();
        self.changes.clear();
        self.changes.shrink_to(2 * MAX_QUEUED_BYTES);
    }
}
