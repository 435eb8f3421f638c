//! Reading [sorted runs](braidstream_log::run) without keeping a table thread waiting (rule D4).
//!
//! A job asks its table's [`Reads`] for blocks. One that is not in memory is noted, and the job's
//! result is dropped. A [`Read`] gets it, by a lookup or on another thread, and the job is then repeated.
//! Its [`Pins`] keep every block that it has used so far in memory, so each attempt gets further.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use braidstream_log::run::{self, DataBlock, Entry, Run};
use braidstream_replication::PartitionId;
use elsa::FrozenMap;
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::disk_queue::SpooledQueue;
use crate::frozen::Frozen;
use crate::lookups::Found;
use crate::panics::contain;
use crate::{Settings, Spools};

/// A job that lacks many blocks spreads them over several threads.
const BLOCKS_PER_READ: usize = 4;
/// A job may pin this much whatever the others have pinned.
const FREE_PINNED_BYTES: u64 = 64 << 10;
/// All jobs together may pin this much, plus a fraction of the memory limit.
const PINNED_BYTES: u64 = 128 << 20;
const LIMIT_PER_PINNED_BYTE: u64 = 16;
/// One job may have only half of that fraction. So it meets its own limit, which is final, before a few
/// small jobs can make it meet the shared one.
const LIMIT_PER_BYTE_OF_ONE_JOB: u64 = 2 * LIMIT_PER_PINNED_BYTE;
/// Lookups stop at this fraction of all that, so that they have no job refused.
const PINNED_PER_LOOKED_UP_BYTE: u64 = 4;

/// A run's id, and a block's index in it.
type BlockId = (u64, usize);

/// How a table gets the blocks of its runs. It must take a new one whenever those change.
#[derive(Default)]
pub struct Reads {
    /// The blocks that the table has borrowed.
    blocks: FrozenMap<BlockId, Arc<DataBlock>, foldhash::fast::RandomState>,
    lent: Cell<usize>,
    missing: RefCell<BTreeMap<BlockId, Arc<Run>>>,
    /// If not, as while a node loads, a block that is not in memory is read at once.
    defers: bool,
    has_failed: Cell<bool>,
    id: Id,
    /// What the request that is being evaluated has looked up.
    found: Option<Arc<Found>>,
}

struct Id(u64);

impl Default for Id {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Reads {
    /// No other in this process has it.
    pub(crate) fn id(&self) -> u64 {
        self.id.0
    }

    /// The key's newest entry in the runs, if the request has [looked it up](crate::lookups).
    #[inline]
    pub fn found(&self, key: &[u8]) -> Option<Entry<'_>> {
        self.found.as_ref()?.entry(key)
    }

    /// Until [`Self::release`].
    pub(crate) fn lend(&mut self, found: &Arc<Found>) {
        self.found = (found.reads == self.id()).then(|| Arc::clone(found));
    }

    /// If it gives `None`, go on as if the block were empty: the work's result will be dropped.
    pub fn block(&self, run: &Arc<Run>, index: usize) -> Option<&DataBlock> {
        let id = (run.id(), index);
        if let Some(block) = self.blocks.get(&id) {
            return Some(block);
        }
        let block = if self.defers { run.cached(index) } else { run.read(index).ok() };
        match block {
            None if self.defers && !run.is_damaged() => {
                drop(self.missing.borrow_mut().insert(id, Arc::clone(run)))
            }
            None => self.fail(),
            Some(_) => self.lent.update(|count| count + 1),
        }
        Some(self.blocks.insert(id, block?))
    }

    /// The same, for work that borrows nothing. A block that it has to wait for is not kept, so a job
    /// with no room to pin its blocks needs room for only one.
    pub fn look_in<T>(
        &self,
        run: &Arc<Run>,
        index: usize,
        look: impl FnOnce(&DataBlock) -> T,
    ) -> Option<T> {
        if self.defers {
            return self.block(run, index).map(look);
        }
        run.read(index).inspect_err(|_| self.fail()).ok().map(|block| look(&block))
    }

    /// Whether any block has not been given.
    pub fn is_incomplete(&self) -> bool {
        self.has_failed() || !self.missing.borrow().is_empty()
    }

    /// How many blocks the work has asked for, given or not.
    pub fn count(&self) -> usize {
        self.lent.get() + self.missing.borrow().len()
    }

    /// Says that the runs cannot be read, which fails the copy (rule I7).
    pub fn fail(&self) {
        self.has_failed.set(true);
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.get()
    }

    /// Lets go of the blocks that were lent out.
    #[inline]
    pub fn release(&mut self) {
        self.found = None;
        let blocks = self.blocks.as_mut();
        if !blocks.is_empty() {
            blocks.clear();
            self.lent.set(0);
            blocks.shrink_to(BLOCKS_PER_READ);
        }
    }

    /// Until [`Self::resume`], a block that is not in memory is only noted.
    #[inline]
    pub fn defer(&mut self) {
        self.defers = true;
    }

