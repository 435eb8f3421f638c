//! What a shard does with a finished job.

use std::io;

use braidstream_replication::{PartitionId, Seqno};

use super::job::{Evaluated, Finished, Outcome};
use super::lanes::may_be_handshake;
use super::tables::{Effect, Tables};
use super::{Nanos, Running, Shard};
use crate::admission::{Holdings, Wait};
use crate::messages::{Evaluation, Gate, Report, TableCondition, Tenure, weight};
use crate::{Read, Reply, Table, UnixMillis};

/// Where some work has staged a change, that change, and the time that the work went by.
type Staged<'a> = (Option<(Tenure, Seqno)>, &'a [u8], UnixMillis);

impl<T: Table> Shard<T> {
    /// Takes the table back. Ask for the next job afterwards, which also sends the result.
    ///
    /// The job is charged no more than `cpu_time`, so that a wait for a core does not count.
    #[inline(always)]
    pub fn finish(&mut self, finished: Finished<T>, now: Nanos, cpu_time: Option<Nanos>) {
        self.now = self.now.max(now);
        let (time, was_given_up) = self.charge(finished.partition, cpu_time);
        self.take_back(finished, time, was_given_up);
    }

    #[inline(always)]
    pub(super) fn take_back(&mut self, finished: Finished<T>, time: Nanos, was_given_up: bool) {
        let Finished { partition, tables, position, change, latest_time, outcome } = finished;
        let index = self.slot_of(partition);
        self.slots[index].tables = Some(tables);
        self.take_outcome(partition, (position, change, latest_time), outcome, time, was_given_up);
    }

    /// For a batch, whose loop stays short without it.
    #[cold]
    #[inline(never)]
    pub(super) fn take_unusual_outcome(
        &mut self,
        partition: PartitionId,
        staged: Staged,
        outcome: io::Result<Outcome<T>>,
        time: Nanos,
    ) {
        self.take_outcome(partition, staged, outcome, time, false);
    }

    #[inline(always)]
    fn take_outcome(
        &mut self,
        partition: PartitionId,
        (position, change, latest_time): Staged,
        outcome: io::Result<Outcome<T>>,
        time: Nanos,
        was_given_up: bool,
    ) {
        let index = self.slot_of(partition);
        let keys_before = self.slots[index].keys;
        self.count_usage(index);
        self.expiry.note_new_keys(self.slots[index].keys.saturating_sub(keys_before));
        // The tenure may have ended while the job ran. What it staged is then discarded by a task.
        let position = position.filter(|_| position == self.slots[index].position());
        let is_task = matches!(outcome, Ok(Outcome::TaskDone { .. }));
        if let Ok(
            Outcome::Evaluated(Evaluated { is_stale_read: false, .. })
            | Outcome::NotYet(_)
            | Outcome::Expired { .. },
        ) = outcome
        {
            self.slots[index].latest_time = latest_time;
        }
        match outcome {
            Ok(Outcome::LacksBlocks(job)) if was_given_up => self.read_for_resend(partition, *job),
            // Its sender was told that it may apply.
            Ok(outcome) if was_given_up => {
                if let Some(position) = position.filter(|_| !change.is_empty()) {
                    let write = match outcome {
                        Outcome::Evaluated(Evaluated { queued, .. })
                            if queued.request().may_write =>
                        {
                            let (request, index) = (queued.request(), queued.index as u32);
                            let (batch, reply) = (self.keep_batch(queued.batch), Reply::default());
                            Some(Evaluation {
                                batch,
                                index,
                                request,
                                reply,
                                tells_time: false,
                                is_answered: true,
                            })
                        }
                        _ => None,
                    };
                    self.propose(partition, position, change, write);
                }
            }
            Ok(Outcome::Evaluated(Evaluated { queued, reply, is_stale_read: true, .. })) => {
                self.usage.stale_reads += 1;
                self.replies.push(queued.request(), Ok(reply));
            }
            Ok(Outcome::Evaluated(result)) => match position {
                Some(position) => self.keep_result(partition, position, change, result, time),
                None => drop(self.set_aside(result.queued)),
            },
            Ok(Outcome::NotYet(queued)) => {
                if let Some(position) = position.filter(|_| !change.is_empty()) {
                    self.propose(partition, position, change, None);
                }
                self.set_aside(queued);
            }
            Ok(Outcome::InDoubt { queued, shortfall, .. })
                if self.time.timeline.is_hopeless(shortfall, self.settings.hold_limit) =>
            {
                self.give_up(queued.request(), Wait::Clocks(self.time.version()));
            }
            Ok(Outcome::InDoubt { queued, is_of_users, .. }) => {
                self.time.ask_all();
                let wait = if is_of_users { Wait::Users } else { Wait::Clocks };
                self.put_off(queued, wait(self.time.version()));
            }
            Ok(Outcome::BehindReplies(queued)) => _ = self.put_off(queued, Wait::EarlierReplies),
            Ok(Outcome::NoRoomForReply { queued, bytes }) => {
                self.put_off(queued, Wait::ReplyMemory(bytes));
            }
            Ok(Outcome::NoRoomForChange { queued, bytes }) => {
                self.put_off(queued, Wait::WriteBudget(bytes));
            }
            Ok(Outcome::LacksBlocks(job)) => self.await_blocks(partition, *job),
            Ok(Outcome::BadBlock(queued)) => drop(self.set_aside(queued)),
            Ok(Outcome::Refused(request, refusal)) => self.refuse(request, refusal),
            Ok(Outcome::Expired { keys, more }) => {
                self.expiry.note_expired(index, keys, more);
                if let Some(position) = position.filter(|_| !change.is_empty()) {
                    self.usage.expiries += keys;
                    self.expiry.note_staged(index, position.1, keys);
                    self.propose(partition, position, change, None);
                }
            }
            Ok(Outcome::Evicted { eviction, more }) => {
                self.evictions.rest.begin(time, self.pressure.eviction_rest, self.now);
                if !more {
                    self.note_exhausted(index, eviction);
                }
            }
            Ok(Outcome::Compacted { more }) => self.compaction.note_step(index, more),
            Ok(Outcome::TaskDone { weight, effect }) => {
                self.finish_task(partition, weight, effect);
                if let Some(position) = position.filter(|_| !change.is_empty()) {
                    self.propose(partition, position, change, None);
                }
            }
            Err(error) => self.report(partition, Report::Failed(error)),
        }
        self.charge_budget(index);
        self.offer_tasks(index);
        if is_task && self.slots[index].is_current() {
            self.unblock(index);
        }
    }

