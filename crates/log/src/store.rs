//! The link thread's side of the store, and the state that it shares with the threads that write to
//! disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::Image;
use parking_lot::{Condvar, Mutex};

use crate::files::Files;
use crate::intake::{Arrived, Inlet, Transfer};
use crate::manifest::Mark;
use crate::progress::Steps;
use crate::run::Stack;
use crate::space::{Backlog, Space, Supply};
use crate::{Debt, Debts, Position, Yielding};

/// Each frozen image pins copy-on-write memory, so only this many wait to be written, unless the
/// round [hurries](State::extra_images).
const MAX_QUEUED_IMAGES: usize = 3;

/// A request for an image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub partition: PartitionId,
    /// If not, the image may be [a delta](Image::is_delta).
    pub is_whole: bool,
}

/// Whether an entry starts a snapshot.
pub type IsStart = fn(&[u8]) -> bool;

/// The answer to [`Store::wanted_image`].
pub enum Offer {
    /// The copy as of the batches appended so far. It replaces any record of damage too. If it
    /// stays unready it is dropped, as if the copy were busy.
    Image(Box<dyn Image>),
    /// The same, without a snapshot that is arriving. The store keeps the copy's entries from the
    /// last start of one on. Only if [`Store::takes_image_beneath`], and only a whole image.
    Beneath(Box<dyn Image>, IsStart),
    /// The partition loads as `Default` again.
    NoCopy,
    /// The store asks again later. If that goes on, it copies the partition's entries out of the log.
    Busy,
}

/// What the store holds, and what it has done since it was loaded.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Appended and not yet synced.
    pub queued_bytes: u64,
    /// The log that a restart would read.
    pub log_bytes: u64,
    pub log_written_bytes: u64,
    /// Where the synced log ends. It counts bytes before they are compressed.
    pub synced: Position,
    /// The checkpoint files in use, superseded images in them included.
    pub checkpoint_bytes: u64,
    pub checkpoint_written_bytes: u64,
    /// The part of that which merges wrote.
    pub merge_written_bytes: u64,
    pub merges_done: u64,
    /// What has been written of the runs that peers sent.
    pub received_run_bytes: u64,
    /// How many runs the tables read from disk, and the most that one has.
    pub runs: u64,
    pub deepest_stack: u64,
    /// What their indexes and filters take in memory.
    pub index_bytes: u64,
    pub cache_bytes: u64,
    /// How many blocks lookups have not found in the cache.
    pub block_reads: u64,
    pub scrubbed_bytes: u64,
    /// How many runs have turned out to have a bad block.
    pub damaged_runs: u64,
    /// See [`Store::disk_room`].
    pub disk_room: u64,
    /// A round is due when it would write this much. Twice as much still leaves room to merge.
    pub round_bytes: u64,
    /// What merges must free before the host may take more writes.
    pub merge_backlog_bytes: u64,
    /// What could still be written and leave the merges their space, even if there is no room.
    pub slack_bytes: u64,
    /// About how large the copy is whose image is being written, if one is.
    pub frozen_bytes: u64,
    /// What [`Store::set_data_bytes`] was last told.
    pub data_bytes: u64,
    pub checkpoints_done: u64,
    /// How often [`Offer::Beneath`] was given.
    pub images_beneath: u64,
    pub checkpoint_running: bool,
    /// How long a sync may lately have waited while the log rested for upkeep (rule D1).
    pub log_pause_millis: u64,
    /// See [`Store::is_log_full`].
    pub is_log_full: bool,
    /// Merges leave no waste alone.
    pub is_disk_tight: bool,
    /// What [`Store::set_memory_debt`] was last told.
    pub memory_debt: Debt,
    /// What [`Store::set_yielding`] was last told.
    pub yielding: Yielding,
    /// How near the waste in the checkpoint files is to making writes wait.
    pub waste_debt: Debt,
    /// How urgently merges are needed, for the memory of runs and of dead entries.
    pub index_debt: Debt,
    pub debts: Debts,
    pub syncs: u64,
    /// The time of all group commits. Only [`crate::Threads`] has a clock to fill it in.
    pub sync_micros: u64,
}

