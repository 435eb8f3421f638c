//! The threads that drive the log, the checkpointer, the merges, the scrubber and the intake in a real node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::log_scrubber::LogScrubber;
use crate::merges::Merger;
use crate::priority::Priority;
use crate::read_ahead::ReadAhead;
use crate::scrubber::Scrubber;
use crate::store::{Shared, State};
use crate::upkeep::{Brake, LogBounds};
use crate::{Checkpointer, Damage, Debt, Error, Intake, Log, Pacer, Stats, SyncMark, kept_core};

/// Each waits for the disk about half the time, and several peers send at once.
const INTAKE_THREADS: usize = 4;
/// One thread cannot checkpoint all that a large node takes in, and gets too little of a small one's cores.
const CORES_PER_ENCODER: usize = 4;
const MAX_ENCODERS: usize = 2;
/// How long a checkpointer with nothing to do sleeps, unless an image arrives.
const IDLE_WAIT: Duration = Duration::from_millis(200);
/// After this long with no commit and no lookup on disk, upkeep has nobody to yield to.
const QUIET_AFTER: Duration = Duration::from_millis(20);
/// The first wait for a table to freeze an image, or for the log to sync past it.
const FIRST_IMAGE_WAIT: Duration = Duration::from_micros(50);
const LONGEST_IMAGE_WAIT: Duration = Duration::from_millis(2);
/// How often a log that rests or is full looks whether a round needs a commit, or has freed some of it.
const RESTING_WAIT: Duration = Duration::from_millis(5);
/// The scrubber checks up to one transfer in this time, which comes to 200 GB in about a day.
const SCRUB_INTERVAL: Duration = Duration::from_millis(190);
/// The same for the log, of which a quiet node keeps about ten minutes' worth.
const LOG_SCRUB_INTERVAL: Duration = Duration::from_millis(900);

/// What the threads tell the link thread.
#[derive(Debug)]
pub enum Event {
    /// Every batch up to this token is durable.
    Synced(u64, SyncMark),
    /// Follows each group commit, with the time to compress, write and sync it.
    CommitTook(Duration),
    /// [`crate::Store::wanted_image`] has a request, or one of the store's polls has news.
    ImageWanted,
    /// A run has a bad block. Its table is told by a stack.
    Damaged(Damage),
    /// [`crate::Store::is_log_full`] has changed to this.
    LogFull(bool),
    /// Sent once. The store has stopped for good, and so must the node.
    Failed(Error),
}

/// The store's threads. Dropping this commits what is queued and joins them.
pub struct Threads {
    shared: Arc<Shared>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    /// `notify` runs on all the threads, and must not block.
    pub fn spawn(
        log: Log,
        mut checkpointer: Checkpointer,
        notify: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let mut threads = Self { shared: Arc::clone(&log.shared), handles: Vec::new() };
        let notify: Notify = Arc::new(notify);
        let log_scrubber = log.scrubber();
        threads.start("log", Arc::clone(&notify), |notify| run_log(log, notify))?;
        for intake in std::iter::repeat_n(checkpointer.intake(), INTAKE_THREADS) {
            threads.start("intake", Arc::clone(&notify), |notify| run_intake(intake, notify))?;
        }
        let merger = checkpointer.merger.take().expect("only the threads take it");
        let merges = Merges { merger, rests: Rests::new(Merges::debt), done: 0 };
        threads.start_upkeep("merge", &notify, merges)?;
        let scrubber = checkpointer.scrubber.take().expect("only the threads take it");
        threads.start("scrub", Arc::clone(&notify), |_| run_scrubber(scrubber, log_scrubber))?;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..(cores / CORES_PER_ENCODER).clamp(1, MAX_ENCODERS) {
            let shared = Arc::clone(&threads.shared);
            threads.start("encode", Arc::clone(&notify), move |_| run_encoder(&shared))?;
        }
        threads.start_upkeep("checkpoint", &notify, Checkpoints::new(checkpointer))?;
        Ok(threads)
    }

    fn start_upkeep(&mut self, name: &str, notify: &Notify, it: impl Upkeep) -> Result<(), Error> {
        let upkeep = Arc::new(Mutex::new(it));
        [Priority::Background, Priority::Requests].into_iter().try_for_each(|priority| {
            let (upkeep, shared) = (Arc::clone(&upkeep), Arc::clone(&self.shared));
            let run = move |notify: &Notify| run_upkeep(&upkeep, priority, &shared, notify);
            self.start(name, Arc::clone(notify), run)
        })
    }

