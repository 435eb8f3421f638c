//! Runs cheap requests and short changes in place, many at a time, with no job or clock reading for each.
//!
//! A batch takes its work from the same flows and task queues as jobs do, and stops at the first that
//! is not plain. So the order of a connection's requests, and of a table's tasks, is the same both ways.

use arrayvec::ArrayVec;
use braidstream_replication::prefetch::{prefetch_all, prefetch_slice};
use braidstream_replication::{Changes, PartitionId};

use super::flows::FlowId;
use super::job::{Job, Outcome, Workspace, run_request};
use super::lanes::Lane;
use super::permit::Permit;
use super::schedule::{QUICK_REQUESTS, Turn};
use super::{Nanos, Shard};
use crate::messages::Queued;
use crate::panics::contain;
use crate::time::Moments;
use crate::{Request, Table, Ticket, Upcoming};

/// So many tables take their changes in one batch...
const TABLES: usize = 32;
/// ...until those come to this. Expiry and eviction get their turns in between.
const CHANGE_BYTES: usize = 32 << 10;
/// A table that is behind runs this many tasks. With one, a hot table could not keep up among
/// thousands that each get a turn.
const TASKS_PER_TABLE: usize = 8;
/// Committed changes get this many lanes' shares of the time. A node that took new requests in their
/// place would fall behind as a replica, first in its hot partitions, whose writes would be given up.
const CHANGES_SHARES: Nanos = 4;
/// A batch that takes longer than this, plus the next for each request, held one that was not cheap.
const SLOW_BATCH: Nanos = 200_000;
const SLOW_REQUEST: Nanos = 25_000;
/// Each batch moves the usual cost of a request this fraction of the way to its own.
const COST_STEP: Nanos = 8;

/// The batch that is lined up or under way.
#[derive(Default)]
pub(super) struct Batch {
    /// The slots whose changes it applies. If there are none, it runs the requests of the turns.
    slots: ArrayVec<usize, TABLES>,
    lane: Option<Lane>,
    began: Nanos,
    /// The last request that each of its turns ran, and how many that did.
    ran: ArrayVec<(Ticket, u32), QUICK_REQUESTS>,
    /// What a request has lately taken in a batch. Its partition is charged that.
    usual_cost: Nanos,
}

impl<T: Table> Shard<T> {
    /// Runs the batch that [`Self::next_work`] has named. Call [`Self::finish_batch`] next.
    ///
    /// `watch` is told of each table that it works on, with the request if that is one.
    #[inline(never)]
    pub fn run_batch(
        &mut self,
        workspace: &mut Workspace<T>,
        mut watch: impl FnMut(PartitionId, Option<Request>),
    ) {
        self.batch.began = self.now;
        if self.batch.slots.is_empty() {
            self.run_turns(workspace, &mut watch);
        } else {
            self.apply_changes(workspace, &mut watch);
        }
    }

    /// Charges the batch's time, but no more than `cpu_time`, as [`Self::finish`] does for a job.
    pub fn finish_batch(&mut self, now: Nanos, cpu_time: Option<Nanos>) {
        self.now = self.now.max(now);
        let Batch { lane, began, ran, usual_cost, .. } = &mut self.batch;
        let time = (self.now - *began).min(cpu_time.unwrap_or(Nanos::MAX));
        let lane = lane.take().expect("a batch has run");
        self.lanes.charge(lane, if lane == Lane::Upkeep { time / CHANGES_SHARES } else { time });
        let requests = ran.iter().map(|&(_, count)| Nanos::from(count)).sum::<Nanos>();
        if time > SLOW_BATCH + requests * SLOW_REQUEST {
            // Nobody knows whose request it was, so each connection is timed by itself for a while.
            ran.drain(..).for_each(|(ticket, _)| self.lanes.suspect(ticket));
        } else if let Some(mean) = time.checked_div(requests) {
            *usual_cost = (*usual_cost * (COST_STEP - 1) + mean) / COST_STEP;
            ran.drain(..).for_each(|(ticket, count)| self.lanes.note_costs(ticket, mean, count));
        }
    }

    /// Whether a batch can take the turn's first request.
    #[inline]
    pub(super) fn is_plain_turn(&self, turn: Turn) -> bool {
        self.is_plain_flow(turn) && self.first_plain_request(turn.flow).is_some()
    }

    #[inline]
    fn is_plain_flow(&self, Turn { flow, lane, .. }: Turn) -> bool {
        let flow = &self.flows[flow];
        lane.is_quick()
            && flow.aside.is_none()
            && flow.awaits.is_none()
            && self.lanes.is_trusted(flow.client)
            && !self
                .running
                .iter()
                .any(|job| job.ticket.is_some_and(|it| it.client() == flow.client))
    }

    /// The flow's first request, if it is cheap and nothing stands in its way.
    #[inline(always)]
    fn first_plain_request(&self, id: FlowId) -> Option<Request> {
        let Queued { batch, index, .. } = self.flows[id].requests.front()?;
        let (request, body) = batch.get(*index);
        let is_plain = !request.allows_stale
            && self.slots[self.slot_of(request.partition)].kept_times.is_empty()
            && T::is_cheap(body)
            && self.permit(id) == Permit::Run { is_stale_read: false };
        is_plain.then_some(request)
    }

