//! What a shard keeps for one partition.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use braidstream_replication::prefetch::prefetch_before;
use braidstream_replication::{Changes, Fullness, Millis, Seqno};

use super::expiry::Readiness;
use super::flows::FlowId;
use super::job::TaskWithBytes;
use super::load::{Cost, Load};
use super::tables::Tables;
use crate::admission::{Conditions, Partition, Permit, TableState, Verdict, judge};
use crate::messages::{Gate, Pressure, Task, Tenure};
use crate::time::Round;
use crate::{Pins, Progress, Request, RequestBatch, Settings, Table, UnixMillis};

/// Once its tenure has ended, a change has this many times fewer copies in memory.
const COPIES_WHILE_OPEN: u64 = 4;
/// A job of this many bytes of changes is still short, and pins few blocks.
const MAX_JOINED_BYTES: usize = 16 << 10;

/// What a request touches comes first.
#[repr(C, align(64))]
pub(super) struct Slot<T: Table> {
    /// `None` until it is loaded, and while a job has it.
    pub tables: Option<Box<Tables<T>>>,
    pub gate: Gate,
    /// Since when the table has been unfit for use, if it is.
    pub failed_at: Option<Millis>,
    pub is_loaded: bool,
    pub fullest_peer: Fullness,
    pub is_throttled: bool,
    /// The first round of questions about the time since the tenure opened. An earlier active may
    /// have taken holds by clocks that were set back after the answers to earlier ones (rule T3).
    pub opened_before: Round,
    /// The latest time that a result on this table has gone by. A request that has waited takes
    /// effect after that result, so it must find no hold that was over by then (rule T2).
    pub latest_time: UnixMillis,
    /// How far that may go for each flow that [keeps its time](super::kept_times). Some may be over.
    pub kept_times: BTreeSet<(UnixMillis, FlowId)>,
    /// The last change that was staged in this tenure.
    pub staged: Seqno,
    /// The weight of those that are not applied.
    pub staged_weight: u64,
    /// What the table says that they take.
    pub staged_bytes: u64,
    /// Its part of the write budget.
    pub charge: u64,
    /// All of `charge` if the partition was closed or stuck when that was worked out, and else 0.
    pub given_up: u64,
    /// How many of its tasks came before the gate. Requests wait for them, and may pass the others.
    tasks_before_gate: usize,
    pub load: Load,
    pub cost: Cost,

    /// Tasks that wait for the table, or for their turn.
    pub tasks: VecDeque<TaskWithBytes<T>>,
    /// When the latest job took the table.
    pub taken_at: Millis,
    /// The last change that was applied in this tenure.
    pub applied: Seqno,
    /// The shares of the reserve that its changes hold.
    pub shares: VecDeque<(Seqno, Permit)>,
    /// Whether the task that a job took last came before the gate. A gate may come while that job runs.
    is_taken_before_gate: bool,
    pub has_offered_tasks: bool,
    /// The blocks that the first task waits for, and those that the search for overdue keys does.
    pub task_pins: Option<Pins>,
    pub expiry_pins: Option<Pins>,
    /// The weight of the tasks that are done, and how much of that the node knows of.
    pub weight_done: u64,
    pub weight_reported: u64,
    /// Its part of the shard's usage.
    pub memory_bytes: u64,
    pub data_bytes: u64,
    /// What the node was last told of that. `None` once it has had to guess.
    pub reported_bytes: Option<u64>,
    pub tombstone_bytes: u64,
    pub unwritten_bytes: u64,
    pub keys: u64,
    pub reachable_keys: u64,
}

#[inline]
pub(super) fn is_reading(pins: &Option<Pins>) -> bool {
    pins.as_ref().is_some_and(|pins| pins.progress() == Progress::Reading)
}

impl<T: Table> Slot<T> {
    pub fn new(settings: &Settings) -> Self {
        Self {
            tables: None,
            is_loaded: false,
            failed_at: None,
            taken_at: 0,
            gate: Gate::closed(settings.hold_limit),
            opened_before: 0,
            latest_time: 0,
            kept_times: BTreeSet::new(),
            fullest_peer: Fullness::HasRoom,
            is_throttled: false,
            staged: 0,
            applied: 0,
            staged_weight: 0,
            staged_bytes: 0,
            charge: 0,
            given_up: 0,
            shares: VecDeque::new(),
            tasks: VecDeque::new(),
            tasks_before_gate: 0,
            is_taken_before_gate: false,
            has_offered_tasks: false,
            task_pins: None,
            expiry_pins: None,
            weight_done: 0,
            weight_reported: 0,
            load: Load::default(),
            cost: Cost::default(),
            memory_bytes: 0,
            data_bytes: 0,
            reported_bytes: None,
            tombstone_bytes: 0,
            unwritten_bytes: 0,
            keys: 0,
            reachable_keys: 0,
        }
    }

    #[inline]
    pub fn prefetch_for_request(&self) {
        prefetch_before(self, &self.tasks);
    }

    /// The records of its next task, if that applies changes and a batch can take it.
    #[inline]
    pub fn cheap_changes(&self) -> Option<&[u8]> {
        let TaskWithBytes { task, buffer, bytes } = self.tasks.front()?;
        let is_cheap = T::HAS_CHEAP_CHANGES
            && matches!(task, Task::Apply(_))
            && bytes.len() <= MAX_JOINED_BYTES
            && self.tables.as_ref().is_some_and(|it| !it.has_failed)
            && self.task_pins.is_none();
        is_cheap.then(|| &buffer[bytes.clone()])
    }

