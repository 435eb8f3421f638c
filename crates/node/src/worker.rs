//! Does the work on tables, so that the data thread handles only opaque bytes.
//!
//! Waiting for memory in tables is two thirds of a node's work. So the data thread lends each table
//! to a worker, and queues [`Task`]s for it. Tasks run in order, on whichever thread calls
//! [`Worker::step`]: whoever needs a lent table first does what is queued for it. Results are
//! therefore the same whether or not the worker has a thread of its own.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use braidstream_replication::PartitionId;
use braidstream_seats::table::{Prefetcher, Table};
use parking_lot::{Condvar, Mutex, MutexGuard};
use slab::Slab;

use crate::task::{Desk, Pressure, Results, Task};

/// The tasks that are prefetched, and then run, under one hold of the lock.
const GROUP_TASKS: usize = 32;
/// With this much queued, the data thread has to help. It also bounds the wait for a lent table.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// Requests are refused while the replies in hand are this large.
const MAX_REPLY_BYTES: usize = 256 << 20;
/// After this much work on scripts and hashes in one batch, some tens of milliseconds, requests are
/// handed back. A data thread that had to wait for them all would be taken for dead.
const MAX_BATCH_STEPS: usize = 2_000_000;
/// A buffer that large values grew past this is given back.
const KEPT_BYTES: usize = 4 << 20;

/// Names a lent table.
pub(crate) type Place = usize;

/// `work` is locked before either of the other locks.
pub struct Worker {
    queue: Mutex<Batch>,
    has_queued: Condvar,
    work: Mutex<Work>,
    results: Mutex<Results>,
    on_results: Box<dyn Fn() + Send + Sync>,
    memory_bytes: AtomicUsize,
    is_memory_full: AtomicBool,
    waiting_reply_bytes: AtomicUsize,
}

#[derive(Default)]
struct Batch {
    tasks: Vec<(Place, Task, Range<usize>)>,
    bytes: Vec<u8>,
    /// In the queue: another thread has left the batch before this one half done.
    follows_leftovers: bool,
}

#[derive(Default)]
struct Work {
    /// Each with the number of its tasks that are done.
    desks: Slab<(Desk, u64)>,
    batch: Batch,
    /// How many of the batch's tasks are done.
    done: usize,
    /// Not yet published.
    results: Results,
    /// The size of the published results, when last seen.
    published_bytes: usize,
    memory_bytes: usize,
    /// A request has been handed back, and no later one may pass it.
    is_handing_back: bool,
}