    fn start(
        &mut self,
        name: &str,
        notify: Notify,
        run: impl FnOnce(&Notify) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let body = move || run(&notify).unwrap_or_else(|error| notify(Event::Failed(error)));
        self.handles.push(thread::Builder::new().name(name.into()).spawn(body)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.state.lock().stopping = true;
        self.shared.log_has_work.notify_one();
        self.shared.checkpointer_has_work.notify_one();
        self.shared.intake_has_work.notify_all();
        self.shared.wake_merger();
        for handle in self.handles.drain(..) {
            handle.thread().unpark();
            // The panic hook has already reported a thread that panicked.
            let _ = handle.join();
        }
    }
}

type Notify = Arc<dyn Fn(Event) + Send + Sync>;

fn run_log(mut log: Log, notify: &Notify) -> Result<(), Error> {
    Priority::Log.apply();
    let shared = Arc::clone(&log.shared);
    let (mut state, mut looked_at) = (shared.state.lock(), Instant::now());
    let (mut measured_at, mut brake) = (0, Brake::new(looked_at));
    while !state.stopping && !shared.has_failed() {
        let written = state.stats.log_written_bytes;
        if written - measured_at >= log.options().transfer_bytes as u64
            || shared.is_log_full.load(Relaxed)
        {
            measured_at = written;
            MutexGuard::unlocked(&mut state, || shared.unless_failed(|| review_space(&shared)))?;
        }
        state.peak_data_bytes = state.peak_data_bytes.max(shared.data_bytes.load(Relaxed));
        let is_full = is_log_full(&state, &shared);
        let last_look = std::mem::replace(&mut looked_at, Instant::now());
        if is_full != shared.is_log_full.load(Relaxed) {
            shared.is_log_full.store(is_full, Relaxed);
            MutexGuard::unlocked(&mut state, || notify(Event::LogFull(is_full)));
            continue;
        }
        if is_full {
            state.full_time += looked_at - last_look;
        }
        if release_commits(&mut brake, &mut state, &shared, looked_at) {
            MutexGuard::unlocked(&mut state, || notify(Event::ImageWanted));
        }
        let rest = if is_full { RESTING_WAIT } else { brake.rest_left(looked_at) };
        if !rest.is_zero() && state.synced >= state.awaited {
            MutexGuard::unlocked(&mut state, || thread::sleep(rest.min(RESTING_WAIT)));
            continue;
        } else if state.batches.is_empty() {
            shared.log_has_work.wait_while(&mut state, |it| it.batches.is_empty() && !it.stopping);
            continue;
        }
        let Stats { syncs, log_written_bytes, .. } = state.stats;
        drop(state);
        kept_core::avoid();
        let started = Instant::now();
        log.write()?;
        let (token, ended) = (log.sync()?, Instant::now());
        log.time_disk();
        state = shared.state.lock();
        if state.stats.syncs > syncs {
            state.stats.sync_micros += (ended - started).as_micros() as u64;
        }
        if let Some(token) = token {
            brake.note_commit(token, state.stats.log_written_bytes - log_written_bytes);
            release_commits(&mut brake, &mut state, &shared, ended);
            MutexGuard::unlocked(&mut state, || {
                notify(Event::Synced(token, log.sync_mark()));
                notify(Event::CommitTook(ended - started));
            });
        }
    }
    shared.last_counted.store(u64::MAX, Relaxed);
    drop(state);
    if let Some(token) = log.close()? {
        notify(Event::Synced(token, log.sync_mark()));
    }
    Ok(())
}

/// Returns whether more commits count for the host now.
fn release_commits(brake: &mut Brake, state: &mut State, shared: &Shared, now: Instant) -> bool {
    let has_released = brake.release(now, |written_bytes| {
        let pause = shared.stats(state).debts.log_pause(written_bytes, &shared.files.options);
        let last_pause = std::mem::replace(&mut state.last_pause, pause);
        state.stats.log_pause_millis = pause.max(last_pause).as_millis() as u64;
        pause
    });
    shared.last_counted.store(brake.last_counted(), Relaxed);
    has_released
}

/// The log does this itself, since it must keep its bounds when the checkpointer hangs.
fn review_space(shared: &Shared) -> std::io::Result<()> {
    let stats = shared.stats(&shared.state.lock());
    if stats.log_bytes > LogBounds::new(&stats, stats.data_bytes, &shared.files.options).long {
        shared.files.remove_spares()?;
    }
    shared.measure_space().map(drop)
}

/// Whether the log must take no more until a round has freed some of it (rule D1). No round can free
/// the head, so that is no part of its length. Free segments are used up before the folder grows.
fn is_log_full(state: &State, shared: &Shared) -> bool {
    let bounds = LogBounds::new(&state.stats, state.peak_data_bytes, &shared.files.options);
    let slack = state.slack.range(..state.head.segment);
    let closed: u64 = state.closed_segments.iter().chain(slack).map(|(_, bytes)| bytes).sum();
    let head = state.head_bytes + state.slack.get(&state.head.segment).unwrap_or(&0);
    let folder_bytes = closed + head + state.stats.checkpoint_bytes;
    !state.space.lets_log_grow(state.owed_to_merges.unwrap_or(0), &shared.files.options)
        || (closed >= bounds.full && folder_bytes >= bounds.full_folder)
}

/// Rests a thread of upkeep between its steps, where it holds no lock.
struct Rests {
    /// Its debt, and whether it gives way to requests.
    debt: fn(&Stats) -> (Debt, bool),
    pacer: Pacer,
    /// The count of commits and lookups, and when it was last seen to rise.
    requests: (u64, Instant),
}

impl Rests {
    fn new(debt: fn(&Stats) -> (Debt, bool)) -> Self {
        let now = Instant::now();
        Self { debt, pacer: Pacer::new(now), requests: (0, now) }
    }