    /// Returns the job's time, and whether its request has had its answer meanwhile.
    #[inline]
    fn charge(&mut self, partition: PartitionId, cpu_time: Option<Nanos>) -> (Nanos, bool) {
        let place = self.running.iter().rposition(|job| job.partition == partition);
        let Running { lane, ticket, unanswered, started, was_overtaken, .. } =
            self.running.swap_remove(place.expect("it began"));
        let time = (self.now - started).min(cpu_time.unwrap_or(Nanos::MAX));
        let index = self.slot_of(partition);
        self.lanes.charge(lane, time);
        if let Some(ticket) = ticket {
            if !unanswered.is_some_and(|(request, _)| may_be_handshake(request)) {
                self.lanes.note_cost(ticket, time);
            }
            self.slots[index].load.count(time);
        }
        // Another thread has gone on meanwhile, and may have blocked flows for this job's sake.
        if was_overtaken {
            self.unblock(index);
        }
        (time, ticket.is_some() && unanswered.is_none())
    }

    #[inline]
    fn propose(
        &mut self,
        partition: PartitionId,
        (tenure, seqno): (Tenure, Seqno),
        change: &[u8],
        request: Option<Evaluation>,
    ) {
        if !change.is_empty() {
            let index = self.slot_of(partition);
            self.commit_time.note_staged(index, seqno, change.len(), self.millis());
            self.slots[index].staged = seqno;
            self.slots[index].staged_weight += weight(change.len());
        }
        let start = self.results.changes.len();
        self.results.changes.extend_from_slice(change);
        let change = start..start + change.len();
        self.report(partition, Report::Evaluated { tenure, seqno, change, request });
    }

    /// Sends a request's reply and change on to the node. The request took `time`.
    #[inline(always)]
    pub(super) fn keep_result(
        &mut self,
        partition: PartitionId,
        position: (Tenure, Seqno),
        change: &[u8],
        Evaluated { queued, reply, tells_time, permit, .. }: Evaluated,
        time: Nanos,
    ) {
        let (place, request, index) =
            (self.slot_of(partition), queued.request(), queued.index as u32);
        self.slots[place].cost.count(time, change, &reply.bytes);
        let batch = self.keep_batch(queued.batch);
        let evaluation =
            Evaluation { batch, index, request, reply, tells_time, is_answered: false };
        self.propose(partition, position, change, Some(evaluation));
        self.charge_budget(place);
        let slot = &mut self.slots[place];
        if !change.is_empty() && permit.is_share() {
            slot.shares.push_back((slot.staged, permit));
        }
    }

    /// Brings the write budget up to date with one slot.
    #[inline]
    pub(super) fn charge_budget(&mut self, index: usize) {
        let now = self.millis();
        let slot = &mut self.slots[index];
        let charge = slot.unapplied_bytes();
        if slot.gate.is_committing() {
            self.committed_bytes += slot.charge.saturating_sub(charge);
        }
        self.unapplied_bytes += charge;
        self.unapplied_bytes -= std::mem::replace(&mut slot.charge, charge);
        let is_moving = slot.gate.is_committing() && !slot.is_stuck(&self.settings, now);
        let given_up = if is_moving { 0 } else { charge };
        self.given_up_bytes += given_up;
        self.given_up_bytes -= std::mem::replace(&mut slot.given_up, given_up);
        let held = Holdings {
            unapplied: self.unapplied_bytes - self.given_up_bytes,
            given_up: self.given_up_bytes,
            memory: self.usage.memory_bytes,
            data: self.usage.data_bytes,
            committed: self.committed_bytes,
        };
        self.budgets.writes.update(&mut self.told, held, now);
    }

