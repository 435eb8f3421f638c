//! Which job comes next.

use arrayvec::ArrayVec;
use braidstream_replication::PartitionId;
use braidstream_replication::prefetch::{prefetch_all, prefetch_slice};

use super::flows::FlowId;
use super::job::{Job, TaskWithBytes, Work};
use super::lanes::Lane;
use super::permit::{Permit, needs_round};
use super::{NANOS_PER_MILLI, Nanos, Running, Shard, ShardHost};
use crate::admission::Wait;
use crate::messages::Task;
use crate::panics::contain;
use crate::{Lookup, Pins, Table, Upcoming};

/// Quick requests are chosen this many at a time, so that their cache misses can overlap...
pub(super) const QUICK_REQUESTS: usize = 32;
/// ...and are this many pipelines' at most. A pipeline's requests lie side by side.
const PIPELINES: usize = 4;
const PREFETCHED_BODY_BYTES: usize = 256;
/// While quick requests keep coming, their results leave this often.
const FLUSH_INTERVAL: Nanos = 250_000;
/// What a turn that yields no job is charged, which is somewhat more than it takes. If it were free,
/// writes that wait for the budget would keep out the upkeep that frees it.
const FRUITLESS_TURN: Nanos = 5_000;

/// A flow that has been chosen to run some requests.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub flow: FlowId,
    pub lane: Lane,
    pub requests: usize,
}

/// What a shard does next.
#[must_use]
#[expect(clippy::large_enum_variant, reason = "a box would cost each job an allocation")]
pub enum Next<T: Table> {
    Job(Job<T>),
    /// Call [`Shard::run_batch`] at once. It is short, so no other thread need stand by.
    Batch,
    /// Begin them without waiting for the disk, and hand each back as an [input](super::ShardInput::LookedUp)
    /// once it has ended. The host may give up on any.
    Lookups(Vec<Lookup>),
}

impl<T: Table> Shard<T> {
    /// `None` if there is nothing to do until an input comes, a job finishes, or
    /// [`next_deadline`](Self::next_deadline). It may be called while earlier jobs are under way.
    #[inline(always)]
    pub fn next_work(&mut self, now: Nanos, host: &mut impl ShardHost<T>) -> Option<Next<T>> {
        self.next(now, host, true)
    }

    /// Like [`Self::next_work`], but makes a job even of cheap work, and begins no lookups.
    pub fn next_job(&mut self, now: Nanos, host: &mut impl ShardHost<T>) -> Option<Job<T>> {
        self.next(now, host, false).map(|next| match next {
            Next::Job(job) => job,
            Next::Batch | Next::Lookups(_) => unreachable!("none was asked for"),
        })
    }

    #[inline(always)]
    fn next(&mut self, now: Nanos, host: &mut impl ShardHost<T>, batches: bool) -> Option<Next<T>> {
        self.now = self.now.max(now);
        if !self.running.is_empty() {
            self.overtake();
        }
        loop {
            while let Some(&turn) = self.turns.front() {
                if batches && self.is_plain_turn(turn) {
                    return Some(Next::Batch);
                } else if let Some(job) = self.take_turn(turn.flow, turn.lane) {
                    return Some(Next::Job(job));
                }
                self.turns.pop_front();
                self.lanes.charge(turn.lane, FRUITLESS_TURN);
            }
            let next = self.begin_round(host, batches);
            if self.turns.is_empty() {
                return next;
            }
        }
    }

    /// Takes so many requests off the first turn, and gives its flow back once that is spent.
    #[inline]
    pub(super) fn spend_turn(&mut self, requests: usize) {
        self.turns[0].requests -= requests;
        if let Some(Turn { flow, .. }) = self.turns.pop_front_if(|turn| turn.requests == 0) {
            self.flows.requeue(flow, self.lanes.lane_of(self.flows[flow].client));
        }
    }

    /// The turns were chosen when no slow job was under way.
    #[cold]
    fn overtake(&mut self) {
        self.running.iter_mut().for_each(|job| job.was_overtaken = true);
        while let Some(Turn { flow, lane, .. }) = self.turns.pop_front() {
            self.flows.requeue(flow, lane);
        }
    }