    fn run_turns(
        &mut self,
        workspace: &mut Workspace<T>,
        watch: &mut impl FnMut(PartitionId, Option<Request>),
    ) {
        self.batch.lane = Some(self.turns[0].lane);
        let mut moments = Moments::default();
        while let Some(&turn) = self.turns.front().filter(|&&it| self.is_plain_flow(it)) {
            let (mut last, mut count, mut is_cheap) = (None, 0, true);
            while count < turn.requests
                && is_cheap
                && let Some(request) = self.first_plain_request(turn.flow)
            {
                watch(request.partition, Some(request));
                let queued = self.flows[turn.flow].requests.pop_front().expect("it is the first");
                is_cheap = self.run_in_place(queued, &mut moments, workspace);
                (last, count) = (Some(request.ticket), count + 1);
            }
            self.batch.ran.extend(last.map(|ticket| (ticket, count as u32)));
            self.spend_turn(count);
            if count < turn.requests || !is_cheap {
                break;
            }
        }
    }

    /// Returns whether the request was as cheap as it looked.
    #[inline(always)]
    fn run_in_place(
        &mut self,
        queued: Queued,
        moments: &mut Moments,
        workspace: &mut Workspace<T>,
    ) -> bool {
        let Request { partition, ticket, .. } = queued.request();
        let (index, now) = (self.slot_of(partition), self.millis());
        let slot = &mut self.slots[index];
        let time =
            moments.following(&self.time.timeline, slot.round_for(&queued.batch), slot.latest_time);
        let (position, conditions) = (slot.position(), slot.conditions(self.pressure, now));
        let circumstances = (&time, false, self.lanes.is_latest(ticket), conditions);
        let tables = slot.tables.as_mut().expect("it was judged to be at hand");
        let (outcome, change) = run_request(tables, queued, circumstances, position, workspace);
        let cost = self.batch.usual_cost;
        slot.load.count(cost);
        match (outcome, position) {
            (Ok(Outcome::Evaluated(result)), Some(position))
                if result.reply.reservation.is_none()
                    && let Some(bytes) = tables.unless_failed(|it| it.current.staged_bytes()) =>
            {
                // The table's other sizes are counted when the change is applied.
                (slot.staged_bytes, slot.latest_time) = (bytes, time.latest());
                self.keep_result(partition, position, change, result, cost);
                true
            }
            (outcome, _) => {
                self.take_unusual_outcome(
                    partition,
                    (position, change, time.latest()),
                    outcome,
                    cost,
                );
                false
            }
        }
    }

    /// Takes the tables that are next in line, for as long as their first tasks are short changes.
    /// Returns whether there are any.
    pub(super) fn line_up_changes(&mut self) -> bool {
        // Each step towards the changes is taken for all the tables at once, so that the misses overlap.
        let next = || self.upkeep.with_tasks.iter().take(TABLES).map(|&index| &self.slots[index]);
        next().for_each(prefetch_all);
        for slot in next() {
            slot.tasks.front().into_iter().for_each(prefetch_all);
            slot.tables.iter().for_each(|tables| tables.prefetch());
        }
        let mut bytes = 0;
        while !self.batch.slots.is_full()
            && bytes < CHANGE_BYTES
            && let Some(&index) = self.upkeep.with_tasks.front()
            && let Some(records) = self.slots[index].cheap_changes()
        {
            prefetch_slice(records);
            self.expiry.prefetch(index);
            bytes += self.slots[index].joinable_bytes();
            self.batch.slots.push(index);
            self.upkeep.with_tasks.pop_front();
        }
        !self.batch.slots.is_empty()
    }

    fn apply_changes(
        &mut self,
        workspace: &mut Workspace<T>,
        watch: &mut impl FnMut(PartitionId, Option<Request>),
    ) {
        self.batch.lane = Some(Lane::Upkeep);
        let slots = self.batch.slots.take();
        let upcoming = slots.iter().flat_map(|&index| {
            let slot = &self.slots[index];
            let changes = Changes { after: 0, records: slot.cheap_changes().unwrap_or_default() };
            let table = &slot.tables.as_ref().expect("it is at hand").current;
            changes.take(1).map(move |(_, change)| (table, Upcoming::Change(change)))
        });
        _ = contain(|| T::prefetch(upcoming));
        for index in slots {
            self.slots[index].has_offered_tasks = false;
            watch(self.partition_in(index), None);
            for _ in 0..TASKS_PER_TABLE {
                self.apply_in_place(index, workspace);
                if self.slots[index].cheap_changes().is_none() {
                    break;
                }
            }
        }
    }

    #[inline(always)]
    fn apply_in_place(&mut self, index: usize, workspace: &mut Workspace<T>) {
        let work = self.take_task(index).expect("it has changes");
        let (partition, slot) = (self.partition_in(index), &mut self.slots[index]);
        let job = Job {
            partition,
            tables: slot.tables.take().expect("it is at hand"),
            work,
            position: None,
            time: self.time.unvouched(),
            conditions: slot.conditions(self.pressure, 0),
            pins: None,
        };
        self.take_back(job.run(workspace), 0, false);
    }
}