    /// Returns what the work since [`Self::defer`] has lacked, if anything.
    #[inline]
    pub fn resume(&mut self) -> Option<Box<Lack>> {
        self.defers = false;
        let missing = Some(self.missing.get_mut()).filter(|it| !it.is_empty())?;
        self.lent.set(0);
        Some(Box::new(Lack { missing: take(missing), used: take(self.blocks.as_mut()) }))
    }
}

/// The blocks that an attempt lacked, and those that it had.
pub struct Lack {
    missing: BTreeMap<BlockId, Arc<Run>>,
    used: HashMap<BlockId, Arc<DataBlock>>,
}

impl Lack {
    pub(crate) fn block_count(&self) -> usize {
        self.missing.len() + self.used.len()
    }
}

/// The memory that all of a node's [`Pins`] share.
#[derive(Clone)]
pub struct PinBudget {
    limit: u64,
    limit_of_one_job: u64,
    pinned: Arc<AtomicU64>,
}

impl PinBudget {
    pub fn new(settings: &Settings) -> Self {
        let [limit, limit_of_one_job] = [LIMIT_PER_PINNED_BYTE, LIMIT_PER_BYTE_OF_ONE_JOB]
            .map(|divisor| PINNED_BYTES + settings.memory_limit_bytes / divisor);
        Self { limit, limit_of_one_job, pinned: Arc::default() }
    }

    pub(crate) fn has_room_for_lookups(&self) -> bool {
        self.pinned.load(Relaxed) < self.limit / PINNED_PER_LOOKED_UP_BYTE
    }

    pub(crate) fn charge(&self, bytes: usize) -> Charge {
        self.pinned.fetch_add(bytes as u64, Relaxed);
        Charge(Arc::clone(&self.pinned), bytes as u64)
    }
}

/// Some bytes of a [`PinBudget`], until it is dropped.
pub(crate) struct Charge(Arc<AtomicU64>, u64);

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// Keeps one job's blocks in the cache between its attempts. Dropping it cancels the job's reads.
pub struct Pins(Arc<Mutex<Pinned>>);

pub(crate) struct Pinned {
    blocks: HashMap<BlockId, Arc<DataBlock>>,
    bytes: u64,
    unstarted: VecDeque<(Arc<Run>, usize)>,
    unfinished_reads: usize,
    progress: Progress,
    budget: PinBudget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Reading,
    Ready,
    /// Other jobs have left no room for all of the blocks.
    NoRoom,
    /// The blocks are more than one job may have.
    TooMany,
}

impl Pins {
    pub fn new(budget: &PinBudget) -> Self {
        let (blocks, bytes, unstarted, unfinished_reads) = Default::default();
        let (progress, budget) = (Progress::Ready, budget.clone());
        let pinned = Pinned { blocks, bytes, unstarted, unfinished_reads, progress, budget };
        Self(Arc::new(Mutex::new(pinned)))
    }

    /// Pins what an attempt used, and returns the reads that will pin what it lacked.
    pub fn extend(&self, partition: PartitionId, lack: Lack) -> Vec<Read> {
        self.extend_by(usize::MAX, partition, lack)
    }

    /// The same, with only so many reads at once. Each of the others is in a [`ReadDone`].
    pub(crate) fn extend_by(
        &self,
        at_once: usize,
        partition: PartitionId,
        lack: Lack,
    ) -> Vec<Read> {
        let mut pinned = self.0.lock();
        pinned.unstarted = lack.missing.into_iter().map(|(id, run)| (run, id.1)).collect();
        pinned.unfinished_reads = pinned.unstarted.len().div_ceil(BLOCKS_PER_READ);
        pinned.progress = Progress::Reading;
        let reads = std::iter::from_fn(|| pinned.next_read(Arc::downgrade(&self.0)));
        let reads = reads.take(at_once).map(|what| Read::new(partition, what)).collect();
        lack.used.into_iter().for_each(|(id, block)| pinned.add(id, block));
        pinned.release_if_refused();
        reads
    }

    pub fn progress(&self) -> Progress {
        self.0.lock().progress
    }

    /// With those that it has yet to start reading.
    pub(crate) fn block_count(&self) -> usize {
        let pinned = self.0.lock();
        pinned.blocks.len() + pinned.unstarted.len()
    }

    /// Stops its reads, and lets go of what another job is about to pin, which must not count twice.
    pub(crate) fn yield_to(&self, lack: &Lack) {
        let mut pinned = self.0.lock();
        pinned.end(Progress::Ready);
        let shared = pinned.blocks.extract_if(|id, _| lack.used.contains_key(id));
        let bytes = shared.map(|(_, block)| block.memory_bytes() as u64).sum();
        pinned.bytes -= bytes;
        pinned.budget.pinned.fetch_sub(bytes, Relaxed);
    }
}

impl Pinned {
    fn next_read(&mut self, this: Weak<Mutex<Self>>) -> Option<What> {
        let count = self.unstarted.len().min(BLOCKS_PER_READ);
        (count > 0 && self.progress == Progress::Reading)
            .then(|| What::Blocks(self.unstarted.drain(..count).collect(), this))
    }

