//! Which job comes next.

use braidstream_replication::prefetch::prefetch_all;
use braidstream_replication::{Fullness, PartitionId};

use super::flows::{Awaited, FlowId};
use super::job::{Job, TaskWithBytes, Work};
use super::lanes::Lane;
use super::slot::Verdict;
use super::{NANOS_PER_MILLI, Nanos, Running, Shard, ShardHost};
use crate::messages::Task;
use crate::{Table, Upcoming};

/// Quick requests are chosen this many at a time, so that their cache misses can overlap...
const QUICK_REQUESTS: usize = 32;
/// ...and this many of them may be one flow's.
const QUICK_REQUESTS_PER_TURN: usize = 4;
/// While quick requests keep coming, their results leave this often.
const FLUSH_INTERVAL: Nanos = 250_000;

/// A flow that has been chosen to run some requests.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    flow: FlowId,
    lane: Lane,
    requests: usize,
}

impl<T: Table> Shard<T> {
    /// `None` if there is nothing to do until an input comes, a job finishes, or
    /// [`next_deadline`](Self::next_deadline). It may be called while earlier jobs are under way.
    #[inline]
    pub fn next_job(&mut self, now: Nanos, host: &mut impl ShardHost<T>) -> Option<Job<T>> {
        self.now = self.now.max(now);
        if !self.running.is_empty() {
            self.running.iter_mut().for_each(|job| job.was_overtaken = true);
            while let Some(Turn { flow, lane, .. }) = self.turns.pop_front() {
                self.flows.requeue(flow, lane);
            }
        }
        loop {
            while let Some(turn) = self.turns.pop_front() {
                if let Some(job) = self.take_turn(turn) {
                    return Some(job);
                }
            }
            self.take_inputs(host);
            let job = self.choose();
            let is_quick = self.turns.front().is_none_or(|turn| turn.lane.is_quick());
            let has_more = !self.turns.is_empty()
                || self.flows.has_ready(Lane::Quick)
                || self.flows.has_ready(Lane::Pipelined);
            if !(is_quick && has_more) || self.now >= self.flushed_at + FLUSH_INTERVAL {
                self.flush(host);
            }
            if self.turns.is_empty() {
                return job;
            }
        }
    }

    /// Finds the least used lane that has work. Returns its job, or else lines up its turns.
    fn choose(&mut self) -> Option<Job<T>> {
        let stuck_after = self.settings.stuck_after * NANOS_PER_MILLI;
        let running =
            self.running.iter().filter(|job| self.now < job.started + stuck_after).count();
        for lane in self.lanes.in_turn().into_iter().filter(|lane| running < lane.max_running()) {
            let job = match lane {
                Lane::Upkeep => self.next_upkeep(),
                _ => self.line_up(lane),
            };
            if job.is_some() || !self.turns.is_empty() {
                self.lanes.note_chosen(lane);
                return job;
            }
        }
        self.flows.shrink_if_idle();
        None
    }

    fn line_up(&mut self, lane: Lane) -> Option<Job<T>> {
        let room = if lane.is_quick() { QUICK_REQUESTS } else { 1 };
        let flows = std::iter::from_fn(|| self.flows.pop(lane)).take(room);
        self.turns.extend(flows.map(|flow| Turn { flow, lane, requests: 1 }));
        // A long queue is out of the cache. Each step towards the requests is taken for all at once.
        let share = (room / self.turns.len().max(1)).min(QUICK_REQUESTS_PER_TURN);
        for turn in &mut self.turns {
            let requests = &self.flows[turn.flow].requests;
            turn.requests = requests.len().clamp(1, share);
            requests.front().into_iter().for_each(prefetch_all);
        }
        let firsts = self.turns.iter().filter_map(|turn| self.flows[turn.flow].requests.front());
        firsts.clone().for_each(|queued| prefetch_all(&*queued.batch));
        firsts.clone().for_each(|queued| queued.batch.prefetch_entry(queued.index));
        firsts.filter_map(|queued| queued.batch.get(queued.index).1.first()).for_each(prefetch_all);
        let chosen = self.turns.iter().map(|turn| (&self.flows[turn.flow], turn.requests));
        let slots = chosen.clone().map(|(flow, _)| &self.slots[self.slot_of(flow.partition)]);
        slots.filter_map(|slot| slot.tables.as_deref()).for_each(|it| prefetch_all(&it.current));
        let requests = chosen.flat_map(|(flow, count)| flow.requests.iter().take(count));
        T::prefetch(requests.filter_map(|queued| {
            let (request, body) = queued.batch.get(queued.index);
            Some((self.table(request.partition)?, Upcoming::Request(body)))
        }));
        None
    }