    fn after_step(&mut self, shared: &Shared, began: Instant) {
        let (stats, now) = (shared.stats(&shared.state.lock()), Instant::now());
        let requests = stats.syncs + shared.files.block_reads.load(Relaxed);
        if requests != self.requests.0 {
            self.requests = (requests, now);
        }
        let is_quiet = now - self.requests.1 >= QUIET_AFTER;
        let share = match (self.debt)(&stats) {
            _ if is_quiet => 1.0,
            (debt, true) => debt.yielding_share(),
            (debt, false) => debt.share(),
        };
        thread::sleep(self.pacer.rest_after(began, now, share));
        kept_core::avoid();
    }
}

/// Rounds or merges, as their threads drive them.
trait Upkeep: Send + 'static {
    /// Its debt, and whether it gives way to requests.
    fn debt(stats: &Stats) -> (Debt, bool);

    /// Takes a step, and then rests, or waits for work.
    fn take_turn(&mut self, shared: &Shared, notify: &Notify) -> Result<(), Error>;
}

/// Upkeep leaves the cores to requests until it is pressing. In an overload it would get too little
/// of them, and requests would soon wait for it (rule P3). A thread cannot raise its priority without a
/// privilege, so there is one for each, and the other waits for the lock.
fn run_upkeep<U: Upkeep>(
    upkeep: &Mutex<U>,
    priority: Priority,
    shared: &Shared,
    notify: &Notify,
) -> Result<(), Error> {
    priority.apply();
    let mut upkeep = upkeep.lock();
    loop {
        let (debt, _) = U::debt(&shared.stats(&shared.state.lock()));
        if debt.is_pressing() != (priority == Priority::Requests) {
            MutexGuard::bump(&mut upkeep);
        }
        if shared.has_failed() || shared.state.lock().stopping {
            return Ok(());
        }
        upkeep.take_turn(shared, notify)?;
    }
}

/// Returns whether the step has worked.
fn timed(shared: &Shared, step: impl FnOnce() -> Result<bool, Error>) -> Result<bool, Error> {
    let began = Instant::now();
    shared.state.lock().steps.begin(began);
    let worked = step();
    shared.state.lock().steps.end(began, matches!(worked, Ok(true)), Instant::now());
    worked
}

struct Checkpoints {
    checkpointer: Checkpointer,
    rests: Rests,
    image_wait: Duration,
    looked_at: Instant,
}

impl Checkpoints {
    fn new(checkpointer: Checkpointer) -> Self {
        let rests = Rests::new(Self::debt);
        Self { checkpointer, rests, image_wait: FIRST_IMAGE_WAIT, looked_at: Instant::now() }
    }
}

impl Upkeep for Checkpoints {
    fn debt(stats: &Stats) -> (Debt, bool) {
        (stats.debts.checkpoints, stats.yielding.rounds)
    }