pub(crate) struct Batch {
    pub bytes: Vec<u8>,
    pub token: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub wanted: Wanted,
    /// The new layer must replace the partition's others, even if it is not an image.
    pub merges: bool,
    /// It has been put off for long, and this is the last time of asking.
    pub is_overdue: bool,
}

impl Request {
    pub fn of_whole_image(partition: PartitionId) -> Self {
        Self { wanted: Wanted { partition, is_whole: true }, merges: false, is_overdue: false }
    }
}

pub(crate) struct Supplied {
    pub request: Request,
    pub image: Option<Box<dyn Image>>,
    pub is_start: Option<IsStart>,
    pub position: Position,
    /// [`State::age`] at the time.
    pub age: u64,
    /// The image is a [`ReadAhead`](crate::read_ahead::ReadAhead).
    pub is_read_ahead: bool,
}

/// No lock on this is held across disk I/O.
#[derive(Default)]
pub(crate) struct State {
    pub batches: VecDeque<Batch>,
    pub spare_buffers: Vec<Vec<u8>>,
    pub synced: Position,
    /// The segment being written, and how much of it is.
    pub head: Mark,
    pub head_bytes: u64,
    /// How much is written of each earlier one that the manifest needs.
    pub closed_segments: BTreeMap<u64, u64>,
    /// How much longer than that each one's file is, if this run wrote it. A reused file keeps its size.
    pub slack: BTreeMap<u64, u64>,
    /// The first segment that the manifest needs.
    pub first_segment: u64,
    /// Where later ones start. A round can free the log up to any of them.
    pub segment_starts: Vec<Mark>,
    /// Segments before the first, kept for reuse.
    pub free_segments: Vec<u64>,
    pub wanted: VecDeque<Request>,
    pub postponed: Vec<Request>,
    /// If the round does not fit on the disk, what was free once it had given up its file.
    pub suspended_at: Option<u64>,
    pub supplied: VecDeque<Supplied>,
    /// How many more of those may be asked for ahead. A busy table takes long to answer, and a round
    /// that is behind cannot wait for that every few images.
    pub extra_images: usize,
    /// How far the log must be synced before the images so far can be published.
    pub imaged: Position,
    /// What that was when the round last had to wait. The log commits so far even if it rests or is full.
    pub awaited: Position,
    /// The log's last rest under the [brake](crate::upkeep::Brake).
    pub last_pause: Duration,
    /// The most data, in memory or as whole images, that the log has been written beside. A
    /// deletion must not lower the limits under a log that is already there.
    pub peak_data_bytes: u64,
    /// The sizes of the checkpoint files that are being written.
    pub round_file_bytes: u64,
    pub merge_file_bytes: u64,
    /// About what the running merges have yet to write, if there are any.
    pub owed_to_merges: Option<u64>,
    pub backlog: Backlog,
    /// It rises whenever a new merge may have become due.
    pub catalog_version: u64,
    /// As last measured.
    pub space: Space,
    pub stacks: VecDeque<(PartitionId, Stack)>,
    /// For the threads to report.
    pub damage: Vec<crate::Damage>,
    /// The last one in which the scrubber has found damage. The log leaves it, and a round frees it.
    pub bad_segment: Option<u64>,
    /// How long the log has ever been full, or memory short.
    pub full_time: Duration,
    /// For the intake to take up, and for the link thread to look at again.
    pub begun_transfers: Vec<Weak<Transfer>>,
    pub advanced_transfers: VecDeque<Weak<Transfer>>,
    /// A chunk has come since the intake's last step began.
    pub has_chunks: bool,
    /// The size of the files that the intake is writing.
    pub arriving_bytes: u64,
    /// The number and length of each that it has finished, until the catalog takes them.
    pub received_files: Vec<(u64, u64)>,
    /// Oldest first.
    pub arrived: Vec<Arrived>,
    /// Some copy may yet need its [fallback](crate::fallback).
    pub needs_fallbacks: bool,
    pub steps: Steps,
    pub stopping: bool,
    pub stats: Stats,
}

