//! Takes in what the port and the node have sent, and refuses the requests that are overdue.

use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Millis, NodeId, PartitionId, Seqno};

use super::flows::{Blocker, Flow, FlowId};
use super::job::TaskWithBytes;
use super::slot::{Slot, Verdict};
use super::tables::Tables;
use super::{NANOS_PER_MILLI, Shard, ShardHost, ShardInput};
use crate::messages::{Admission, Gate, Order, Queued, Report};
use crate::time::Round;
use crate::{Refusal, Request, RequestBatch, Table, Tasks};

/// No further input is taken past this many requests and tasks, until some jobs have run.
const MAX_ITEMS: usize = 2048;
const PREFETCHED_ORDERS: usize = 16;
/// How often waiting requests are checked for being overdue, or for being able to go on.
const SWEEP_INTERVAL: Millis = 10;
/// That is a millisecond longer for each this many flows, so it takes a small part of the time...
const FLOWS_PER_MILLI: usize = 500;
/// ...but never so long that a refusal is late.
const MAX_SWEEP_INTERVAL: Millis = 100;
/// A write that was held back is run only if this many commits fit in the rest of its time.
const COMMIT_MARGIN: Millis = 4;

impl<T: Table> Shard<T> {
    pub(super) fn take_inputs(&mut self, host: &mut impl ShardHost<T>) {
        let mut items = 0;
        while items < MAX_ITEMS
            && let Some(input) = host.poll_input()
        {
            match input {
                ShardInput::Requests(mut batch) => {
                    self.time.note_round(&mut batch);
                    items += batch.len();
                    self.take_requests(batch);
                }
                ShardInput::Tasks(tasks) => {
                    items += 1 + tasks.orders.len();
                    self.take_tasks(tasks);
                }
                ShardInput::ReadDone(done) => self.finish_read(done),
            }
        }
        if items > 0 || self.millis() > self.time.read_at {
            self.time.read(self.millis(), host.clocks());
            self.release_through(self.time.answered());
        }
        if self.millis() >= self.sweep_due && self.has_requests() {
            self.sweep();
        }
        // A shard runs no overdue request.
        self.breaks.forget_old(self.settings.answer_limit, self.millis(), |_| Millis::MAX);
    }

    /// Every refusal of the shard passes here, so that it stops the rest of its chain (rule W9).
    pub(super) fn refuse(&mut self, request: Request, refusal: Refusal) {
        self.breaks.note_refusal(request, refusal, self.millis());
        self.replies.push(request, Err(refusal));
    }

    /// One that is refused does not wait for its connection's earlier ones (rule H3).
    fn take_requests(&mut self, mut batch: RequestBatch) {
        batch.prefetch();
        batch.keyless_requests().for_each(|it| it.partition = self.lender(it.partition));
        batch
            .iter()
            .for_each(|(it, _)| self.slots[self.slot_of(it.partition)].prefetch_for_request());
        let batch = Arc::new(batch);
        for index in 0..batch.len() {
            let queued = Queued::new(Arc::clone(&batch), index);
            let request = queued.request();
            if !batch.repeats_tickets {
                self.lanes.note_arrival(request.ticket);
            }
            match self.judge(request, batch.arrived_at, batch.round) {
                Verdict::Refuse(refusal) => self.refuse(request, refusal),
                verdict => {
                    if verdict != (Verdict::Run { is_stale_read: true }) || request.is_keyless {
                        self.time.want(batch.round, request.partition);
                    }
                    self.flows.add(queued, || self.lanes.lane_of(request.ticket.client()));
                }
            }
        }
    }

    /// The partition whose table a request with no key borrows. Any will do that has not failed.
    fn lender(&self, named: PartitionId) -> PartitionId {
        let mut indexes = std::iter::once(self.slot_of(named)).chain(0..self.slots.len());
        let is_good = |slot: &Slot<T>| slot.is_loaded && slot.failed_at.is_none();
        let good = indexes.find(|&index| is_good(&self.slots[index]));
        good.map_or(named, |index| self.partition_in(index))
    }

    fn release_through(&mut self, round: Round) {
        self.flows.release_through(round, |client| self.lanes.lane_of(client));
    }

    pub(super) fn set_aside(&mut self, queued: Queued) -> &mut Flow {
        let lane = self.lanes.lane_of(queued.request().ticket.client());
        self.flows.set_aside(queued, lane)
    }

