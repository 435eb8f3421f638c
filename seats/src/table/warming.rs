//! A new active has no [fingerprints](super::fingerprints), so it would read a block for each decision
//! for as long as buyers take. Reading its newest runs through once costs several times less. A thread
//! does that for the tables whose requests keep missing (`journal/fingerprints.md`).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread;
use std::time::Instant;

use braidstream_log::run::{BadBlock, Merge, Run};
use braidstream_log::{Pacer, Priority, kept_core};
use braidstream_node::panics::contain;
use parking_lot::Mutex;

use crate::table::fingerprints::{Fingerprints, fingerprinted};
use crate::table::hasher::KeyHasher;
use crate::table::item::RawRecord;
use crate::table::{Table, UnixMillis};

/// A miss in each second, for a minute, costs about as much as reading this much in order.
const BYTES_PER_MISS: u64 = 128 << 10;
/// The thread's share of the time. It is needed just when the node has little to spare.
const SHARE: f64 = 0.25;
const ENTRIES_PER_STEP: usize = 2_048;
/// No budget counts fingerprints until their table has them. So the runs that wait, or are being read,
/// take at most this fraction of the memory limit, unless they are one table's...
const LIMIT_PER_QUEUED_BYTE: u64 = 8;
/// ...and one table gets at most this fraction of that in fingerprints.
const QUEUED_PER_TAKEN_BYTE: u64 = 4;

/// One for all of a node's tables.
pub struct Warmer {
    max_queued_bytes: u64,
    queued_bytes: AtomicU64,
    /// The thread starts with the first job, and ends with this.
    jobs: OnceLock<mpsc::Sender<Job>>,
}

struct Job {
    /// A table's newest, newest first.
    runs: Vec<Arc<Run>>,
    hasher: KeyHasher,
    now: UnixMillis,
    max_bytes: usize,
    order: Weak<Order>,
}

/// A table's side of a job. Dropping it cancels that.
pub struct Order {
    warmer: Arc<Warmer>,
    bytes: u64,
    result: Mutex<Option<Fingerprints>>,
}

impl Drop for Order {
    fn drop(&mut self) {
        self.warmer.queued_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Warmer {
    pub fn new(memory_limit: u64) -> Self {
        let max_queued_bytes = memory_limit / LIMIT_PER_QUEUED_BYTE;
        Self { max_queued_bytes, queued_bytes: 0.into(), jobs: OnceLock::new() }
    }

    fn order(
        self: &Arc<Self>,
        runs: &[Arc<Run>],
        hasher: &KeyHasher,
        now: UnixMillis,
    ) -> Option<Arc<Order>> {
        let bytes = stored_bytes(runs);
        let fits = |it| (it == 0 || it + bytes <= self.max_queued_bytes).then_some(it + bytes);
        self.queued_bytes.try_update(Relaxed, Relaxed, fits).ok()?;
        let order = Arc::new(Order { warmer: Arc::clone(self), bytes, result: Mutex::default() });
        let max_bytes = (self.max_queued_bytes / QUEUED_PER_TAKEN_BYTE) as usize;
        let (runs, hasher) = (runs.to_vec(), hasher.clone());
        let job = Job { runs, hasher, now, max_bytes, order: Arc::downgrade(&order) };
        self.jobs.get_or_init(start_thread).send(job).ok().map(|()| order)
    }
}

/// If it cannot start, no job can be sent.
fn start_thread() -> mpsc::Sender<Job> {
    let (sender, jobs) = mpsc::channel::<Job>();
    _ = thread::Builder::new().name("warm".into()).spawn(move || {
        Priority::Background.apply();
        let mut pacer = Pacer::new(Instant::now());
        for job in jobs {
            let taken = contain(|| job.run(&mut pacer)).ok().and_then(Result::ok);
            if let Some(order) = job.order.upgrade() {
                *order.result.lock() = Some(taken.unwrap_or_default());
            }
        }
    });
    sender
}

impl Job {
    fn run(&self, pacer: &mut Pacer) -> Result<Fingerprints, BadBlock> {
        let mut taken = Fingerprints::default();
        // Reading a gap would fail the copy, although no request has asked for its keys.
        let has_gap = |run: &Run| (0..run.block_count()).any(|it| run.line(it).stored_bytes == 0);
        if self.runs.iter().any(|run| has_gap(run)) {
            return Ok(taken);
        }
        taken.advance(self.now);
        let (mut merge, max_bytes) = (Merge::new(&self.runs, 0), self.max_bytes);
        while self.order.strong_count() > 0 && taken.memory_bytes() < max_bytes {
            let began = Instant::now();
            for _ in 0..ENTRIES_PER_STEP {
                let Some(entry) = merge.peek()? else { return Ok(taken) };
                if entry.deadline.is_some()
                    && let Some((value, deadline)) = fingerprinted(RawRecord::from(entry).record())
                {
                    taken.add(self.hasher.key(entry.key), value, deadline);
                }
                merge.advance();
            }
            thread::sleep(pacer.rest_after(began, Instant::now(), SHARE));
            kept_core::avoid();
        }
        Ok(taken)
    }
}

fn stored_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.stored_bytes()).sum()
}

#[derive(Default)]
pub struct Warming {
    pub warmer: Option<Arc<Warmer>>,
    order: Option<Arc<Order>>,
    /// What it has had read since its requests began to compare.
    read_bytes: u64,
}

impl Warming {
    pub fn by(warmer: Option<Arc<Warmer>>) -> Self {
        Self { warmer, ..Self::default() }
    }
}

impl Table {
    /// Call it about once a second. Returns whether it has taken fingerprints.
    pub fn warm(&mut self) -> bool {
        let Self { items, hasher, warming: Warming { warmer, order, read_bytes }, .. } = self;
        let (fingerprints, Some(warmer)) = (&mut items.fingerprints, warmer) else { return false };
        let worthwhile_bytes = BYTES_PER_MISS * u64::from(fingerprints.take_misses());
        order.take_if(|_| !fingerprints.is_expecting_more());
        if let Some(running) = order {
            let Some(taken) = running.result.lock().take() else { return false };
            fingerprints.add_expected(taken);
            return order.take().is_some();
        } else if !fingerprints.are_wanted() {
            *read_bytes = 0;
        }
        // Each further try reads twice as much, so all of them cost at most twice the last.
        if worthwhile_bytes <= 2 * *read_bytes {
            return false;
        }
        let (mut runs, mut bytes) = (items.residency.runs(), stored_bytes(items.residency.runs()));
        let has_live_holds =
            |run: &Run| run.due_blocks().iter().any(|it| it.latest >= fingerprints.now());
        while let Some((oldest, newer)) = runs.split_last()
            && (bytes > worthwhile_bytes || !has_live_holds(oldest))
        {
            (runs, bytes) = (newer, bytes - oldest.stored_bytes());
        }
        if bytes > 2 * *read_bytes {
            *order = warmer.order(runs, hasher, fingerprints.now());
        }
        if order.is_some() {
            *read_bytes = bytes;
            fingerprints.expect_more();
        }
        false
    }
}
