//! The batches that a node and its shards send each other (rule I2).

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use braidstream_log::run::{Outgoing, Stack};
use braidstream_replication::prefetch::prefetch_at;
use braidstream_replication::{Fullness, History, Millis, NodeId, PartitionId, Seqno};

use crate::disk_queue::SpooledQueue;
use crate::frozen::Frozen;
use crate::run_snapshot::{Mend, RunPolicy};
use crate::time::{Round, Wanted};
use crate::{Eviction, Moment, Nanos, Refusal, Refusals, Reply, Request, RequestBatch, Table};

/// What applying a change is taken to cost beside its bytes, so that a backlog of small ones counts.
const TASK_WEIGHT: u64 = 256;

/// Counts the times that a partition has been opened to requests. A result names the one that it
/// assumed, and that stands for an epoch and an unbroken run of seqnos.
pub(crate) type Tenure = u32;
/// Counts the snapshots that have begun to arrive for a partition.
pub(crate) type Generation = u32;

/// What a shard does with a partition's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Gate {
    pub admission: Admission,
    pub stale_reads: StaleReads,
    /// The tenure has ended, as for a handover, but its last changes are still on their way to a commit.
    pub is_draining: bool,
    /// Cut links lie between this node and the partition's copies, so a redirection waits for no answer.
    pub is_beyond_cut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    /// Evaluate them. When the tenure began, the log ended at `after`, and all of it was committed.
    Open {
        tenure: Tenure,
        after: Seqno,
    },
    /// Hold them until this time, and from then on refuse them at once (rule H3).
    HoldUntil(Millis),
    Moved(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StaleReads {
    Serve,
    /// The copy may be older than what this node has shown before (rule F3).
    Loading,
    /// There is no copy here, or writes are unanswered that their sender must then see.
    LikeOthers,
}

impl Gate {
    pub const fn closed(until: Millis) -> Self {
        let admission = Admission::HoldUntil(until);
        Self {
            admission,
            stale_reads: StaleReads::LikeOthers,
            is_draining: false,
            is_beyond_cut: false,
        }
    }

    /// Whether the partition's unapplied changes are on the links, where other writes queue behind them.
    pub fn is_committing(self) -> bool {
        self.tenure().is_some() || self.is_draining
    }

    pub fn tenure(self) -> Option<Tenure> {
        match self.admission {
            Admission::Open { tenure, .. } => Some(tenure),
            Admission::HoldUntil(_) | Admission::Moved(_) => None,
        }
    }
}

/// A request, by its place in the batch that brought it.
#[derive(Clone)]
pub(crate) struct Queued {
    pub batch: Arc<RequestBatch>,
    pub index: usize,
    pub earlier_time: Option<Box<EarlierTime>>,
    pub found: Option<Arc<crate::lookups::Found>>,
}

/// The time that a request's last attempt was told, if that was put off.
#[derive(Clone)]
pub(crate) struct EarlierTime {
    pub time: Moment,
    pub tenure: Option<Tenure>,
    /// It then has no place among its partition's requests.
    pub is_stale_read: bool,
}

impl Queued {
    #[inline]
    pub fn new(batch: Arc<RequestBatch>, index: usize) -> Self {
        Self { batch, index, earlier_time: None, found: None }
    }

    #[inline]
    pub fn awaits_lookup(&self) -> bool {
        self.found.as_ref().is_some_and(|it| it.is_under_way())
    }

    #[inline]
    pub fn request(&self) -> Request {
        self.batch.get(self.index).0
    }
}

/// What a node asks of a shard. Those for one partition take effect in order.
pub(crate) enum Order<T: Table> {
    /// In a box, or every order would be as large as a table.
    Load {
        table: Box<T>,
        has_failed: bool,
    },
    Gate {
        gate: Gate,
        /// The shard must then confirm the close.
        ends_tenure: bool,
    },
    /// Whether writes wait, so that a copy can catch up (rule D1).
    Throttle(bool),
    /// Its result named a tenure that has ended.
    Redo(Queued),
    /// The node has refused this request, so the rest of its chain must not run.
    Break(Request, Refusal),
    /// Of the other nodes that hold a copy.
    FullestPeer(Fullness),
    Work(Task<T>),
}

/// Work on a table. `Apply` and `Absorb` come with bytes.
pub(crate) enum Task<T: Table> {
    /// The records that follow this seqno.
    Apply(Seqno),
    /// It does nothing, and weighs what the changes before it [expand](Table::expanded_bytes) to.
    Expanded(u64),
    BeginTenure(History, Seqno),
    DiscardStaged,
    Forget {
        before: Seqno,
        is_awaited: bool,
    },
    Mark {
        token: u64,
        tenure: Tenure,
    },
    DropMark,
    TakeStack(Stack),
    Visit(Box<dyn FnOnce(&mut T) + Send>),
    LendRuns(Box<dyn FnOnce(Stack, Option<Outgoing>) + Send>),

    Freeze {
        since: Seqno,
        purpose: Purpose,
        into: Frozen,
    },
    Sync {
        seqno: Seqno,
        then: Frozen,
    },
    ReadChunk(Frozen),
    /// Dropping a snapshot can take long.
    Release(Frozen),
    Spool(Arc<SpooledQueue>),

    BeginSuccessor {
        is_partial: bool,
    },
    Absorb(Generation),
    /// In place of chunks, which went to a file.
    AbsorbStack(Stack),
    Install(Seqno),
    DropSuccessor,
}

impl<T: Table> Task<T> {
    /// What it adds to a backlog, if it comes with this many bytes.
    #[inline]
    pub fn weight(&self, bytes: usize) -> u64 {
        weight(bytes) + if let Self::Expanded(expanded) = self { *expanded } else { 0 }
    }
}

/// Whom a table is frozen for.
pub(crate) enum Purpose {
    Observer,
    Copy(Box<RunPolicy>),
    /// For the copy itself.
    Mend(Box<Mend>),
    /// With the seed for its [image](crate::Table::image).
    Checkpoint(u64),
}

/// What a task with this many bytes adds to a backlog.
#[inline]
pub(crate) fn weight(bytes: usize) -> u64 {
    TASK_WEIGHT + bytes as u64
}

/// An empty batch to follow `last`. With no room to spare, every other one would have to be moved.
pub(crate) fn of_like_size<T>(last: &[T]) -> Vec<T> {
    // With few sizes, the allocator hands out blocks that are still in the cache.
    let bytes = (2 * size_of_val(last)).next_power_of_two().clamp(2 << 10, 64 << 10);
    Vec::with_capacity(if last.is_empty() { 0 } else { bytes / size_of::<T>() })
}

/// A node's message to one shard.
pub struct Tasks<T: Table> {
    pub(crate) orders: Vec<(PartitionId, Order<T>, Range<usize>)>,
    pub(crate) bytes: Vec<u8>,
    /// Something waits for it. Changes to apply are not urgent.
    pub(crate) is_urgent: bool,
    /// Asks for [`Results`] at once, which shows that the shard is running.
    pub(crate) is_ping: bool,
    /// The last rounds that peers have answered, for requests that wait to be sent there.
    pub(crate) answers: Vec<(NodeId, Round)>,
    pub(crate) pressure: Pressure,
}

/// What holds for all of a node's partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Pressure {
    pub fullness: Fullness,
    /// Here or on a peer.
    pub is_memory_short: bool,
    pub eviction: Option<Eviction>,
    /// After a step of eviction, a shard rests from it for this many times as long.
    pub eviction_rest: u8,
    /// The same for deep pipelines, while checkpoints or merges are far behind.
    pub pipeline_rest: u8,
    /// When this changes, every table is compacted.
    pub compaction: u32,
    /// The disk is falling behind, so only small changes are made.
    pub is_congested: bool,
    /// About how much has crossed the lines, and waits only for disks.
    pub bytes_at_disks: u64,
    /// The disk is too far behind. Requests are held until this time, and then refused.
    pub hold_until: Option<Millis>,
}

