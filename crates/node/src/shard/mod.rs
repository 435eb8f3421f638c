//! A shard: the one owner of some partitions' tables (rule I2), and the order of the work on them.
//!
//! It hands out one [`Job`] at a time, which takes its table along. If a job turns out to be slow,
//! the host has another thread ask for the next ones, and only that partition waits. Work that cannot
//! be slow is done in batches instead.
//!
//! Requests wait in flows, and flows take turns in lanes, which share the shard's time (rule I3).

mod ageing;
mod batch;
mod compaction;
mod disk;
mod eviction;
mod expiry;
mod finish;
mod flows;
mod intake;
mod job;
mod kept_times;
mod lanes;
mod load;
mod lookups;
mod permit;
mod rest;
mod schedule;
mod slot;
mod tables;
mod time;
mod upkeep;
mod waits;

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_replication::{Millis, PartitionId};

pub use self::job::{Finished, Job, Workspace};
use self::lanes::{Lane, Lanes};
pub use self::load::Load;
pub use self::schedule::Next;
use self::{
    batch::Batch, compaction::Compaction, eviction::Evictions, expiry::Expiry, flows::Flows,
    lookups::Lookups, schedule::Turn, slot::Slot, time::ShardTime, upkeep::Upkeep,
};
use crate::admission::{CommitTime, ForgottenAt, Holdings};
use crate::chains::Breaks;
use crate::messages::{Pressure, Report};
use crate::redirects::Targets;
use crate::{
    Clocks, ClusterClock, Lookup, PinBudget, Read, ReadDone, Replies, ReplyMemory, Request,
    RequestBatch, Results, Settings, Table, Tasks, Ticket, Usage, WriteBudget,
};

/// A reading of the node's monotonic clock, which [`Millis`] are read from too.
pub type Nanos = u64;
const NANOS_PER_MILLI: u64 = 1_000_000;
/// The node is told a table's size when that has changed by this fraction.
const SIZE_STEPS: u64 = 128;
/// It is told a table's own unwritten bytes from this many on.
const MANY_UNWRITTEN_BYTES: u64 = 256 << 10;

/// The shard that owns a partition's table.
#[inline]
pub fn shard_of(partition: PartitionId, shards: usize) -> usize {
    let (partition, shards) = (u32::from(partition), shards as u32);
    ((partition + rotation(partition / shards)) % shards) as usize
}

/// A partition's place in its shard.
#[inline]
fn slot_of(partition: PartitionId, shards: usize) -> usize {
    (u32::from(partition) / shards as u32) as usize
}

/// Each run of partitions is dealt out from another shard. A slot is a checksum, which is linear, so
/// tags that are alike would otherwise crowd into a few shards.
#[inline]
fn rotation(run: u32) -> u32 {
    let mixed = run.wrapping_mul(0x9e37_79b9);
    (mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b) >> 16
}

/// Whatever drives a [`Shard`]. None of these may wait.
pub trait ShardHost<T: Table> {
    fn poll_input(&mut self) -> Option<ShardInput<T>>;
    fn clocks(&mut self) -> Clocks;
    fn send_results(&mut self, results: Results);
    /// Takes the answers out of `replies`. These are stale reads and refusals, which need no commit.
    fn send_replies(&mut self, replies: &mut Replies);
    /// Has another thread run it, and hands its result back as an input.
    fn start_read(&mut self, read: Read);
}

pub enum ShardInput<T: Table> {
    /// From a client port. Each gets exactly one answer, from the shard or from the node.
    Requests(RequestBatch),
    Tasks(Tasks<T>),
    ReadDone(ReadDone),
    /// Those of [`Next::Lookups`], in any order and groups.
    LookedUp(Vec<Lookup>),
}

/// What a node's shards share. Clones are the same budgets.
#[derive(Clone)]
pub struct Budgets {
    pub replies: ReplyMemory,
    pub writes: WriteBudget,
    pins: PinBudget,
    commits_forgotten_at: ForgottenAt,
}