    /// Takes the inputs, makes the next [choice](Self::choose), and sends the results that are due.
    #[inline(never)]
    fn begin_round(&mut self, host: &mut impl ShardHost<T>, batches: bool) -> Option<Next<T>> {
        self.take_inputs(host);
        let mut next =
            self.next_lookups(batches).map(Next::Lookups).or_else(|| self.choose(batches));
        // They may have left this turn to other work.
        if next.is_none() && self.turns.is_empty() {
            next = self.next_lookups(batches).map(Next::Lookups);
        }
        let is_quick = self.turns.front().is_none_or(|turn| turn.lane.is_quick());
        let has_more = !self.turns.is_empty()
            || self.flows.has_ready(Lane::Quick)
            || self.flows.has_ready(Lane::Pipelined);
        if !(is_quick && has_more) || self.now >= self.flushed_at + FLUSH_INTERVAL {
            self.flush(host);
        }
        next
    }

    /// Finds the least used lane that has work. Returns its upkeep, or else lines up its turns.
    fn choose(&mut self, batches: bool) -> Option<Next<T>> {
        let stuck_after = self.settings.stuck_after * NANOS_PER_MILLI;
        let running =
            self.running.iter().filter(|job| self.now < job.started + stuck_after).count();
        let has_pipelines = self.flows.has_ready(Lane::Pipelined);
        let is_braked =
            self.lanes.brakes_pipelines(self.pressure.pipeline_rest, has_pipelines, self.now);
        for lane in self.lanes.in_turn().into_iter().filter(|lane| running < lane.max_running()) {
            let next = match lane {
                Lane::Upkeep => {
                    let next = self.next_upkeep(batches);
                    self.lanes.note_upkeep(next.is_some(), self.now);
                    next
                }
                Lane::Pipelined if is_braked => None,
                _ => self.line_up(lane),
            };
            if next.is_some() || !self.turns.is_empty() {
                self.lanes.note_chosen(lane);
                return next;
            }
        }
        self.flows.shrink_if_idle();
        None
    }

    fn line_up(&mut self, lane: Lane) -> Option<Next<T>> {
        let (flows, room) = match lane {
            Lane::Quick => (QUICK_REQUESTS, QUICK_REQUESTS),
            Lane::Pipelined => (PIPELINES, QUICK_REQUESTS),
            _ => (1, 1),
        };
        let flows = std::iter::from_fn(|| self.flows.pop(lane)).take(flows);
        self.turns.extend(flows.map(|flow| Turn { flow, lane, requests: 1 }));
        // A long queue is out of the cache. Each step towards the requests is taken for all at once.
        let share = room / self.turns.len().max(1);
        for turn in &mut self.turns {
            let requests = &self.flows[turn.flow].requests;
            turn.requests = requests.len().clamp(1, share);
            requests.front().into_iter().for_each(prefetch_all);
        }
        let firsts = self.turns.iter().filter_map(|turn| self.flows[turn.flow].requests.front());
        firsts.clone().for_each(|queued| prefetch_all(&*queued.batch));
        firsts.clone().for_each(|queued| queued.batch.prefetch_entry(queued.index));
        let mut chosen = ArrayVec::<_, QUICK_REQUESTS>::new();
        // A write that has waited for the budget is likely to wait on.
        let may_run =
            |turn: &&Turn| !matches!(self.flows[turn.flow].awaits, Some(Wait::WriteBudget(_)));
        for turn in self.turns.iter().filter(may_run) {
            for queued in self.flows[turn.flow].requests.iter().take(turn.requests) {
                let (request, body) = queued.batch.get(queued.index);
                let slot = &self.slots[self.slot_of(request.partition)];
                prefetch_slice(&body[..body.len().min(PREFETCHED_BODY_BYTES)]);
                slot.prefetch_for_request();
                chosen.push((slot, body));
            }
        }
        chosen.iter().flat_map(|(slot, _)| &slot.tables).for_each(|tables| tables.prefetch());
        let upcoming = chosen.iter().filter_map(|&(slot, body)| {
            let tables = slot.tables.as_ref().filter(|it| !it.has_failed)?;
            Some((&tables.current, Upcoming::Request(body)))
        });
        _ = contain(|| T::prefetch(upcoming));
        None
    }