    #[inline]
    fn take_turn(&mut self, turn: Turn) -> Option<Job<T>> {
        let Turn { flow: id, lane, requests } = turn;
        let (client, verdict) = (self.flows[id].client, self.judge_first(id));
        let lane_now = self.lanes.lane_of(client);
        // A quick flow has waited for this turn, and takes it though its depth has changed.
        let is_in_lane = lane_now == lane || (lane_now.is_quick() && lane.is_quick());
        match verdict {
            Some(Verdict::Run { is_stale_read }) if is_in_lane && self.may_run(id) => {
                let flow = &mut self.flows[id];
                let (partition, queued) = (flow.partition, flow.requests.pop_front()?);
                flow.awaits = None;
                match requests {
                    1 => self.flows.requeue(id, lane_now),
                    _ => self.turns.push_front(Turn { requests: requests - 1, ..turn }),
                }
                let work = Work::Request { queued, is_stale_read };
                return Some(self.begin(partition, lane, work));
            }
            Some(_) if is_in_lane => self.flows.block(id),
            _ => self.flows.requeue(id, lane_now),
        }
        None
    }

    /// One connection never occupies two threads.
    #[inline]
    fn may_run(&mut self, id: FlowId) -> bool {
        let flow = &self.flows[id];
        let has_what_it_awaits = match flow.awaits {
            None => true,
            Some(Awaited::Memory(bytes)) => {
                self.memory.has_room(flow.requests[0].request().ticket, bytes)
            }
            Some(Awaited::Time(version)) => version != self.time.version(),
        };
        let is_running =
            self.running.iter().any(|job| job.ticket.is_some_and(|it| it.client() == flow.client));
        if matches!(flow.awaits, Some(Awaited::Time(_))) {
            self.sweep_soon();
        }
        has_what_it_awaits && !is_running
    }

    /// The node's tasks and the shard's own work go first in turn.
    fn next_upkeep(&mut self) -> Option<Job<T>> {
        self.prefers_tasks = !self.prefers_tasks;
        let (index, work) = match self.prefers_tasks {
            true => self.next_task().or_else(|| self.next_chore()),
            false => self.next_chore().or_else(|| self.next_task()),
        }?;
        Some(self.begin(self.partition_in(index), Lane::Upkeep, work))
    }

    fn next_chore(&mut self) -> Option<(usize, Work<T>)> {
        let readiness =
            |index: usize| self.slots[index].readiness_for_expiry(self.pressure, &self.settings);
        let expiring = self.expiry.next(self.millis(), self.pressure.is_memory_short, readiness);
        expiring.map(|index| (index, Work::Expire)).or_else(|| {
            let index = self.compaction.next(|index| self.slots[index].tables.is_some())?;
            Some((index, Work::Compact))
        })
    }

    fn next_task(&mut self) -> Option<(usize, Work<T>)> {
        loop {
            let index = self.with_tasks.pop_front()?;
            let slot = &mut self.slots[index];
            slot.has_offered_tasks = false;
            if slot.tables.is_some() {
                slot.tasks_before_gate = slot.tasks_before_gate.saturating_sub(1);
                return Some((index, Work::Task(slot.tasks.pop_front()?)));
            }
        }
    }

    /// Gives a table's next task a place in the line, unless it has one.
    #[inline]
    pub(super) fn offer_tasks(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        if !slot.tasks.is_empty() && !std::mem::replace(&mut slot.has_offered_tasks, true) {
            self.with_tasks.push_back(index);
        }
    }

    pub(super) fn unblock(&mut self, index: usize) {
        self.flows.unblock(index, |client| self.lanes.lane_of(client));
    }

    #[inline]
    fn begin(&mut self, partition: PartitionId, lane: Lane, work: Work<T>) -> Job<T> {
        let (index, taken_at) = (self.slot_of(partition), self.millis());
        let slot = &mut self.slots[index];
        let tables = slot.tables.take().expect("the table is at hand");
        slot.taken_at = taken_at;
        let (mut position, mut unanswered, mut seen_at) = (slot.position(), None, None);
        match &work {
            Work::Request { queued, .. } => {
                unanswered = Some((queued.request(), queued.batch.arrived_at));
                seen_at = Some(queued.batch.seen_at);
            }
            Work::Task(TaskWithBytes { task: Task::Mark { term, .. }, .. }) => {
                position = position.filter(|(open, _)| open == term);
            }
            _ => {}
        }
        let ticket = unanswered.map(|(request, _)| request.ticket);
        let (started, was_overtaken) = (self.now, false);
        self.running.push(Running { partition, lane, ticket, unanswered, started, was_overtaken });
        let is_memory_full = slot.fullness(self.pressure) == Fullness::Full;
        Job { partition, tables, work, position, time: self.time.moment(seen_at), is_memory_full }
    }
}