impl Budgets {
    pub fn new(settings: &Settings) -> Self {
        let (replies, writes) = (ReplyMemory::new(settings), WriteBudget::new(settings));
        Self {
            replies,
            writes,
            pins: PinBudget::new(settings),
            commits_forgotten_at: Default::default(),
        }
    }
}

pub struct Shard<T: Table> {
    index: usize,
    settings: Settings,
    slots: Vec<Slot<T>>,
    pressure: Pressure,
    budgets: Budgets,
    /// The sum of the slots' charges, how much of it commits have ended, and what the write budget was last told.
    unapplied_bytes: u64,
    committed_bytes: u64,
    /// The part of `unapplied_bytes` that is in closed partitions.
    given_up_bytes: u64,
    told: Holdings,
    commit_time: CommitTime,
    now: Nanos,
    time: ShardTime,

    flows: Flows,
    breaks: Breaks,
    targets: Targets,
    lanes: Lanes,
    turns: VecDeque<Turn>,
    batch: Batch,
    swept_at: Millis,
    sweep_due: Millis,
    upkeep: Upkeep,
    expiry: Expiry,
    compaction: Compaction,
    evictions: Evictions,
    ageing_visits: u64,
    running: Vec<Running>,

    results: Results,
    flushed_at: Nanos,
    replies: Replies,
    reads: Vec<Read>,
    spared_pins: Option<disk::SparedPins>,
    lookups: Lookups,
    usage: Usage,
    reported_memory_bytes: u64,
    weight_done: u64,
    weight_reported: u64,
}

/// A job that is under way.
#[derive(Clone, Copy)]
struct Running {
    partition: PartitionId,
    lane: Lane,
    ticket: Option<Ticket>,
    /// Its request and when that arrived, unless the job has taken so long that it was given up.
    unanswered: Option<(Request, Millis)>,
    started: Nanos,
    /// Another thread has asked for a job since.
    was_overtaken: bool,
}

impl<T: Table> Shard<T> {
    /// It holds requests, and then refuses them, until its node has sent it the tables.
    pub fn new(
        index: usize,
        partitions: usize,
        settings: Settings,
        budgets: Budgets,
        clock: ClusterClock,
    ) -> Self {
        // The last may stand for no partition. It is then never loaded.
        let slots = (0..partitions.div_ceil(settings.shards)).map(|_| Slot::new(&settings));
        let slots: Vec<_> = slots.collect();
        Self {
            index,
            settings,
            expiry: Expiry::new(slots.len(), &settings),
            compaction: Compaction::default(),
            evictions: Evictions::default(),
            ageing_visits: 0,
            flows: Flows::new(slots.len(), settings.shards),
            breaks: Breaks::default(),
            targets: Targets::default(),
            slots,
            pressure: Pressure::default(),
            commit_time: CommitTime::new(budgets.commits_forgotten_at.clone(), settings.hold_limit),
            budgets,
            unapplied_bytes: 0,
            committed_bytes: 0,
            given_up_bytes: 0,
            told: Holdings::default(),
            now: 0,
            time: ShardTime::new(clock),
            lanes: Lanes::default(),
            turns: VecDeque::new(),
            batch: Batch::default(),
            swept_at: 0,
            sweep_due: 0,
            upkeep: Upkeep::default(),
            running: Vec::new(),
            results: Results::default(),
            flushed_at: 0,
            replies: Replies::default(),
            reads: Vec::new(),
            spared_pins: None,
            lookups: Lookups::default(),
            usage: Usage::default(),
            reported_memory_bytes: 0,
            weight_done: 0,
            weight_reported: 0,
        }
    }

    /// When to ask for a job again after there was none, if no input comes and no job finishes.
    pub fn next_deadline(&self) -> Millis {
        let sweep = if self.needs_sweeps() { self.sweep_due } else { Millis::MAX };
        let rests = self.evictions.rest.next_deadline().min(self.lanes.next_deadline());
        sweep.min(self.expiry.next_deadline()).min(rests)
    }

    fn needs_sweeps(&self) -> bool {
        !self.flows.is_empty()
            || self.spared_pins.is_some()
            || self.running.iter().any(|job| job.unanswered.is_some())
    }

