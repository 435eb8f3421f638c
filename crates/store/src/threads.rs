//! The two threads that drive the log and the checkpointer in a real node.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::store::Shared;
use crate::{Checkpointer, Error, Log, SYNC_BUCKET_MICROS, Stats};

/// How long a checkpointer with nothing to do sleeps, unless an image arrives.
const IDLE_WAIT: Duration = Duration::from_millis(50);
/// A round may write this much a second, plus a byte for each byte of log written meanwhile.
/// The next round is at least 1.5 checkpoints of log away, so this one ends in time at any load.
const BASE_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
/// The most unused allowance that a round saves up, which bounds its bursts.
const MAX_BURST_BYTES: f64 = (4 << 20) as f64;
const PACING_WAIT: Duration = Duration::from_millis(2);

/// What the threads tell the data thread.
#[derive(Debug)]
pub enum Event {
    /// Every batch up to this token is durable.
    Synced(u64),
    /// [`crate::Store::wanted_image`] has a request.
    ImageWanted,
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
    let mut state = shared.state.lock();
    while !state.stopping && !shared.has_failed() {
        if state.batches.is_empty() {
            shared.log_has_work.wait(&mut state);
            continue;
        }
        let syncs = state.stats.syncs;
        drop(state);
        let started = Instant::now();
        log.write()?;
        if let Some(token) = log.sync()? {
            notify(Event::Synced(token));
        }
        let micros = started.elapsed().as_micros() as u64;
        state = shared.state.lock();
        if state.stats.syncs > syncs {
            state.stats.sync_micros += micros;
            state.stats.sync_buckets[SYNC_BUCKET_MICROS.partition_point(|&at| at < micros)] += 1;
        }
    }
    drop(state);
    if let Some(token) = log.close()? {
        notify(Event::Synced(token));
    }
    Ok(())
}

fn run_checkpointer(mut checkpointer: Checkpointer, notify: &Notify) -> Result<(), Error> {
    let shared = Arc::clone(&checkpointer.shared);
    let mut pacer = Pacer { allowance: 0.0, seen: Stats::default(), seen_at: Instant::now() };
    while !shared.has_failed() {
        let worked = checkpointer.step()?;
        if shared.state.lock().wanted_image().is_some() {
            notify(Event::ImageWanted);
        }
        let mut state = shared.state.lock();
        if !worked && !state.stopping {
            // An image that came since the step has already sent its wake-up.
            let wait = if state.supplied.is_empty() { IDLE_WAIT } else { PACING_WAIT };
            shared.checkpointer_has_work.wait_for(&mut state, wait);
        }
        while !state.stopping && pacer.must_wait(state.stats) {
            shared.checkpointer_has_work.wait_for(&mut state, PACING_WAIT);
        }
        if state.stopping {
            break;
        }
    }
    Ok(())
}

/// A token bucket for checkpoint bytes, filled by time and by the log's growth.
struct Pacer {
    allowance: f64,
    seen: Stats,
    seen_at: Instant,
}

impl Pacer {
    fn must_wait(&mut self, stats: Stats) -> bool {
        let now = Instant::now();
        let logged = (stats.log_written_bytes - self.seen.log_written_bytes) as f64;
        let spent = (stats.checkpoint_written_bytes - self.seen.checkpoint_written_bytes) as f64;
        let earned = logged + (now - self.seen_at).as_secs_f64() * BASE_BYTES_PER_SECOND;
        self.allowance = (self.allowance + earned - spent).min(MAX_BURST_BYTES);
        (self.seen, self.seen_at) = (stats, now);
        self.allowance < 0.0
    }
}