    fn take_tasks(&mut self, tasks: Tasks<T>) {
        self.results.answers_ping |= tasks.is_ping;
        if std::mem::replace(&mut self.pressure, tasks.pressure) != tasks.pressure {
            self.sweep_soon();
        }
        self.compaction.request(tasks.pressure.compaction, self.slots.len());
        if tasks.is_ping {
            self.review_deferred();
        }
        tasks.answers.into_iter().for_each(|(peer, round)| self.take_answer(peer, round));
        let buffer = Arc::new(tasks.bytes);
        let mut orders = tasks.orders.into_iter();
        for done in 0.. {
            if done % PREFETCHED_ORDERS == 0 {
                let next = orders.as_slice().iter().take(PREFETCHED_ORDERS);
                let slots = next.map(|it| &self.slots[self.slot_of(it.0)]);
                slots.for_each(prefetch_all);
            }
            let Some((partition, order, bytes)) = orders.next() else { break };
            self.take_order(partition, order, &buffer, bytes);
        }
    }

    fn take_order(
        &mut self,
        partition: PartitionId,
        order: Order<T>,
        buffer: &Arc<Vec<u8>>,
        bytes: Range<usize>,
    ) {
        let index = self.slot_of(partition);
        let slot = &mut self.slots[index];
        match order {
            Order::Work(task) => {
                // A slow table gets a copy, so as not to keep whole batches alive.
                let (buffer, bytes) = match slot.tables {
                    Some(_) => (Arc::clone(buffer), bytes),
                    None => (Arc::new(buffer[bytes.clone()].to_vec()), 0..bytes.len()),
                };
                self.add_task(index, TaskWithBytes { task, buffer, bytes });
            }
            Order::Load { table, has_failed } => {
                slot.tables = Some(Tables::loaded(table, has_failed));
                slot.failed_at = has_failed.then_some(self.now / NANOS_PER_MILLI);
                slot.is_loaded = true;
                self.count_usage(index);
                self.charge_budget(index);
                self.offer_tasks(index);
            }
            Order::Gate { gate, ends_tenure } => self.set_gate(partition, gate, ends_tenure),
            Order::FullestPeer(fullness) => slot.fullest_peer = fullness,
            Order::Throttle(is_throttled) => {
                slot.is_throttled = is_throttled;
                self.unblock(index);
            }
            Order::Redo(queued) => drop(self.set_aside(queued)),
            Order::Break(request, refusal) => {
                self.breaks.note_refusal(request, refusal, self.millis());
            }
        }
    }

    /// It takes effect at once. No request is run until the tasks before it are done.
    fn set_gate(&mut self, partition: PartitionId, gate: Gate, ends_tenure: bool) {
        let index = self.slot_of(partition);
        if !gate.is_draining {
            self.commit_time.note_ended(index, Seqno::MAX, self.millis());
            self.slots[index].shares.clear();
        }
        let slot = &mut self.slots[index];
        assert!(ends_tenure || slot.gate.tenure().is_none(), "a tenure would end unconfirmed");
        slot.set_gate(gate);
        if let Admission::Moved(_) = gate.admission {
            slot.staged_weight = 0;
        } else if let Admission::Open { after, .. } = gate.admission {
            (slot.staged, slot.applied, slot.staged_weight) = (after, after, 0);
            slot.opened_before = self.time.ask_all();
            // Its turn may have come while the gate was shut.
            self.expiry.come_back_to(index);
        }
        if ends_tenure {
            slot.expiry_pins = None;
            self.expiry.note_ended(index, Seqno::MAX);
            self.results.reports.push((partition, Report::Closed));
        }
        self.count_usage(index);
        self.charge_budget(index);
        self.offer_tasks(index);
        self.unblock(index);
    }

    /// Has the blocked flows tried again as soon as that is cheap.
    pub(super) fn sweep_soon(&mut self) {
        self.sweep_due = self.sweep_due.min(self.swept_at + 1 + self.sweep_cost());
    }

    fn sweep_cost(&self) -> Millis {
        (self.flows.ids().len() / FLOWS_PER_MILLI) as Millis
    }

    /// A request is answered on time, even if its turn does not come or its job does not end.
    fn sweep(&mut self) {
        self.swept_at = self.millis();
        self.sweep_due = self.swept_at + MAX_SWEEP_INTERVAL.min(SWEEP_INTERVAL + self.sweep_cost());
        for job in 0..self.running.len() {
            let is_overdue =
                |it: &mut (_, Millis)| self.swept_at >= it.1 + self.settings.hold_limit;
            if let Some((request, _)) = self.running[job].unanswered.take_if(is_overdue) {
                let refusal =
                    if request.may_write { Refusal::Ambiguous } else { Refusal::Overloaded };
                self.refuse(request, refusal);
            }
        }
        let mut has_refused = false;
        for id in self.flows.ids() {
            let waiting = self.flows[id].requests.len();
            self.judge_first(id);
            has_refused |= self.flows[id].requests.len() < waiting;
        }
        // What followed a refused request may need no round, and the round may never be answered.
        if has_refused {
            self.release_through(Round::MAX);
        }
        (0..self.slots.len()).for_each(|index| self.unblock(index));
    }