impl Worker {
    pub(crate) fn new(on_results: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            queue: Mutex::default(),
            has_queued: Condvar::new(),
            work: Mutex::default(),
            results: Mutex::default(),
            on_results,
            memory_bytes: AtomicUsize::new(0),
            is_memory_full: AtomicBool::new(false),
            waiting_reply_bytes: AtomicUsize::new(0),
        }
    }

    /// Does tasks as they are queued, for ever.
    pub fn run(&self) -> ! {
        loop {
            self.has_queued.wait_while(&mut self.queue.lock(), |queue| {
                !std::mem::take(&mut queue.follows_leftovers) && queue.tasks.is_empty()
            });
            let mut work = self.work.lock();
            while self.do_group(&mut work) {
                MutexGuard::bump(&mut work);
            }
        }
    }

    /// Does a few tasks, and returns whether there were any.
    pub fn step(&self) -> bool {
        self.do_group(&mut self.work.lock())
    }

    pub(crate) fn finish_all(&self) {
        let mut work = self.work.lock();
        while self.do_group(&mut work) {}
    }

    /// Hands back every request that is still queued, and then takes requests again.
    pub(crate) fn finish_handing_back(&self) {
        let mut work = self.work.lock();
        while self.do_group(&mut work) {}
        work.is_handing_back = false;
    }

    #[inline]
    pub(crate) fn queue(&self, place: Place, task: Task, bytes: &[u8]) {
        let mut queue = self.queue.lock();
        let start = queue.bytes.len();
        queue.bytes.extend_from_slice(bytes);
        queue.tasks.push((place, task, start..start + bytes.len()));
    }

    pub(crate) fn wake(&self, is_memory_full: bool, waiting_reply_bytes: usize) {
        self.is_memory_full.store(is_memory_full, Relaxed);
        self.waiting_reply_bytes.store(waiting_reply_bytes, Relaxed);
        let queue = self.queue.lock();
        let queued_bytes = queue.bytes.len() + size_of_val(queue.tasks.as_slice());
        drop(queue);
        if queued_bytes > MAX_QUEUED_BYTES {
            self.finish_all();
        } else if queued_bytes > 0 {
            self.has_queued.notify_one();
        }
    }

    /// Exchanges `used` results, which are dropped, for those finished since the last call.
    pub(crate) fn swap_results(&self, used: &mut Results) {
        used.finished.clear();
        used.bytes.clear();
        used.bytes.shrink_to(KEPT_BYTES);
        std::mem::swap(used, &mut self.results.lock());
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub(crate) fn count_keys(&self, is_wanted: impl Fn(PartitionId) -> bool) -> usize {
        let work = self.work.lock();
        let desks = work.desks.iter().map(|(_, (desk, _))| desk);
        desks.filter(|desk| is_wanted(desk.partition)).map(|desk| desk.table.len()).sum()
    }

    pub(crate) fn borrow(&self, partition: PartitionId, table: Table) -> Place {
        let mut work = self.work.lock();
        work.memory_bytes += table.memory_bytes();
        self.memory_bytes.store(work.memory_bytes, Relaxed);
        work.desks.insert((Desk { partition, table, staged: 0 }, 0))
    }

    /// Visits a table once the `tasks` queued for it so far are done.
    pub(crate) fn visit<T>(
        &self,
        place: Place,
        tasks: u64,
        visit: impl FnOnce(&mut Table) -> T,
    ) -> T {
        visit(&mut self.finish(place, tasks).desks[place].0.table)
    }

    pub(crate) fn give_back(&self, place: Place, tasks: u64) -> Table {
        let mut work = self.finish(place, tasks);
        let table = work.desks.remove(place).0.table;
        work.memory_bytes -= table.memory_bytes();
        self.memory_bytes.store(work.memory_bytes, Relaxed);
        table
    }

    fn finish(&self, place: Place, tasks: u64) -> MutexGuard<'_, Work> {
        let mut work = self.work.lock();
        while work.desks[place].1 < tasks {
            assert!(self.do_group(&mut work), "a queued task is missing");
        }
        if work.done < work.batch.tasks.len() {
            self.queue.lock().follows_leftovers = true;
            self.has_queued.notify_one();
        }
        work
    }

    /// Returns whether there were any tasks.
    fn do_group(&self, work: &mut Work) -> bool {
        if work.done == work.batch.tasks.len() {
            (work.done, work.results.steps) = (0, 0);
            work.batch.tasks.clear();
            work.batch.bytes.clear();
            work.batch.bytes.shrink_to(KEPT_BYTES);
            std::mem::swap(&mut work.batch, &mut self.queue.lock());
            work.published_bytes = self.results.lock().bytes.len();
        }
        let Work { desks, batch, done, results, published_bytes, memory_bytes, is_handing_back } =
            work;
        let group = &batch.tasks[*done..batch.tasks.len().min(*done + GROUP_TASKS)];
        let mut prefetcher = Prefetcher::default();
        for (place, task, bytes) in group {
            task.name_keys(&desks[*place].0.table, &batch.bytes[bytes.clone()], &mut prefetcher);
        }
        prefetcher.load();
        let is_memory_full = self.is_memory_full.load(Relaxed);
        let reply_bytes = self.waiting_reply_bytes.load(Relaxed) + *published_bytes;
        for (place, task, bytes) in group {
            let (desk, tasks_done) = &mut desks[*place];
            let is_reply_room_full = reply_bytes + results.bytes.len() > MAX_REPLY_BYTES;
            *is_handing_back |= results.steps >= MAX_BATCH_STEPS && task.is_request();
            let pressure =
                Pressure { is_memory_full, is_reply_room_full, is_handing_back: *is_handing_back };
            *memory_bytes -= desk.table.memory_bytes();
            task.run(desk, &batch.bytes[bytes.clone()], pressure, results);
            *memory_bytes += desk.table.memory_bytes();
            *tasks_done += 1;
        }
        *done += group.len();
        self.memory_bytes.store(*memory_bytes, Relaxed);
        if !results.finished.is_empty() {
            *published_bytes = self.publish(results);
        }
        !group.is_empty()
    }

    /// Returns the size of all that is published.
    fn publish(&self, new: &mut Results) -> usize {
        let mut results = self.results.lock();
        let (was_empty, offset) = (results.finished.is_empty(), results.bytes.len());
        let shifted = |range: Range<usize>| range.start + offset..range.end + offset;
        results.finished.extend(new.finished.drain(..).map(|mut finished| {
            (finished.reply, finished.change) = (shifted(finished.reply), shifted(finished.change));
            finished
        }));
        results.bytes.append(&mut new.bytes);
        new.bytes.shrink_to(KEPT_BYTES);
        let published_bytes = results.bytes.len();
        drop(results);
        if was_empty {
            (self.on_results)();
        }
        published_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};
    use std::time::Duration;

    use super::*;
    use crate::task::Tip;

    #[test]
    fn tasks_that_a_visitor_leaves_behind_are_done_without_further_traffic() {
        let (sender, has_results) = mpsc::channel();
        let worker = Arc::new(Worker::new(Box::new(move || sender.send(()).unwrap())));
        let [visited, other] = [0, 1].map(|partition| worker.borrow(partition, Table::default()));
        (0..GROUP_TASKS).for_each(|_| worker.queue(visited, Task::DropMark, &[]));
        worker.queue(other, Task::Expire(Tip { seqno: 0, now: 0 }), &[]);
        worker.visit(visited, GROUP_TASKS as u64, |_| {});
        assert!(has_results.try_recv().is_err());

        worker.wake(false, 0);
        std::thread::spawn(move || worker.run());
        has_results.recv_timeout(Duration::from_secs(20)).expect("the last task is done");
    }
}
