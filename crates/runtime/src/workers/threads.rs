//! The threads that act as the workers, the spare ones, and the watchdog that replaces those in slow jobs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use braidstream_node::{Nanos, Table};
use parking_lot::{Condvar, Mutex};

use super::job_watch::{JobTimer, SLOW_JOB};
use super::{WorkerId, Workers};
use crate::sleepers;

/// Further ones give up their caches. None exits: on a busy machine, starting them again costs more.
const WARM_SPARES: usize = 3;
/// A long job that lacks a core is looked at this often.
const RECHECK_INTERVAL: Nanos = 1_000_000;

pub struct Threads {
    pool: Mutex<Pool>,
    has_vacancy: Arc<Condvar>,
    /// The watchdog sleeps until a cycle begins.
    is_watchdog_idle: AtomicBool,
    watchdog_alarm: (Mutex<()>, Condvar),
}

#[derive(Default)]
struct Pool {
    /// The workers that have no thread.
    vacancies: Vec<WorkerId>,
    spares: usize,
}

impl Threads {
    pub fn new() -> Self {
        let (pool, is_watchdog_idle, watchdog_alarm) = Default::default();
        Self { pool, has_vacancy: sleepers::condvar(), is_watchdog_idle, watchdog_alarm }
    }

    /// Call it after marking a worker as awake.
    pub fn wake_watchdog(&self) {
        if self.is_watchdog_idle.load(SeqCst) && self.is_watchdog_idle.swap(false, SeqCst) {
            drop(self.watchdog_alarm.0.lock());
            self.watchdog_alarm.1.notify_one();
        }
    }
}

impl<T: Table> Workers<T> {
    pub(super) fn start_threads(self: Arc<Self>) -> io::Result<()> {
        (0..self.posts.len()).try_for_each(|worker| self.fill(worker))?;
        std::thread::Builder::new().name("watchdog".into()).spawn(move || self.watch()).map(drop)
    }

    /// If no thread can be started, the worker waits for the next one that ends its slow job.
    fn fill(self: &Arc<Self>, worker: WorkerId) -> io::Result<()> {
        let mut pool = self.threads.pool.lock();
        pool.vacancies.push(worker);
        if pool.vacancies.len() <= pool.spares {
            self.threads.has_vacancy.notify_one();
            return Ok(());
        }
        let this = Arc::clone(self);
        std::thread::Builder::new().name("worker".into()).spawn(move || this.serve())?;
        pool.spares += 1;
        Ok(())
    }

    fn serve(&self) {
        let mut timer = JobTimer::of_this_thread(self.timing.nanos());
        let mut workspace = (self.new_workspace)();
        loop {
            self.work(self.await_vacancy(), &mut timer, &mut workspace);
            workspace.shrink();
            if self.threads.pool.lock().spares >= WARM_SPARES {
                workspace = (self.new_workspace)();
            }
            self.threads.pool.lock().spares += 1;
        }
    }

    fn await_vacancy(&self) -> WorkerId {
        let mut pool = self.threads.pool.lock();
        loop {
            sleepers::give_up_pages(&mut pool);
            if let Some(worker) = pool.vacancies.pop() {
                pool.spares -= 1;
                return worker;
            }
            self.threads.has_vacancy.wait(&mut pool);
        }
    }

    fn watch(self: Arc<Self>) {
        let Threads { is_watchdog_idle, watchdog_alarm: (lock, alarm), .. } = &self.threads;
        loop {
            let now = self.timing.nanos();
            let waits = (0..self.posts.len()).map(|worker| self.inspect(worker, now));
            std::thread::sleep(Duration::from_nanos(waits.fold(SLOW_JOB, Nanos::min)));
            is_watchdog_idle.store(true, SeqCst);
            // Waking it costs a request more than its tick does, so it ticks while requests keep coming.
            if self.posts.iter().fold(false, |any, post| post.has_been_awake() | any) {
                is_watchdog_idle.store(false, SeqCst);
            }
            alarm.wait_while(&mut lock.lock(), |()| is_watchdog_idle.load(SeqCst));
        }
    }

    /// Replaces the worker's thread if that is in a slow job. Returns how soon to look again.
    fn inspect(self: &Arc<Self>, worker: WorkerId, now: Nanos) -> Nanos {
        // Its thread has this lock except in turns.
        let Some(mut state) = self.posts[worker].state.try_lock() else { return SLOW_JOB };
        let Some(watch) = &state.thread else { return SLOW_JOB };
        let age = watch.job_age(now);
        if age < SLOW_JOB {
            return SLOW_JOB - age;
        }
        if watch.lacks_a_core() {
            return RECHECK_INTERVAL;
        }
        state.dismiss_thread();
        drop(state);
        if let Err(error) = self.fill(worker) {
            tracing::warn!(%error, "cannot start a thread in place of one with a slow job");
        }
        SLOW_JOB
    }
}
