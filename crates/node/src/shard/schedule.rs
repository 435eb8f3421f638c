//! Which job comes next.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use braidstream_replication::prefetch::{prefetch_all, prefetch_bytes};
use braidstream_replication::{Fullness, Millis, PartitionId};

use super::backlog::{FlowId, Rank};
use super::job::{Job, Tables, TaskWithBytes, Work};
use super::slot::Verdict;
use super::{NANOS_PER_MILLI, Nanos, Running, Shard, ShardHost, ShardInput};
use crate::messages::{Admission, Gate, Order, Queued, Report, Task};
use crate::request::ClientId;
use crate::{Table, Upcoming};

/// A pass takes no further input past this many requests and tasks.
const PASS_ITEMS: usize = 2048;
/// A pass applies this many changes, and more for each request, if there are so many.
const PASS_APPLIES: usize = 256;
const APPLIES_PER_REQUEST: usize = 4;
/// The work that is prefetched together.
const PREFETCH_ITEMS: usize = 32;
/// The backlog gets a quarter of the time that the rest of its pass took, and at least this.
const MIN_BACKLOG_TIME: Nanos = 250_000;
/// Results that have waited this long leave before the next job.
const MAX_RESULT_WAIT: Nanos = 250_000;
/// How often the backlog's requests are checked for being overdue, or for having memory again.
const SWEEP_INTERVAL: Millis = 10;
/// Heavy connections do not start a job while this many are under way, so as to leave cores free.
const MAX_PARALLEL_JOBS: usize = 2;

/// What one pass has yet to do.
pub(super) struct Pass<T: Table> {
    pub number: u32,
    began: Nanos,
    arrivals: VecDeque<Arrival<T>>,
    /// How many of the first arrival's items have been prefetched and not begun.
    prefetched: usize,
    /// Changes to apply that later passes go on with, so that requests never wait for many.
    postponed: VecDeque<Arrival<T>>,
    /// How many more of those this pass does.
    applies_left: usize,
    /// Set once the arrivals are done.
    backlog_until: Option<Nanos>,
}

enum Arrival<T: Table> {
    /// From this one on.
    Requests(Queued),
    Tasks(std::vec::IntoIter<(PartitionId, Order<T>, Range<usize>)>, Arc<Vec<u8>>),
}

impl<T: Table> Default for Pass<T> {
    fn default() -> Self {
        Self {
            number: 0,
            began: 0,
            arrivals: VecDeque::new(),
            prefetched: 0,
            postponed: VecDeque::new(),
            applies_left: 0,
            backlog_until: Some(0),
        }
    }
}

impl<T: Table> Shard<T> {
    /// `None` if there is nothing to do until an input comes, a job finishes, or
    /// [`next_deadline`](Self::next_deadline). It may be called while earlier jobs are under way.
    #[inline]
    pub fn next_job(&mut self, now: Nanos, host: &mut impl ShardHost<T>) -> Option<Job<T>> {
        self.now = self.now.max(now);
        self.running.iter_mut().for_each(|job| job.was_overtaken = true);
        if !self.results.reports.is_empty() && self.now >= self.results_since + MAX_RESULT_WAIT {
            self.flush(host);
        }
        let mut is_new_pass = false;
        loop {
            if let Some(job) = self.next_arrival(host) {
                return Some(job);
            }
            if self.pass.backlog_until.is_none() {
                self.flush(host);
                let time = ((self.now - self.pass.began) / 4).max(MIN_BACKLOG_TIME);
                self.pass.backlog_until = Some(self.now + time);
            }
            if self.pass.backlog_until.is_some_and(|until| self.now < until)
                && let Some(job) = self.next_upkeep().or_else(|| self.next_in_backlog())
            {
                return Some(job);
            }
            self.flush(host);
            self.begin_pass(host);
            if std::mem::replace(&mut is_new_pass, true)
                && self.pass.arrivals.is_empty()
                && !self.backlog.has_ready()
            {
                self.flush(host);
                self.pass.backlog_until = Some(0);
                return None;
            }
        }
    }