    fn take_turn(&mut self, shared: &Shared, notify: &Notify) -> Result<(), Error> {
        let (synced, began) = (shared.state.lock().synced, Instant::now());
        let worked = timed(shared, || self.checkpointer.step())?;
        report(shared, notify);
        if worked {
            self.rests.after_step(shared, began);
        }
        let mut state = shared.state.lock();
        let last_look = std::mem::replace(&mut self.looked_at, Instant::now());
        if shared.is_memory_short.load(Relaxed) && !shared.is_log_full.load(Relaxed) {
            state.full_time += self.looked_at - last_look;
        }
        if worked {
            self.image_wait = FIRST_IMAGE_WAIT;
        } else if !state.stopping {
            state.awaited = state.imaged;
            // Nobody wakes it for a sync, or for an image that has come already.
            let is_waiting = synced < state.awaited || !state.supplied.is_empty();
            let wait = if is_waiting { self.image_wait } else { IDLE_WAIT };
            self.image_wait = LONGEST_IMAGE_WAIT.min(2 * self.image_wait);
            shared.checkpointer_has_work.wait_for(&mut state, wait);
        }
        Ok(())
    }
}

/// It keeps the priority of requests, since it runs only while they wait for it.
fn run_encoder(shared: &Shared) -> Result<(), Error> {
    while !shared.has_failed() && !shared.state.lock().stopping {
        let mut state = shared.state.lock();
        let slows_writers = shared.stats(&state).debts.checkpoints > Debt::URGENT;
        let ahead = slows_writers.then(|| ReadAhead::claim(&mut state));
        drop(state);
        match ahead {
            Some(Some(ahead)) => {
                kept_core::avoid();
                ahead.fill();
                shared.checkpointer_has_work.notify_one();
            }
            Some(None) => thread::park_timeout(LONGEST_IMAGE_WAIT),
            None => thread::park_timeout(IDLE_WAIT),
        }
    }
    Ok(())
}

struct Merges {
    merger: Merger,
    rests: Rests,
    done: u64,
}

impl Upkeep for Merges {
    fn debt(stats: &Stats) -> (Debt, bool) {
        (stats.debts.merges, stats.yielding.merges)
    }

    fn take_turn(&mut self, shared: &Shared, notify: &Notify) -> Result<(), Error> {
        let (version, began) = (shared.state.lock().catalog_version, Instant::now());
        let worked = timed(shared, || shared.unless_failed(|| self.merger.step()))?;
        let mut state = shared.state.lock();
        if std::mem::replace(&mut self.done, state.stats.merges_done) < self.done {
            MutexGuard::unlocked(&mut state, || report(shared, notify));
        }
        let is_idle = |it: &mut State| !worked && !it.stopping && it.catalog_version == version;
        shared.merger_has_work.wait_while_for(&mut state, is_idle, IDLE_WAIT);
        drop(state);
        if worked {
            self.rests.after_step(shared, began);
        }
        Ok(())
    }
}

fn run_scrubber(mut scrubber: Scrubber, mut log_scrubber: LogScrubber) -> Result<(), Error> {
    Priority::Background.apply();
    let (shared, mut log_scrubbed_at) = (Arc::clone(&scrubber.shared), Instant::now());
    while !shared.has_failed() && !shared.state.lock().stopping {
        scrubber.step();
        if log_scrubbed_at.elapsed() >= LOG_SCRUB_INTERVAL {
            log_scrubber.step(&shared);
            log_scrubbed_at = Instant::now();
        }
        thread::park_timeout(SCRUB_INTERVAL);
    }
    Ok(())
}

fn report(shared: &Shared, notify: &Notify) {
    let mut state = shared.state.lock();
    let has_news = state.wanted_image().is_some() || !state.stacks.is_empty();
    let damage = std::mem::take(&mut state.damage);
    drop(state);
    damage.into_iter().for_each(|damage| notify(Event::Damaged(damage)));
    if has_news {
        notify(Event::ImageWanted);
    }
}

fn run_intake(mut intake: Intake, notify: &Notify) -> Result<(), Error> {
    // The senders set the pace.
    Priority::Background.apply();
    let shared = Arc::clone(&intake.shared);
    while !shared.has_failed() && !shared.state.lock().stopping {
        if intake.step()? {
            notify(Event::ImageWanted);
        } else {
            let is_idle = |state: &mut State| !state.has_chunks && !state.stopping;
            shared.intake_has_work.wait_while_for(&mut shared.state.lock(), is_idle, IDLE_WAIT);
        }
    }
    Ok(())
}