impl State {
    pub fn wanted_image(&self) -> Option<Wanted> {
        // A table's image lies on the last stack that it was given, so that must be the newest.
        let may_ask = self.supplied.len() < MAX_QUEUED_IMAGES + self.extra_images
            && self.stacks.is_empty()
            && self.suspended_at.is_none();
        self.wanted.front().map(|it| it.wanted).filter(|_| may_ask)
    }

    /// A round measures its waits in segments of log. A full log does not grow, so there a second
    /// counts as one.
    pub fn age(&self) -> u64 {
        self.head.segment + self.full_time.as_secs()
    }

    pub fn move_head(&mut self, head: Mark, head_bytes: u64) {
        if head != self.head {
            self.closed_segments.insert(self.head.segment, self.head_bytes);
            self.segment_starts.push(head);
        }
        (self.head, self.head_bytes) = (head, head_bytes);
    }
}

pub(crate) struct Shared {
    pub files: Arc<Files>,
    pub state: Mutex<State>,
    pub log_has_work: Condvar,
    pub checkpointer_has_work: Condvar,
    pub intake_has_work: Condvar,
    pub merger_has_work: Condvar,
    pub queued_bytes: AtomicUsize,
    pub incoming_bytes: Arc<AtomicU64>,
    /// For each partition, where the last written batch with an entry for it ends.
    pub last_entry: Vec<AtomicU64>,
    /// For each, the size of all its entries that were written since the store was loaded.
    pub logged_bytes: Vec<AtomicU64>,
    pub data_bytes: AtomicU64,
    pub unwritten_bytes: AtomicU64,
    pub memory_limit: AtomicU64,
    pub is_log_full: AtomicBool,
    pub last_counted: AtomicU64,
    pub is_memory_short: AtomicBool,
    pub disk_room: AtomicU64,
    failed: AtomicBool,
}

impl Shared {
    pub fn new(files: Arc<Files>, state: State, last_entry: Vec<AtomicU64>) -> Self {
        Self {
            incoming_bytes: Arc::default(),
            files,
            state: Mutex::new(state),
            log_has_work: Condvar::new(),
            checkpointer_has_work: Condvar::new(),
            intake_has_work: Condvar::new(),
            merger_has_work: Condvar::new(),
            queued_bytes: 0.into(),
            logged_bytes: last_entry.iter().map(|_| 0.into()).collect(),
            last_entry,
            data_bytes: 0.into(),
            unwritten_bytes: 0.into(),
            memory_limit: u64::MAX.into(),
            is_log_full: false.into(),
            last_counted: u64::MAX.into(),
            is_memory_short: false.into(),
            disk_room: 0.into(),
            failed: false.into(),
        }
    }

    pub fn wake_intake(&self) {
        self.state.lock().has_chunks = true;
        self.intake_has_work.notify_one();
    }

    pub fn wake_merger(&self) {
        self.state.lock().catalog_version += 1;
        self.merger_has_work.notify_one();
    }

    pub fn supply(&self) -> Supply {
        Supply::of(self.disk_room.load(Relaxed), self.state.lock().stats.checkpoint_bytes)
    }

    pub fn measure_space(&self) -> std::io::Result<Space> {
        let (free, spare_bytes) = (self.files.disk.free_bytes()?, self.files.spare_bytes());
        let mut state = self.state.lock();
        let log_bytes = state.closed_segments.values().chain(state.slack.values()).sum::<u64>()
            + state.head_bytes
            + state.free_segments.len() as u64 * self.files.options.segment_bytes;
        let file_bytes = state.stats.checkpoint_bytes
            + state.round_file_bytes
            + state.merge_file_bytes
            + state.arriving_bytes
            + spare_bytes;
        state.space = Space { free, capacity: free + log_bytes + file_bytes };
        Ok(state.space)
    }