impl<T: Table> Default for Tasks<T> {
    fn default() -> Self {
        let (orders, bytes, answers, pressure) = Default::default();
        Self { orders, bytes, is_urgent: false, is_ping: false, answers, pressure }
    }
}

/// A shard's message to its node.
#[derive(Default)]
pub struct Results {
    pub(crate) shard: usize,
    pub(crate) reports: Vec<(PartitionId, Report)>,
    /// What the reports' ranges and indexes refer to.
    pub(crate) changes: Vec<u8>,
    pub(crate) batches: Vec<Arc<RequestBatch>>,
    pub(crate) answers_ping: bool,
    /// The shard waits for answers about the time.
    pub(crate) wanted_round: Option<Wanted>,
    /// And for these peers' answers to these rounds, before it sends requests there.
    pub(crate) wanted_answers: BTreeMap<NodeId, Round>,
    /// The weight of all the tasks that the shard has done.
    pub(crate) weight_done: u64,
    /// The shard has its tables. Until then, `usage` leaves them out.
    pub(crate) is_loaded: bool,
    pub(crate) usage: Usage,
    /// The partitions whose tables are stuck in a job. They come with the answer to a ping.
    pub(crate) stuck: Vec<PartitionId>,
    /// And what each partition has cost since the last such answer.
    pub(crate) costs: Vec<(PartitionId, Nanos)>,
    /// And the unwritten bytes of each table that has many.
    pub(crate) unwritten: Vec<(PartitionId, u64)>,
}