    #[inline(always)]
    fn judge(&mut self, request: Request, arrived_at: Millis, round: Round) -> Verdict {
        let slot = &self.slots[self.slot_of(request.partition)];
        match slot.judge(request, arrived_at, self.pressure, &self.settings, self.millis()) {
            Verdict::Refuse(Refusal::Moved(active)) => {
                self.redirect(request, active, arrived_at, round)
            }
            own @ Verdict::Refuse(_) => own,
            own => self.breaks.refusal_of(request).map_or(own, Verdict::Refuse),
        }
    }

    /// A request waits until the active has shown that it is alive. The rest of its chain follows it
    /// to the same node (rule W9).
    #[cold]
    fn redirect(
        &mut self,
        request: Request,
        active: NodeId,
        arrived_at: Millis,
        round: Round,
    ) -> Verdict {
        if let Some(refusal) = self.breaks.refusal_of(request) {
            Verdict::Refuse(refusal)
        } else if self.targets.confirm(active, round) {
            Verdict::Refuse(Refusal::Moved(active))
        } else if self.millis() < arrived_at + self.settings.hold_limit {
            Verdict::Wait
        } else {
            Verdict::Refuse(Refusal::Unavailable)
        }
    }

    fn take_answer(&mut self, peer: NodeId, round: Round) {
        self.targets.note_answer(peer, round);
        for index in 0..self.slots.len() {
            if self.slots[index].gate.admission == Admission::Moved(peer) {
                self.unblock(index);
            }
        }
    }

    #[inline]
    fn awaits_commits(&self, flow: &Flow) -> bool {
        let is_full = |it| self.slots[self.slot_of(it)].charge >= self.settings.table_backlog_bytes;
        matches!(flow.awaits, Some(Blocker::WriteBudget(_))) || flow.aside.is_some_and(is_full)
    }

    /// A write that has waited for room will wait again, behind what was admitted before it. If
    /// it then ran out of time, its abort would take its partition's other writes along.
    #[inline]
    fn would_commit_late(&self, queued: &Queued, held_back_at: Option<Millis>) -> bool {
        let (arrived_at, now, limit) =
            (queued.batch.arrived_at, self.millis(), self.settings.hold_limit);
        let patience = || {
            // A write that has hardly waited is worth trying, however long commits take.
            let least = if self.passes_large_writes(queued) { limit / 2 } else { limit / 6 };
            limit.saturating_sub(COMMIT_MARGIN * self.commit_time.lately(now)).max(least)
        };
        held_back_at.is_some_and(|at| arrived_at <= at)
            && queued.request().may_write
            && now >= arrived_at + patience()
    }

    /// The links send it first, so the large writes' commits say less of its own.
    fn passes_large_writes(&self, queued: &Queued) -> bool {
        let (request, body) = queued.batch.get(queued.index);
        let bytes = self.slots[self.slot_of(request.partition)].charge + body.len() as u64;
        bytes <= self.settings.replication.small_write_bytes() as u64
    }

    /// Refuses a flow's first requests for as long as that is the verdict, and returns the next.
    #[inline(always)]
    pub(super) fn judge_first(&mut self, id: FlowId) -> Option<Verdict> {
        if self.awaits_commits(&self.flows[id]) {
            self.flows[id].held_back_at = Some(self.millis());
        }
        loop {
            let first = self.flows[id].requests.front()?;
            let verdict = self.judge(first.request(), first.batch.arrived_at, first.batch.round);
            let first = &self.flows[id].requests[0];
            let verdict = match verdict {
                Verdict::Run { .. }
                    if self.would_commit_late(first, self.flows[id].held_back_at) =>
                {
                    Verdict::Refuse(Refusal::Overloaded)
                }
                verdict => verdict,
            };
            match verdict {
                Verdict::Refuse(refusal) => {
                    let is_unanswered =
                        first.batch.round > self.time.answered() && !first.request().allows_stale;
                    let refusal = match (refusal, &self.flows[id].awaits) {
                        (Refusal::Overloaded, Some(Blocker::Time(_))) => Refusal::TimeInDoubt,
                        (Refusal::Overloaded, _) if is_unanswered => Refusal::Unavailable,
                        _ => refusal,
                    };
                    self.refuse(first.request(), refusal);
                }
                verdict => return Some(verdict),
            }
            self.flows[id].requests.pop_front();
            self.flows[id].awaits = None;
        }
    }
}