    #[inline]
    pub(super) fn finish_task(&mut self, partition: PartitionId, weight: u64, effect: Effect) {
        let (index, now) = (self.slot_of(partition), self.millis());
        let slot = &mut self.slots[index];
        self.weight_done += weight;
        slot.weight_done += weight;
        if let Effect::Applied { last, weight } = effect
            && last > slot.applied
        {
            (slot.applied, slot.staged_weight) = (last, slot.staged_weight.saturating_sub(weight));
            self.commit_time.note_ended(index, last, now);
            self.expiry.note_ended(index, last);
            while slot.shares.pop_front_if(|(seqno, _)| *seqno <= last).is_some() {}
        }
        if slot.weight_done - slot.weight_reported > self.settings.table_backlog_bytes / 4 {
            slot.weight_reported = slot.weight_done;
            let done = Report::Done(slot.weight_done);
            self.report(partition, done);
            // A catch-up's reservation ends with its last record. By then the node must know about
            // what it brought, or it would give the same room to another.
            self.report_size(index);
        }
        match effect {
            Effect::Absorbed { generation, is_good } => {
                self.report(partition, Report::Absorbed { generation, is_good });
            }
            Effect::Installed => {
                self.slots[index].reported_bytes = None;
                self.evictions.restart(index);
                self.report(partition, Report::Installed);
            }
            Effect::TookStack => self.evictions.restart(index),
            Effect::HandedOff(what) => self.reads.push(Read::new(partition, what)),
            Effect::ChunkRead => self.report(partition, Report::ChunkRead),
            Effect::Applied { .. } | Effect::None => {}
        }
    }

    #[inline]
    fn report(&mut self, partition: PartitionId, report: Report) {
        self.results.reports.push((partition, report));
    }

    /// Brings the shard's usage up to date with one table, if that is at hand, and reports what a
    /// panic has done to it.
    #[inline]
    pub(super) fn count_usage(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        let Some(tables) = &mut slot.tables else { return };
        let is_open = slot.gate.tenure().is_some();
        let sizes = tables.unless_failed(|Tables { current, successor, .. }| {
            // A successor shares its data with the table, or is about to replace it.
            let larger = |size: fn(&T) -> u64| {
                size(current).max(successor.as_ref().map_or(0, |it| size(&it.0)))
            };
            let keys =
                if is_open { (current.key_count(), current.reachable_key_count()) } else { (0, 0) };
            let (memory_bytes, data_bytes) = (larger(T::memory_bytes), larger(T::data_bytes));
            (memory_bytes, data_bytes, current.tombstone_bytes(), current.staged_bytes(), keys)
        });
        // A table that has failed keeps its memory until it is replaced.
        let (memory_bytes, data_bytes, tombstone_bytes, staged_bytes, (keys, reachable_keys)) =
            sizes.unwrap_or((
                slot.memory_bytes + slot.tombstone_bytes,
                slot.data_bytes,
                0,
                0,
                (0, 0),
            ));
        slot.staged_bytes = staged_bytes;
        let unwritten_bytes = match T::READS_RUNS {
            true => tables.unless_failed(|it| it.current.unwritten_bytes()).unwrap_or(0),
            false => 0,
        };
        self.usage.unwritten_bytes += unwritten_bytes;
        self.usage.unwritten_bytes -= std::mem::replace(&mut slot.unwritten_bytes, unwritten_bytes);
        self.usage.tombstone_bytes += tombstone_bytes;
        self.usage.tombstone_bytes -= std::mem::replace(&mut slot.tombstone_bytes, tombstone_bytes);
        self.usage.memory_bytes = self.usage.memory_bytes + memory_bytes - slot.memory_bytes;
        self.usage.keys = self.usage.keys + keys - slot.keys;
        self.usage.reachable_keys += reachable_keys;
        self.usage.reachable_keys -= std::mem::replace(&mut slot.reachable_keys, reachable_keys);
        self.usage.data_bytes = self.usage.data_bytes + data_bytes - slot.data_bytes;
        (slot.memory_bytes, slot.data_bytes, slot.keys) = (memory_bytes, data_bytes, keys);
        if let Some(condition) = tables.unreported.take() {
            self.report_condition(index, condition);
        }
    }

    #[cold]
    fn report_condition(&mut self, index: usize, condition: TableCondition) {
        let now = self.millis();
        let slot = &mut self.slots[index];
        match condition {
            TableCondition::LostStaged(tenure) if slot.gate.tenure() == Some(tenure) => {
                slot.gate = Gate::closed(now + self.settings.hold_limit);
            }
            TableCondition::LostStaged(_) => {}
            TableCondition::Failed => slot.failed_at = slot.failed_at.or(Some(now)),
            TableCondition::Rebuilt => slot.failed_at = None,
        }
        self.report(self.partition_in(index), Report::Condition(condition));
    }
}