    /// For the first of `turns`. If there is no job, the flow has been given back.
    #[inline(always)]
    fn take_turn(&mut self, id: FlowId, lane: Lane) -> Option<Job<T>> {
        let client = self.flows[id].client;
        let lane_now = self.lanes.lane_of(client);
        // A quick flow has waited for this turn, and takes it though its depth has changed.
        let is_in_lane = lane_now == lane || (lane_now.is_quick() && lane.is_quick());
        while self.judge_first(id).is_some() && is_in_lane {
            // One connection never occupies two threads.
            let is_its_job = |job: &&Running| job.ticket.is_some_and(|it| it.client() == client);
            if let Some(job) = self.running.iter().find(is_its_job) {
                self.flows.block(id, self.slot_of(job.partition));
                return None;
            }
            let partition = self.flows[id].requests[0].request().partition;
            let permit = self.permit(id);
            match permit {
                Permit::AfterRound(round) => {
                    self.time.want(round, partition);
                    self.flows.await_round(id, round);
                    return None;
                }
                Permit::AfterBudget(wait) => {
                    self.flows[id].awaits = Some(wait);
                    self.sweep_soon();
                    self.flows.block(id, self.slot_of(partition));
                    return None;
                }
                _ if self.flows[id].aside.is_none() => self.flows[id].awaits = None,
                _ => {}
            }
            if let Permit::Run { is_stale_read } = permit
                && self.has_what_it_awaits(id)
                && (is_stale_read || !self.is_past_kept_time(partition, id))
            {
                let flow = &mut self.flows[id];
                let pins = flow.awaits.take().and(flow.pins.take());
                let queued = flow.requests.pop_front()?;
                // Others may have waited for it to use its time.
                if queued.earlier_time.is_some() {
                    self.unblock(self.slot_of(partition));
                }
                let is_latest = self.lanes.is_latest(queued.request().ticket);
                let work = Work::Request { queued, is_stale_read, is_latest };
                self.spend_turn(1);
                return Some(self.begin(partition, lane, work, pins));
            }
            if self.flows[id].aside.is_some() {
                self.flows.block(id, self.slot_of(partition));
                return None;
            }
            let queued = self.flows[id].requests.pop_front()?;
            self.flows.set_aside(queued, lane_now);
        }
        self.flows.requeue(id, lane_now);
        None
    }

    pub(super) fn unblock(&mut self, index: usize) {
        self.flows.unblock(index, |client| self.lanes.lane_of(client));
    }

    #[inline(always)]
    pub(super) fn begin(
        &mut self,
        partition: PartitionId,
        lane: Lane,
        work: Work<T>,
        pins: Option<Pins>,
    ) -> Job<T> {
        let (index, taken_at) = (self.slot_of(partition), self.millis());
        let slot = &mut self.slots[index];
        let tables = slot.tables.take().expect("the table is at hand");
        slot.taken_at = taken_at;
        let (mut position, mut unanswered, mut round) = (slot.position(), None, None);
        let mut latest = slot.latest_time;
        match &work {
            Work::Request { queued, is_stale_read, .. } => {
                // It has no place among the partition's requests.
                if *is_stale_read {
                    latest = 0;
                }
                unanswered = Some((queued.request(), queued.batch.arrived_at));
                round = needs_round(queued.request(), *is_stale_read)
                    .then(|| slot.round_for(&queued.batch));
            }
            Work::Expire => round = Some(slot.opened_before),
            Work::Task(TaskWithBytes { task: Task::Mark { tenure, .. }, .. }) => {
                position = position.filter(|(open, _)| open == tenure);
            }
            _ => {}
        }
        let ticket = unanswered.map(|(request, _)| request.ticket);
        let (started, was_overtaken) = (self.now, false);
        self.running.push(Running { partition, lane, ticket, unanswered, started, was_overtaken });
        let conditions = slot.conditions(self.pressure, taken_at);
        let mut time = match round {
            Some(round) => (self.time.timeline.moment_following(round, latest))
                .expect("the round has been answered"),
            None => self.time.unvouched(),
        };
        // Expiry need not wait for a script that keeps its time, since it can go by an earlier one.
        if let Work::Expire = work
            && let Some(limit) = self.time_limit(partition)
        {
            time = time.no_later_than(limit);
        }
        Job { partition, tables, work, position, time, conditions, pins }
    }
}