impl Results {
    /// Empty results to follow these.
    /// Leaves empty ones with about as much room. A buffer that was not used stays.
    pub(crate) fn take(&mut self) -> Self {
        fn successor<T>(last: &mut Vec<T>) -> Vec<T> {
            let next = if last.is_empty() { std::mem::take(last) } else { of_like_size(last) };
            if next.capacity() > 0 {
                prefetch_at(next.as_ptr().cast::<[u8; 1 << 10]>());
            }
            next
        }
        let (reports, changes) = (successor(&mut self.reports), successor(&mut self.changes));
        std::mem::replace(self, Self { reports, changes, ..Self::default() })
    }
}

pub(crate) enum Report {
    /// If there is a change, it is staged at `seqno`, and must be proposed there.
    Evaluated {
        tenure: Tenure,
        seqno: Seqno,
        change: Range<usize>,
        request: Option<Evaluation>,
    },
    /// No further result will name the tenure that has just ended.
    Closed,
    /// The weight of all the partition's tasks that are done.
    Done(u64),
    Absorbed {
        generation: Generation,
        is_good: bool,
    },
    Installed,
    /// How much data the table has now.
    Size(u64),
    /// A snapshot has a chunk ready, or a spool a batch of records.
    ChunkRead,
    Condition(TableCondition),
    Failed(io::Error),
}

/// What a panic or a bad block has done to a table, or that this is over (rule I7).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TableCondition {
    /// It had to discard its staged changes, so it can evaluate no more in this tenure.
    LostStaged(Tenure),
    /// It is unfit for use until a whole snapshot replaces it.
    Failed,
    Rebuilt,
}

pub(crate) struct Evaluation {
    /// The request's place in [`Results::batches`].
    pub batch: u32,
    pub index: u32,
    pub request: Request,
    pub reply: Reply,
    /// The reply says that some time has come, so only a ping can confirm it (rule W6).
    pub tells_time: bool,
    /// Its job took so long that it has had `Ambiguous`. The reads ahead of it must still share its fate.
    pub is_answered: bool,
}

/// What a shard holds, and its totals since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub memory_bytes: u64,
    /// See [`Table::data_bytes`].
    pub data_bytes: u64,
    pub tombstone_bytes: u64,
    /// See [`Table::unwritten_bytes`].
    pub unwritten_bytes: u64,
    /// Some table may yet evict keys that no request will miss.
    pub has_cheap_evictions: bool,
    /// The last compaction that is finished.
    pub compacted: u32,
    /// In the partitions that are open to requests.
    pub keys: u64,
    /// See [`Table::reachable_key_count`].
    pub reachable_keys: u64,
    pub stale_reads: u64,
    pub expiries: u64,
    pub refusals: Refusals,
}