    /// The most that its next task can come to, once [others are joined](Self::join_changes) to it.
    #[inline]
    pub fn joinable_bytes(&self) -> usize {
        match self.tasks.len() {
            ..4 => self.tasks.iter().map(|it| it.bytes.len()).sum(),
            _ => MAX_JOINED_BYTES,
        }
    }

    /// Whether the table is at hand, and has had all that the node sent for it before its gate.
    #[inline]
    pub fn is_current(&self) -> bool {
        self.tables.is_some() && self.tasks_before_gate == 0
    }

    pub fn set_gate(&mut self, gate: Gate) {
        self.gate = gate;
        (self.tasks_before_gate, self.is_taken_before_gate) = (self.tasks.len(), true);
    }

    #[inline]
    pub fn take_task(&mut self) -> Option<TaskWithBytes<T>> {
        let task = self.tasks.pop_front()?;
        self.is_taken_before_gate = self.tasks_before_gate > 0;
        self.tasks_before_gate = self.tasks_before_gate.saturating_sub(1);
        Some(task)
    }

    /// Adds the changes that wait behind it to the task that was just taken. Returns how many tasks
    /// that has used up.
    ///
    /// Tables take turns, so with one task a turn a busy one would fall ever further behind. Each
    /// task would also wait for its own blocks.
    #[inline]
    pub fn join_changes(&mut self, first: &mut TaskWithBytes<T>) -> u64 {
        let Task::Apply(mut last) = first.task else { return 0 };
        let own = &first.buffer[first.bytes.clone()];
        let (mut joined, mut counted_bytes, mut count) = (Cow::from(own), 0, 0);
        while let Some(TaskWithBytes { task: Task::Apply(after), buffer, bytes }) =
            self.tasks.front()
            && self.is_taken_before_gate == (self.tasks_before_gate > 0)
            && joined.len() + bytes.len() <= MAX_JOINED_BYTES
        {
            let mut uncounted = Changes { after: last, records: &joined[counted_bytes..] };
            uncounted.by_ref().for_each(drop);
            (last, counted_bytes) = (uncounted.after, joined.len());
            // Aborted changes leave a gap.
            if *after != last {
                break;
            }
            joined.to_mut().extend_from_slice(&buffer[bytes.clone()]);
            self.take_task();
            count += 1;
        }
        if let Cow::Owned(records) = joined {
            (first.bytes, first.buffer) = (0..records.len(), Arc::new(records));
        }
        count
    }

    /// For a task that its job did not finish.
    pub fn put_back(&mut self, task: TaskWithBytes<T>) {
        self.tasks.push_front(task);
        self.tasks_before_gate += usize::from(self.is_taken_before_gate);
    }

    #[inline]
    pub fn is_stuck(&self, settings: &Settings, now: Millis) -> bool {
        self.tables.is_none() && now >= self.taken_at + settings.stuck_after
    }

    /// Where the next change would go, if the partition is open.
    #[inline]
    pub fn position(&self) -> Option<(Tenure, Seqno)> {
        self.gate.tenure().map(|tenure| (tenure, self.staged + 1))
    }

    #[inline]
    pub fn fullness(&self, pressure: Pressure) -> Fullness {
        self.fullest_peer.max(pressure.fullness)
    }

    #[inline]
    pub fn conditions(&self, pressure: Pressure, now: Millis) -> Conditions {
        let is_memory_full = self.fullness(pressure) == Fullness::Full;
        let Pressure { is_congested, bytes_at_disks, .. } = pressure;
        Conditions { is_memory_full, is_congested, bytes_at_disks, has_had_turn: false, now }
    }

    /// The round that must be answered before a request of this batch is evaluated.
    #[inline]
    pub fn round_for(&self, batch: &RequestBatch) -> Round {
        batch.round.max(self.opened_before)
    }

    /// A short change can stage much, such as one value for many keys.
    #[inline]
    fn backlog(&self) -> u64 {
        self.staged_weight.max(self.staged_bytes)
    }

    /// A prepare that was given up stays in the log until its abort commits.
    #[inline]
    pub fn unapplied_bytes(&self) -> u64 {
        match self.gate.is_committing() {
            true => self.backlog(),
            false => self.staged_bytes.max(self.staged_weight / COPIES_WHILE_OPEN),
        }
    }

    /// Deletions leave half of what may be staged to requests.
    pub fn readiness_for_expiry(
        &self,
        answered: Round,
        pressure: Pressure,
        settings: &Settings,
    ) -> Readiness {
        let has_room = self.backlog() <= settings.table_backlog_bytes / 2;
        if self.gate.tenure().is_none() || pressure.hold_until.is_some() || self.failed_at.is_some()
        {
            Readiness::NotActive
        } else if self.is_current()
            && !is_reading(&self.expiry_pins)
            && self.opened_before <= answered
        {
            if has_room { Readiness::Ready } else { Readiness::Crowded }
        } else {
            Readiness::Busy
        }
    }

    #[inline(always)]
    fn table_state(&self, settings: &Settings, now: Millis) -> TableState {
        match self.failed_at {
            Some(since) => TableState::Failed { since },
            None if self.is_current() => TableState::Ready,
            None if !self.is_loaded => TableState::Loading,
            None if self.is_stuck(settings, now) => TableState::Stuck,
            None => TableState::Busy,
        }
    }

    #[inline(always)]
    pub fn judge(
        &self,
        request: Request,
        pressure: Pressure,
        settings: &Settings,
        now: Millis,
    ) -> Verdict {
        let partition = Partition {
            gate: self.gate,
            table: self.table_state(settings, now),
            is_backlogged: self.backlog() >= settings.table_backlog_bytes,
            is_throttled: self.is_throttled,
            fullness: self.fullness(pressure),
            log_holds_until: pressure.hold_until,
        };
        judge(partition, request)
    }
}
