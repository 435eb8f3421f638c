//! Takes in what the port and the node have sent.

use std::ops::Range;
use std::sync::Arc;

use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Millis, NodeId, PartitionId, Seqno};

use super::flows::Flow;
use super::job::TaskWithBytes;
use super::lanes::Lane;
use super::slot::Slot;
use super::tables::Tables;
use super::{NANOS_PER_MILLI, Shard, ShardHost, ShardInput};
use crate::admission::Verdict;
use crate::messages::{Admission, Gate, Order, Queued, Report};
use crate::time::Round;
use crate::{RequestBatch, Table, Tasks};

/// No further input is taken past this many requests and tasks, until some jobs have run.
const MAX_ITEMS: usize = 2048;
/// So many pipelined requests keep a shard busy until its port has sent more.
const ENOUGH_REQUESTS: usize = 4096;
const PREFETCHED_ORDERS: usize = 16;

impl<T: Table> Shard<T> {
    /// Whether more of deep pipelines' requests would only wait for its CPU. Those that wait for
    /// anything else do not count, and nor do costly ones, so they hold up no other client.
    pub fn has_enough_requests(&self) -> bool {
        self.flows.ready_requests(Lane::Pipelined, ENOUGH_REQUESTS) >= ENOUGH_REQUESTS
    }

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
                ShardInput::LookedUp(lookups) => self.finish_lookups(lookups),
            }
        }
        if items > 0 || self.millis() > self.time.read_at {
            self.time.read(self.millis(), host.clocks());
            self.release_through(self.time.answered());
        }
        if self.millis() >= self.sweep_due && self.needs_sweeps() {
            self.sweep();
        }
        // A shard runs no overdue request.
        self.breaks.forget_old(self.settings.answer_limit, self.millis(), |_| Millis::MAX);
    }

    /// One that is refused does not wait for its connection's earlier ones (rule H3).
    fn take_requests(&mut self, mut batch: RequestBatch) {
        batch.prefetch();
        batch.keyless_requests().for_each(|it| it.partition = self.lender(it.partition));
        batch
            .iter()
            .for_each(|(it, _)| self.slots[self.slot_of(it.partition)].prefetch_for_request());
        let mut lookups = self.look_ahead(&batch).into_iter().peekable();
        let batch = Arc::new(batch);
        for index in 0..batch.len() {
            let found = lookups.next_if(|(place, _)| *place == index).map(|(_, found)| found);
            let queued = Queued { found, ..Queued::new(Arc::clone(&batch), index) };
            let request = queued.request();
            if !batch.repeats_tickets {
                self.lanes.note_arrival(request.ticket);
            }
            let Some(verdict) = self.admit(&queued) else { continue };
            if verdict != (Verdict::Run { is_stale_read: true }) || request.is_keyless {
                self.time.want(batch.round, request.partition);
            }
            self.flows.add(queued, || self.lanes.lane_of(request.ticket.client()));
        }
    }

    /// The partition whose table a request with no key borrows. Any will do that has not failed.
    fn lender(&self, named: PartitionId) -> PartitionId {
        let mut indexes = std::iter::once(self.slot_of(named)).chain(0..self.slots.len());
        let is_good = |slot: &Slot<T>| slot.is_loaded && slot.failed_at.is_none();
        let good = indexes.find(|&index| is_good(&self.slots[index]));
        good.map_or(named, |index| self.partition_in(index))
    }

    pub(super) fn release_through(&mut self, round: Round) {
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
                slot.tables = Some(Tables::loaded(*table, has_failed));
                slot.failed_at = has_failed.then_some(self.now / NANOS_PER_MILLI);
                slot.is_loaded = true;
                self.evictions.restart(index);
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

    fn take_answer(&mut self, peer: NodeId, round: Round) {
        self.targets.note_answer(peer, round);
        for index in 0..self.slots.len() {
            if self.slots[index].gate.admission == Admission::Moved(peer) {
                self.unblock(index);
            }
        }
    }
}