    /// Requests go before changes to apply, which nobody waits for.
    fn begin_pass(&mut self, host: &mut impl ShardHost<T>) {
        let (pass, mut items) = (&mut self.pass, 0);
        (pass.number, pass.began, pass.backlog_until) =
            (pass.number.wrapping_add(1), self.now, None);
        let (mut requests, mut is_urgent) = (0, false);
        while items < PASS_ITEMS
            && let Some(input) = host.poll_input()
        {
            match input {
                ShardInput::Requests(batch) => {
                    (items, requests) = (items + batch.len(), requests + batch.len());
                    pass.arrivals
                        .push_back(Arrival::Requests(Queued { batch: Arc::new(batch), index: 0 }));
                }
                ShardInput::Tasks(tasks) => {
                    items += tasks.orders.len();
                    is_urgent |= tasks.is_urgent;
                    self.results.answers_ping |= tasks.is_ping;
                    if std::mem::replace(&mut self.pressure, tasks.pressure) != tasks.pressure {
                        self.sweep_due = 0;
                    }
                    self.compaction.request(tasks.pressure.compaction, self.slots.len());
                    pass.postponed
                        .push_back(Arrival::Tasks(tasks.orders.into_iter(), Arc::new(tasks.bytes)));
                }
            }
        }
        pass.applies_left =
            if is_urgent { usize::MAX } else { PASS_APPLIES + APPLIES_PER_REQUEST * requests };
        match is_urgent {
            true => {
                pass.postponed.drain(..).rev().for_each(|tasks| pass.arrivals.push_front(tasks))
            }
            false => pass.arrivals.append(&mut pass.postponed),
        }
        // Read after the requests arrived. By an older time an expired hold would still refuse a
        // buyer, and a new one would end early.
        self.estimate = self.clock.estimate();
        let monotonic = host.clocks().monotonic;
        self.time = self.estimate.at(monotonic);
        self.fresh_before =
            self.millis().saturating_sub(monotonic.abs_diff(self.estimate.asked_at) + 1);
        if self.millis() >= self.sweep_due && !self.backlog.is_empty() {
            self.sweep();
        }
    }

    #[inline]
    fn next_arrival(&mut self, host: &mut impl ShardHost<T>) -> Option<Job<T>> {
        loop {
            if self.pass.prefetched == 0 {
                self.prefetch();
            }
            self.pass.prefetched = self.pass.prefetched.saturating_sub(1);
            let job = match self.pass.arrivals.front_mut()? {
                Arrival::Requests(next) if next.index < next.batch.len() => {
                    let queued = next.clone();
                    next.index += 1;
                    self.take_request(queued)
                }
                Arrival::Tasks(..) if self.pass.applies_left == 0 => {
                    std::mem::swap(&mut self.pass.arrivals, &mut self.pass.postponed);
                    None
                }
                Arrival::Tasks(orders, buffer) if orders.len() > 0 => {
                    let ((partition, order, bytes), buffer) = (orders.next()?, Arc::clone(buffer));
                    let slot = &self.slots[usize::from(partition) / self.settings.shards];
                    self.pass.applies_left -= 1;
                    match order {
                        Order::Work(Task::Apply(seqno)) if slot.takes_work(self.pass.number) => {
                            let mut changes = ArrayVec::from_iter([(seqno, bytes)]);
                            while !changes.is_full()
                                && let Some((next, Order::Work(Task::Apply(seqno)), bytes)) =
                                    orders.as_slice().first()
                                && *next == partition
                                && self.pass.prefetched > 0
                            {
                                changes.push((*seqno, bytes.clone()));
                                orders.next();
                                self.pass.prefetched -= 1;
                                self.pass.applies_left = self.pass.applies_left.saturating_sub(1);
                            }
                            Some(self.begin(partition, None, Work::Apply { buffer, changes }))
                        }
                        order => self.take_order(partition, order, buffer, bytes),
                    }
                }
                Arrival::Requests(_) | Arrival::Tasks(..) => {
                    self.pass.arrivals.pop_front();
                    self.pass.prefetched = 0;
                    if matches!(self.pass.arrivals.front(), Some(Arrival::Tasks(..))) {
                        self.flush(host);
                    }
                    None
                }
            };
            if job.is_some() {
                return job;
            }
        }
    }

    fn prefetch(&mut self) {
        self.pass.prefetched = PREFETCH_ITEMS;
        match self.pass.arrivals.front() {
            Some(Arrival::Requests(Queued { batch, index })) => {
                let next = (*index..batch.len()).take(PREFETCH_ITEMS).map(|index| batch.get(index));
                self.prefetch_tables(next.clone().map(|(request, _)| request.partition));
                T::prefetch(next.filter_map(|(request, body)| {
                    Some((self.table(request.partition)?, Upcoming::Request(body)))
                }));
            }
            Some(Arrival::Tasks(orders, buffer)) => {
                let next = orders.as_slice().iter().take(PREFETCH_ITEMS);
                self.prefetch_tables(next.clone().map(|(partition, _, bytes)| {
                    prefetch_bytes(&buffer[bytes.clone()]);
                    *partition
                }));
                let changes =
                    next.filter(|(_, order, _)| matches!(order, Order::Work(Task::Apply(_))));
                T::prefetch(changes.filter_map(|(partition, _, bytes)| {
                    Some((self.table(*partition)?, Upcoming::Change(&buffer[bytes.clone()])))
                }));
            }
            None => self.pass.prefetched = 0,
        }
    }