    fn add(&mut self, id: BlockId, block: Arc<DataBlock>) {
        let bytes = block.memory_bytes() as u64;
        if self.blocks.insert(id, block).is_none() {
            self.bytes += bytes;
            let total = self.budget.pinned.fetch_add(bytes, Relaxed);
            if self.bytes > self.budget.limit_of_one_job {
                self.progress = Progress::TooMany;
            } else if total > self.budget.limit && self.bytes > FREE_PINNED_BYTES {
                self.end(Progress::NoRoom);
            }
        }
    }

    /// The job will use none of them, and its turn may not come while they keep the node full.
    fn release_if_refused(&mut self) {
        if matches!(self.progress, Progress::NoRoom | Progress::TooMany) {
            self.blocks = HashMap::default();
            self.budget.pinned.fetch_sub(take(&mut self.bytes), Relaxed);
        }
    }

    fn end(&mut self, progress: Progress) {
        if self.progress == Progress::Reading {
            self.progress = progress;
        }
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.budget.pinned.fetch_sub(self.bytes, Relaxed);
    }
}

/// Work that waits for the disk, from [`ShardHost::start_read`](crate::ShardHost::start_read).
#[must_use]
pub struct Read {
    pub(crate) partition: PartitionId,
    pub(crate) what: What,
    /// It is for the search for overdue keys, so no request waits for it.
    pub is_background: bool,
}

pub(crate) enum What {
    Blocks(Vec<(Arc<Run>, usize)>, Weak<Mutex<Pinned>>),
    Chunk(Frozen),
    /// It would wait for a chunk that is being read.
    Release(Frozen),
    Spool(Arc<SpooledQueue>, Box<Spools>),
}

/// For [`ShardInput::ReadDone`](crate::ShardInput::ReadDone).
pub struct ReadDone {
    pub(crate) partition: PartitionId,
    pub(crate) has_chunk: bool,
    /// The same job's next read. The shard starts it, unless the host takes it out to do so.
    pub next: Option<Read>,
}

impl Read {
    pub(crate) fn new(partition: PartitionId, what: What) -> Self {
        Self { partition, what, is_background: false }
    }

    /// Whether anything still waits for it. If not, the host may drop it.
    pub fn is_wanted(&self) -> bool {
        !matches!(&self.what, What::Blocks(_, pins) if pins.strong_count() == 0)
    }

    /// If it is upkeep, how many cores' time all such reads together should take.
    pub fn cores(&self) -> Option<f64> {
        if let What::Chunk(frozen) = &self.what { frozen.cores() } else { None }
    }

    pub(crate) fn as_lookup(&self) -> Option<run::Lookup> {
        let What::Blocks(blocks, _) = &self.what else { return None };
        run::Lookup::of_blocks(blocks)
    }

    /// Ends it with the blocks that its lookup has got.
    pub(crate) fn end_with(self, blocks: Vec<Arc<DataBlock>>) -> ReadDone {
        let mut blocks = blocks.into_iter();
        self.run_by(|_, _| blocks.next())
    }

    pub fn run(self) -> ReadDone {
        // A failure marks the run, where the next attempt finds it.
        self.run_by(|run, index| run.read(index).ok())
    }

    fn run_by(self, read: impl FnMut(&Run, usize) -> Option<Arc<DataBlock>>) -> ReadDone {
        let (mut has_chunk, mut next) = (false, None);
        match self.what {
            What::Blocks(blocks, pins) => {
                read_blocks(&blocks, &pins, read);
                next = pins.upgrade().and_then(|it| it.lock().next_read(pins));
            }
            // Without its last chunk the stream stalls, and starts another.
            What::Chunk(frozen) => match contain(|| frozen.read_asked()) {
                Ok(Ok((has_news, has_more))) => {
                    (has_chunk, next) = (has_news, has_more.then_some(What::Chunk(frozen)));
                }
                _ => frozen.release(),
            },
            What::Release(frozen) => frozen.release(),
            What::Spool(queue, spools) => has_chunk = queue.work(&spools),
        }
        let next = next.map(|what| Self { what, ..self });
        ReadDone { partition: self.partition, has_chunk, next }
    }
}

fn read_blocks(
    blocks: &[(Arc<Run>, usize)],
    pins: &Weak<Mutex<Pinned>>,
    mut read: impl FnMut(&Run, usize) -> Option<Arc<DataBlock>>,
) -> Option<()> {
    for (run, index) in blocks {
        pins.upgrade().filter(|it| it.lock().progress == Progress::Reading)?;
        if let Some(block) = read(run, *index) {
            let pins = pins.upgrade()?;
            let mut pinned = pins.lock();
            pinned.add((run.id(), *index), block);
            pinned.release_if_refused();
        }
    }
    let pins = pins.upgrade()?;
    let mut pinned = pins.lock();
    pinned.unfinished_reads -= 1;
    (pinned.unfinished_reads == 0).then(|| pinned.end(Progress::Ready))
}