    /// The table, unless it is loading, has failed, or a job has it.
    pub fn table(&self, partition: PartitionId) -> Option<&T> {
        let tables = self.slots[self.slot_of(partition)].tables.as_ref()?;
        (!tables.has_failed).then_some(&tables.current)
    }

    #[inline]
    fn slot_of(&self, partition: PartitionId) -> usize {
        slot_of(partition, self.settings.shards)
    }

    fn partition_in(&self, slot: usize) -> PartitionId {
        let shards = self.settings.shards;
        let place = (self.index + shards - rotation(slot as u32) as usize % shards) % shards;
        (slot * shards + place) as PartitionId
    }

    #[inline]
    fn millis(&self) -> Millis {
        self.now / NANOS_PER_MILLI
    }

    /// Sends what others are waiting for. A host need call it only if it pauses while there are jobs.
    pub fn flush(&mut self, host: &mut impl ShardHost<T>) {
        self.flushed_at = self.now;
        host.send_replies(&mut self.replies);
        self.reads.drain(..).for_each(|read| host.start_read(read));
        // The node must stop an eviction in time, and may have writes waiting for it.
        let freed = self.reported_memory_bytes.saturating_sub(self.usage.memory_bytes);
        let unreported = self.weight_done - self.weight_reported;
        let is_worth_reporting = unreported
            > self.settings.backlog_bytes / 16 / self.settings.shards as u64
            || (self.pressure.eviction.is_some()
                && freed > self.settings.memory_limit_bytes / SIZE_STEPS);
        self.results.wanted_round = self.time.take_wanted();
        self.results.wanted_answers = self.targets.take_wanted();
        let is_awaited = self.results.answers_ping
            || self.results.wanted_round.is_some()
            || !self.results.wanted_answers.is_empty();
        if self.results.reports.is_empty() && !is_awaited && !is_worth_reporting {
            return;
        }
        if self.results.answers_ping {
            self.report_sizes();
            self.report_stuck();
            self.report_costs();
        }
        let results = self.results.take();
        (self.weight_reported, self.reported_memory_bytes) =
            (self.weight_done, self.usage.memory_bytes);
        let (compacted, has_cheap_evictions) =
            (self.compaction.finished(), self.evictions.has_cheap_ones());
        let usage = Usage { compacted, has_cheap_evictions, ..self.usage };
        let (shard, weight_done) = (self.index, self.weight_done);
        let is_loaded = self.slots.iter().any(|slot| slot.is_loaded);
        host.send_results(Results { shard, weight_done, is_loaded, usage, ..results });
    }

    fn report_sizes(&mut self) {
        for index in 0..self.slots.len() {
            let (partition, slot) = (self.partition_in(index), &mut self.slots[index]);
            if slot.unwritten_bytes >= MANY_UNWRITTEN_BYTES {
                self.results.unwritten.push((partition, slot.unwritten_bytes));
            }
            self.report_size(index);
        }
    }

    fn report_size(&mut self, index: usize) {
        let (partition, slot) = (self.partition_in(index), &mut self.slots[index]);
        let bytes = slot.data_bytes;
        if slot.is_loaded
            && slot.reported_bytes.is_none_or(|it| it.abs_diff(bytes) > bytes / SIZE_STEPS)
        {
            slot.reported_bytes = Some(bytes);
            self.results.reports.push((partition, Report::Size(bytes)));
        }
    }

    /// What a stuck table holds must not keep the others waiting (rule I3).
    fn report_stuck(&mut self) {
        for place in 0..self.running.len() {
            let (partition, now) = (self.running[place].partition, self.millis());
            let index = self.slot_of(partition);
            if self.slots[index].is_stuck(&self.settings, now) {
                self.results.stuck.push(partition);
                self.charge_budget(index);
            }
        }
    }

    /// The place of `batch` in the results, which keep it in case a request has to be redone.
    #[inline]
    fn keep_batch(&mut self, batch: Arc<RequestBatch>) -> u32 {
        let batches = &mut self.results.batches;
        if !batches.last().is_some_and(|last| Arc::ptr_eq(last, &batch)) {
            batches.push(batch);
        }
        batches.len() as u32 - 1
    }
}