    fn prefetch_tables(&self, partitions: impl Iterator<Item = PartitionId> + Clone) {
        let slots = partitions.map(|partition| &self.slots[self.slot_of(partition)]);
        slots.clone().for_each(prefetch_all);
        slots.filter_map(|slot| slot.tables.as_deref()).for_each(|it| prefetch_all(&it.current));
    }

    #[inline]
    fn take_request(&mut self, queued: Queued) -> Option<Job<T>> {
        let request = queued.request();
        let (partition, client, pass) =
            (request.partition, request.ticket.client(), self.pass.number);
        let account = *self.clients.account(client);
        let must_wait = account.has_had_its_slice(pass)
            || account.is_heavy(self.now)
            || self.slots[self.slot_of(partition)].account.has_had_its_slice(pass)
            || self.is_running(client)
            || self.backlog.flows.contains_key(&(partition, client));
        match self.judge(&queued) {
            Verdict::Refuse(refusal) => self.replies.push(request, Err(refusal)),
            Verdict::Run { is_stale_read } if !must_wait => {
                return Some(self.begin(
                    partition,
                    Some(client),
                    Work::Request { queued, is_stale_read },
                ));
            }
            Verdict::Run { .. } | Verdict::Wait => drop(self.backlog.park(queued)),
        }
        None
    }

    #[inline]
    fn take_order(
        &mut self,
        partition: PartitionId,
        order: Order<T>,
        buffer: Arc<Vec<u8>>,
        bytes: Range<usize>,
    ) -> Option<Job<T>> {
        let index = self.slot_of(partition);
        let slot = &mut self.slots[index];
        match order {
            Order::Work(task) if slot.takes_work(self.pass.number) => {
                return Some(self.begin(
                    partition,
                    None,
                    Work::Task(TaskWithBytes { task, buffer, bytes }),
                ));
            }
            Order::Work(task) => {
                // A copy, so as not to keep the whole batch alive.
                let (buffer, bytes) = (Arc::new(buffer[bytes.clone()].to_vec()), 0..bytes.len());
                slot.tasks.push_back(TaskWithBytes { task, buffer, bytes });
                self.backlog.schedule((partition, None), (0, 0));
            }
            Order::Load(current) => {
                slot.tables = Some(Box::new(Tables { current, successor: None }));
                slot.is_loaded = true;
                self.count_usage(index);
            }
            Order::Gate { gate, ends_term } => self.set_gate(partition, gate, ends_term),
            Order::FullestPeer(fullness) => slot.fullest_peer = fullness,
            Order::Throttle(is_throttled) => {
                slot.is_throttled = is_throttled;
                self.backlog.unblock(partition);
            }
            Order::Redo(queued) => drop(self.backlog.park(queued)),
        }
        None
    }

    /// It takes effect at once. No request is run until the tasks before it are done.
    fn set_gate(&mut self, partition: PartitionId, gate: Gate, ends_term: bool) {
        let index = self.slot_of(partition);
        let slot = &mut self.slots[index];
        assert!(ends_term || slot.gate.term().is_none(), "a term would end unconfirmed");
        slot.gate = gate;
        if let Admission::Open { after, .. } = gate.admission {
            (slot.staged, slot.applied, slot.staged_weight) = (after, after, 0);
        }
        if ends_term {
            self.report(partition, Report::Closed);
        }
        self.count_usage(index);
        self.backlog.unblock(partition);
    }

    fn next_upkeep(&mut self) -> Option<Job<T>> {
        let is_at_hand = |index: usize| self.slots[index].tables.is_some();
        if let Some(index) = self.compaction.next(self.pass.number, is_at_hand) {
            return Some(self.begin(self.partition_in(index), None, Work::Compact));
        }
        let readiness =
            |index: usize| self.slots[index].readiness_for_expiry(self.pressure, &self.settings);
        let index = self.expiry.next(self.millis(), self.pressure.is_memory_short, readiness)?;
        Some(self.begin(self.partition_in(index), None, Work::Expire))
    }

    fn next_in_backlog(&mut self) -> Option<Job<T>> {
        while let Some((queued_rank, flow)) = self.backlog.pop() {
            let rank = self.rank(flow);
            if rank > queued_rank {
                self.backlog.schedule(flow, rank);
                continue;
            }
            let job = match flow {
                (partition, Some(client)) => self.next_in_flow(partition, client),
                (partition, None) => self.next_task(partition),
            };
            if job.is_some() {
                self.backlog.schedule(flow, rank);
                return job;
            }
        }
        None
    }

