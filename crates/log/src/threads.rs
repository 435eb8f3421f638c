//! The two threads that drive the log and the checkpointer in a real node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use crate::pacer::{Pacer, folder_limit, log_limit, log_pause};
use crate::store::{Shared, State};
use crate::{Checkpointer, Error, Log, Stats, SyncMark};

/// How long a checkpointer with nothing to do sleeps, unless an image arrives.
const IDLE_WAIT: Duration = Duration::from_millis(200);
const PACING_WAIT: Duration = Duration::from_millis(2);
/// The first wait for a table to freeze an image. A round waits once for every few partitions.
const FIRST_IMAGE_WAIT: Duration = Duration::from_micros(50);
/// How often a full log looks whether a round needs a commit, or has freed some of it.
const FULL_WAIT: Duration = Duration::from_millis(5);

/// What the threads tell the link thread.
#[derive(Debug)]
pub enum Event {
    /// Every batch up to this token is durable.
    Synced(u64, SyncMark),
    /// Follows each group commit, with the time to compress, write and sync it.
    CommitTook(Duration),
    /// [`crate::Store::wanted_image`] has a request.
    ImageWanted,
    /// [`crate::Store::is_log_full`] has changed to this.
    LogFull(bool),
    /// Sent once. The store has stopped for good, and so must the node.
    Failed(Error),
}

/// The log and checkpoint threads. Dropping this commits what is queued and joins them.
pub struct Threads {
    shared: Arc<Shared>,
    handles: Vec<JoinHandle<()>>,
}

impl Threads {
    /// `notify` runs on both threads, and must not block.
    pub fn spawn(
        log: Log,
        checkpointer: Checkpointer,
        notify: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let mut threads = Self { shared: Arc::clone(&log.shared), handles: Vec::new() };
        let notify: Notify = Arc::new(notify);
        threads.start("log", Arc::clone(&notify), |notify| run_log(log, notify))?;
        threads.start("checkpoint", notify, |notify| run_checkpointer(checkpointer, notify))?;
        Ok(threads)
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
        for handle in self.handles.drain(..) {
            // The panic hook has already reported a thread that panicked.
            let _ = handle.join();
        }
    }
}

type Notify = Arc<dyn Fn(Event) + Send + Sync>;

fn run_log(mut log: Log, notify: &Notify) -> Result<(), Error> {
    let shared = Arc::clone(&log.shared);
    let floor_bytes = log.options().log_floor_bytes;
    let (mut state, mut looked_at) = (shared.state.lock(), Instant::now());
    while !state.stopping && !shared.has_failed() {
        state.peak_data_bytes = state.peak_data_bytes.max(shared.data_bytes.load(Relaxed));
        let is_full = is_log_full(&state, floor_bytes);
        let last_look = std::mem::replace(&mut looked_at, Instant::now());
        if is_full != shared.is_log_full.load(Relaxed) {
            shared.is_log_full.store(is_full, Relaxed);
            MutexGuard::unlocked(&mut state, || notify(Event::LogFull(is_full)));
            continue;
        }
        if is_full {
            state.full_time += looked_at - last_look;
            if state.synced >= state.imaged {
                MutexGuard::unlocked(&mut state, || thread::sleep(FULL_WAIT));
                continue;
            }
        } else if state.batches.is_empty() {
            shared.log_has_work.wait(&mut state);
            continue;
        }
        let Stats { syncs, log_written_bytes, .. } = state.stats;
        drop(state);
        let started = Instant::now();
        log.write()?;
        if let Some(token) = log.sync()? {
            notify(Event::Synced(token, log.sync_mark()));
            notify(Event::CommitTook(started.elapsed()));
        }
        let micros = started.elapsed().as_micros() as u64;
        state = shared.state.lock();
        if state.stats.syncs > syncs {
            state.stats.sync_micros += micros;
        }
        let written_bytes = state.stats.log_written_bytes - log_written_bytes;
        let pause = log_pause(shared.stats(&state), written_bytes, floor_bytes);
        if !pause.is_zero() {
            MutexGuard::unlocked(&mut state, || thread::sleep(pause));
        }
    }
    drop(state);
    if let Some(token) = log.close()? {
        notify(Event::Synced(token, log.sync_mark()));
    }
    Ok(())
}

/// Whether the log must take no more until a round has freed some of it (rule D1). No round can free
/// the head, so that is no part of its length. Free segments are used up before the folder grows.
fn is_log_full(state: &State, floor_bytes: u64) -> bool {
    let slack = state.slack.range(..state.head.segment);
    let closed: u64 = state.closed_segments.iter().chain(slack).map(|(_, bytes)| bytes).sum();
    let head = state.head_bytes + state.slack.get(&state.head.segment).unwrap_or(&0);
    let checkpoints = state.stats.checkpoint_bytes + state.spare_file_bytes;
    closed >= log_limit(state.peak_data_bytes, floor_bytes)
        && closed + head + checkpoints >= folder_limit(state.peak_data_bytes, floor_bytes)
}

fn run_checkpointer(mut checkpointer: Checkpointer, notify: &Notify) -> Result<(), Error> {
    let shared = Arc::clone(&checkpointer.shared);
    let mut pacer = Pacer::new(Instant::now());
    let mut image_wait = FIRST_IMAGE_WAIT;
    while !shared.has_failed() {
        let worked = checkpointer.step()?;
        if shared.state.lock().wanted_image().is_some() {
            notify(Event::ImageWanted);
        }
        let mut state = shared.state.lock();
        if worked {
            image_wait = FIRST_IMAGE_WAIT;
        } else if !state.stopping {
            // An image that came since the step has already sent its wake-up.
            let wait = if state.supplied.is_empty() { IDLE_WAIT } else { image_wait };
            image_wait = PACING_WAIT.min(2 * image_wait);
            shared.checkpointer_has_work.wait_for(&mut state, wait);
        }
        while !state.stopping && pacer.must_wait(shared.stats(&state), Instant::now()) {
            shared.checkpointer_has_work.wait_for(&mut state, PACING_WAIT);
        }
        if state.stopping {
            break;
        }
    }
    Ok(())
}