    /// Runs a step that uses the disk, unless one has ever failed. After a failed sync the kernel
    /// may have dropped the data and still let a retry succeed (W1).
    pub fn unless_failed<T: Default>(
        &self,
        step: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<T, crate::Error> {
        if self.has_failed() {
            return Ok(T::default());
        }
        step().or_else(|error| {
            let already_reported = self.failed.swap(true, Relaxed);
            if already_reported { Ok(T::default()) } else { Err(error.into()) }
        })
    }

    pub fn stats(&self, state: &State) -> Stats {
        let (disk_room, options) = (self.disk_room.load(Relaxed), &self.files.options);
        let supply = Supply::of(disk_room, state.stats.checkpoint_bytes);
        let stats = Stats {
            queued_bytes: self.queued_bytes.load(Relaxed) as u64,
            log_bytes: state.closed_segments.values().sum::<u64>() + state.head_bytes,
            synced: state.synced,
            data_bytes: self.data_bytes.load(Relaxed),
            is_log_full: self.is_log_full.load(Relaxed),
            is_disk_tight: state.stats.runs > 0 && supply != Supply::Plentiful,
            disk_room,
            round_bytes: state.space.round_bytes(disk_room, options),
            merge_backlog_bytes: state.backlog.bytes(supply, options),
            waste_debt: state.backlog.debt(supply, options),
            ..state.stats
        };
        Stats { debts: Debts::of(&stats, options), ..stats }
    }

    pub fn has_failed(&self) -> bool {
        self.failed.load(Relaxed)
    }
}

/// Takes batches and images from the link thread. No call waits for the disk.
pub struct Store {
    pub(crate) shared: Arc<Shared>,
    pub(crate) appended: Position,
    pub(crate) origin: u64,
}

impl Store {
    /// Queues a batch for the log, and returns an empty buffer for the next one.
    /// Tokens must rise. An empty batch costs no write, and its token is reported in its turn.
    pub fn append(&mut self, batch: Vec<u8>, token: u64) -> Vec<u8> {
        self.appended += batch.len() as u64;
        self.shared.queued_bytes.fetch_add(batch.len(), Relaxed);
        let mut state = self.shared.state.lock();
        state.batches.push_back(Batch { bytes: batch, token });
        let installed = state.arrived.iter_mut().rev().take_while(|it| it.position.is_none());
        installed.for_each(|it| it.position = Some(self.appended));
        let spare = state.spare_buffers.pop();
        drop(state);
        self.shared.log_has_work.notify_one();
        spare.unwrap_or_default()
    }

    /// About how large the images of all the copies would be now. It sets the pace of checkpoints.
    pub fn set_data_bytes(&self, bytes: u64) {
        self.shared.data_bytes.store(bytes, Relaxed);
    }

    /// About what rounds have yet to publish. One that cannot fit leaves the log its room.
    pub fn set_unwritten_bytes(&self, bytes: u64) {
        self.shared.unwritten_bytes.store(bytes, Relaxed);
    }

    /// While this is set, rounds follow each other at once, so that the tables can let go of what
    /// they have written.
    pub fn set_memory_short(&self, is_short: bool) {
        if !self.shared.is_memory_short.swap(is_short, Relaxed) && is_short {
            self.shared.checkpointer_has_work.notify_one();
        }
    }

    /// What the tables may hold in all. Merges keep what dead entries and small runs take well below it.
    pub fn set_memory_limit(&self, bytes: u64) {
        if self.shared.memory_limit.swap(bytes, Relaxed) != bytes {
            self.shared.wake_merger();
        }
    }

    /// How urgently the host needs a round, for the memory that it frees.
    pub fn set_memory_debt(&self, debt: Debt) {
        self.shared.state.lock().stats.memory_debt = debt;
    }

    pub fn set_yielding(&self, yielding: Yielding) {
        self.shared.state.lock().stats.yielding = yielding;
    }

    /// What all the runs that are arriving have in memory, waiting to be written. The host must bound it.
    pub fn incoming_bytes(&self) -> u64 {
        self.shared.incoming_bytes.load(Relaxed)
    }

    /// Bounds the block cache. Blocks that somebody holds stay, even past that.
    pub fn set_cache_bytes(&self, bytes: u64) {
        self.shared.files.cache.set_capacity(bytes);
    }