    fn rank(&mut self, (partition, client): FlowId) -> Rank {
        let of_client = client.map_or(0, |client| self.clients.account(client).rank(self.now));
        (self.slots[self.slot_of(partition)].account.rank(self.now).max(of_client), of_client)
    }

    fn next_task(&mut self, partition: PartitionId) -> Option<Job<T>> {
        let index = self.slot_of(partition);
        let slot = &mut self.slots[index];
        if slot.tables.is_none() {
            self.backlog.block((partition, None));
            return None;
        }
        let task = slot.tasks.pop_front()?;
        Some(self.begin(partition, None, Work::Task(task)))
    }

    fn next_in_flow(&mut self, partition: PartitionId, client: ClientId) -> Option<Job<T>> {
        self.refuse_from(partition, client);
        let flow = self.backlog.flows.get(&(partition, client))?;
        let first = flow.requests.front()?;
        let has_memory =
            flow.reply_bytes == 0 || self.memory.has_room(first.request().ticket, flow.reply_bytes);
        let has_time = flow.doubted != Some(self.estimate.version);
        match self.judge(first) {
            Verdict::Run { is_stale_read } if has_memory && has_time && self.may_start(client) => {
                let flow = self.backlog.flows.get_mut(&(partition, client))?;
                let queued = flow.requests.pop_front()?;
                flow.reply_bytes = 0;
                if flow.requests.is_empty() {
                    self.backlog.flows.remove(&(partition, client));
                }
                Some(self.begin(partition, Some(client), Work::Request { queued, is_stale_read }))
            }
            _ => {
                self.backlog.block((partition, Some(client)));
                None
            }
        }
    }

    /// Refuses the first requests of a flow, for as long as that is the verdict.
    fn refuse_from(&mut self, partition: PartitionId, client: ClientId) {
        let key = (partition, client);
        while let Some(first) = self.backlog.flows.get(&key).and_then(|flow| flow.requests.front())
            && let Verdict::Refuse(refusal) = self.judge(first)
        {
            self.replies.push(first.request(), Err(refusal));
            let flow = self.backlog.flows.get_mut(&key).expect("it was just seen");
            flow.requests.pop_front();
            if flow.requests.is_empty() {
                self.backlog.flows.remove(&key);
            }
        }
    }

    /// A request is refused on time, even if its flow's turn does not come.
    fn sweep(&mut self) {
        self.sweep_due = self.millis() + SWEEP_INTERVAL;
        for (partition, client) in self.backlog.flows.keys().copied().collect::<Vec<_>>() {
            self.refuse_from(partition, client);
        }
        self.backlog.unblock_all();
    }

    #[inline]
    fn judge(&self, queued: &Queued) -> Verdict {
        let (request, arrived_at) = (queued.request(), queued.batch.arrived_at);
        let slot = &self.slots[self.slot_of(request.partition)];
        slot.judge(request, arrived_at, self.pressure, &self.settings, self.millis())
    }

    /// One connection never occupies two threads.
    #[inline]
    fn is_running(&self, client: ClientId) -> bool {
        self.running.iter().any(|job| job.client == Some(client))
    }

    fn may_start(&mut self, client: ClientId) -> bool {
        let stuck_after = self.settings.stuck_after * NANOS_PER_MILLI;
        let recent = self.running.iter().filter(|job| self.now < job.started + stuck_after);
        let has_core = recent.count() < MAX_PARALLEL_JOBS;
        !self.is_running(client) && (has_core || !self.clients.account(client).is_heavy(self.now))
    }

    #[inline]
    fn begin(&mut self, partition: PartitionId, client: Option<ClientId>, work: Work<T>) -> Job<T> {
        let (index, taken_at) = (self.slot_of(partition), self.millis());
        let slot = &mut self.slots[index];
        let tables = slot.tables.take().expect("the table is at hand");
        slot.taken_at = taken_at;
        self.running.push_back(Running {
            partition,
            client,
            started: self.now,
            was_overtaken: false,
        });
        let position = match work {
            Work::Task(TaskWithBytes { task: Task::Mark { term, .. }, .. }) => {
                slot.position().filter(|(open, _)| *open == term)
            }
            _ => slot.position(),
        };
        let is_memory_full = slot.fullness(self.pressure) == Fullness::Full;
        let (mut time, start_offset) = (self.time.clone(), self.estimate.start_offset);
        time.is_fresh = matches!(&work, Work::Request { queued, .. } if queued.batch.arrived_at < self.fresh_before);
        Job { partition, tables, work, position, time, start_offset, is_memory_full }
    }
}