    /// What the data may still take of the disk. At 0 the host must refuse growth. The rest is kept
    /// for the log, deletions and merges (rule D3).
    pub fn disk_room(&self) -> u64 {
        self.shared.disk_room.load(Relaxed)
    }

    /// A partition's runs, after a round or a merge has changed them or one has turned out damaged.
    /// No image is wanted until all have been taken.
    pub fn poll_stack(&mut self) -> Option<(PartitionId, Stack)> {
        self.shared.state.lock().stacks.pop_front()
    }

    /// Whether the log has reached its bound, because checkpoints are far behind or another program
    /// has filled the disk. It then commits only
    /// what their images need. The host must not let those syncs bring in more (rule D1).
    pub fn is_log_full(&self) -> bool {
        self.shared.is_log_full.load(Relaxed)
    }

    /// The host must not let the sync of a later token bring in more yet. The brake would have put
    /// that off, but a round needed it (rule D1).
    pub fn last_counted(&self) -> u64 {
        self.shared.last_counted.load(Relaxed)
    }

    /// The image that the store wants now, until [`Store::supply_image`] answers.
    pub fn wanted_image(&self) -> Option<Wanted> {
        self.shared.state.lock().wanted_image()
    }

    /// Whether [`Offer::Beneath`] is the answer, if the wanted copy is receiving a snapshot.
    /// Otherwise a copy that always is would keep every snapshot on the disk.
    pub fn takes_image_beneath(&self) -> bool {
        self.shared.state.lock().wanted.front().is_some_and(|it| it.merges && it.is_overdue)
    }

    /// Answers [`Store::wanted_image`]. Every entry that the image reflects must have been
    /// appended already: later batches are replayed on top of it.
    pub fn supply_image(&mut self, partition: PartitionId, offer: Offer) {
        let mut state = self.shared.state.lock();
        let request = state.wanted.pop_front_if(|it| it.wanted.partition == partition);
        let request = request.expect("an image that was not asked for");
        let (image, is_start) = match offer {
            Offer::Busy => return state.postponed.push(request),
            Offer::NoCopy => (None, None),
            Offer::Image(image) => (Some(image), None),
            Offer::Beneath(image, is_start) => (Some(image), Some(is_start)),
        };
        state.stats.images_beneath += u64::from(is_start.is_some());
        let (position, age) = (self.appended, state.age());
        state.supplied.push_back(Supplied {
            request,
            image,
            is_start,
            position,
            age,
            is_read_ahead: false,
        });
        state.imaged = position;
        drop(state);
        self.shared.checkpointer_has_work.notify_one();
    }

    /// Without the figures of the block cache, which a [`Monitor`] has.
    pub fn stats(&self) -> Stats {
        self.shared.stats(&self.shared.state.lock())
    }

    /// See [`crate::SyncMark::origin`].
    pub fn origin(&self) -> u64 {
        self.origin
    }

    /// Where the synced log ends. It is never less after a restart, unless the folder has lost something.
    pub fn synced(&self) -> Position {
        self.shared.state.lock().synced
    }

    pub fn inlet(&self) -> Inlet {
        Inlet(Arc::clone(&self.shared))
    }

    /// A partition whose [`Incoming`](crate::Incoming) run has got further, and whether all its
    /// chunks were good.
    pub fn poll_incoming(&mut self) -> Option<(PartitionId, bool)> {
        let mut advanced =
            std::iter::from_fn(|| self.shared.state.lock().advanced_transfers.pop_front());
        let transfer =
            advanced.find_map(|it| it.upgrade().filter(|it| !it.progress.lock().is_dropped))?;
        Some((transfer.partition, !transfer.progress.lock().is_refused))
    }

    pub fn monitor(&self) -> Monitor {
        Monitor(Arc::clone(&self.shared))
    }
}

/// Reads a store's [`Stats`] from any thread.
#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<Shared>);

impl Monitor {
    pub fn stats(&self) -> Stats {
        let files = &self.0.files;
        let (cache_bytes, block_reads) = (files.cache.bytes(), files.block_reads.load(Relaxed));
        Stats { cache_bytes, block_reads, ..self.0.stats(&self.0.state.lock()) }
    }
}
